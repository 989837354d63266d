//! Which fee outputs at a retired address move its coins, and whether it needs more.
//!
//! Fee outputs can lie unspent for two reasons. Either they are too small, and must be replaced by larger ones. Or their sweeps wait
//! for room in a block, and the next batches must be funded before those run out. What Basalt has lately mined tells which.

use bitcoin::OutPoint;
use books::coins::{Address, FeeOutput, Holding};
use books::ledger::Books;
use chain::Genesis;
use itertools::Itertools;
use primitives::{FeeRate, Sats};

use super::budget::{self, FeeBudget};
use super::delay::Delay;
use super::fee_outputs::Planner;
use super::sizes::batch_len;
use crate::view::chains::View;

/// Sweeps have this many blocks before their address can be sent larger fee outputs.
const FRESH_BLOCKS: u32 = 3;
/// Sweeps *flow* while those blocks have moved this many batches' worth of coins, which fill one block by the script. With a lower bar,
/// a hostile device could put off the larger fee outputs for days by letting one sweep through now and then.
const FLOWING_BATCHES: usize = 10;
/// More are sent once those that wait would last this many blocks. It takes two until their sweeps can be mined.
const LEAD_BLOCKS: usize = 4;

/// A fee output with its place and its amount.
pub(crate) type Held = (OutPoint, Sats, FeeOutput);

/// What the next payout is to do for a retired address.
#[derive(Clone, Copy)]
pub(crate) enum Need {
    Nothing,
    /// Fund its batches from the first, with outputs that replace any that it holds.
    Afresh,
    /// Fund the batches after those that are `waiting`.
    More {
        waiting: usize,
        /// The smallest fee output that waits.
        smallest: Sats,
        /// What the sweep of a whole batch has lately cost.
        cost: Sats,
    },
}

impl Need {
    /// For a payout that sends the baton `to` that address.
    pub(crate) fn of(genesis: &Genesis, books: &Books, address: Address, to: Address) -> Self {
        let (holding, len) = (books.at(address), batch_len(genesis));
        let swept = || books.swept(address, FRESH_BLOCKS);
        if swept().map(|it| it.coins).sum::<usize>() >= FLOWING_BATCHES * len {
            let (movers, spare) = sort_out(holding, to);
            let pace = swept().map(|it| it.fee_outputs).max().unwrap_or(0);
            let is_running_out =
                movers.len() <= LEAD_BLOCKS * pace && movers.len() * len < holding.largest_first().len();
            // Beside spare ones, two fee outputs could each hold as much as the same coins are worth.
            if is_running_out && spare.is_empty() {
                let inputs: usize = swept().map(|it| it.coins + it.fee_outputs).sum();
                let burnt: Sats = swept().map(|it| it.burnt).sum();
                return Self::More {
                    waiting: movers.len(),
                    smallest: movers.iter().map(|&(_, amount, _)| amount).min().unwrap_or(Sats::MAX),
                    cost: Sats(burnt.0 / inputs as u64).saturating_mul(len as u64 + 1),
                };
            } else if !movers.is_empty() {
                return Self::Nothing;
            }
        }
        if is_unfunded(books, holding) { Self::Afresh } else { Self::Nothing }
    }
}

/// How many whole batches at `address` have yet to get a fee output.
pub fn batches_left(view: &View, address: Address) -> usize {
    let holding = view.books.at(address);
    let (movers, _) = sort_out(holding, view.books.baton().address);
    (holding.largest_first().len() / batch_len(view.genesis)).saturating_sub(movers.len())
}

/// Whether the blocks that a fee output gets for its sweep have moved any coin from `address`.
pub fn has_moved(books: &Books, address: Address) -> bool {
    books.swept(address, FRESH_BLOCKS).any(|it| it.coins > 0)
}

/// What keeps payouts in this `market` from funding the sweeps of `address`, if nobody waits for them.
pub fn bound(view: &View, address: Address, market: FeeRate) -> Option<Delay> {
    let (planner, holding) = (Planner::as_posted(view.genesis, view.books), view.books.at(address));
    let (params, dust) = (&view.params(), planner.dust_limit(address));
    let coins = || holding.amounts_up_to(Sats::MAX).take_while(|&it| it > dust);
    let budget = FeeBudget::of(view.books, view.loss, params).sweeps;
    // It is not enough to ask whether the limit buys any fee output, since each block restores enough for a tiny one.
    let is_too_little = || budget + holding.in_fee_outputs() < planner.by_key_path(coins().count());
    match budget::shortage(budget, view.limit().left_for_sweeps()) {
        Delay::ReserveEmpty if planner.is_beyond(budget) => Some(Delay::ReserveEmpty),
        _ if coins().next().is_none() => None,
        _ if market > params.fee_cap && view.books.coins_with_deposits(address).is_empty() => {
            Some(Delay::OverCap)
        }
        bound => (bound == Delay::FeeLimit && is_too_little()).then_some(bound),
    }
}

/// Whether it holds more than a connector, and no fee output that sweeps have yet to get their turn at.
pub(crate) fn is_unfunded(books: &Books, holding: &Holding) -> bool {
    let is_funded = holding.fee_outputs.values().any(|(_, output)| is_fresh(books, output));
    holding.largest_first().len() + holding.fee_outputs.len() > 0 && !is_funded
}

pub(crate) fn is_fresh(books: &Books, output: &FeeOutput) -> bool {
    books.height() < output.height.plus(FRESH_BLOCKS)
}

/// The fee outputs that move coins to `home`, and the spare ones. One is spare if it was made for another address, or if a later payout
/// has sent one of twice its size.
///
/// Both lists begin with the oldest. New fee outputs therefore take later batches, and the sweeps that are pending keep theirs.
pub(crate) fn sort_out(holding: &Holding, home: Address) -> (Vec<Held>, Vec<Held>) {
    let all = holding.fee_outputs.iter().map(|(&outpoint, &(amount, output))| (outpoint, amount, output));
    let all = Vec::from_iter(all.sorted_by_key(|(.., output)| output.height));
    let (mut movers, mut spare, mut largest_later) = (Vec::new(), Vec::new(), Sats::ZERO);
    for round in all.chunk_by(|a, b| a.2.height == b.2.height).rev() {
        for &held @ (_, amount, output) in round.iter().rev() {
            let moves = output.made_for == home && largest_later < amount.saturating_mul(2);
            if moves { &mut movers } else { &mut spare }.push(held);
        }
        largest_later = round.iter().map(|&(_, amount, _)| amount).fold(largest_later, Sats::max);
    }
    movers.reverse();
    spare.reverse();
    (movers, spare)
}
