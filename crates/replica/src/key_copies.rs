//! Noticing that two processes run with one device's key. Between them they can sign anything twice, so that device counts as a liar.
//!
//! Nobody is evicted and no warm device stops, because a thief could then silence a device that is needed. But a witness helps no
//! such key to become warm. Devices notice the same of a member in office, which then stops vouching.
//!
//! A member's key may also leave a machine and come back while the anchor there is still good. That anchor lacks what the key attested
//! meanwhile, so this counts as a copy too. It shows only if the two machines have different network identities.
//!
//! A refused dial shows a second process only if the connection that stood in its way is still alive. A device that has lost its
//! connection dials too, and is refused until this node has noticed the loss.

use std::collections::{BTreeMap, VecDeque};

use primitives::{Key, Millis};
use signer::LEASE;

use crate::PeerId;
use crate::timeouts::{COPY_MEMORY, COPY_SUSPECTED_AFTER, REDIAL_MEMORY};

/// Enough for two processes, and for the earlier runs of one that keeps restarting.
const RUNS_PER_KEY: usize = 8;

/// The processes that have lately shown each device's key. All times are on the steady clock.
#[derive(Default)]
pub(crate) struct KeyCopies {
    processes: BTreeMap<Key, BTreeMap<Process, Heard>>,
    /// The refused dials that no status has followed yet.
    unproven: BTreeMap<Key, Heard>,
    refused_at: BTreeMap<Key, Millis>,
    /// When each key was last known to run twice.
    noticed_at: BTreeMap<Key, Millis>,
    /// The last runs that have held each member's key, and their peers. The newest comes first.
    holders: BTreeMap<Key, VecDeque<(u64, PeerId)>>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Process {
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

impl Heard {
    fn at(now: Millis) -> Self {
        Self { first: now, last: now }
    }
}

impl KeyCopies {
    /// Notes that a connected process which stands for the key `device` is alive.
    pub(crate) fn note_status(&mut self, device: Key, run: u64, now: Millis) {
        if let Some(dials) = self.unproven.remove(&device) {
            self.note(device, Process::Refused, dials, now);
        }
        self.note(device, Process::Run(run), Heard::at(now), now);
    }

    /// Notes which `peer` holds the key of a `member`, and whether the key has come back there from another.
    pub(crate) fn note_holder(&mut self, member: Key, peer: PeerId, run: u64, now: Millis) {
        let holders = self.holders.entry(member).or_default();
        if let Some((_, holder)) = holders.iter_mut().find(|(known, _)| *known == run) {
            return *holder = peer;
        }
        if holders.iter().position(|&(_, holder)| holder == peer).is_some_and(|place| place > 0) {
            self.noticed_at.insert(member, now);
        }
        holders.retain(|&(_, holder)| holder != peer);
        holders.push_front((run, peer));
        holders.truncate(RUNS_PER_KEY);
    }

    /// Notes a dial that was refused because `device` is connected.
    pub(crate) fn note_refusal(&mut self, device: Key, now: Millis) {
        self.unproven.entry(device).or_insert(Heard::at(now)).last = now;
        self.refused_at.insert(device, now);
    }

    /// Notes that the connection of `device` has ended. The dials since its last status may have been its own.
    pub(crate) fn note_disconnection(&mut self, device: Key) {
        self.unproven.remove(&device);
        // Two dials can cross whenever it reconnects, and those must not add up to one long overlap.
        self.processes.entry(device).and_modify(|runs| _ = runs.remove(&Process::Refused));
    }

    fn note(&mut self, device: Key, run: Process, heard: Heard, now: Millis) {
        let runs = self.processes.entry(device).or_default();
        runs.retain(|_, heard| now < heard.last + LEASE);
        if runs.len() < RUNS_PER_KEY || runs.contains_key(&run) {
            runs.entry(run).or_insert(heard).last = heard.last;
        }
        if is_copied(runs, COPY_SUSPECTED_AFTER, now) {
            self.noticed_at.insert(device, now);
        }
    }

    /// Whether a cold process with this key may have a rival. That outlasts a stall of the rival, in which the copy takes its connections.
    pub(crate) fn may_run_twice(&self, device: Key, now: Millis) -> bool {
        self.ran_twice(device, now)
            || self.refused_at.get(&device).is_some_and(|&at| now < at + REDIAL_MEMORY)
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
            live.for_each(|(run, _)| copies.note_status(Key([1; 32]), run, Millis(second * 1_000)));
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
