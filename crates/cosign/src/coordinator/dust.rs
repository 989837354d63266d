//! Chooses the subsidies of a handover.

use std::cmp::Reverse;

use vault::{Sats, Vault, Way};

use super::doubts::live_seats;
use super::roster::Roster;
use super::sweeps;
use crate::context::Context;
use crate::spend::input_size;
use crate::subsidy::{self, MAX_SUBSIDIES, Subsidies};
use crate::view::View;
use crate::{fees, sweep};

/// The addresses with dust take turns, the richest first, so that a stranger cannot claim the whole budget for one of them.
/// An address whose signers are not there gets nothing, since its subsidies would be stranded too.
pub(super) fn subsidies(cx: &Context, view: &View, roster: &Roster) -> Subsidies {
    let home = view.vault_at(view.books.baton().address);
    let Some(home) = home.filter(|home| home.epoch() < view.destination()) else {
        return Subsidies::default();
    };
    let mut old = view.retired();
    old.push(home);
    old.retain(|vault| subsidy::may_get_one(view, vault));
    old.sort_by_key(|&vault| Reverse(view.books.at(vault.into()).value));
    let wants = old.into_iter().filter_map(|vault| {
        let live = live_seats(cx, vault, |_| true);
        let way = vault.cheapest_way(live).or_else(|| roster.script(cx, vault, view.open_paths(vault)))?;
        Some((vault.epoch(), wanted(view, vault, way)))
    });
    let wants: Vec<_> = wants.filter(|&(_, count)| count > 0).take(MAX_SUBSIDIES).collect();
    let turn = |turn| wants.iter().filter(move |&&(_, count)| turn < count).map(|&(epoch, _)| epoch);
    (0..MAX_SUBSIDIES).flat_map(turn).take(subsidy::affordable(view)).collect()
}

/// How many subsidies it takes to sweep the coins at `from` that cannot pay for a sweep of their own. It leaves room for the market
/// fee rate to rise a little before they are signed.
fn wanted(view: &View, from: &Vault, way: Way) -> usize {
    let (rate, input) = (fees::highest_sweep_rate(view.survey), input_size(from, way));
    let (worth_sweeping, subsidy) = (sweep::worth_sweeping(from, way, rate), subsidy::amount(view));
    let Some(carries) = subsidy.checked_sub(worth_sweeping + rate.fee_for(input)) else { return 0 };
    let per_sweep = (sweep::capacity(view, from, way, sweeps::size(view, from, way)) - 1).max(1);
    let input_fee = fees::highest_fair(view.survey.patient_rate).fee_for(input);

    let smallest_first = view.books.at(from.into()).largest_first().rev().map(|(_, amount)| amount);
    let dust = smallest_first.take_while(|&amount| amount < worth_sweeping).take(MAX_SUBSIDIES * per_sweep);
    let (coins, loss) = dust
        .fold((0, Sats::ZERO), |(coins, loss), amount| (coins + 1, loss + input_fee.saturating_sub(amount)));
    usize::div_ceil(coins, per_sweep).max(loss.0.div_ceil(carries.0.max(1)) as usize).min(coins)
}
