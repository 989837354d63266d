//! What each deposit is worth to its account, to the satoshi.
//!
//! Each account in a memo has a claim on its amount less the deposit fee. The claim travels whole with its coin, through as
//! many sweeps as it takes, and is credited when that coin and the baton stand at one address.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use chain::Params;
use primitives::{BasaltHeight, Key, Sats};

use crate::{Coin, VaultHistory};

/// An account, and what one deposit has left for it.
type Claim = (Key, Sats);

/// What all the deposits on Basalt's final chain are worth.
#[derive(Default)]
pub struct Claims {
    /// What new deposits claim, by the height of their block and their place in it.
    pub made: BTreeMap<(BasaltHeight, usize), Sats>,
    /// Those that have met the baton.
    pub(crate) earned: Vec<Claim>,
    /// The sum of those that are still at other addresses.
    pub(crate) waiting: Sats,
    /// Those that go into a sweep, by its place in [`VaultHistory::spends`].
    swept: BTreeMap<usize, Vec<Claim>>,
}

impl Claims {
    pub(crate) fn follow(history: &VaultHistory, params: &Params) -> Self {
        let mut claims = Self::default();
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
            _ if meets_the_baton(history, coin) => self.earned.extend(carried),
            Some(sweep) => self.swept.entry(sweep).or_default().extend(carried),
            None => self.waiting += total(&carried),
        }
    }
}

/// The baton only moves to later epochs. A coin can get ahead of it in a reorg, and then waits for it.
fn meets_the_baton(history: &VaultHistory, coin: &Coin) -> bool {
    let mut while_unspent = history.spends.iter().take(coin.spent_by.unwrap_or(usize::MAX));
    coin.epoch == coin.baton_then
        || coin.epoch > coin.baton_then && while_unspent.any(|spend| spend.baton_to == Some(coin.epoch))
}

fn total(claims: &[Claim]) -> Sats {
    claims.iter().map(|&(_, claim)| claim).sum()
}
