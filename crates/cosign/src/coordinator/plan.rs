//! Chooses the terms of the next payout: replace what is pending, or build on it.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use chain::BlockId;
use vault::Sats;

use crate::basalt::Load;
use crate::fees;
use crate::payout::{Payout, PayoutTerms};
use crate::refusal::Refusal;
use crate::spend::{Price, Shape};
use crate::spending;
use crate::status::Delay;
use crate::view::View;

pub(crate) struct Plan {
    pub(crate) terms: PayoutTerms,
    pub(crate) payout: Payout,
}

/// Whether the payouts that are pending leave anything to do.
pub(crate) fn is_due(view: &View, relies_on: BlockId) -> bool {
    let newest = view.newest_baton();
    view.chain.recorded_at(relies_on).is_some_and(|recorded| recorded > newest.paid)
        || newest.address != (&view.chain.office().vault).into()
        || view.pending.iter().any(|(payout, _)| view.is_stuck(payout))
}

/// The payout that gets furthest, and of those the one that leaves the least in fees pending.
///
/// That is nearly always a replacement, which adds only the new payments. Building on a pending payout wins when
/// that one is full, or pays far more than the market now asks. `shape_after` gives the witness to expect when that
/// many pending payouts are kept.
pub(crate) fn best(
    view: &View,
    relies_on: BlockId,
    shape_after: impl Fn(usize) -> Option<Shape>,
) -> Result<Plan, Option<Delay>> {
    let (market, cap) = (view.survey.urgent_rate, view.genesis.params.fee_cap);
    if market > cap {
        return Err(Some(Delay::MarketAboveCap { market, cap }));
    }
    // Nothing is built on a payout that will not be mined.
    let sound = view.pending.iter().take_while(|(payout, _)| !view.is_stuck(payout)).count();
    let choices = BTreeSet::from([0, sound.saturating_sub(1), sound]);
    let (mut plans, mut delay) = (Vec::new(), None);
    for kept in choices {
        match shape_after(kept).map(|shape| keeping(view, kept, relies_on, shape)) {
            Some(Ok(plan)) => plans.push(plan),
            Some(Err(Refusal::Delayed(reason))) => delay = delay.or(Some(reason)),
            Some(Err(Refusal::OverPinBudget | Refusal::AboveFeeCap)) => delay = Some(Delay::Pinned),
            Some(Err(_)) | None => {}
        }
    }
    let fees = |payout: &Payout| kept_load(view, payout.kept).fee + payout.spend.fee;
    plans.into_iter().max_by_key(|plan| (plan.payout.paid, Reverse(fees(&plan.payout)))).ok_or(delay)
}

fn keeping(view: &View, kept: usize, relies_on: BlockId, shape: Shape) -> Result<Plan, Refusal> {
    let params = &view.genesis.params;
    if view.balance().shortfall > Sats::ZERO {
        return Err(Refusal::Delayed(Delay::ReserveEmpty));
    }
    let rate = fees::payout_rate(view.survey, params);
    let rival = view.pending.get(kept).map(|(rival, _)| rival);
    let price = view.price_keeping(kept, &[], rate);
    let to = view.chain.office().vault.epoch();
    let mut terms = PayoutTerms { parent: view.baton_after(kept).outpoint, relies_on, to, shape, price };
    // The price decides the inputs and the inputs decide the rivals. A higher price can also mean fewer inputs,
    // so it is never lowered again: the two could take turns for ever.
    let payout = loop {
        let payout = Payout::build(view, &terms)?;
        let needed = view.price_keeping(kept, &payout.spend.tx.input, terms.price.rate);
        let needed = Price { evicts: needed.evicts.max(terms.price.evicts), ..needed };
        if std::mem::replace(&mut terms.price, needed) == needed {
            break payout;
        }
    };
    if !payout.is_progress(view) {
        return Err(Refusal::NothingNew);
    }
    spending::judge_payout_fee(view, &payout)?;

    // Recipients may have hung transactions of their own on the payouts that are kept.
    let cluster = view.pending.first().map(|(first, _)| first.with_descendants).unwrap_or_default();
    let evicted = rival.map(|rival| rival.with_descendants).unwrap_or_default();
    let has_room = cluster.size.saturating_sub(evicted.size) + payout.spend.size <= params.max_cluster_size
        && cluster.count.saturating_sub(evicted.count) < params.max_cluster_count as u64;
    has_room.then_some(Plan { terms, payout }).ok_or(Refusal::Delayed(Delay::Full))
}

fn kept_load(view: &View, kept: usize) -> Load {
    view.pending.iter().take(kept).map(|(payout, _)| payout.own).sum()
}
