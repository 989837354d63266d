//! What each deposit is worth to its account, to the satoshi.
//!
//! Each account in a memo has a claim on its amount less the deposit fee. The claim travels whole with its coin, through as
//! many sweeps as it takes, and is credited when that coin and the baton stand at one address. Under version 3 of the rules, a coinbase
//! must be mature by then.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use bitcoin::OutPoint;
use primitives::{BasaltHeight, Key, Sats};

use crate::{Coin, Records, Spend, VaultHistory};

/// An account, and what one deposit has left for it.
type Claim = (Key, Sats);

/// What all the deposits on Basalt's final chain are worth.
#[derive(Default)]
pub struct Claims {
    /// What new deposits claim, by the height of their block and their place in it.
    pub made: BTreeMap<(BasaltHeight, usize), Sats>,
    /// Those that have met the baton.
    pub(crate) earned: Vec<Claim>,
    /// Those that are still at other addresses, by account.
    pub(crate) waiting: BTreeMap<Key, Sats>,
    /// Those that go into a sweep, by its place in [`VaultHistory::spends`].
    swept: BTreeMap<usize, Vec<Claim>>,
    /// The block after which version 3 of the rules holds, if it does.
    third_rules_after: Option<BasaltHeight>,
    tip: BasaltHeight,
}

impl Claims {
    /// `first_rules` is the version under which the network started.
    pub(crate) fn follow(history: &VaultHistory, records: &Records, first_rules: u32) -> Self {
        let posted =
            history.commitments().find(|(_, it)| it.rules >= Some(3)).map(|(payout, _)| payout.height);
        let third_rules_after = (first_rules >= 3).then_some(BasaltHeight::ZERO).or(posted);
        let (params, tip) =
            (&records.genesis.params, BasaltHeight(records.basalt.len().saturating_sub(1) as u32));
        let mut claims = Self { third_rules_after, tip, ..Self::default() };
        for coin in history.coins.values().filter(|coin| !coin.deposits.is_empty()) {
            let fee = history.deposit_fee(coin, params);
            let made =
                Vec::from_iter(coin.deposits.iter().map(|(&key, named)| (key, named.saturating_sub(fee))));
            *claims.made.entry((coin.made, coin.index)).or_default() += total(&made);
            claims.place(history, coin, made);
        }
        // A sweep comes after all that feed it, so it has all its claims by its turn.
        while let Some((place, carried)) = claims.swept.pop_first() {
            let sweep = history.spends.get(place);
            if let Some(output) = sweep.and_then(|sweep| history.coins.get(&OutPoint::new(sweep.txid, 0))) {
                claims.place(history, output, carried);
            }
        }
        claims
    }

    fn place(&mut self, history: &VaultHistory, coin: &Coin, carried: Vec<Claim>) {
        match coin.spent_by {
            _ if self.is_credited(history, coin) => self.earned.extend(carried),
            Some(sweep) => self.swept.entry(sweep).or_default().extend(carried),
            None => {
                carried.into_iter().for_each(|(key, claim)| *self.waiting.entry(key).or_default() += claim)
            }
        }
    }

    fn is_credited(&self, history: &VaultHistory, coin: &Coin) -> bool {
        let Some(met_at) = meets_the_baton(history, coin) else { return false };
        let must_mature = met_at < coin.mature_at && self.third_rules_after.is_some_and(|it| it < met_at);
        let has_left = |spend: &Spend| spend.height < coin.mature_at && spend.baton_to > Some(coin.epoch);
        !must_mature || (coin.mature_at <= self.tip && !history.spends.iter().any(has_left))
    }
}

/// The height at which it does. The baton only moves to later epochs. A coin can get ahead of it in a reorg, and then waits for it.
fn meets_the_baton(history: &VaultHistory, coin: &Coin) -> Option<BasaltHeight> {
    let mut while_unspent = history.spends.iter().take(coin.spent_by.unwrap_or(usize::MAX));
    match coin.epoch.cmp(&coin.baton_then) {
        Ordering::Less => None,
        Ordering::Equal => Some(coin.made),
        Ordering::Greater => Some(while_unspent.find(|spend| spend.baton_to == Some(coin.epoch))?.height),
    }
}

fn total(claims: &[Claim]) -> Sats {
    claims.iter().map(|&(_, claim)| claim).sum()
}
