//! The signing policy: whether a proposal may be signed, judged by the signer's own view and nothing else.
//!
//! The signer builds the transaction itself, so it cannot be made to sign a theft. What is left to judge are the
//! terms: that they rely on what is final, do not stall the queue, and do not burn the reserve.

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use chain::{BlockId, Millis, Relation};
use vault::{FeeRate, Path, Sats, Vault};

use crate::basalt::{Load, PendingSweep};
use crate::fees;
use crate::message::{Proposal, Terms};
use crate::payout::{Payout, PayoutTerms};
use crate::pledges::Pledge;
use crate::refusal::Refusal;
use crate::spend::{Price, Shape, Spend, input_size};
use crate::sweep::{self, SweepTerms};
use crate::view::View;

/// A seal is recent if it is one of this many, or of those that an honest round may be overtaken by.
const RECENT_BLOCKS: u64 = 6;
const LONGEST_HONEST_ROUND: Millis = Millis(2_000);

/// A transaction that may be signed. Only [`judge`] makes one.
pub(crate) struct Approved {
    spend: Spend,
    pledge: Option<Pledge>,
}

impl Approved {
    /// What a device must be bound to before its signature leaves, if the payout relies on an unsealed block.
    pub(crate) fn pledge(&self) -> Option<Pledge> {
        self.pledge
    }

    pub(crate) fn into_spend(self) -> Spend {
        self.spend
    }
}

/// `lock` is the block that this signer last voted to seal, if that is still undecided.
pub(crate) fn judge(view: &View, lock: Option<BlockId>, proposal: &Proposal) -> Result<Approved, Refusal> {
    // Coins and the reserve are read at one Basalt block, so both sides must mean the same one.
    require(proposal.basalt_height >= view.books.height(), Refusal::BehindOnBasalt)?;
    require(proposal.basalt_block == view.books.block(), Refusal::AheadOnBasalt)?;
    let approved = match &proposal.terms {
        Terms::Payout(terms) => judge_payout(view, lock, terms)?,
        Terms::Sweep(terms) => Approved { spend: judge_sweep(view, terms)?, pledge: None },
    };
    require(approved.spend.txid == proposal.txid, Refusal::DifferentTransaction)?;
    Ok(approved)
}

fn judge_payout(view: &View, lock: Option<BlockId>, terms: &PayoutTerms) -> Result<Approved, Refusal> {
    let (chain, relies_on) = (view.chain, terms.relies_on);
    let is_sealed = relies_on.height <= chain.sealed().height;
    require(chain.on_best_chain(relies_on), Refusal::NotSealed)?;
    if !is_sealed {
        judge_unsealed(view, lock, terms)?;
    }
    let newest = if is_sealed { chain.sealed() } else { chain.deep() };
    require(newest.height.since(relies_on.height) <= recent_blocks(view), Refusal::StaleSeal)?;
    // An epoch that we do not know yet is caught in the building.
    require(terms.to >= chain.office().vault.epoch(), Refusal::OutOfOffice)?;

    let payout = Payout::build(view, terms)?;
    // The parent's count of paid withdrawals means something only on the chain that it relies on.
    let parent = view.baton_after(payout.kept);
    let extends_parent = chain.on_best_chain(parent.relies_on) && parent.relies_on.height <= relies_on.height;
    require(extends_parent, Refusal::OffParentsChain)?;
    require(view.balance().shortfall == Sats::ZERO, Refusal::BooksDoNotBalance)?;
    judge_shape(view, &payout.spend.vault, terms.shape)?;
    require(payout.is_progress(view), Refusal::NothingNew)?;
    judge_payout_fee(view, &payout)?;

    let pledge = (!is_sealed).then_some(Pledge {
        block: relies_on,
        baton: parent.number + 1,
        from: payout.spend.vault.epoch(),
    });
    Ok(Approved { spend: payout.spend, pledge })
}

/// Once the deadline of the set in office has passed, depth 12 is enough and Basalt decides between histories.
fn judge_unsealed(view: &View, lock: Option<BlockId>, terms: &PayoutTerms) -> Result<(), Refusal> {
    let chain = view.chain;
    let in_emergency = terms.shape.path == Path::Emergency && view.is_past_deadline(&chain.office().vault);
    require(in_emergency && terms.relies_on.height <= chain.deep().height, Refusal::NotSealed)?;
    // The locked block may already have been sealed, somewhere out of our sight.
    let agrees = |lock| chain.relation(lock, terms.relies_on) == Relation::Compatible;
    require(lock.is_none_or(agrees), Refusal::AgainstLock)
}

fn recent_blocks(view: &View) -> u64 {
    let block_time = view.genesis.real_time(view.genesis.params.block_seconds);
    RECENT_BLOCKS.max(LONGEST_HONEST_ROUND.0 / block_time.0.max(1))
}

