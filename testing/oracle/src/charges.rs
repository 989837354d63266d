//! What the final chain's requests take from each account, with every fee worked out again.

use std::collections::{BTreeMap, BTreeSet};

use api::{BlockSummary, RequestKind};
use chain::{Params, Tariff};
use primitives::{Height, Key, Sats};

use crate::spenders::Spenders;
use crate::{Records, Withdrawal};

/// The money that requests have moved on Larkspur.
#[derive(Default)]
pub struct Charges {
    /// What left each account, fees included.
    pub(crate) spent: BTreeMap<Key, Sats>,
    /// What transfers brought to each.
    pub(crate) received: BTreeMap<Key, Sats>,
    /// All the fees.
    pub fees: Sats,
    /// How many accounts transfers have opened.
    pub accounts_opened: usize,
    /// The blocks whose headers add up the fees differently.
    pub(crate) miscounted: Vec<Height>,
    /// The blocks that move the mined count too far.
    pub(crate) overstepping: Vec<Height>,
    /// What is wrong with each request that breaks a rule on spenders.
    pub(crate) unauthorized: Vec<String>,
}

impl Charges {
    /// Also gives each recorded withdrawal its fee. `queue` holds their places in `withdrawals`.
    pub(crate) fn of(records: &Records, queue: &[Option<usize>], withdrawals: &mut [Withdrawal]) -> Self {
        let (params, mut charges) = (&records.genesis.params, Self::default());
        let mut accounts: BTreeSet<Key> = records.genesis.accounts.iter().map(|&(key, _)| key).collect();
        let (mut queue, mut stated) = ((0_u64..).zip(queue), Sats::ZERO);
        let (mut spenders, mut mined) = (Spenders::default(), 0);
        for block in &records.larkspur {
            let before = charges.fees;
            if !follow_mined_count(&mut mined, block, params) {
                charges.overstepping.push(block.height);
            }
            accounts.extend(block.credited.iter().map(|credit| credit.account));
            for (place, request) in block.requests.iter().enumerate() {
                accounts.insert(request.account);
                let is_own = place == 0
                    && [Some(request.account), request.replaces.map(|it| it.old)]
                        .contains(&Some(block.producer));
                let (amount, fee) = match (request.kind, request.transfer) {
                    (RequestKind::Withdraw, _) => {
                        // One that no client asked for is a breach of another promise.
                        let next =
                            queue.next().and_then(|(seq, &place)| Some((seq, withdrawals.get_mut(place?)?)));
                        let Some((seq, withdrawal)) = next else { continue };
                        let backlog = seq.saturating_sub(block.mined.unwrap_or(block.paid));
                        let tariff = Tariff { price: block.price, backlog };
                        (
                            withdrawal.output.value.into(),
                            *withdrawal
                                .fee
                                .insert(tariff.withdrawal_fee(params, &withdrawal.output.script_pubkey)),
                        )
                    }
                    (_, Some(transfer)) => {
                        let opened = accounts.insert(transfer.to);
                        charges.accounts_opened += usize::from(opened);
                        *charges.received.entry(transfer.to).or_default() += transfer.amount;
                        (
                            transfer.amount,
                            params.transfer_fee + params.account_fee.saturating_mul(opened.into()),
                        )
                    }
                    (RequestKind::Advertise, _) if is_own => (Sats::ZERO, Sats::ZERO),
                    (RequestKind::Vote | RequestKind::Approve | RequestKind::Stamp, _) => {
                        (Sats::ZERO, Sats::ZERO)
                    }
                    (RequestKind::Watch, _) => {
                        (Sats::ZERO, request.fee.unwrap_or_default().max(params.transfer_fee))
                    }
                    (RequestKind::Advertise, _) => (Sats::ZERO, params.account_fee),
                    (RequestKind::Appoint, _) => (Sats::ZERO, params.account_fee + params.transfer_fee),
                    (RequestKind::Revoke, _) => (Sats::ZERO, Sats::ZERO),
                    (RequestKind::Cancel | RequestKind::Duplicate | RequestKind::Transfer, None) => {
                        (Sats::ZERO, params.transfer_fee)
                    }
                };
                *charges.spent.entry(request.account).or_default() += amount + fee;
                charges.fees += fee;
                let breach = spenders.breach(request, block.slot, amount + fee);
                charges.unauthorized.extend(breach.map(|fault| format!("request {} {fault}", request.id)));
            }
            if block.fees.checked_sub(stated) != charges.fees.checked_sub(before) {
                charges.miscounted.push(block.height);
            }
            stated = block.fees;
        }
        charges
    }
}

/// Moves the mined count on to `block`, and says whether the rules allow that move. It is 0 while it is the buried baton's.
fn follow_mined_count(mined: &mut u64, block: &BlockSummary, params: &Params) -> bool {
    let withdrawals = block.requests.iter().filter(|it| it.kind == RequestKind::Withdraw).count() as u64;
    let most =
        (block.paid + 5 * params.max_tx_size.0 / 31).min(block.withdrawals.saturating_sub(withdrawals));
    let bounded = |count: u64| count.min(most).max(block.paid);
    let (before, step) = (block.paid.max(*mined), (params.backlog_per_doubling / 4).max(1));
    let count = block.mined.unwrap_or(if withdrawals > 0 { block.paid } else { bounded(before) });
    *mined = if count > block.paid { count } else { 0 };
    (bounded(before.saturating_sub(step))..=bounded(before.saturating_add(step))).contains(&count)
}
