//! Noticing that two processes run with one device's key. Between them they can sign anything twice, so that device counts as a liar.
//!
//! Nobody is evicted and no warm device stops, because a thief could then silence a device that is needed.

use std::collections::BTreeMap;

use primitives::{Key, Millis};
use signer::LEASE;

/// Enough for two processes, and for the earlier runs of one that keeps restarting.
const RUNS_PER_KEY: usize = 8;

/// For each device's key, the runs that have lately sent a status. Two copies may share a network identity, but never a run.
#[derive(Default)]
pub(crate) struct KeyCopies(BTreeMap<Key, BTreeMap<u64, Heard>>);

/// On the steady clock.
#[derive(Clone, Copy)]
struct Heard {
    first: Millis,
    last: Millis,
}

impl KeyCopies {
    /// Notes that the process `run`, which has proved the key `device`, is alive.
    pub(crate) fn note(&mut self, device: Key, run: u64, now: Millis) {
        let runs = self.0.entry(device).or_default();
        runs.retain(|_, heard| now < heard.last + LEASE);
        if runs.len() < RUNS_PER_KEY || runs.contains_key(&run) {
            runs.entry(run).or_insert(Heard { first: now, last: now }).last = now;
        }
    }

    /// The keys that two live processes have held side by side for over a lease.
    pub(crate) fn keys(&self, now: Millis) -> impl Iterator<Item = Key> {
        let is_copied = move |runs: &BTreeMap<u64, Heard>| {
            let live = Vec::from_iter(runs.values().filter(|heard| now < heard.last + LEASE));
            let overlap = |a: &Heard, b: &Heard| a.last.min(b.last).since(a.first.max(b.first));
            live.iter().enumerate().any(|(place, a)| live.iter().take(place).any(|b| overlap(a, b) > LEASE))
        };
        self.0.iter().filter(move |(_, runs)| is_copied(runs)).map(|(&key, _)| key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each run sends a status in every one of its seconds.
    fn is_noticed(runs: [std::ops::Range<u64>; 2], at_second: u64) -> bool {
        let mut copies = KeyCopies::default();
        for second in 0..=at_second {
            let live = (0..).zip(&runs).filter(|(_, seconds)| seconds.contains(&second));
            live.for_each(|(run, _)| copies.note(Key([1; 32]), run, Millis(second * 1_000)));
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
