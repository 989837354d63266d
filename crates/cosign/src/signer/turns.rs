//! Whose work a slow key does next. It chooses again after each operation, so a vote waits for at most one.
//!
//! Coordinators share the key by start-time fair queueing: each operation puts its coordinator further back in line. Strict priority for
//! payouts would let one hostile device stop all sweeps, since it can propose valid payouts without end. So a payout has two limited
//! advantages instead. It gets a head start if its coordinator has lately used less than its share, and it costs less if it is that
//! coordinator's turn to pay and its [demands](super::demands) are modest.

use std::collections::BTreeMap;

use policy::priority::Priority;
use primitives::{Key, Millis, Timer};

/// What an operation costs, against 1 for the payouts of the leading coordinator. Those leave sweeps every fifth operation.
const COST: u64 = 4;
const HEAD_START: u64 = 32 * COST;
/// A new block is soon followed by a vote, and a vote by another or by a payout. Sweeps pause for this many operations' time, so that
/// those find the key free.
const PAUSE: u64 = 3;
/// While work waits, a pause is earned by this many operations, or endless rounds of votes would stop all forwards.
const OPERATIONS_PER_PAUSE: u32 = 12;
const MOST_EARNED: u32 = 8 * OPERATIONS_PER_PAUSE;

pub(super) struct Waiting<T> {
    pub(super) coordinator: Key,
    pub(super) priority: Priority,
    /// How many it still needs.
    pub(super) operations: usize,
    pub(super) task: T,
}

pub(super) struct Turns<T> {
    pub(super) waiting: Vec<Waiting<T>>,
    places: BTreeMap<Key, u64>,
    /// The furthest place that has been served.
    front: u64,
    /// How far sealing had come when we last looked.
    sealing: u64,
    pause: Timer,
    earned: u32,
}

impl<T> Turns<T> {
    pub(super) fn new() -> Self {
        let (waiting, places, pause) = Default::default();
        Self { waiting, places, front: HEAD_START, sealing: 0, pause, earned: 0 }
    }

    /// Takes a count that grows with each block to seal and each vote that the key signs, and how long a vote takes.
    pub(super) fn note_sealing(&mut self, now: Millis, count: u64, operation: Millis) {
        if std::mem::replace(&mut self.sealing, count) < count && self.earned >= OPERATIONS_PER_PAUSE {
            self.earned -= OPERATIONS_PER_PAUSE;
            self.pause.start(now, operation.times(PAUSE));
        }
    }

    pub(super) fn is_paused(&self, now: Millis) -> bool {
        self.pause.is_running(now)
    }

    /// Removes the task that gets the next operation. Of one coordinator's, a payout goes first, and then the shortest, so that a
    /// large one which it has given up holds up no other.
    pub(super) fn next(&mut self, now: Millis, leader: Option<Key>) -> Option<Waiting<T>> {
        if self.waiting.is_empty() {
            self.places.clear();
            self.earned = MOST_EARNED;
        }
        let place = |it: &Waiting<T>| {
            let best = self.front - if it.priority == Priority::Payout { HEAD_START } else { 0 };
            self.places.get(&it.coordinator).map_or(best, |&place| place.max(best))
        };
        let may_go = |it: &Waiting<T>| it.priority == Priority::Payout || !self.is_paused(now);
        let candidates = self.waiting.iter().enumerate().filter(|(_, it)| may_go(it));
        let (place, .., index) =
            candidates.map(|(index, it)| (place(it), it.priority, it.operations, index)).min()?;
        let next = self.waiting.remove(index);
        let leads = next.priority == Priority::Payout && Some(next.coordinator) == leader;
        self.places.insert(next.coordinator, place + if leads { 1 } else { COST });
        self.front = self.front.max(place);
        self.earned = MOST_EARNED.min(self.earned + 1);
        Some(next)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEADER: u8 = b'L';

    fn add(turns: &mut Turns<()>, coordinator: u8, priority: Priority, operations: usize) {
        turns.waiting.push(Waiting { coordinator: Key([coordinator; 32]), priority, operations, task: () });
    }

    /// The coordinators that get the next `count` operations.
    fn serve(turns: &mut Turns<()>, now: Millis, count: usize) -> String {
        let serve_one = |_| {
            let next = turns.next(now, Some(Key([LEADER; 32])))?;
            let name = char::from(next.coordinator.0[0]);
            turns
                .waiting
                .extend((next.operations > 1).then(|| Waiting { operations: next.operations - 1, ..next }));
            Some(name)
        };
        (0..count).filter_map(serve_one).collect()
    }

    fn sweeping() -> Turns<()> {
        let mut turns = Turns::new();
        add(&mut turns, b's', Priority::Sweep, 10_000);
        serve(&mut turns, Millis::ZERO, 100);
        turns
    }

    #[test]
    fn a_payout_interrupts_a_sweep_and_a_large_one_leaves_it_every_fifth_operation() {
        let mut turns = sweeping();
        add(&mut turns, LEADER, Priority::Payout, 1_000);
        assert_eq!(serve(&mut turns, Millis::ZERO, 133), "L".repeat(133));
        assert_eq!(serve(&mut turns, Millis::ZERO, 100), "sLLLL".repeat(20));
    }

    #[test]
    fn a_coordinator_that_floods_gets_half_and_holds_up_no_other_devices_payout() {
        let mut turns = sweeping();
        for priority in [Priority::Payout, Priority::Sweep].repeat(16) {
            add(&mut turns, b'x', priority, 2_000);
        }
        serve(&mut turns, Millis::ZERO, 40);
        assert_eq!(serve(&mut turns, Millis::ZERO, 100).matches('s').count(), 50);
        add(&mut turns, b'p', Priority::Payout, 8);
        assert_eq!(serve(&mut turns, Millis::ZERO, 8), "p".repeat(8));
    }

    #[test]
    fn a_key_that_has_only_made_spare_nonces_pauses_too() {
        let mut turns = Turns::new();
        assert_eq!(serve(&mut turns, Millis::ZERO, 1), "");
        turns.note_sealing(Millis::ZERO, 1, Millis(100));
        assert!(turns.is_paused(Millis(200)));
    }

    #[test]
    fn sweeps_pause_after_a_vote_but_endless_votes_do_not_stop_them() {
        let (mut turns, operation) = (sweeping(), Millis(100));
        let after_each_vote = (1..=40).map(|votes| {
            turns.note_sealing(operation.times(votes), votes, operation);
            serve(&mut turns, operation.times(votes), 1).len()
        });
        let served = Vec::from_iter(after_each_vote);
        assert_eq!(served[..3], [0; 3]);
        assert!(served.iter().sum::<usize>() >= 20);
    }
}
