//! No forward that was ever signed wrongs a depositor or the reserve, and every deposit that can pay is forwarded.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{Transaction, TxOut, Txid};
use chain::ForwardMemo;
use oracle::{CONNECTOR, Commitment};
use primitives::{Epoch, Sats};

use super::{Checker, Violation};
use crate::cluster::{Signed, is_forward};
use crate::depositors::Payment;
use crate::{Cluster, Users};

/// A forward of one deposit by the script of a simulated set, with room for an estimate that is too high.
const LONE_FORWARD_VBYTES: u64 = 1_200;
const FORWARDING_SETS: usize = 7;

impl Checker {
    /// Signers take a coordinator's word for a deposit, so a wrong forward may be signed. It must then be one that Basalt rejects.
    pub(super) fn check_forwards(&self, signed: &[Signed], users: &Users) -> Result<(), Violation> {
        let payments =
            BTreeMap::from_iter(users.depositors.payments.iter().map(|it| (it.deposit.outpoint, it)));
        let by_txid = BTreeMap::from_iter(signed.iter().map(|it| (it.txid, &it.tx)));
        for Signed { txid, tx, .. } in signed {
            let inputs = || tx.input.iter().map(|input| input.previous_output);
            let deposits = Vec::from_iter(inputs().filter_map(|input| payments.get(&input).copied()));
            if deposits.is_empty() && !is_forward(tx) {
                continue;
            }
            let connector =
                inputs().next().and_then(|it| by_txid.get(&it.txid)?.output.get(it.vout as usize));
            let spent =
                Vec::from_iter(connector.cloned().into_iter().chain(deposits.iter().map(|it| it.output())));
            let is_rejected = || spent.len() == tx.input.len() && !basalt::verify_input(tx, &spent, 0);
            if let Some(flaw) = flaw_of(tx, connector, &deposits).filter(|_| !is_rejected()) {
                return Err(Violation::WrongForward(*txid, flaw));
            }
        }
        Ok(())
    }

    /// How many mined payments wait although their sets forward, and they could pay for a forward of their own.
    pub(super) fn unforwarded(&self, cluster: &Cluster, users: &Users) -> usize {
        let forwarding = self.forwarding_sets(cluster);
        let charge = lone_charge(cluster);
        let is_due = |payment: &&Payment| {
            payment.confirmations(cluster).is_some()
                && can_pay(payment, charge)
                && forwarding.contains(&payment.vault.epoch())
        };
        users.depositors.payments.iter().filter(is_due).count()
    }

    /// The newest sets that got a connector, and every office among them that the baton has skipped.
    fn forwarding_sets(&self, cluster: &Cluster) -> BTreeSet<Epoch> {
        let payouts = mined(cluster).filter(|(_, tx)| Commitment::of(tx).is_some());
        let outputs = payouts.flat_map(|(_, tx)| tx.output.iter().enumerate());
        let given = outputs.filter(|&(vout, it)| vout == 0 || it.value == CONNECTOR.into());
        let given = BTreeSet::from_iter(
            given.filter_map(|(_, it)| self.epoch_of(&it.script_pubkey)).chain([Epoch::ZERO]),
        );
        let named = self.offices().rev().map(|it| it.epoch()).filter(|epoch| Some(epoch) <= given.last());
        let connected = BTreeSet::from_iter(given.iter().rev().copied().take(FORWARDING_SETS));
        let named = named
            .enumerate()
            .filter(|(newer, epoch)| *newer < FORWARDING_SETS || Some(epoch) >= connected.first());
        named.map(|(_, epoch)| epoch).chain(connected.clone()).collect()
    }

    /// The forwards mined above `height` and not yet credited, in which no deposit could pay for a forward of its own. Hostile devices
    /// can have a miner take one at any moment. Each comes with the number of its credits.
    pub(super) fn unowed_forwards(
        &self,
        cluster: &Cluster,
        users: &Users,
        height: u32,
    ) -> BTreeMap<Txid, usize> {
        let charge = lone_charge(cluster);
        let payers = users.depositors.payments.iter().filter(|payment| can_pay(payment, charge));
        let payers = BTreeSet::from_iter(payers.map(|payment| payment.deposit.outpoint));
        let credits = self.blocks.iter().flat_map(|block| &block.credited);
        let credited = BTreeSet::from_iter(credits.map(|credit| credit.deposit.txid));
        let is_unowed = |(txid, tx): &(Txid, &Transaction)| {
            is_forward(tx)
                && cluster.ledger().locate(txid).is_some_and(|it| it.height > height)
                && !credited.contains(txid)
                && !tx.input.iter().any(|input| payers.contains(&input.previous_output))
        };
        mined(cluster).filter(is_unowed).map(|(txid, tx)| (txid, credits_of(tx))).collect()
    }
}

/// What a deposit is charged for a forward of its own.
fn lone_charge(cluster: &Cluster) -> Sats {
    let params = &cluster.genesis().params;
    let posted = mined(cluster).filter_map(|(_, tx)| Commitment::of(tx)).last();
    let deposit_fee = posted.map_or(params.opening_deposit_fee, |it| Sats(it.deposit_fee.into()));
    Sats::from(cluster.ledger().market_rate().fee(LONE_FORWARD_VBYTES)) + deposit_fee + params.account_fee
}

