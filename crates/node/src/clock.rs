//! The two clocks that the replica is shown.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use chain::{Millis, Now};

/// The machine's clocks, with the wall clock shifted if a test says so. Clones share the shift.
#[derive(Clone)]
pub(crate) struct Clock {
    started: Instant,
    offset_ms: Arc<AtomicI64>,
}

impl Clock {
    pub(crate) fn new(offset_ms: i64) -> Self {
        Self { started: Instant::now(), offset_ms: Arc::new(offset_ms.into()) }
    }

    pub(crate) fn now(&self) -> Now {
        let wall = millis(SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default());
        Now {
            wall: Millis(wall.saturating_add_signed(self.offset_ms.load(Ordering::Relaxed))),
            steady: Millis(millis(self.started.elapsed())),
        }
    }

    /// How long it is until the steady clock reads `moment`.
    pub(crate) fn until(&self, moment: Millis) -> Duration {
        Duration::from_millis(moment.0).saturating_sub(self.started.elapsed())
    }

    pub(crate) fn set_offset(&self, offset_ms: i64) {
        self.offset_ms.store(offset_ms, Ordering::Relaxed);
    }
}

fn millis(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}
