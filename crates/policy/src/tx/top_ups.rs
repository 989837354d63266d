//! Top-ups that a handover has overtaken.
//!
//! Operators pay the baton's address, and a handover can be mined first. Their payment joins the reserve only once it is swept, and
//! the reserve may be unable to pay for that. So a top-up goes first in its address's sweeps, and gets a fee output even below the floor.
//! A vault that is short without it, or whose reserve is spent, may spend a little of it on that, and on nothing else.

use bitcoin::OutPoint;
use books::coins::{Address, Holding};
use books::fetches::{marked, marked_at_most, unmarked_at_most};
use books::ledger::{Books, SweptGifts};
use books::limit::Limit;
use chain::Genesis;
use primitives::{FeeRate, Sats};

use super::budget::{FeeBudget, half};
use super::fee_outputs::{Planned, Planner};
use super::funding::{Held, is_unfunded, sort_out};
use super::sizes::batch_len;
use crate::view::chains::View;

/// A top-up is worth at least this many times what a payout may spend on its fee output, or on its own fee.
const COST_DIVISOR: u64 = 20;

/// The top-ups at `address`, largest first, each with what it will add to the reserve.
pub fn at(genesis: &Genesis, books: &Books, address: Address) -> Vec<(OutPoint, Sats)> {
    let gifts = books.buried_gifts(address, smallest(genesis, books));
    gifts.into_iter().map(|coin| (coin.outpoint, coin.surplus)).collect()
}

/// The top-ups whose sweep is mined and not buried. Only a recovery counts them, and nothing is spent against them.
pub fn swept(genesis: &Genesis, books: &Books) -> SweptGifts {
    books.swept_gifts(smallest(genesis, books))
}

fn smallest(genesis: &Genesis, books: &Books) -> Sats {
    marked(Planner::as_posted(genesis, books).by_script(1)).saturating_mul(COST_DIVISOR)
}

/// What those that a short vault can still get by the script will add to the reserve. It may fund their sweep, or that is funded already.
pub fn within_reach(genesis: &Genesis, books: &Books) -> Sats {
    let (planner, len) = (Planner::as_posted(genesis, books), batch_len(genesis));
    let reached = |(address, holding): (Address, &Holding)| {
        let top_ups = at(genesis, books, address);
        if books.may_fetch_from(address) {
            return total(top_ups.iter().take(len));
        }
        let paid_for = |((_, amount, _), batch): (Held, &[(OutPoint, Sats)])| {
            let count = (1..=batch.len()).take_while(|&count| planner.by_script(count) <= amount).count();
            total(batch.iter().take(count))
        };
        let (movers, _) = sort_out(holding, books.baton().address);
        movers.into_iter().zip(top_ups.chunks(len)).map(paid_for).sum()
    };
    books.holdings().map(reached).sum()
}

fn total<'a>(top_ups: impl IntoIterator<Item = &'a (OutPoint, Sats)>) -> Sats {
    top_ups.into_iter().map(|&(_, gift)| gift).sum()
}

/// The top-ups at `address`, largest first, each with its amount.
pub(crate) fn coins(genesis: &Genesis, books: &Books, address: Address) -> Vec<(OutPoint, Sats)> {
    let gifts = books.buried_gifts(address, smallest(genesis, books));
    gifts.into_iter().map(|coin| (coin.outpoint, coin.amount)).collect()
}

/// What a payout may spend on fetching them. There is nothing unless the vault is whole with them.
pub fn budget(view: &View) -> Option<FeeBudget> {
    budget_within(view, view.limit())
}

pub(crate) fn budget_within(view: &View, limit: Limit) -> Option<FeeBudget> {
    let open = view.books.holdings().filter(|&(address, _)| view.books.may_fetch_from(address));
    let total = open.map(|(address, _)| total(&at(view.genesis, view.books, address))).sum();
    let most = half(view.books.spendable_reserve_with(total, view.loss)).min(Sats(total.0 / COST_DIVISOR));
    (most > Sats::ZERO).then(|| FeeBudget {
        fee: most.min(limit.left_for_payouts()),
        sweeps: Sats::ZERO,
        urgent_sweeps: most.min(limit.left_for_sweeps()),
        cushion: Sats::ZERO,
    })
}

/// One fee output for each address that has a top-up and lacks the means to sweep it by the script, until `budget` is used up.
///
/// A budget that is too small for the script goes to a cheaper spend path. A vault gives up on an address after a few fetches, so a fee
/// output that `is_fetch` is for as many top-ups as the budget allows. The last is priced at the `highest` market, since none can follow it.
pub fn plan(planner: &Planner, mut budget: Sats, is_fetch: bool, highest: FeeRate) -> Vec<Planned> {
    let mut planned = Vec::new();
    let most = if is_fetch { batch_len(planner.genesis) } else { 1 };
    for (address, holding) in
        planner.books.holdings_before(planner.to).filter(|it| is_unfunded(planner.books, it.1))
    {
        let held = holding.largest_fee_output();
        let top_ups = at(planner.genesis, planner.books, address).len().min(most);
        if top_ups == 0
            || held >= planner.by_script(1)
            || (is_fetch && !planner.books.may_fetch_from(address))
        {
            continue;
        }
        let doubled = held.saturating_mul(2);
        let by_script = (1..=top_ups).map(|count| planner.by_script(count).max(doubled));
        // Users' money is lost if a fetch lacks its mark, since the books would not count it.
        let amount = match is_fetch {
            true if planner.books.fetches_left(address) == 1 => {
                let at_any_price = Planner { posted: highest, ..*planner }.by_script(top_ups);
                marked(at_any_price.max(doubled)).min(marked_at_most(budget))
            }
            true => by_script.map(marked).rfind(|&it| it <= budget).unwrap_or(marked_at_most(budget)),
            false => by_script.fold(unmarked_at_most(budget), Sats::min),
        };
        if amount >= planner.by_key_path(1).max(doubled) {
            budget = budget.saturating_sub(amount);
            planned.push(Planned { address, coins_before: 0, amount });
        }
    }
    planned
}
