//! The part of the signing policy that guards the reserve: which fees a signer accepts.
//!
//! A fee must lie in a band around the signer's own estimate. Only the replacement of a transaction that Basalt is not mining
//! may pay more. The rules know a transaction by its size and its fee, and nothing of its witness.
//!
//! Below, m is the estimated market fee rate and C is Basalt's limit on the size of a cluster.

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use vault::{FeeRate, Sats, VBytes};

use crate::message::Terms;
use crate::payout::Payout;
use crate::refusal::{Refusal, require};
use crate::reserve::{self, Sweepable};
use crate::spend::{Spend, input_size};
use crate::view::View;
use crate::{fees, replacement, subsidy, sweep};

/// The allowance is whole once the queue has waited for this many blocks.
const BLOCKS_TO_FULL_ALLOWANCE: u64 = 4;

/// The band: a fee rate is at least m, and at most 5/4 of m plus 1 sat/vB, or the cap if that is lower.
///
/// There is no tolerance below m, since a transaction that pays any less is stuck, and whoever asked for it can make it
/// expensive to replace. Honest coordinators bid a little more, which covers a difference between estimates.
///
/// Bound on delay: a transaction is stuck only if the market has risen since it was signed, or if its witness was
/// [padded](crate::padding).
///
/// Bound on cost: without `allowance`, a hostile coordinator overpays by a quarter of m and 1 sat/vB on the size that it prices for.
fn judge_fee(view: &View, spend: &Spend, estimate: FeeRate, allowance: Sats) -> Result<(), Refusal> {
    require(spend.fee >= estimate.fee_for(spend.size), Refusal::FeeTooLow)?;
    require(spend.fee <= top_of_band(view, estimate, spend.size) + allowance, Refusal::FeeTooHigh)
}

fn top_of_band(view: &View, estimate: FeeRate, size: VBytes) -> Sats {
    fees::highest_fair(estimate).min(view.genesis.params.fee_cap).fee_for(size)
}

pub(crate) fn judge_payout_fee(view: &View, payout: &Payout) -> Result<(), Refusal> {
    judge_fee(view, &payout.spend, view.survey.urgent_rate, payout_allowance(view, payout.kept))
}

/// Whether a payout that keeps `kept` of the pending ones replaces one that Basalt is not mining.
pub(crate) fn is_rescue(view: &View, kept: usize) -> bool {
    (kept == 0 && view.missed.blocks > 0)
        || view.pending.iter().skip(kept).any(|(replaced, _)| view.is_stuck(replaced))
}

/// A rescue may pay m × C / 4 above the band for each block that the queue has waited, up to four. It shares that with the
/// `kept` pending payouts that it builds on.
///
/// Bound on cost: Basalt mines one chain of payouts, so the reserve loses at most m × C / 4 for each block waited.
///
/// Bound on delay: the part of a cluster that is not mined has less than m × C in fees. So after four blocks every pending
/// payout is either mined by the fifth or can be replaced, as long as the cluster has room for the replacement.
pub(crate) fn payout_allowance(view: &View, kept: usize) -> Sats {
    if !is_rescue(view, kept) {
        return Sats::ZERO;
    }
    let (params, market) = (&view.genesis.params, view.survey.urgent_rate);
    let blocks = u64::from(view.missed.waited).min(BLOCKS_TO_FULL_ALLOWANCE);
    let size = VBytes(params.max_cluster_size.0.saturating_mul(blocks) / BLOCKS_TO_FULL_ALLOWANCE);
    let kept = view.pending.iter().take(kept).map(|(payout, _)| payout.own);
    let used = kept.map(|own| own.fee.saturating_sub(top_of_band(view, market, own.size))).sum();
    market.min(params.fee_cap).fee_for(size).saturating_sub(used)
}

