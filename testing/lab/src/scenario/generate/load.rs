//! The rates and the outages that the presets share.

use std::ops::Range;

use primitives::Sats;

use super::Scale;
use super::traffic::Traffic;
use crate::scenario::{BLOCK_SECONDS, Scenario};

/// 15,000 withdrawals a day.
pub(super) const USUAL_PER_HOUR: f64 = 625.0;
pub(super) const PEAK_PER_HOUR: f64 = 2_500.0;
pub(super) const FLOOD_PER_HOUR: f64 = 10.0 * PEAK_PER_HOUR;
/// 6,000 deposits a day.
pub(super) const DEPOSITS_PER_HOUR: f64 = 250.0;
/// The busiest day has 100,000 withdrawals and 20,000 deposits.
pub(super) const BUSIEST_PER_HOUR: f64 = 100_000.0 / 24.0;
pub(super) const BUSIEST_DEPOSITS_PER_HOUR: f64 = 20_000.0 / 24.0;
/// 30,000 coins in 8,000 outputs.
pub(super) const MEAN_COIN: Sats = Sats(375_000_000);

pub(super) const POOLS: usize = 20;
/// The signers go down and the peak begins this many blocks before the boundary.
pub(super) const LEAD_BLOCKS: u32 = 15;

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
