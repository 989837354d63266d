//! A timer that is told the time.

use crate::Millis;

/// Runs from when it is started until its time is up. A new one is not running. Of two, the one that ends later is the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Timer {
    until: Option<Millis>,
}

impl Timer {
    /// One that runs for `length` from `now`.
    pub fn started(now: Millis, length: Millis) -> Self {
        Self { until: Some(now + length) }
    }

    /// Runs it for `length` from `now`.
    pub fn start(&mut self, now: Millis, length: Millis) {
        *self = Self::started(now, length);
    }

    /// Ends it early.
    pub fn stop(&mut self) {
        self.until = None;
    }

    /// Whether its time is not yet up.
    pub fn is_running(&self, now: Millis) -> bool {
        self.until.is_some_and(|until| now < until)
    }

    /// When the first of those `timers` ends that are running.
    pub fn first_end(timers: impl IntoIterator<Item = Self>, now: Millis) -> Option<Millis> {
        timers.into_iter().filter(|timer| timer.is_running(now)).filter_map(|timer| timer.until).min()
    }
}