pub(crate) fn judge_sweep_fee(view: &View, spend: &Spend) -> Result<(), Refusal> {
    let sweepable = reserve::sweepable(view, &spend.vault);
    judge_fee(view, spend, view.survey.patient_rate, sweep_allowance(view, spend, &sweepable))?;
    require(!charges_deposit_for_dust(view, spend), Refusal::DustOnDeposit)?;
    require(is_within_budget(spend, &sweepable) && is_dust_subsidized(view, spend), Refusal::OverSweepBudget)
}

/// A sweep may pay what it takes to replace the stuck sweep that holds its first coin, out of what is set aside for its coins.
/// The sweep of the address's largest coin may also use what is left of the address's budget.
///
/// The stuck sweep may be mostly coins that a reorg has undone or that are dust by now, so without the second part a good coin
/// could be held for ever.
///
/// Bound: all sweeps of the largest coin conflict, so an address's pending sweeps together stay within its budget.
fn sweep_allowance(view: &View, spend: &Spend, sweepable: &Sweepable) -> Sats {
    let Some(first) = spend.coins().next() else { return Sats::ZERO };
    let stuck = view.sweeps().find(|sweep| sweep.coins.contains(&first.0) && view.is_stuck_sweep(sweep));
    let Some(stuck) = stuck else { return Sats::ZERO };
    let demanded = replacement::of_sweep(stuck).fee_for(spend.size, &view.genesis.params);
    let set_aside =
        reserve::set_aside_per_coin(view, &spend.vault).saturating_mul(spend.tx.input.len() as u64);
    let leftover = if sweepable.coins.first() == Some(&first) { sweepable.leftover } else { Sats::ZERO };
    demanded.min(set_aside + leftover).saturating_sub(top_of_band(view, view.survey.patient_rate, spend.size))
}

/// A sweep that carries dust must deliver the late deposits in it whole.
///
/// Bound: a late deposit is credited with no more than arrives, so its owner pays for sweeping nothing that is worthless.
fn charges_deposit_for_dust(view: &View, spend: &Spend) -> bool {
    let dust = sweep::dust_limit(view, &spend.vault, spend.way);
    let unclaimed: Sats = spend.coins().map(|(coin, _)| sweep::unclaimed(view, &coin)).sum();
    let carries_a_deposit = unclaimed < spend.coins().map(|(_, amount)| amount).sum();
    carries_a_deposit && unclaimed < spend.fee && spend.coins().any(|(_, amount)| amount <= dust)
}

/// What a sweep loses on coins that are worth less than their inputs comes out of the subsidies that it spends.
///
/// Bound: dust costs the reserve at most the dust budget for each handover. See [`subsidy`].
fn is_dust_subsidized(view: &View, spend: &Spend) -> bool {
    let rate = FeeRate::of(spend.fee, spend.size).min(fees::highest_fair(view.survey.patient_rate));
    let input_fee = rate.fee_for(input_size(&spend.vault, spend.way));
    let loss: Sats = spend.coins().map(|(_, amount)| input_fee.saturating_sub(amount)).sum();
    loss <= spend.coins().filter(|(coin, _)| subsidy::is_one(view, coin)).map(|(_, amount)| amount).sum()
}

/// A sweep moves only coins that the address's share of the reserve pays for.
///
/// Bound: sweeps leave the reserve its floor, except for coins that recorded withdrawals need. See [`reserve`].
fn is_within_budget(spend: &Spend, sweepable: &Sweepable) -> bool {
    let mut unpaid: BTreeSet<_> = spend.coins().map(|(coin, _)| coin).collect();
    sweepable.coins.iter().any(|(coin, _)| unpaid.remove(coin) && unpaid.is_empty())
}

/// The coin whose pending sweep could be the reason for `terms`.
pub(crate) fn coin_in_question(terms: &Terms) -> Option<OutPoint> {
    match terms {
        Terms::Payout(terms) => terms.stop_at.map(|coin| coin.0),
        Terms::Sweep(terms) => terms.coins.first().map(|coin| coin.0),
    }
}
