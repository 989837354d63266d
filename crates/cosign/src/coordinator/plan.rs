//! Chooses the terms of the next payout: replace what is pending, or build on it.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use bitcoin::OutPoint;
use chain::BlockId;
use vault::{Sats, Way};

use super::bid;
use crate::payout::{Payout, PayoutTerms};
use crate::refusal::Refusal;
use crate::spend::Price;
use crate::status::Delay;
use crate::subsidy::Subsidies;
use crate::sweep::SweptCoin;
use crate::view::View;
use crate::{fees, prices, replacement, spending};

pub(crate) struct Plan {
    pub(crate) terms: PayoutTerms,
    pub(crate) payout: Payout,
}

/// What a plan is made for, besides the view.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Task {
    /// Pay what is recorded up to this block.
    pub(crate) relies_on: BlockId,
    /// Basalt keeps refusing our replacements. A pin's owner can raise its fee by a satoshi while each one is being
    /// signed, so the next offers the whole allowance.
    pub(crate) is_outbid: bool,
    /// For a handover, if it can carry them.
    pub(crate) subsidies: Subsidies,
}

/// Whether the payouts that are pending leave anything to do.
pub(crate) fn is_due(view: &View, relies_on: BlockId) -> bool {
    let newest = view.newest_baton();
    view.chain.recorded_at(relies_on).is_some_and(|recorded| recorded > newest.paid)
        || !view.is_destination(newest.address)
        || bid::sound_payouts(view) < view.pending.len()
        || prices::is_stale(view)
}

/// The payout that gets furthest, and of those the one that leaves the least in fees pending.
///
/// That is nearly always a replacement, which adds only the new payments. Building on a pending payout wins when
/// that one is full or pinned, or pays far more than the market now asks. `way_after` gives the witness to expect when that
/// many pending payouts are kept.
pub(crate) fn best(
    view: &View,
    task: Task,
    way_after: impl Fn(usize) -> Option<Way>,
) -> Result<Plan, Option<Delay>> {
    let (market, cap) = (view.survey.urgent_rate, view.genesis.params.fee_cap);
    if market > cap {
        return Err(Some(Delay::MarketAboveCap { market, cap }));
    }
    if view.balance().shortfall > Sats::ZERO {
        return Err(Some(Delay::ReserveEmpty));
    }
    let sound = bid::sound_payouts(view);
    let (mut plans, mut delay) = (Vec::new(), None);
    // If the first cannot be outbid, what is stuck behind it can still be replaced.
    let first_stuck = view.pending.iter().position(|(payout, _)| view.is_stuck(payout));
    for kept in BTreeSet::from([0, sound.saturating_sub(1), sound, first_stuck.unwrap_or(0)]) {
        let Some(way) = way_after(kept) else { continue };
        let is_rescue = sound < view.pending.len();
        for stop_at in BTreeSet::from([None, first_swept_coin(view, kept)]) {
            let choice = Choice { kept, way, stop_at, is_rescue };
            let bare = Task { subsidies: Subsidies::default(), ..task };
            let with_subsidies = (task != bare).then(|| keeping(view, task, choice).ok()).flatten();
            match with_subsidies.map_or_else(|| keeping(view, bare, choice), Ok) {
                Ok(plan) => plans.push(plan),
                Err(Refusal::Delayed(reason)) => delay = delay.or(Some(reason)),
                Err(Refusal::FeeTooHigh) if is_rescue => delay = delay.or(Some(why_stuck(view))),
                Err(_) => {}
            }
        }
    }
    plans
        .into_iter()
        .max_by_key(|plan| (plan.payout.paid, Reverse(pending_fees(view, &plan.payout))))
        .ok_or(delay)
}

/// The fees of `payout` and of the pending payouts that it builds on.
pub(super) fn pending_fees(view: &View, payout: &Payout) -> Sats {
    view.pending.iter().take(payout.kept).map(|(kept, _)| kept.own.fee).sum::<Sats>() + payout.spend.fee
}

/// Why Basalt is not mining the pending payout.
pub(crate) fn why_stuck(view: &View) -> Delay {
    if is_pinned(view, 0) { Delay::Pinned } else { Delay::PassedOver { blocks: view.missed.blocks } }
}

