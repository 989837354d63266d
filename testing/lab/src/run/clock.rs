//! When an event fires: by Larkspur's height, so that a fault aimed at a boundary hits it, and by the wall clock
//! only when Larkspur all but stops.

use std::time::{Duration, Instant};

use crate::scenario::ChainTime;

/// An event waits for its height at most this many times its gap from the one before,
const TIMEOUT_FACTOR: f64 = 10.0;
/// plus this many seconds of chain time.
const GRACE_SECONDS: f64 = 600.0;

/// Turns chain times, asked in order, into instants.
pub(super) struct EventClock {
    speed: f64,
    /// When the best chain first reached each height.
    reached: Vec<Instant>,
    last_time: ChainTime,
    last_fired: Instant,
    /// No block has come since an event gave up on its height. Those that follow get no new grace, or a burst of
    /// a thousand withdrawals would wait a week.
    stalled: bool,
}

impl EventClock {
    pub(super) fn new(start: Instant, speed: f64) -> Self {
        Self { speed, reached: vec![start], last_time: ChainTime(0.0), last_fired: start, stalled: false }
    }

    /// The best chain is now at least `height` long.
    pub(super) fn observe(&mut self, height: u64, now: Instant) {
        while self.reached.len() as u64 <= height {
            self.reached.push(now);
            self.stalled = false;
        }
    }

    /// When an event at `time` fires, unless a new block brings it forward.
    pub(super) fn due(&self, time: ChainTime) -> Instant {
        self.by_height(time).unwrap_or_else(|| {
            let grace = if self.stalled { 0.0 } else { GRACE_SECONDS };
            self.last_fired + self.wall(TIMEOUT_FACTOR * (time.0 - self.last_time.0) + grace)
        })
    }

    /// The event at `time` has fired. It counts as punctual, so that timers' errors do not add up.
    pub(super) fn fired(&mut self, time: ChainTime) {
        self.last_fired = self.last_fired.max(self.due(time));
        self.stalled = self.by_height(time).is_none();
        self.last_time = time;
    }

    fn by_height(&self, time: ChainTime) -> Option<Instant> {
        let (height, remainder) = time.split();
        Some(*self.reached.get(usize::try_from(height).ok()?)? + self.wall(remainder))
    }

    fn wall(&self, chain_seconds: f64) -> Duration {
        Duration::from_secs_f64((chain_seconds / self.speed).clamp(0.0, 1e9))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seconds(count: u64) -> Duration {
        Duration::from_secs(count)
    }

    #[test]
    fn an_event_waits_for_its_height_and_then_for_the_remainder() {
        let start = Instant::now();
        let mut clock = EventClock::new(start, 2.0);
        clock.observe(1, start + seconds(5));
        assert!(clock.due(ChainTime(74.0)) > start + seconds(300));

        clock.observe(2, start + seconds(100));
        assert_eq!(clock.due(ChainTime(74.0)), start + seconds(107));
    }

    #[test]
    fn without_blocks_an_event_fires_after_ten_times_its_gap_and_ten_minutes() {
        let start = Instant::now();
        let mut clock = EventClock::new(start, 1.0);
        clock.fired(ChainTime(10.0));
        assert_eq!(clock.due(ChainTime(40.0)), start + seconds(10 + 300 + 600));
    }

    #[test]
    fn a_stall_costs_the_ten_minutes_once_and_not_for_every_event() {
        let start = Instant::now();
        let mut clock = EventClock::new(start, 1.0);
        clock.fired(ChainTime(90.0));
        assert_eq!(clock.due(ChainTime(91.0)), start + seconds(1_510));

        clock.observe(1, start + seconds(1_505));
        assert_eq!(clock.due(ChainTime(91.0)), start + seconds(2_110));
    }
}
