//! Consolidations: merging the small coins at the baton's address while that is cheap.
//!
//! A coin takes 58 vB by the key path and five times as much with signers down, and nobody knows who will be down when the epoch ends. So
//! a payout also sends fee outputs to its own address, and each pays for a [sweep](super::sweep) of one batch that stays there.
//!
//! Hostile devices gain nothing by it. Only the key path will do, and a fee output can be burnt only together with a whole batch. The
//! recycle would otherwise send a fee output for that batch which is six times as large.

use bitcoin::OutPoint;
use books::coins::{CONNECTOR, FeeOutput};
use books::fetches::unmarked_at_least;
use books::ledger::Books;
use chain::{BURIED_DEPTH, Genesis};
use itertools::Itertools;
use primitives::{FeeRate, Sats};

use super::fee_outputs::{Planned, Planner, SMALLEST_INPUT};
use super::sizes::batch_len;

/// The most fee outputs for them in one payout. That is less than the least allowance, so a replacement can do without them.
const MOST_IN_A_PAYOUT: usize = 48;
/// The most that wait. Their consolidations fill about half a block.
const MOST_WAITING: usize = 2 * MOST_IN_A_PAYOUT;
/// A fee output holds this many times what its batch needs. The market may rise, and a replacement may have two rivals to pay for.
const MARGIN: u64 = 2;
/// Nobody waits for a consolidation, so a spike funds none. That is a price of over this many times the buried one.
const SPIKE_FACTOR: u64 = 2;
/// Nor does a price of over this fraction of `fee_cap`, however long it lasts.
const FEE_CAP_DIVISOR: u64 = 10;
/// One payout takes at most this fraction of what the recycle can spare.
const BUDGET_DIVISOR: u64 = 4;

/// How many of the largest coins stay as they are. No payout has more inputs, so none conflicts with a consolidation of the same block.
fn kept(genesis: &Genesis) -> usize {
    (genesis.params.max_tx_size.0 / (SMALLEST_INPUT.0 - 1) + 1) as usize
}

/// The coins to consolidate, smallest first. Each is worth its share of a fee output, so a stranger loses more than the reserve can.
pub(crate) fn coins<'a>(planner: &Planner<'a>) -> impl Iterator<Item = (OutPoint, Sats)> + use<'a> {
    let (books, holding) = (planner.books, planner.books.at(planner.to));
    let least = amount(planner).0.div_ceil(batch_len(planner.genesis) as u64).max(CONNECTOR.0);
    let is_usable = move |(coin, _): &(OutPoint, Sats)| books.may_spend_beside_baton(coin);
    let last_kept = holding.largest_first().filter(is_usable).nth(kept(planner.genesis) - 1);
    let smaller = move |last| holding.smallest_first_above(Sats(least)).take_while(move |&it| it != last);
    last_kept.filter(|&(_, amount)| amount.0 > least).into_iter().flat_map(smaller).filter(is_usable)
}

/// The fee outputs that can pay for a consolidation, oldest first. Those that the price has outgrown wait for it to fall, or for the recycle.
pub(crate) fn fee_outputs(planner: &Planner) -> Vec<(OutPoint, Sats, FeeOutput)> {
    let least = planner.by_key_path(batch_len(planner.genesis));
    let all = planner.books.at(planner.to).for_consolidations.iter();
    let enough = all.map(|(&coin, &(amount, output))| (coin, amount, output)).filter(|it| it.1 >= least);
    enough.sorted_by_key(|(.., output)| output.height).collect()
}

fn amount(planner: &Planner) -> Sats {
    unmarked_at_least(planner.by_key_path(batch_len(planner.genesis)).saturating_mul(MARGIN))
}

/// How many batches a payout should fund, whatever its budget.
pub(crate) fn unfunded(planner: &Planner) -> usize {
    let Planner { genesis, books, to, .. } = *planner;
    let is_on = books.rules().consolidates() && !genesis.extensions.no_consolidation;
    if !is_on || to != books.baton().address || is_spike(books, planner.posted) {
        return 0;
    }
    let (len, waiting) = (batch_len(genesis), fee_outputs(planner).len());
    let room = MOST_WAITING.saturating_sub(waiting).min(MOST_IN_A_PAYOUT);
    // This is asked at every step, and the answer is nearly always found here.
    if room == 0 || books.at(to).largest_first().len() < kept(genesis) + (waiting + 1) * len {
        return 0;
    }
    (coins(planner).take((waiting + room) * len).count() / len).saturating_sub(waiting)
}

fn is_spike(books: &Books, price: FeeRate) -> bool {
    books
        .baton_at_depth(BURIED_DEPTH as usize)
        .is_some_and(|it| price > it.prices.rate.scaled(SPIKE_FACTOR, 1))
}

/// The fee outputs that `budget` buys. It keeps what the recycle needs for the largest coins, which matter far more.
pub(crate) fn plan(planner: &Planner, budget: Sats, fee_cap: FeeRate) -> Vec<Planned> {
    if planner.posted > fee_cap.scaled(1, FEE_CAP_DIVISOR) {
        return Vec::new();
    }
    let (spare, amount) = (budget.saturating_sub(planner.by_script(kept(planner.genesis))), amount(planner));
    let affordable = usize::try_from(spare.0 / BUDGET_DIVISOR / amount.0).unwrap_or(usize::MAX);
    vec![Planned { address: planner.to, coins_before: 0, amount }; unfunded(planner).min(affordable)]
}