/// One way to make the next payout.
#[derive(Clone, Copy)]
struct Choice {
    kept: usize,
    way: Way,
    stop_at: Option<OutPoint>,
    /// Whether it replaces a payout that will not be mined.
    is_rescue: bool,
}

fn keeping(view: &View, task: Task, choice: Choice) -> Result<Plan, Refusal> {
    if !choice.is_rescue && is_held_by_a_pin(view, choice.kept) {
        return Err(Refusal::Delayed(Delay::Pinned));
    }
    let plan = priced(view, task, choice)?;
    if !choice.is_rescue && !plan.payout.adds_something(view) {
        return Err(Refusal::NothingNew);
    }
    spending::judge_payout_fee(view, &plan.payout)?;
    has_room(view, &plan.payout).then_some(plan).ok_or(Refusal::Delayed(Delay::Full))
}

/// The payout at the least price that is worth bidding and that Basalt takes.
fn priced(
    view: &View,
    task: Task,
    Choice { kept, way, stop_at, is_rescue }: Choice,
) -> Result<Plan, Refusal> {
    let mut least = Price::at(fees::payout_rate(view.survey, &view.genesis.params));
    if is_rescue && task.is_outbid && is_pinned(view, kept) {
        least.evicts = bid::most_extra(view, kept);
    }
    let mut terms = PayoutTerms {
        parent: view.baton_after(kept).outpoint,
        relies_on: task.relies_on,
        to: view.destination(),
        stop_at: stop_at.map(SweptCoin),
        way,
        price: least.max(replacement::of_payouts(view, kept, &[])),
        posted: prices::fair(view),
        subsidies: task.subsidies,
    };
    // The price decides the inputs, and the inputs decide the size and the conflicts. A higher price can also mean
    // fewer inputs, so it is never lowered again: the two could take turns for ever.
    loop {
        let payout = Payout::build(view, &terms)?;
        let mut needed = terms.price.max(replacement::of_payouts(view, kept, &payout.spend.tx.input));
        if is_rescue && kept == 0 {
            needed = needed.max(Price::at(bid::rate(view, payout.spend.size)));
        }
        if std::mem::replace(&mut terms.price, needed) == needed {
            return Ok(Plan { terms, payout });
        }
    }
}

/// A payout that Basalt is going to mine is not worth paying for a stranger's transactions, so the next builds on it. But only
/// a second payout does: a child that is never mined costs nothing, and could otherwise make the vault buy a payout at every seal.
///
/// Bound: recipients cause one more payout a block, and make later withdrawals wait for one block.
fn is_held_by_a_pin(view: &View, kept: usize) -> bool {
    let would_be_third = kept >= 2 && kept == view.pending.len();
    is_pinned(view, if would_be_third { kept - 1 } else { kept })
}

/// Whether a recipient has spent from one of the pending payouts after the first `kept`.
fn is_pinned(view: &View, kept: usize) -> bool {
    let ours = view.pending.len().saturating_sub(kept) as u64;
    view.pending.get(kept).is_some_and(|(first, _)| first.with_descendants.count > ours)
}

/// Whether the cluster has room for `payout`, beside what recipients have hung on the payouts that are kept.
fn has_room(view: &View, payout: &Payout) -> bool {
    let params = &view.genesis.params;
    let Some((first, _)) = view.pending.first().filter(|_| payout.kept > 0) else { return true };
    let cluster = first.with_descendants + first.relatives;
    let evicted = view.pending.get(payout.kept).map(|(it, _)| it.with_descendants).unwrap_or_default();
    cluster.size.saturating_sub(evicted.size) + payout.spend.size <= params.max_cluster_size
        && cluster.count.saturating_sub(evicted.count) < params.max_cluster_count as u64
}

/// The largest coin beside the baton that a pending sweep holds. There is one only after a reorg has undone a handover.
fn first_swept_coin(view: &View, kept: usize) -> Option<OutPoint> {
    let address = view.baton_after(kept).address;
    if view.is_destination(address) {
        return None;
    }
    let swept: BTreeSet<_> = view.sweeps().flat_map(|sweep| &sweep.coins).collect();
    view.books.at(address).largest_first().map(|(coin, _)| coin).find(|coin| swept.contains(coin))
}
