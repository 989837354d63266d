//! The queue's events as JSON. Thousands of streams send the same ones, so each is described once and held once.

use std::collections::BTreeMap;
use std::sync::{Arc, PoisonError, RwLock};

use api::{Event, RequestStatus};
use primitives::Key;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::stream_position::{Stage, Step};

/// What an event takes besides its JSON: itself, its counts of references and its row of the table, rounded up.
const OVERHEAD_BYTES: usize = size_of::<QueueEvent>() + 96;

/// One event of one withdrawal.
pub(crate) struct QueueEvent {
    pub(crate) account: Key,
    pub(crate) step: Step,
    pub(crate) json: Box<str>,
    /// Its part of the shared memory. It keeps that until the last stream has sent it, even if the table has dropped it.
    room: Option<OwnedSemaphorePermit>,
}

/// The events that were last described. A `B` is all that their descriptions depend on.
pub(crate) struct SharedEvents<B> {
    room: Arc<Semaphore>,
    table: RwLock<Table<B>>,
}

struct Table<B> {
    basis: Option<B>,
    events: BTreeMap<(Stage, u64), Arc<QueueEvent>>,
}

impl QueueEvent {
    /// `None` if the request is no withdrawal.
    pub(crate) fn new(stage: Stage, request: RequestStatus) -> Option<Self> {
        let (account, step) = request.withdrawal.as_ref().map(|it| (it.account, Step::of(stage, it)))?;
        let event = match stage {
            Stage::Saved => Event::Saved(request),
            Stage::Paid => Event::Paid(request),
            Stage::Confirmed => Event::Confirmed(request),
        };
        let json = serde_json::to_string(&event).expect("an event has a JSON form");
        Some(Self { account, step, json: json.as_str().into(), room: None })
    }

    /// What a stream must be charged for holding it.
    pub(crate) fn unshared_bytes(&self) -> usize {
        if self.room.is_some() { 0 } else { self.bytes() }
    }

    fn bytes(&self) -> usize {
        self.json.len().saturating_add(OVERHEAD_BYTES)
    }
}

impl<B: Clone + PartialEq> SharedEvents<B> {
    /// The shared events never take more than `bytes` together, whoever holds them.
    pub(crate) fn new(bytes: usize) -> Self {
        let table = RwLock::new(Table { basis: None, events: BTreeMap::new() });
        Self { room: Arc::new(Semaphore::new(bytes)), table }
    }

    /// The event of each of `seqs`, if another stream has described it on the same `basis`.
    pub(crate) fn find(&self, basis: &B, stage: Stage, seqs: &[u64]) -> Vec<Option<Arc<QueueEvent>>> {
        let table = self.table.read().unwrap_or_else(PoisonError::into_inner);
        let events = Some(&table.events).filter(|_| table.basis.as_ref() == Some(basis));
        seqs.iter().map(|&seq| events?.get(&(stage, seq)).cloned()).collect()
    }

    /// Offers an event to the other streams. It stays the caller's own while slow readers hold all the shared memory.
    pub(crate) fn share(&self, basis: &B, mut event: QueueEvent) -> Arc<QueueEvent> {
        let mut table = self.table.write().unwrap_or_else(PoisonError::into_inner);
        if table.basis.as_ref() != Some(basis) {
            *table = Table { basis: Some(basis.clone()), events: BTreeMap::new() };
        }
        let key = (event.step.stage, event.step.seq.0);
        if let Some(known) = table.events.get(&key) {
            return known.clone();
        }
        if self.room.available_permits() < event.bytes() {
            table.events.clear();
        }
        event.room = self.room.clone().try_acquire_many_owned(event.bytes() as u32).ok();
        let event = Arc::new(event);
        table.events.extend(event.room.is_some().then(|| (key, event.clone())));
        event
    }
}

#[cfg(test)]
mod tests {
    use primitives::Seq;

    use super::*;

    const EVENT_BYTES: usize = 500 + OVERHEAD_BYTES;

    fn paid(seq: u64) -> QueueEvent {
        let step = Step { stage: Stage::Paid, seq: Seq(seq), payout: None };
        QueueEvent { account: Key([1; 32]), step, json: " ".repeat(500).into(), room: None }
    }

    fn found(shared: &SharedEvents<&str>, basis: &'static str, stage: Stage) -> Vec<bool> {
        shared.find(&basis, stage, &[0, 1, 2]).iter().map(Option::is_some).collect()
    }

    #[test]
    fn streams_that_describe_one_event_at_once_hold_one_copy_and_are_not_charged_for_it() {
        let shared = SharedEvents::new(10 * EVENT_BYTES);

        let (first, second) = (shared.share(&"tip", paid(1)), shared.share(&"tip", paid(1)));

        assert!(Arc::ptr_eq(&first, &second));
        assert_eq!(first.unshared_bytes(), 0);
        assert_eq!(found(&shared, "tip", Stage::Paid), [false, true, false]);
        assert_eq!(found(&shared, "tip", Stage::Confirmed), [false; 3]);
    }

    #[test]
    fn an_event_that_was_described_before_a_reorg_is_not_given_out_after_it() {
        let shared = SharedEvents::new(10 * EVENT_BYTES);
        shared.share(&"undone", paid(0));
        assert_eq!(found(&shared, "best", Stage::Paid), [false; 3]);

        shared.share(&"best", paid(1));

        assert_eq!(found(&shared, "best", Stage::Paid), [false, true, false]);
    }

    #[test]
    fn a_reader_of_a_long_history_makes_room_by_dropping_what_it_has_sent() {
        let shared = SharedEvents::new(10 * EVENT_BYTES);

        assert!((0..100).all(|seq| shared.share(&"tip", paid(seq)).unshared_bytes() == 0));
    }

    #[test]
    fn what_slow_readers_hold_counts_until_they_let_go_and_the_rest_is_charged_to_its_streams() {
        let shared = SharedEvents::new(10 * EVENT_BYTES);

        let held = Vec::from_iter((0..30).map(|block| shared.share(&block, paid(0))));

        assert_eq!(held.iter().map(|it| it.unshared_bytes()).sum::<usize>(), 20 * EVENT_BYTES);
        drop(held);
        assert_eq!(shared.share(&30, paid(0)).unshared_bytes(), 0);
    }
}
