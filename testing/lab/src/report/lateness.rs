//! What each cause added to the waits, beyond those of the ideal payer.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::evidence::{Cause, WithdrawalOutcome};

/// What one cause cost the measured withdrawals.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Lateness {
    /// The cause.
    pub cause: Cause,
    /// How many withdrawals it held for longer than any other cause did.
    pub withdrawals: usize,
    /// What it added to the mean wait. Those of all causes add up to the distance from the ideal payer's mean.
    pub mean_blocks: f64,
}

impl Lateness {
    /// One for each cause that held any of `measured`, the costliest first.
    pub(super) fn all(measured: &[&WithdrawalOutcome]) -> Vec<Self> {
        let mut counts = BTreeMap::<Cause, (usize, usize)>::new();
        for comparison in measured.iter().filter_map(|outcome| outcome.comparison.as_ref()) {
            comparison.held_by().into_iter().for_each(|cause| counts.entry(cause).or_default().0 += 1);
            comparison.missed.iter().for_each(|&cause| counts.entry(cause).or_default().1 += 1);
        }
        let lateness = |(cause, (withdrawals, blocks)): (Cause, (usize, usize))| Self {
            cause,
            withdrawals,
            mean_blocks: blocks as f64 / measured.len() as f64,
        };
        let mut all = Vec::from_iter(counts.into_iter().map(lateness));
        all.sort_by(|a, b| b.mean_blocks.total_cmp(&a.mean_blocks));
        all
    }
}
