//! The rates and the outages that the presets share.

use std::ops::Range;

use primitives::Sats;

use super::Scale;
use super::traffic::{HOUR, Traffic};
use crate::scenario::{Action, BLOCK_SECONDS, Scenario, Who};

/// 15,000 withdrawals a day.
pub(super) const USUAL_PER_HOUR: f64 = 625.0;
pub(super) const PEAK_PER_HOUR: f64 = 2_500.0;
/// 6,000 deposits a day.
pub(super) const DEPOSITS_PER_HOUR: f64 = 250.0;
/// 30,000 coins in 8,000 outputs.
pub(super) const MEAN_COIN: Sats = Sats(375_000_000);

/// Six pools with about 40% of the committee's weight. They are named by key and not by rank, and go down only
/// just before the election closes, so that they hold that weight in the outgoing set and in the incoming one.
const POOLS_DOWN: [usize; 6] = [1, 3, 5, 7, 8, 10];
/// Four of fifteen, which leaves none to spare. The first two lead the seal and the payouts at the start.
const DEVICES_DOWN: [usize; 4] = [0, 1, 6, 11];
/// The signers go down and the peak begins this many blocks before the boundary.
pub(super) const LEAD_BLOCKS: u32 = 15;
/// The hard "hour" goes on for 24 Basalt blocks on average, so that it outlasts a slow recycle too.
pub(super) const HARD_HOURS: f64 = 4.0;

/// Coins that cover a scenario's withdrawals twice over.
pub(super) fn vault_for(scenario: &Scenario, outputs: usize, traffic: &mut Traffic) -> Vec<Sats> {
    let withdrawn: Sats = scenario.funding().accounts.values().sum();
    let needed = (withdrawn + scenario.reserve.unwrap_or_default()).saturating_mul(2);
    traffic.coins(outputs, MEAN_COIN.saturating_mul(outputs as u64).max(needed))
}

pub(super) fn epoch_seconds(scale: Scale) -> f64 {
    f64::from(scale.epoch_blocks) * BLOCK_SECONDS as f64
}

pub(super) fn usual(traffic: &mut Traffic, scale: Scale, span: Range<f64>) -> Range<f64> {
    traffic.withdrawals(span.clone(), USUAL_PER_HOUR * scale.load);
    traffic.deposits(span.clone(), DEPOSITS_PER_HOUR * scale.load);
    span
}

pub(super) fn before_boundary(scale: Scale, blocks: u32) -> f64 {
    f64::from(scale.epoch_blocks.saturating_sub(blocks)) * BLOCK_SECONDS as f64
}

/// Six pools and four devices go down at `start`, and withdrawals then come at `per_hour` for `hours` on Basalt's clock.
pub(super) fn with_signers_down(
    traffic: &mut Traffic,
    scale: Scale,
    producers: &[f64],
    start: f64,
    hours: f64,
    per_hour: f64,
) -> Range<f64> {
    let pools = POOLS_DOWN.into_iter().filter(|&pool| pool < producers.len());
    // Events follow Larkspur's height, which grows more slowly without those pools. The events must come closer
    // together by as much, or Basalt would see a peak of only 1,500 an hour.
    let lost: f64 = pools.clone().filter_map(|pool| producers.get(pool)).sum();
    let pace = 1.0 - lost / producers.iter().sum::<f64>();
    let peak = start..start + hours * HOUR * pace;

    let down = pools.map(Who::Producer).chain(DEVICES_DOWN.map(Who::Device));
    for (who, hung) in down.zip([false, true].into_iter().cycle()) {
        traffic.event(peak.start, if hung { Action::Pause { who } } else { Action::Kill { who } });
    }
    traffic.withdrawals(peak.clone(), per_hour * scale.load / pace);
    traffic.deposits(peak.clone(), DEPOSITS_PER_HOUR * scale.load / pace);
    // Nobody comes back: the last withdrawal and the last sweep must do without them too.
    peak
}
