//! The part of the signing policy that guards the reserve: which fees a signer accepts.
//!
//! A fee must lie in a band around the market, unless a rival in the signer's own mempool demands more.

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use vault::{FeeRate, Sats, VBytes};

use crate::basalt::{Load, PendingSweep};
use crate::message::Terms;
use crate::payout::Payout;
use crate::refusal::{Refusal, require};
use crate::reserve::{self, Sweepable};
use crate::spend::{Price, Shape, Spend};
use crate::view::View;
use crate::{fees, sweep};

/// A fee above the fair band needs a reason in our own mempool: a rival that cannot be replaced for less.
pub(crate) fn judge_payout_fee(view: &View, payout: &Payout) -> Result<(), Refusal> {
    let (params, Spend { size, fee, .. }) = (&view.genesis.params, &payout.spend);
    let (estimate, fair) = (view.survey.urgent_rate, fees::highest_fair(view.survey.urgent_rate));
    let repaid = price_of_a_reorg(view, payout).map_or(Sats::ZERO, |price| most_for(view, price, *size));
    require(*fee <= params.fee_cap.fee_for(*size).max(repaid), Refusal::AboveFeeCap)?;
    require(*fee >= fees::lowest_fair(estimate).fee_for(*size), Refusal::FeeTooLow)?;
    let excess = fee.saturating_sub(fair.fee_for(*size));
    if excess == Sats::ZERO {
        return Ok(());
    }
    let demanded = view.price_keeping(payout.kept, &payout.spend.tx.input, FeeRate::ZERO);
    require(*fee <= most_for(view, demanded, *size), Refusal::FeeTooHigh)?;
    require(!is_dearer_than_building_on(view, payout), Refusal::NeedlessReplacement)?;
    // The budget is for all that is pending. A recipient could otherwise pin each link of a chain in turn.
    let kept = view.pending.iter().take(payout.kept).map(|(kept, _)| kept.own);
    let spent: Sats = kept.map(|kept| kept.fee.saturating_sub(fair.fee_for(kept.size))).sum();
    let for_pins = excess.min(fee.saturating_sub(repaid));
    require(for_pins == Sats::ZERO || spent + for_pins <= params.pin_budget, Refusal::OverPinBudget)
}

/// What it takes to replace the vault's own transactions, if a reorg has left one stuck in the way of `payout`.
///
/// That is no pin. The vault had signed for those fees, nobody can bring it about again and again, and until it is paid
/// the queue stands still.
fn price_of_a_reorg(view: &View, payout: &Payout) -> Option<Price> {
    let replaced = || view.pending.iter().skip(payout.kept).map(|&(rival, _)| rival);
    let sweeps = || view.sweeps_holding(&payout.spend.tx.input);
    let is_left_by_a_reorg =
        replaced().any(|rival| view.spends_undone_coin(rival)) || sweeps().any(|it| view.is_stuck_sweep(it));
    // A stranger can hang a child on a payout, but not on a sweep.
    let rivals =
        replaced().map(|it| (it.own, it.own)).chain(sweeps().map(|it| (it.own, it.with_descendants)));
    let price = rivals.fold(Price::at(FeeRate::ZERO), |price, (rival, all)| price.replacing(rival, all));
    is_left_by_a_reorg.then_some(price)
}

/// The most that a replacement of `size` may pay where this signer reckons with `demanded`.
fn most_for(view: &View, demanded: Price, size: VBytes) -> Sats {
    demanded.fee_for(size, &view.genesis.params) + fees::REPLACEMENT_SLACK.fee_for(size)
}

/// Whether a replacement adds more in fees than it would cost to pay the new withdrawals after the pending payouts.
///
/// What the mempool demands is no limit by itself, since the coordinator made the rival. By pricing each payout for
/// a large witness and sending it with a small one, it could raise the rate to beat by a third at every seal.
fn is_dearer_than_building_on(view: &View, payout: &Payout) -> bool {
    let params = &view.genesis.params;
    let (Some((first, _)), Some((rival, _))) = (view.pending.first(), view.pending.get(payout.kept)) else {
        return false;
    };
    let replaced: Load = view.pending.iter().skip(payout.kept).map(|(it, _)| it.own).sum();
    let size = payout.size_when_empty() + payout.spend.size.saturating_sub(replaced.size);
    let cluster = first.with_descendants;
    let is_possible = !view.is_stuck(rival)
        && cluster.size + size <= params.max_cluster_size
        && cluster.count < params.max_cluster_count as u64;
    is_possible && payout.spend.fee > replaced.fee + fees::highest_fair(view.survey.urgent_rate).fee_for(size)
}

