//! The wall clock and the monotonic clock that the replica is given.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use primitives::{Millis, Now};
use rustix::time::{ClockId, clock_gettime};

/// A monotonic clock that keeps running while the machine is suspended. [`std::time::Instant`] does not, so a node
/// would wake after hours believing that its peers' last messages were recent, and would give stale answers.
#[cfg(target_os = "linux")]
const STEADY: ClockId = ClockId::Boottime;
#[cfg(not(target_os = "linux"))]
const STEADY: ClockId = ClockId::Monotonic;

/// The machine's clocks. A test can add an offset to the wall clock, which clones share.
#[derive(Clone)]
pub struct Clock {
    started: Duration,
    offset_ms: Arc<AtomicI64>,
}

impl Clock {
    /// Starts the steady clock at zero.
    pub fn start() -> Self {
        Self { started: uptime(), offset_ms: Arc::default() }
    }

    /// Reads both clocks.
    pub fn now(&self) -> Now {
        let wall = millis(SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default());
        Now {
            wall: Millis(wall.saturating_add_signed(self.offset_ms.load(Ordering::Relaxed))),
            steady: Millis(millis(self.elapsed())),
        }
    }

    /// How long it is until the steady clock reads `moment`.
    pub fn until(&self, moment: Millis) -> Duration {
        Duration::from_millis(moment.0).saturating_sub(self.elapsed())
    }

    /// Puts the wall clock this far ahead, or behind if negative.
    #[cfg(feature = "faults")]
    pub fn set_offset(&self, offset_ms: i64) {
        self.offset_ms.store(offset_ms, Ordering::Relaxed);
    }

    fn elapsed(&self) -> Duration {
        uptime().saturating_sub(self.started)
    }
}

fn uptime() -> Duration {
    clock_gettime(STEADY).try_into().unwrap_or_default()
}

fn millis(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}
