//! A leaky bucket: work adds to a debt, and time pays the debt off at a fixed rate.

use std::time::Duration;

/// Meters the work that one sender causes. The caller decides how much debt is too much.
///
/// It reads no clock. Each `now` is the time since any fixed moment, and must never go back.
#[derive(Clone, Copy, Debug)]
pub struct RateLimiter {
    time_per_unit: Duration,
    paid_off_at: Duration,
}

impl RateLimiter {
    /// A limiter with no debt, which pays off one unit of work in every `time_per_unit`.
    pub const fn new(time_per_unit: Duration) -> Self {
        Self { time_per_unit, paid_off_at: Duration::ZERO }
    }

    /// Adds work to the debt, however large that is. A sender earns no credit by being idle.
    pub fn charge(&mut self, units: u64, now: impl Into<Duration>) {
        let cost = self.time_per_unit.saturating_mul(u32::try_from(units).unwrap_or(u32::MAX));
        self.paid_off_at = self.paid_off_at.max(now.into()).saturating_add(cost);
    }

    /// Adds work only if the debt would stay within `burst` units, and returns whether it did.
    pub fn try_charge(&mut self, units: u64, burst: u64, now: impl Into<Duration>) -> bool {
        let now = now.into();
        let fits = self.debt(now).saturating_add(units) <= burst;
        if fits {
            self.charge(units, now);
        }
        fits
    }

    /// The units that time has not yet paid off in full.
    pub fn debt(&self, now: impl Into<Duration>) -> u64 {
        let left = self.paid_off_at.saturating_sub(now.into());
        u64::try_from(left.as_nanos().div_ceil(self.time_per_unit.as_nanos().max(1))).unwrap_or(u64::MAX)
    }
}
