//! The queues in front of the replica's thread. The network fills them, and the node adds API calls, Basalt's replies
//! and finished jobs.
//!
//! The limits are on the senders. Each has a [`QueueLimit`](crate::queue_limit::QueueLimit) of its own, so one that
//! floods the node waits or loses its own messages, and takes no room from the others.
//!
//! Users' requests are the only input that honest senders can deliver faster than a machine can check it. They have a
//! queue of their own, which gets a few milliseconds at a time, and [accepts](Inbox::accepts) nothing more while it is
//! behind.
//!
//! Identities are free, so a limit on each sender does not bound what strangers can make a signer do. Their messages have a
//! queue of their own too, which rests after each turn for as long as that turn took.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use primitives::Now;
use replica::{Event, Replica};

use crate::queue_limit::Permit;
use crate::timeouts;

/// The most inputs of each [`Priority`] between two flushes. Nothing is sent before the flush, so it must come soon.
/// A client's call may take microseconds or milliseconds, so those after the first are [taken by the clock](Inbox::take_call).
const BATCH: [usize; 6] = [128, 32, 1, 1, 1, 16];

/// Gossip of requests counts as one input up to this length in all, which is less than one full message.
const SHORT_GOSSIP_BYTES: usize = 4_096;

/// A routine input wakes the replica after all once its queue has this many. That is half of what strangers may have waiting.
const MOST_ROUTINE: usize = 8;

/// Runs on the replica's thread, and returns what to do once the store is synced, if anything.
pub type Call = Box<dyn FnOnce(&mut Replica, Now) -> Option<Answer> + Send>;

/// Hands a [`Call`]'s result to its caller.
pub type Answer = Box<dyn FnOnce() + Send>;

/// Something for the replica's thread to do.
pub enum Input {
    /// An event for the replica to handle.
    Event(Event),
    /// A call from the HTTP API.
    Call(Call),
}

/// Which queue an input waits in. Each queue keeps its order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Everything that a withdrawal waits for: votes, signatures, Basalt's replies and finished jobs.
    Urgent,
    /// Gossip that is waiting to be validated.
    Gossip,
    /// Calls from the HTTP API.
    Client,
    /// Sync data.
    Bulk,
    /// Up to [`replica::MAX_REQUESTS`] requests of users, from a client or a peer.
    Requests,
    /// What a signer is sent by peers that it has no reason to trust.
    Strangers,
}

/// The queues. Clones share them.
#[derive(Clone, Default)]
pub struct Inbox(Arc<(Mutex<Queues>, Condvar)>);

#[derive(Default)]
struct Queues {
    waiting: [VecDeque<Waiting>; 6],
    pushed: u64,
    last_batch_was_urgent: bool,
    /// When the last batch was taken, if it held a stranger's message.
    strangers_turn: Option<Instant>,
    strangers_rest_until: Option<Instant>,
    /// Whether the last wait for a batch was one that a routine input can sit out.
    wakes_soon: bool,
    closed: bool,
}

struct Waiting {
    /// Its position among all inputs, whichever queue they went to.
    number: u64,
    since: Instant,
    input: Input,
    _permit: Option<Permit>,
}

impl Inbox {
    /// Queues an input. Only a sender that is bounded in some other way may pass no permit.
    pub fn push(&self, priority: Priority, input: Input, permit: Option<Permit>) {
        self.lock().push(priority, input, permit);
        self.0.1.notify_one();
    }

    /// The same for an input that can wait until the replica wakes for another reason. A wake costs far more than such an input does.
    pub(crate) fn push_routine(&self, priority: Priority, input: Input, permit: Option<Permit>) {
        let mut queues = self.lock();
        queues.push(priority, input, permit);
        if !queues.wakes_soon || queues.waiting[priority as usize].len() >= MOST_ROUTINE {
            drop(queues);
            self.0.1.notify_one();
        }
    }

    /// How many inputs wait in one queue.
    pub fn backlog(&self, priority: Priority) -> usize {
        self.lock().waiting[priority as usize].len()
    }

    /// Whether a queue accepts more input. Requests that are refused come again, from their clients or in a peer's
    /// offer.
    pub fn accepts(&self, priority: Priority, now: Instant) -> bool {
        priority != Priority::Requests
            || self.lock().waiting[priority as usize]
                .front()
                .is_none_or(|it| now < it.since + timeouts::MAX_REQUEST_BACKLOG)
    }

