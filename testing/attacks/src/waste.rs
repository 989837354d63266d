//! Transactions that pay the right people, on the worst terms that a coordinator can hope to get signed.

use cosign::coordinator::claim::Urgency;
use cosign::coordinator::{bid, need};
use cosign::protocol::message::{Report, ReportedPayout};
use policy::fees;
use policy::tx::payout::{Payout, PayoutTerms};
use policy::tx::proposal::Terms;
use policy::tx::sweep::{self, Sweep, SweepTerms};
use policy::view::chains::View;
use policy::view::mempool::MempoolView;
use primitives::{FeeRate, Sats, Seq};
use vault::{SpendPath, Tier, Vault};

use crate::attack::Attack;
use crate::attempt::Attempt;

/// The way to play `attack` now, if there is one. `nth` differs each time.
pub(crate) fn attempt(view: &View, mempool: &MempoolView, attack: Attack, nth: usize) -> Option<Attempt> {
    if attack.is_sweep() { sweep(view, mempool, attack, nth) } else { payout(view, mempool, attack) }
}

fn payout(view: &View, mempool: &MempoolView, attack: Attack) -> Option<Attempt> {
    let (estimate, from) = (mempool.market.urgent, view.home()?);
    let spend_path = match attack {
        Attack::FalseReport => return None,
        Attack::ReuseNonces => SpendPath::KeyPath,
        Attack::Underpay | Attack::Outbid | Attack::PadWitness => {
            script(from.leaf(Tier::Normal).fewest_members())
        }
        _ => largest_script(from),
    };
    let rate = match attack {
        Attack::Pad => fees::top_of_band(estimate),
        Attack::Underpay => estimate.scaled(3, 4),
        _ => estimate,
    };
    let relies_on = view.chain.sealed();
    let mut terms = PayoutTerms {
        relies_on,
        to: view.destination(),
        spend_path,
        rate,
        fee: Sats::ZERO,
        connector_for: None,
    };
    let payout = Payout::build(view, &terms).ok()?;
    let conflict = mempool.pending.map(|it| (it.chunk_rate, it.with_descendants.fee));
    terms.fee = match attack {
        Attack::Pad => fees::most_fee(estimate, payout.size, fees::allowance(view)).min(payout.most_fee),
        Attack::Outbid | Attack::ShrinkWitness => {
            need::for_payout(view, mempool, relies_on, &payout.with_fee(Sats::ZERO).ok()?)
        }
        _ => bid::replacement_fee(conflict, payout.size, &view.genesis.params),
    };
    Some(Attempt::new(view, attack, Terms::Payout(terms), payout.with_fee(terms.fee).ok()?))
}

fn sweep(view: &View, mempool: &MempoolView, attack: Attack, nth: usize) -> Option<Attempt> {
    let is_funded = |from: &&Vault| sweep::batches(view, from).next().is_some();
    let from = view.retired().take(1).chain(view.home()).find(is_funded)?;
    let batch = nth.checked_rem(sweep::batches(view, from).count())? as u16;
    let spend_path = match attack {
        Attack::BurnSweep => SpendPath::KeyPath,
        Attack::BloatSweep if !batch.is_multiple_of(3) => deepest_leaf(from)?,
        _ => largest_script(from),
    };
    let terms = SweepTerms { from: from.epoch(), batch, spend_path, fee: Sats::ZERO, leaves_spares: false };
    let sweep = Sweep::build(view, &terms).ok()?;
    let fee = match attack {
        Attack::ScriptSweep | Attack::BurnSweep => sweep.most_fee,
        Attack::BloatSweep => {
            need::for_sweep(view, mempool, &sweep.with_fee(Sats::ZERO).ok()?, Urgency::Patient(Sats::MAX))
        }
        Attack::PadSweep => mempool.market.patient.fee_for(sweep.size),
        _ => view.genesis.params.replacement_rate.fee_for(sweep.size),
    };
    Some(Attempt::new(view, attack, Terms::Sweep(SweepTerms { fee, ..terms }), sweep.with_fee(fee).ok()?))
}

/// What [`Attack::FalseReport`] says. It changes with each seal, and the estimates are too high in one block and too low in the next.
pub(crate) fn false_report(view: &View, mempool: &MempoolView) -> Report {
    let height = view.books.height();
    let skew = |rate: FeeRate| rate.scaled(if height.0.is_multiple_of(2) { 5 } else { 3 }, 4);
    let paid = Seq(u64::MAX - view.chain.sealed().height.0);
    Report {
        operation: primitives::Millis::ZERO,
        urgent_rate: skew(mempool.market.urgent),
        patient_rate: skew(mempool.market.patient),
        signing: Some(u16::MAX),
        payout: Some(ReportedPayout { height, paid, rate: FeeRate::MAX }),
    }
}

fn deepest_leaf(vault: &Vault) -> Option<SpendPath> {
    let deepest = |leaf: &dyn Fn(u16) -> SpendPath| {
        let weights =
            (0..u16::MAX).map_while(|number| Some((vault.input_weight(leaf(number)).ok()?, number)));
        weights.max().map(|(_, number)| number)
    };
    let devices = deepest(&|devices| SpendPath::TwoKeys { devices, members: 0 })?;
    let members = deepest(&|members| SpendPath::TwoKeys { devices, members })?;
    Some(SpendPath::TwoKeys { devices, members })
}

fn largest_script(vault: &Vault) -> SpendPath {
    script(vault.leaf(Tier::Normal).most_members())
}

fn script(members: usize) -> SpendPath {
    SpendPath::Script { tier: Tier::Normal, members: members as u8 }
}