pub(crate) fn judge_sweep_fee(view: &View, spend: &Spend) -> Result<(), Refusal> {
    let (estimate, cap) = (view.survey.patient_rate, view.genesis.params.fee_cap);
    let sweepable = reserve::sweepable(view, &spend.vault);
    require(spend.fee >= fees::lowest_fair(estimate).fee_for(spend.size), Refusal::FeeTooLow)?;

    let fullest = sweep::size(&spend.vault, Shape::fullest(&spend.vault), spend.tx.input.len());
    match stuck_rival(view, spend) {
        Some(_) if frees_largest_coin(view, spend, &sweepable) => {}
        // A rival that could be these very coins with more signatures cost no more than they would.
        Some(rival) if rival.own.size <= fullest => {
            require(spend.fee <= cap.fee_for(spend.size), Refusal::AboveFeeCap)?
        }
        _ => {
            require(spend.fee <= fees::highest_fair(estimate).fee_for(spend.size), Refusal::FeeTooHigh)?;
            require(spend.fee <= cap.fee_for(spend.size), Refusal::AboveFeeCap)?;
        }
    }
    require(!charges_deposit_for_dust(view, spend), Refusal::DustOnDeposit)?;

    let mut unaffordable: BTreeSet<_> = spend.coins().map(|(coin, _)| coin).collect();
    let all_found = |(outpoint, _): &(_, _)| unaffordable.remove(outpoint) && unaffordable.is_empty();
    require(sweepable.coins.iter().any(all_found), Refusal::OverSweepBudget)
}

/// The stuck sweep that holds the first coin of `spend`, if replacing it is the reason for the fee.
fn stuck_rival<'a>(view: &View<'a>, spend: &Spend) -> Option<&'a PendingSweep> {
    let (first, _) = spend.coins().next()?;
    let rival = view.sweeps().find(|rival| rival.coins.contains(&first) && view.is_stuck_sweep(rival))?;
    let demanded = Price::at(FeeRate::ZERO).replacing(rival.own, rival.with_descendants);
    (spend.fee <= most_for(view, demanded, spend.size)).then_some(rival)
}

/// Whether `spend` is the one sweep of its address that may pay for a rival much larger than itself.
///
/// The rest of that rival may be coins that a reorg has undone, or that are dust by now, so without this a good coin
/// could be held for ever. If every sweep could do it, a coordinator would make such a rival for each coin in turn.
/// All sweeps of the largest coin conflict, so Basalt mines one of them a block.
fn frees_largest_coin(view: &View, spend: &Spend, sweepable: &Sweepable) -> bool {
    let set_aside =
        reserve::set_aside_per_coin(view, &spend.vault).saturating_mul(spend.tx.input.len() as u64);
    sweepable.coins.first().copied() == spend.coins().next() && spend.fee <= set_aside + sweepable.leftover
}

/// A late deposit is credited with no more than arrives, so dust that rode with it could be paid for by its owner.
fn charges_deposit_for_dust(view: &View, spend: &Spend) -> bool {
    let dust = sweep::dust_limit(view, &spend.vault, spend.shape);
    let unclaimed: Sats = spend.coins().map(|(coin, _)| sweep::unclaimed(view, &coin)).sum();
    let carries_a_deposit = unclaimed < spend.coins().map(|(_, amount)| amount).sum();
    carries_a_deposit && unclaimed < spend.fee && spend.coins().any(|(_, amount)| amount <= dust)
}

/// The coins whose pending sweeps could be the reason for the fee of `terms`.
pub(crate) fn coins_in_question(view: &View, terms: &Terms) -> Vec<OutPoint> {
    match terms {
        Terms::Payout(terms) => {
            Payout::build(view, terms).map(|it| it.spend.beside_baton()).unwrap_or_default()
        }
        Terms::Sweep(terms) => terms.coins.iter().take(1).map(|coin| coin.0).collect(),
    }
}