    /// Waits for the next batch, which is empty if nothing arrived within `max_wait`. Returns `None` once the inbox is
    /// closed.
    pub fn take(&self, max_wait: Duration) -> Option<Vec<Input>> {
        let (mut queues, now) = (self.lock(), Instant::now());
        if let Some(began) = queues.strangers_turn.take() {
            queues.strangers_rest_until = Some(now + (now - began).min(timeouts::MAX_STRANGERS_REST));
        }
        queues.wakes_soon = max_wait <= timeouts::MAX_ROUTINE_WAIT;
        let rest = queues.strangers_rest(now).min(max_wait);
        // Only the other queues end the wait during a rest.
        for (wait, awake) in [(rest, Priority::Strangers as usize), (max_wait - rest, BATCH.len())] {
            let idle = |it: &mut Queues| !it.closed && it.waiting.iter().take(awake).all(VecDeque::is_empty);
            (queues, _) =
                self.0.1.wait_timeout_while(queues, wait, idle).unwrap_or_else(PoisonError::into_inner);
        }
        (!queues.closed).then(|| queues.next_batch(Instant::now()))
    }

    /// One more call of a client, unless the clients' turn, which `began` with a call of the last batch, is over.
    pub fn take_call(&self, began: Instant, now: Instant) -> Option<Call> {
        if now >= began + timeouts::CLIENTS_TURN {
            return None;
        }
        let is_call = |it: &mut Waiting| matches!(it.input, Input::Call(_));
        let next = self.lock().waiting[Priority::Client as usize].pop_front_if(is_call)?;
        if let Input::Call(call) = next.input { Some(call) } else { None }
    }

    /// Drops every waiting input, and every input that is pushed from now on.
    pub fn close(&self) {
        *self.lock() = Queues { closed: true, ..Queues::default() };
        self.0.1.notify_one();
    }

    fn lock(&self) -> MutexGuard<'_, Queues> {
        self.0.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Queues {
    fn push(&mut self, priority: Priority, input: Input, permit: Option<Permit>) {
        if !self.closed {
            self.pushed += 1;
            let waiting = Waiting { number: self.pushed, since: Instant::now(), input, _permit: permit };
            self.waiting[priority as usize].push_back(waiting);
        }
    }

    fn strangers_rest(&self, now: Instant) -> Duration {
        self.strangers_rest_until.map_or(Duration::ZERO, |until| until.saturating_duration_since(now))
    }

    /// Urgent inputs go first and in a batch of their own, so that their answers do not wait for the rest. They never
    /// get two turns in a row while other inputs are ready, so they cannot starve the blocks that they depend on.
    fn next_batch(&mut self, now: Instant) -> Vec<Input> {
        let strangers = self.waiting[Priority::Strangers as usize].len();
        let mut sizes = BATCH;
        if !self.strangers_rest(now).is_zero() {
            sizes[Priority::Strangers as usize] = 0;
        }
        let lengths = self.waiting[Priority::Requests as usize].iter().scan(0, |total, it| {
            let Input::Event(Event::Gossip { bytes, .. }) = &it.input else { return None };
            *total += bytes.len();
            (*total <= SHORT_GOSSIP_BYTES).then_some(())
        });
        sizes[Priority::Requests as usize] = lengths.count().max(sizes[Priority::Requests as usize]);
        let [urgent, others @ ..] = &mut self.waiting;
        let mut batch = Vec::new();
        if urgent.is_empty() || self.last_batch_was_urgent {
            // The replica ignores a peer that it has not been told of, so no input may overtake a `Connected` event.
            let connected = urgent.iter().find(|it| matches!(it.input, Input::Event(Event::Connected(_))));
            let barrier = connected.map_or(u64::MAX, |it| it.number);
            for (queue, &most) in others.iter_mut().zip(&sizes[1..]) {
                let free = queue.partition_point(|it| it.number < barrier);
                batch.extend(queue.drain(..free.min(most)).map(|it| it.input));
            }
        }
        self.last_batch_was_urgent = batch.is_empty() && !urgent.is_empty();
        if self.last_batch_was_urgent {
            batch.extend(urgent.drain(..urgent.len().min(BATCH[0])).map(|it| it.input));
        }
        self.strangers_turn = (self.waiting[Priority::Strangers as usize].len() < strangers).then_some(now);
        batch
    }
}

#[cfg(test)]
mod tests {
    use replica::PeerId;

    use super::*;

    fn push(inbox: &Inbox, priority: Priority, mark: u8) {
        inbox.push(priority, Input::Event(Event::Disconnected(PeerId([mark; 32]))), None);
    }

    fn marks(inbox: &Inbox) -> Vec<u8> {
        let mark = |input| if let Input::Event(Event::Disconnected(peer)) = input { peer.0[0] } else { 0 };
        inbox.take(Duration::ZERO).unwrap().into_iter().map(mark).collect()
    }

    #[test]
    fn a_routine_input_wakes_a_reader_that_would_sleep_for_long() {
        let inbox = Inbox::default();
        assert_eq!(marks(&inbox), []);
        std::thread::scope(|scope| {
            let reader = scope.spawn(|| inbox.take(Duration::from_secs(86_400)));
            while inbox.lock().wakes_soon {
                std::thread::yield_now();
            }
            inbox.push_routine(Priority::Urgent, Input::Event(Event::Disconnected(PeerId([1; 32]))), None);
            assert_eq!(reader.join().unwrap().unwrap().len(), 1);
        });
    }

