//! How much of the reserve pending payouts and sweeps may spend.
//!
//! Payouts and sweeps are signed without regard to each other, and a signer does not know which other sweeps are
//! pending. So each kind keeps to a budget that it could use up whatever the other does. If both together could overdraw
//! the reserve, the vault would hold less than Larkspur owes.

use std::cell::LazyCell;
use std::cmp::Reverse;

use bitcoin::OutPoint;
use chain::Params;
use vault::{FeeRate, Sats, Vault, Way};

use crate::baton::SMALLEST_COIN;
use crate::fees;
use crate::spend::{fullest_script, input_size, largest_script};
use crate::sweep;
use crate::view::View;

/// The floor is this fraction of the reserve's target.
const FLOOR_DIVISOR: u64 = 4;
/// Only this many of an address's largest coins may be swept at a time. It is over five blocks' worth.
const COINS_IN_SIGHT: usize = 8_192;
/// Coins count as needed for this many of the next withdrawals, which is more than one payout holds.
const WITHDRAWALS_IN_SIGHT: usize = 4_096;

/// What pending payouts may spend: half the reserve.
pub(crate) fn for_payouts(view: &View) -> Sats {
    half(view.balance().reserve)
}

/// The highest market fee rate at which `reserve` pays for evicting any pin. Above it, a pin can hold the queue until the market falls.
pub fn highest_rescue_rate(reserve: Sats, params: &Params) -> FeeRate {
    FeeRate::of(half(reserve), params.max_cluster_size)
}

/// What may be spent on moving coins that no withdrawal needs yet: half of what the reserve holds above its floor.
///
/// So a recycle that the reserve cannot pay for stops at the floor, and payouts and the next handover go on.
pub(crate) fn for_recycling(view: &View) -> Sats {
    let floor = Sats(view.genesis.params.reserve_target.0 / FLOOR_DIVISOR);
    half(view.balance().reserve.saturating_sub(floor))
}

/// What the sweeps of one or more addresses may spend.
#[derive(Clone, Copy, Default)]
struct Budget {
    /// On coins that recorded withdrawals need. This may go below the floor.
    needed: Sats,
    /// On any coins.
    spare: Sats,
}

/// The coins of one retired address that may be swept now.
#[derive(Default)]
pub(crate) struct Sweepable {
    /// Largest first.
    pub(crate) coins: Vec<(OutPoint, Sats)>,
    /// What is left of the address's budget once [`set_aside_per_coin`] is taken off for each of them.
    pub(crate) leftover: Sats,
}

/// The coins at `from` that may be swept now.
pub(crate) fn sweepable(view: &View, from: &Vault) -> Sweepable {
    all_sweepable(view).find(|(vault, _)| vault.epoch() == from.epoch()).map(|it| it.1).unwrap_or_default()
}

/// Shares the sweeps' budget among the retired addresses.
///
/// They are served from the richest down. Each may take half of what is left, or all of it if it is the last, and passes on
/// what it does not use. A stranger's small payments to old addresses therefore come after the vault's own coins, and an
/// address whose signers are gone leaves at least half to the others.
pub(crate) fn all_sweepable<'a>(view: &View<'a>) -> impl Iterator<Item = (&'a Vault, Sweepable)> {
    let mut retired = view.retired();
    retired.sort_by_key(|&vault| Reverse(view.books.at(vault.into()).value));
    let last = retired.last().map(|vault| vault.epoch());
    let missing = LazyCell::new(|| missing_at_baton(view));
    let mut left = Budget {
        needed: view.balance().reserve.saturating_sub(for_payouts(view)),
        spare: for_recycling(view),
    };
    retired.into_iter().map(move |from| {
        let share = |total| if Some(from.epoch()) == last { total } else { half(total) };
        let budget = Budget { needed: share(left.needed), spare: share(left.spare) };
        let (sweepable, fees) = afford(view, from, budget, || *missing);
        left = Budget { needed: left.needed.saturating_sub(fees), spare: left.spare.saturating_sub(fees) };
        (from, sweepable)
    })
}

/// The longest run of the largest coins at `from` that `budget` pays for, with its fees at worst.
fn afford(view: &View, from: &Vault, budget: Budget, missing: impl Fn() -> Sats) -> (Sweepable, Sats) {
    let cost = set_aside_per_coin(view, from);
    let input_fee = fees::highest_sweep_rate(view.survey).fee_for(input_size(from, largest_script(from)));
    let (mut coins, mut fees, mut brought) = (Vec::new(), Sats::ZERO, Sats::ZERO);
    let mut limit = budget.spare;
    // Without a subsidy, nothing can sweep a coin that does not pay for the smallest input, so nothing is set aside for it.
    let has_subsidy = view.books.at(from.into()).subsidies > 0;
    let cheapest = fees::lowest_fair(view.survey.patient_rate).fee_for(input_size(from, Way::KeyPath));
    let least = if has_subsidy { Sats::ZERO } else { cheapest };
    // Small coins cost a stranger little, and may never be swept. If they could use up the budget, a stuck sweep that holds the
    // largest coin could never be replaced.
    let any_sweep = fees::highest_fair(view.survey.patient_rate).fee_for(view.genesis.params.max_tx_size);
    let for_small_coins = budget.spare.saturating_sub(any_sweep.min(half(budget.spare)));
    for (outpoint, amount) in view.books.at(from.into()).largest_first().take(COINS_IN_SIGHT) {
        if amount <= input_fee && fees + cost > for_small_coins {
            break;
        }
        if fees + cost > budget.spare {
            if brought >= missing() {
                break;
            }
            limit = budget.needed;
        }
        if fees + cost > limit || amount < least {
            break;
        }
        (fees, brought) = (fees + cost, brought + amount);
        coins.push((outpoint, amount));
    }
    (Sweepable { coins, leftover: limit.saturating_sub(fees) }, fees)
}

/// What the reserve must hold for each coin, since it may be swept alone, with every seat signed, at the top of the band.
pub(crate) fn set_aside_per_coin(view: &View, from: &Vault) -> Sats {
    fees::highest_fair(view.survey.patient_rate).fee_for(sweep::size(from, fullest_script(from), 1))
}

/// How much the baton's address lacks for the next recorded withdrawals, with the largest fee that their payout could have.
fn missing_at_baton(view: &View) -> Sats {
    let baton = view.books.baton();
    let queue = view.chain.withdrawals(baton.paid, WITHDRAWALS_IN_SIGHT);
    let Some(home) = view.vault_at(baton.address).filter(|_| !queue.is_empty()) else { return Sats::ZERO };
    let due: Sats = queue.iter().map(|it| it.amount + it.fee).sum();
    let rate = fees::highest_fair(view.survey.urgent_rate);
    let input_fee = rate.fee_for(input_size(home, largest_script(home)));
    let coins = view.books.at(baton.address).largest_first().map(|(_, amount)| amount);
    let usable: Sats = coins.take_while(|&amount| amount > input_fee).sum();
    (due + for_payouts(view) + SMALLEST_COIN).saturating_sub(baton.amount + usable)
}

fn half(amount: Sats) -> Sats {
    Sats(amount.0 / 2)
}
