//! The hardware that holds a host's keys. It does one operation at a time, in the order of asking.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use primitives::Millis;
use signer::Hardware;

/// The signer does each operation at once. The cluster then holds the result back for as long as it would have taken.
pub(super) struct Module {
    tally: Arc<Tally>,
    free_at: Millis,
}

struct Tally {
    operation: Millis,
    unbooked: AtomicU64,
}

impl Module {
    pub(super) fn new(operation: Millis) -> Self {
        Self { tally: Arc::new(Tally { operation, unbooked: AtomicU64::new(0) }), free_at: Millis::ZERO }
    }

    pub(super) fn hardware(&self) -> Arc<dyn Hardware> {
        self.tally.clone()
    }

    /// How long from `now` until the operations since the last call have ended, if they take any time.
    pub(super) fn book(&mut self, now: Millis) -> Option<Millis> {
        let work = self.tally.operation.times(self.tally.unbooked.swap(0, Ordering::Relaxed));
        (work > Millis::ZERO).then(|| {
            self.free_at = self.free_at.max(now) + work;
            self.free_at.since(now)
        })
    }
}

impl Hardware for Tally {
    fn begin(&self) -> Duration {
        self.unbooked.fetch_add(1, Ordering::Relaxed);
        Duration::ZERO
    }

    fn end(&self, _: Duration) -> Duration {
        self.operation.into()
    }
}