fn can_pay(payment: &Payment, charge: Sats) -> bool {
    payment.limit().min(payment.deposit.amount) > charge
}

/// How many credits a forward earns: one for each payment if it names them, and otherwise one for each account.
pub(super) fn credits_of(forward: &Transaction) -> usize {
    ForwardMemo::of(&forward.output).map_or(chain::memo_amounts(&forward.output).len(), |it| it.entries.len())
}

/// The forwards that Basalt has mined.
pub(crate) fn mined_forwards(cluster: &Cluster) -> impl Iterator<Item = &Transaction> {
    mined(cluster).map(|(_, tx)| tx).filter(|tx| is_forward(tx))
}

/// Each signed transaction that Basalt has mined, once, parents first.
pub(super) fn mined(cluster: &Cluster) -> impl Iterator<Item = (Txid, &Transaction)> {
    let mut seen = BTreeSet::new();
    let mined = cluster.signed().iter().filter(|it| cluster.ledger().locate(&it.txid).is_some());
    mined.filter(move |it| seen.insert(it.txid)).map(|it| (it.txid, &*it.tx))
}

fn flaw_of(tx: &Transaction, connector: Option<&TxOut>, deposits: &[&Payment]) -> Option<&'static str> {
    let entries = chain::forward_entries(&tx.output);
    let ([merged, next, _], Some(connector)) = (&tx.output[..], connector) else {
        return Some("lacks a connector or an output");
    };
    let named = || deposits.iter().zip(&entries);
    let is_true = |memo: ForwardMemo| {
        let paid = deposits.iter().map(|it| (it.vault.epoch(), (it.deposit.terms(), it.deposit.amount)));
        paid.eq(memo.entries.iter().map(|&entry| (memo.epoch, entry)))
    };
    let rules = [
        (
            tx.input.len() == deposits.len() + 1 && connector.value == CONNECTOR.into(),
            "spends more of the vault than a connector",
        ),
        (next == connector && merged.script_pubkey == connector.script_pubkey, "does not pay its own set"),
        (
            entries.len() == deposits.len() && named().all(|(paid, entry)| paid.deposit.account == entry.0),
            "names the wrong accounts",
        ),
        (
            named().all(|(paid, entry)| {
                paid.deposit.amount.checked_sub(entry.1).is_some_and(|charge| charge <= paid.limit())
            }),
            "charges a deposit above its limit",
        ),
        (
            entries.iter().map(|entry| entry.1).sum::<Sats>() <= merged.value.into(),
            "names more than it brings",
        ),
        (ForwardMemo::of(&tx.output).is_none_or(is_true), "misnames a payment"),
    ];
    rules.into_iter().find_map(|(holds, flaw)| (!holds).then_some(flaw))
}

#[cfg(test)]
mod tests {
    use primitives::Millis;

    use super::*;
    use crate::{Topology, Trial};

    /// A run in which every forward was kept back.
    fn kept_back() -> Trial {
        let mut trial =
            Trial::new(Topology { epoch_blocks: 1_000, signs_blocks: true, ..Topology::default() }, 0);
        trial.takes_address_deposits = true;
        trial.cluster.keep_back_forwards(true);
        trial.work_for(Millis(15_000)).unwrap();
        trial
    }

    #[test]
    fn a_forward_is_held_to_what_its_depositors_asked_for_even_if_it_is_never_mined() {
        let Trial { cluster, mut users, checker, .. } = kept_back();
        let forward = cluster.signed().iter().find(|it| is_forward(&it.tx)).unwrap();
        let (_, named) = chain::forward_entries(&forward.tx.output)[0];
        let is_first = |it: &Payment| it.deposit.outpoint == forward.tx.input[1].previous_output;
        let place = users.depositors.payments.iter().position(is_first).unwrap();
        let real = users.depositors.payments[place].deposit;
        let mut verdict = |deposit| {
            users.depositors.payments[place].deposit = deposit;
            checker.check_forwards(cluster.signed(), &users)
        };
        let wrong = |flaw| Err(Violation::WrongForward(forward.txid, flaw));

        assert_eq!(verdict(real), Ok(()));
        let max_fee = real.amount.saturating_sub(named + Sats(1));
        assert_eq!(
            verdict(policy::tx::deposit::Deposit { max_fee, customer: None, ..real }),
            wrong("charges a deposit above its limit")
        );
        let account = chain::testing::account(0).key();
        assert_eq!(
            verdict(policy::tx::deposit::Deposit { account, ..real }),
            wrong("names the wrong accounts")
        );
        let customer = Some(real.customer.map_or(0, |it| it + 1));
        assert_eq!(verdict(policy::tx::deposit::Deposit { customer, ..real }), wrong("misnames a payment"));
    }

    #[test]
    fn a_calm_in_which_no_forward_is_mined_does_not_finish() {
        let Err(Violation::Unfinished(left)) = kept_back().finish() else { panic!("it must not finish") };

        assert!(left.contains("not forwarded"), "{left}");
    }
}