/// A fee above the fair band needs a reason in our own mempool: a rival that cannot be replaced for less.
pub(crate) fn judge_payout_fee(view: &View, payout: &Payout) -> Result<(), Refusal> {
    let (params, Spend { size, fee, .. }) = (&view.genesis.params, &payout.spend);
    let (estimate, fair) = (view.survey.urgent_rate, fees::highest_fair(view.survey.urgent_rate));
    require(*fee <= params.fee_cap.fee_for(*size), Refusal::AboveFeeCap)?;
    require(*fee >= fees::lowest_fair(estimate).fee_for(*size), Refusal::FeeTooLow)?;
    let excess = fee.saturating_sub(fair.fee_for(*size));
    if excess == Sats::ZERO {
        return Ok(());
    }
    let demanded =
        view.price_keeping(payout.kept, &payout.spend.tx.input, FeeRate::ZERO).fee_for(*size, params);
    require(*fee <= demanded + fees::REPLACEMENT_SLACK.fee_for(*size), Refusal::FeeTooHigh)?;
    require(!is_dearer_than_building_on(view, payout), Refusal::NeedlessReplacement)?;
    // The budget is for all that is pending. A recipient could otherwise pin each link of a chain in turn.
    let kept = view.pending.iter().take(payout.kept).map(|(kept, _)| kept.own);
    let spent: Sats = kept.map(|kept| kept.fee.saturating_sub(fair.fee_for(kept.size))).sum();
    require(spent + excess <= params.pin_budget, Refusal::OverPinBudget)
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

pub(crate) fn judge_sweep(view: &View, terms: &SweepTerms) -> Result<Spend, Refusal> {
    let spend = sweep::build(view, terms)?;
    judge_shape(view, &spend.vault, terms.shape)?;
    let (estimate, mut rate) = (view.survey.patient_rate, FeeRate::of(spend.fee, spend.size));
    require(spend.fee >= fees::lowest_fair(estimate).fee_for(spend.size), Refusal::FeeTooLow)?;

    match stuck_rival(view, &spend) {
        Some(_) if frees_largest_coin(view, &spend) => rate = fees::highest_sweep_rate(view.survey),
        // A rival that could be these very coins with more signatures cost no more than they would.
        Some(rival)
            if rival.own.size
                <= sweep::size(&spend.vault, Shape::fullest(&spend.vault), terms.coins.len()) =>
        {
            require(rate <= view.genesis.params.fee_cap, Refusal::AboveFeeCap)?;
        }
        _ => {
            require(spend.fee <= fees::highest_fair(estimate).fee_for(spend.size), Refusal::FeeTooHigh)?;
            require(spend.fee <= view.genesis.params.fee_cap.fee_for(spend.size), Refusal::AboveFeeCap)?;
            require(!charges_deposit_for_dust(view, &spend), Refusal::DustOnDeposit)?;
        }
    }

    let mut unaffordable: BTreeSet<_> = terms.coins.iter().map(|coin| coin.0).collect();
    let all_found = |(outpoint, _)| unaffordable.remove(&outpoint) && unaffordable.is_empty();
    require(
        sweep::affordable(view, &spend.vault, terms.shape, rate).any(all_found),
        Refusal::OverSweepBudget,
    )?;
    Ok(spend)
}

/// The stuck sweep that holds the first coin of `spend`, if replacing it is the reason for the fee.
fn stuck_rival<'a>(view: &View<'a>, spend: &Spend) -> Option<&'a PendingSweep> {
    let (first, _) = spend.coins().next()?;
    let rival = view.sweeps().find(|rival| rival.coins.contains(&first) && view.is_stuck_sweep(rival))?;
    let price = Price::at(FeeRate::ZERO).replacing(rival.own, rival.with_descendants);
    let demanded = price.fee_for(spend.size, &view.genesis.params);
    (spend.fee <= demanded + fees::REPLACEMENT_SLACK.fee_for(spend.size)).then_some(rival)
}

/// Whether `spend` is the one sweep of its address that may pay for a rival much larger than itself.
///
/// The rest of that rival may be coins that a reorg has undone, or that are dust by now, so without this a good coin
/// could be held for ever. If every sweep could do it, a coordinator would make such a rival for each coin in turn.
/// All sweeps of the largest coin conflict, so Basalt mines one of them a block.
fn frees_largest_coin(view: &View, spend: &Spend) -> bool {
    let rate = fees::highest_sweep_rate(view.survey);
    let others =
        sweep::affordable(view, &spend.vault, spend.shape, rate).count().saturating_sub(spend.tx.input.len());
    let set_aside = sweep::dearest_per_coin(&spend.vault, spend.shape, rate).saturating_mul(others as u64);
    view.books.at((&spend.vault).into()).largest_first().next() == spend.coins().next()
        && spend.fee + set_aside <= view.reserve_for_sweeps()
}

/// A late deposit is credited with no more than arrives, so dust that rode with it could be paid for by its owner.
fn charges_deposit_for_dust(view: &View, spend: &Spend) -> bool {
    let input_fee = view.survey.patient_rate.fee_for(input_size(&spend.vault, spend.shape));
    let unclaimed: Sats = spend.coins().map(|(coin, _)| sweep::unclaimed(view, &coin)).sum();
    let carries_a_deposit = unclaimed < spend.coins().map(|(_, amount)| amount).sum();
    carries_a_deposit && unclaimed < spend.fee && spend.coins().any(|(_, amount)| amount <= input_fee)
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

fn judge_shape(view: &View, vault: &Vault, shape: Shape) -> Result<(), Refusal> {
    require(view.open_paths(vault).contains(&shape.path), Refusal::BeforeDeadline)?;
    let leaf = vault.leaf(shape.path);
    let possible = leaf.fewest_members()..=leaf.most_members();
    require(possible.contains(&shape.members.into()), Refusal::ImpossibleWitness)
}

fn require(rule: bool, otherwise: Refusal) -> Result<(), Refusal> {
    if rule { Ok(()) } else { Err(otherwise) }
}