    #[test]
    fn a_vote_overtakes_gossip_but_a_stream_of_votes_does_not_starve_it() {
        let inbox = Inbox::default();
        push(&inbox, Priority::Gossip, 1);
        push(&inbox, Priority::Urgent, 2);
        assert_eq!(marks(&inbox), [2]);

        push(&inbox, Priority::Urgent, 3);
        assert_eq!(marks(&inbox), [1]);
        assert_eq!(marks(&inbox), [3]);
    }

    #[test]
    fn clients_get_as_many_calls_as_fit_their_turn_and_a_vote_waits_for_no_more() {
        let (inbox, began) = (Inbox::default(), Instant::now());
        (0..100).for_each(|_| inbox.push(Priority::Client, Input::Call(Box::new(|_, _| None)), None));
        assert_eq!(marks(&inbox), [0]);
        push(&inbox, Priority::Urgent, 1);

        assert!((0..50).all(|_| inbox.take_call(began, began).is_some()));
        assert!(inbox.take_call(began, began + timeouts::CLIENTS_TURN).is_none());
        assert_eq!((marks(&inbox), inbox.backlog(Priority::Client)), (vec![1], 49));
    }

    #[test]
    fn a_backlog_of_requests_holds_nothing_up_and_makes_the_node_busy_until_it_is_gone() {
        let (inbox, before) = (Inbox::default(), Instant::now());
        (1..=3).for_each(|mark| push(&inbox, Priority::Requests, mark));
        push(&inbox, Priority::Gossip, 4);
        let later = Instant::now() + timeouts::MAX_REQUEST_BACKLOG;
        assert!(inbox.accepts(Priority::Requests, before) && !inbox.accepts(Priority::Requests, later));
        assert!(inbox.accepts(Priority::Gossip, later));
        assert_eq!(marks(&inbox), [4, 1]);

        push(&inbox, Priority::Urgent, 5);
        assert_eq!([marks(&inbox), marks(&inbox), marks(&inbox)], [[5], [2], [3]]);
        assert!(inbox.accepts(Priority::Requests, later));
    }

    #[test]
    fn short_gossip_of_requests_shares_a_batch_and_long_gossip_does_not() {
        let inbox = Inbox::default();
        for length in [2_000, 2_000, 2_000, 9_000, 200] {
            let (from, id, bytes) = (PeerId([1; 32]), replica::GossipId(0), vec![2; length].into());
            inbox.push(Priority::Requests, Input::Event(Event::Gossip { from, id, bytes }), None);
        }
        assert_eq!([(); 4].map(|()| marks(&inbox).len()), [2, 1, 1, 1]);
    }

    #[test]
    fn a_pause_during_the_strangers_turn_is_not_followed_by_as_long_a_rest() {
        let (inbox, before) = (Inbox::default(), Instant::now());
        push(&inbox, Priority::Strangers, 1);
        assert_eq!(marks(&inbox), [1]);
        *inbox.lock().strangers_turn.as_mut().unwrap() -= Duration::from_secs(60);
        assert_eq!(marks(&inbox), []);

        let rest_began = inbox.lock().strangers_rest_until.unwrap() - timeouts::MAX_STRANGERS_REST;
        assert!((before..=Instant::now()).contains(&rest_began));
    }

    #[test]
    fn during_their_rest_strangers_wait_and_nobody_else_does() {
        let inbox = Inbox::default();
        inbox.lock().strangers_rest_until = Some(Instant::now() + Duration::from_secs(3_600));
        push(&inbox, Priority::Strangers, 2);
        push(&inbox, Priority::Gossip, 3);
        assert_eq!([marks(&inbox), marks(&inbox)], [vec![3], vec![]]);
        inbox.lock().strangers_rest_until = Some(Instant::now() + Duration::from_millis(10));
        assert_eq!(inbox.take(Duration::from_secs(600)).unwrap().len(), 1);
    }

    #[test]
    fn gossip_never_overtakes_the_event_that_its_sender_has_connected() {
        let inbox = Inbox::default();
        push(&inbox, Priority::Urgent, 1);
        assert_eq!(marks(&inbox), [1]);

        inbox.push(Priority::Urgent, Input::Event(Event::Connected(PeerId([9; 32]))), None);
        push(&inbox, Priority::Gossip, 2);
        assert!(matches!(inbox.take(Duration::ZERO).unwrap()[..], [Input::Event(Event::Connected(_))]));
    }

    #[test]
    fn strangers_who_keep_connecting_do_not_starve_the_gossip_that_came_before_them() {
        let inbox = Inbox::default();
        push(&inbox, Priority::Gossip, 1);

        let gets_its_turn = (0..10).any(|stranger| {
            inbox.push(Priority::Urgent, Input::Event(Event::Connected(PeerId([stranger; 32]))), None);
            marks(&inbox).contains(&1)
        });
        assert!(gets_its_turn);
    }
}
