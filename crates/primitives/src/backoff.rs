//! Exponential backoff.

use std::time::Duration;

/// A delay that doubles with each failure in a row. The caller counts the failures, and adds jitter if it needs any.
#[derive(Clone, Copy, Debug)]
pub struct Backoff {
    /// The delay after the first failure.
    pub first: Duration,
    /// The delay grows no further than this.
    pub max: Duration,
}

impl Backoff {
    /// How long to wait after a failure that follows `earlier_failures` others in a row.
    pub fn delay(self, earlier_failures: u32) -> Duration {
        self.first.saturating_mul(2_u32.saturating_pow(earlier_failures)).min(self.max)
    }
}
