//! Every use of a signing key passes through here, and is counted and timed.
//!
//! A hardware module takes about 100 ms for a nonce or a signature, and makes one at a time. A signer learns its speed by measuring it,
//! so there is no setting to get wrong.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use primitives::Millis;

/// The speed is the median of this many operations, so a thread that is interrupted now and then does not seem slow.
const SAMPLES: usize = 16;

/// What a key is used for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Purpose {
    /// Proving to peers that this process holds it.
    Presence,
    /// Certifying the hot key that signs its words in roll calls.
    Certificate,
    /// A proposal, a vote or an attestation.
    Vote,
    /// A request on Larkspur, such as a stamp.
    Request,
    /// One nonce. It may serve any transaction.
    Nonce,
    /// Signing one input of a payout.
    Payout,
    /// Signing one input of a sweep.
    Sweep,
    /// Signing one input of a forward.
    Forward,
}

/// The driver's side of an operation with a key, since only a driver has a clock.
pub trait Hardware: Send + Sync {
    /// Waits until an operation can begin, and returns the time on any steady clock.
    fn begin(&self) -> Duration;

    /// Waits until the operation that `began` has ended, and returns how long it took.
    fn end(&self, began: Duration) -> Duration;
}

/// A clone adds to the same figures. Without hardware, operations take no time.
#[derive(Clone, Default)]
pub(crate) struct Meter {
    pub(crate) hardware: Option<Arc<dyn Hardware>>,
    readings: Arc<Mutex<Readings>>,
}

#[derive(Default)]
pub(crate) struct Readings {
    pub(crate) counts: BTreeMap<Purpose, u64>,
    latest: VecDeque<Millis>,
    pub(crate) median: Millis,
}

impl Meter {
    /// Runs `operation`, which makes one nonce or one signature.
    pub(crate) fn operate<T>(&self, purpose: Purpose, operation: impl FnOnce() -> T) -> T {
        let began = self.hardware.as_ref().map(|hardware| (hardware, hardware.begin()));
        let result = operation();
        let took = began.map_or(Duration::ZERO, |(hardware, began)| hardware.end(began));
        self.readings().add(purpose, took.into());
        result
    }

    pub(crate) fn readings(&self) -> MutexGuard<'_, Readings> {
        self.readings.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Readings {
    fn add(&mut self, purpose: Purpose, took: Millis) {
        *self.counts.entry(purpose).or_default() += 1;
        self.latest.push_front(took);
        self.latest.truncate(SAMPLES);
        self.median = *Vec::from(self.latest.clone()).select_nth_unstable((self.latest.len() - 1) / 2).1;
    }
}

impl std::fmt::Debug for Meter {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Meter").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_pause_does_not_make_a_key_slow_and_a_lasting_change_does() {
        let mut readings = Readings::default();
        [0, 900].into_iter().for_each(|took| readings.add(Purpose::Vote, Millis(took)));
        assert_eq!(readings.median, Millis::ZERO);
        (0..100).for_each(|_| readings.add(Purpose::Vote, Millis::ZERO));
        (0..=SAMPLES / 2).for_each(|_| readings.add(Purpose::Nonce, Millis(100)));
        assert_eq!(readings.median, Millis(100));
    }
}
