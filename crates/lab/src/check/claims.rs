//! What each deposit is worth to its account, to the satoshi.
//!
//! Each account in a memo has a claim on its amount less the deposit fee. The claim travels with its coin, through as many sweeps as
//! it takes, and is credited when that coin and the baton stand at one address.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use chain::Params;
use vault::{BasaltHeight, Key, Sats};

use super::{Coin, Trail};

/// An account, and what one deposit has left for it.
type Claim = (Key, Sats);

/// What all the deposits on Basalt's final chain are worth.
#[derive(Default)]
pub struct Claims {
    /// What new deposits claim, by their block.
    pub made: BTreeMap<BasaltHeight, Sats>,
    /// What claims lose to their sweeps' fees, by the sweeps' block.
    pub shrunk: BTreeMap<BasaltHeight, Sats>,
    /// Those that have met the baton.
    pub(super) earned: Vec<Claim>,
    /// The sum of those that are still at other addresses.
    pub(super) waiting: Sats,
    /// Those that go into a sweep, by its place in [`Trail::spends`].
    swept: BTreeMap<usize, Vec<Claim>>,
}

impl Claims {
    pub(super) fn follow(trail: &Trail, params: &Params) -> Self {
        let mut claims = Self::default();
        for coin in trail.coins.values().filter(|coin| !coin.deposits.is_empty()) {
            let fee = trail.deposit_fee(coin, params);
            let made =
                Vec::from_iter(coin.deposits.iter().map(|(&key, named)| (key, named.saturating_sub(fee))));
            *claims.made.entry(coin.made).or_default() += total(&made);
            claims.place(trail, coin, made);
        }
        // A sweep comes after all that feed it, so it has all its claims by its turn.
        while let Some((place, carried)) = claims.swept.pop_first() {
            let sweep = trail.spends.get(place);
            if let Some(output) = sweep.and_then(|sweep| trail.coins.get(&OutPoint::new(sweep.txid, 0))) {
                let (before, carried) = (total(&carried), shrink(carried, output.value));
                *claims.shrunk.entry(output.made).or_default() += before.saturating_sub(total(&carried));
                claims.place(trail, output, carried);
            }
        }
        claims
    }

    fn place(&mut self, trail: &Trail, coin: &Coin, carried: Vec<Claim>) {
        match coin.spent_by {
            _ if meets_the_baton(trail, coin) => self.earned.extend(carried),
            Some(sweep) => self.swept.entry(sweep).or_default().extend(carried),
            None => self.waiting += total(&carried),
        }
    }
}

/// The baton only moves to later epochs. A coin can get ahead of it in a reorg, and then waits for it.
fn meets_the_baton(trail: &Trail, coin: &Coin) -> bool {
    let mut while_unspent = trail.spends.iter().take(coin.spent_by.unwrap_or(usize::MAX));
    coin.epoch == coin.baton_then
        || coin.epoch > coin.baton_then && while_unspent.any(|spend| spend.baton_to == Some(coin.epoch))
}

/// If a sweep delivers less than its claims are worth together, each loses the same amount: the least that is enough.
fn shrink(claims: Vec<Claim>, delivered: Sats) -> Vec<Claim> {
    let less =
        |cut| Vec::from_iter(claims.iter().map(|&(key, claim)| (key, claim.saturating_sub(Sats(cut)))));
    // The highest bit first, find the largest cut that is too small.
    let is_too_small = |cut| total(&less(cut)) > delivered;
    let too_small =
        (0..63).rev().fold(0, |cut, bit| if is_too_small(cut | 1 << bit) { cut | 1 << bit } else { cut });
    less(too_small + u64::from(is_too_small(too_small)))
}

fn total(claims: &[Claim]) -> Sats {
    claims.iter().map(|&(_, claim)| claim).sum()
}
