//! Transactions that pay the right people, on the worst terms that a coordinator can hope to get signed.

use vault::{Path, Vault};

use super::plot::Plot;
use super::trick::Trick;
use crate::message::Terms;
use crate::payout::{Payout, PayoutTerms};
use crate::spend::{Price, Shape};
use crate::sweep::{self, SweepTerms, SweptCoin};
use crate::view::View;
use crate::{fees, policy};

/// The way to play `trick` now, if there is one. `nth` differs each time.
pub(super) fn plot(view: &View, trick: Trick, nth: usize) -> Option<Plot> {
    if trick == Trick::SplitSweep { split_sweep(view, nth) } else { payout(view, trick) }
}

fn payout(view: &View, trick: Trick) -> Option<Plot> {
    let estimate = view.survey.urgent_rate;
    let (kept, rate) = match trick {
        Trick::Pad => (view.pending.len().saturating_sub(1), fees::highest_fair(estimate)),
        Trick::Chain => (view.pending.len(), fees::highest_fair(estimate)),
        Trick::Underpay => (view.pending.len(), fees::lowest_fair(estimate)),
        _ => (0, estimate),
    };
    let (parent, rival) = (view.baton_after(kept), view.pending.get(kept));
    let from = view.vault_at(parent.address)?;
    let members =
        if trick == Trick::Underpay { from.leaf(Path::Normal).fewest_members() } else { most(from) };
    let mut terms = PayoutTerms {
        parent: parent.outpoint,
        relies_on: view.chain.sealed(),
        to: view.chain.office().vault.epoch(),
        shape: Shape { path: Path::Normal, members: members as u8 },
        price: rival.map_or(Price::at(rate), |(it, _)| Price::replacing(rate, it.own, it.with_descendants)),
    };
    let mut payout = Payout::build(view, &terms).ok()?;
    // It knows the policy as well as anyone, so where padding a replacement would be refused it builds on instead.
    if trick == Trick::Pad && policy::judge_payout_fee(view, &payout).is_err() {
        (terms.parent, terms.price) = (view.newest_baton().outpoint, Price::at(rate));
        payout = Payout::build(view, &terms).ok()?;
    }
    Some(Plot::new(trick, Terms::Payout(terms), payout.spend))
}

fn split_sweep(view: &View, nth: usize) -> Option<Plot> {
    let from = *view.retired().first()?;
    let shape = Shape { path: Path::Normal, members: most(from) as u8 };
    let price = Price::at(fees::highest_fair(view.survey.patient_rate));
    let least = sweep::worth_sweeping(from, shape, price.rate);
    let coins = || view.books.at(from.into()).largest_first().take_while(|&(_, amount)| amount >= least);
    let (coin, _) = coins().nth(nth.checked_rem(coins().count())?)?;
    let terms = SweepTerms { from: from.epoch(), coins: vec![SweptCoin(coin)], shape, price };
    let spend = sweep::build(view, &terms).ok()?;
    Some(Plot::new(Trick::SplitSweep, Terms::Sweep(terms), spend))
}

fn most(vault: &Vault) -> usize {
    vault.leaf(Path::Normal).most_members()
}
