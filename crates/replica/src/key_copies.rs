//! Noticing that two processes run with one device's key. Between them they can sign anything twice, so that device counts as a liar.
//!
//! Nobody is evicted and no warm device stops, because a thief could then silence a device that is needed. But a witness helps no
//! such key to become warm.

use std::collections::BTreeMap;

use primitives::{Key, Millis};
use signer::LEASE;

use crate::timeouts::{COPY_MEMORY, COPY_SUSPECTED_AFTER, REDIAL_MEMORY};

/// Enough for two processes, and for the earlier runs of one that keeps restarting.
const RUNS_PER_KEY: usize = 8;

/// The processes that have lately shown each device's key. All times are on the steady clock.
#[derive(Default)]
pub(crate) struct KeyCopies {
    processes: BTreeMap<Key, BTreeMap<Process, Heard>>,
    /// When each key was last known to run twice.
    noticed_at: BTreeMap<Key, Millis>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Process {
    /// One that sends statuses. Two copies may share a network identity, but never a run.
    Run(u64),
    /// One that dials with the identity of a connected run, and is refused.
    Refused,
}

#[derive(Clone, Copy)]
struct Heard {
    first: Millis,
    last: Millis,
}

impl KeyCopies {
    /// Notes that a process which stands for the key `device` is alive.
    pub(crate) fn note(&mut self, device: Key, run: Process, now: Millis) {
        let runs = self.processes.entry(device).or_default();
        runs.retain(|_, heard| now < heard.last + LEASE);
        if runs.len() < RUNS_PER_KEY || runs.contains_key(&run) {
            runs.entry(run).or_insert(Heard { first: now, last: now }).last = now;
        }
        if is_copied(runs, COPY_SUSPECTED_AFTER, now) {
            self.noticed_at.insert(device, now);
        }
    }

    /// Whether a cold process with this key may have a rival. That outlasts a stall of the rival, in which the copy takes its connections.
    pub(crate) fn may_run_twice(&self, device: Key, now: Millis) -> bool {
        let refused = self.processes.get(&device).and_then(|it| it.get(&Process::Refused));
        self.ran_twice(device, now) || refused.is_some_and(|heard| now < heard.last + REDIAL_MEMORY)
    }

    /// Whether the key has lately been in two processes side by side, even too briefly for [the alarm](Self::keys).
    pub(crate) fn ran_twice(&self, device: Key, now: Millis) -> bool {
        self.noticed_at.get(&device).is_some_and(|&at| now < at + COPY_MEMORY)
    }

    /// The keys that two live processes have held side by side for over a lease.
    pub(crate) fn keys(&self, now: Millis) -> impl Iterator<Item = Key> {
        self.processes.iter().filter(move |(_, runs)| is_copied(runs, LEASE, now)).map(|(&key, _)| key)
    }
}

fn is_copied(runs: &BTreeMap<Process, Heard>, for_over: Millis, now: Millis) -> bool {
    let live = || runs.values().filter(|heard| now < heard.last + LEASE);
    let overlap = |a: &Heard, b: &Heard| a.last.min(b.last).since(a.first.max(b.first));
    live().enumerate().any(|(place, a)| live().take(place).any(|b| overlap(a, b) > for_over))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each run sends a status in every one of its seconds.
    fn is_noticed(runs: [std::ops::Range<u64>; 2], at_second: u64) -> bool {
        let mut copies = KeyCopies::default();
        for second in 0..=at_second {
            let live = (0..).zip(&runs).filter(|(_, seconds)| seconds.contains(&second));
            live.for_each(|(run, _)| copies.note(Key([1; 32]), Process::Run(run), Millis(second * 1_000)));
        }
        copies.keys(Millis(at_second * 1_000)).next().is_some()
    }

    #[test]
    fn a_copy_is_noticed_for_as_long_as_it_runs_and_a_restart_is_not() {
        assert!(is_noticed([0..60, 20..40], 30));
        assert!(!is_noticed([0..60, 20..40], 50));
        assert!((0..60).all(|second| !is_noticed([0..22, 20..60], second)));
    }
}
