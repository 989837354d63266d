//! The intervals of the store's work in the background.

use std::time::Duration;

/// How long the scrub rests.
#[derive(Clone, Copy)]
pub(crate) struct Pace {
    pub(crate) at_first: Duration,
    pub(crate) between_stretches: Duration,
    pub(crate) between_rounds: Duration,
}

/// The search for damage leaves a start alone, and then reads 4 MiB a second, which is a year's store in half an hour.
pub(crate) const SCRUB: Pace = Pace {
    at_first: Duration::from_secs(600),
    between_stretches: Duration::from_millis(250),
    between_rounds: Duration::from_secs(24 * 3_600),
};

/// Runs that come closer together than this are being loaded from a snapshot. A replay makes about one in a second.
pub(crate) const RUNS_OF_A_LOAD: Duration = Duration::from_millis(250);
