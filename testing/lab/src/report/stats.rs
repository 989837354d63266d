//! Percentiles and ratios.

use primitives::Millis;
use serde::Serialize;

use crate::evidence::Evidence;

/// Nearest-rank percentiles, and the mean.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Percentiles {
    /// The mean.
    pub mean: f64,
    /// The median.
    pub p50: i64,
    /// All but the slowest twentieth.
    pub p95: i64,
    /// All but the slowest hundredth.
    pub p99: i64,
    /// The slowest.
    pub max: i64,
}

impl Percentiles {
    pub(crate) fn of(mut samples: Vec<i64>) -> Option<Self> {
        samples.sort_unstable();
        let at =
            |percent: usize| samples.get((samples.len() * percent).div_ceil(100).checked_sub(1)?).copied();
        let mean = ratio(samples.iter().map(|&sample| sample as f64).sum(), samples.len() as f64)?;
        Some(Self { mean, p50: at(50)?, p95: at(95)?, p99: at(99)?, max: at(100)? })
    }
}

/// A span of real time, in hours of chain time.
pub(super) fn chain_hours(evidence: &Evidence, span: Millis) -> f64 {
    span.0 as f64 * f64::from(evidence.records.genesis.speed) / 3_600_000.0
}

pub(super) fn ratio(over: f64, under: f64) -> Option<f64> {
    (under > 0.0).then(|| over / under)
}
