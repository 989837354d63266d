//! Transactions that pay the right people, on the worst terms that a coordinator can hope to get signed.

use vault::{Path, Vault, Way};

use super::plot::Plot;
use super::trick::Trick;
use crate::message::Terms;
use crate::payout::{Payout, PayoutTerms};
use crate::spend::Price;
use crate::sweep::{self, SweepTerms, SweptCoin};
use crate::view::View;
use crate::{fees, prices, replacement, spending};

/// As many as Basalt relays with every seat signed.
const PADDED_COINS: usize = 100;

/// The way to play `trick` now, if there is one. `nth` differs each time.
pub(super) fn plot(view: &View, trick: Trick, nth: usize) -> Option<Plot> {
    if trick.is_sweep() { sweep(view, trick, nth) } else { payout(view, trick) }
}

fn payout(view: &View, trick: Trick) -> Option<Plot> {
    let estimate = view.survey.urgent_rate;
    let (kept, rate) = match trick {
        Trick::Pad => (view.pending.len().saturating_sub(1), fees::highest_fair(estimate)),
        Trick::Chain => (view.pending.len(), fees::highest_fair(estimate)),
        Trick::Underpay => (view.pending.len(), estimate),
        _ => (0, estimate),
    };
    let parent = view.baton_after(kept);
    let from = view.vault_at(parent.address)?;
    let members =
        if trick == Trick::Underpay { from.leaf(Path::Normal).fewest_members() } else { most(from) };
    let mut terms = PayoutTerms {
        parent: parent.outpoint,
        relies_on: view.chain.sealed(),
        to: view.destination(),
        stop_at: None,
        way: match trick {
            Trick::ReuseNonces => from.seats_of(Way::KeyPath).ok().map(|_| Way::KeyPath)?,
            _ => Way::Script { path: Path::Normal, members: members as u8 },
        },
        price: Price::at(rate).max(replacement::of_payouts(view, kept, &[])),
        posted: prices::fair(view),
        subsidies: Default::default(),
    };
    if trick == Trick::Pad && kept == 0 {
        terms.price.evicts = terms.price.evicts.max(spending::payout_allowance(view, kept));
    }
    let mut payout = Payout::build(view, &terms).ok()?;
    // It knows the policy as well as anyone, so where padding a replacement would be refused it builds on instead.
    if trick == Trick::Pad && spending::judge_payout_fee(view, &payout).is_err() {
        (terms.parent, terms.price) = (view.newest_baton().outpoint, Price::at(rate));
        payout = Payout::build(view, &terms).ok()?;
    }
    Some(Plot::new(view, trick, Terms::Payout(terms), payout.spend))
}

fn sweep(view: &View, trick: Trick, nth: usize) -> Option<Plot> {
    let (from, estimate) = (*view.retired().first()?, view.survey.patient_rate);
    let (coins_each, rate) = match trick {
        Trick::PadSweep => (PADDED_COINS, estimate),
        Trick::ScriptSweep => (PADDED_COINS, fees::highest_fair(estimate)),
        _ => (1, fees::highest_fair(estimate)),
    };
    let way = Way::Script { path: Path::Normal, members: most(from) as u8 };
    let least = sweep::worth_sweeping(from, way, rate);
    let worthwhile = view.books.at(from.into()).largest_first().take_while(|&(_, amount)| amount >= least);
    let coins: Vec<_> = worthwhile.map(|(coin, _)| SweptCoin(coin)).collect();
    let coins = coins.chunks(coins_each).nth(nth.checked_rem(coins.len().div_ceil(coins_each))?)?.to_vec();
    let terms = SweepTerms { from: from.epoch(), coins, way, price: Price::at(rate) };
    let spend = sweep::build(view, &terms).ok()?;
    Some(Plot::new(view, trick, Terms::Sweep(terms), spend))
}

fn most(vault: &Vault) -> usize {
    vault.leaf(Path::Normal).most_members()
}
