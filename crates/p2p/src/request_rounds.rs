//! The gossip of users' requests leaves in rounds.
//!
//! Each request is a message of its own, and at a peak those are most of what a node sends. The messages of one round share a packet and
//! wake the peer once. Gossipsub also leaves out each peer that has sent its own copy meanwhile.

use std::time::Instant;

use crate::timeouts;

/// A round with this many messages has little more to gain by waiting.
const FULL_ROUND: usize = 64;

/// The messages that wait for the next round.
pub(crate) struct RequestRounds<T> {
    waiting: Vec<T>,
    next_round: Instant,
}

impl<T> RequestRounds<T> {
    pub(crate) fn new(now: Instant) -> Self {
        Self { waiting: Vec::new(), next_round: now }
    }

    pub(crate) fn push(&mut self, message: T) {
        self.waiting.push(message);
    }

    /// When the next round is due, if it has anything to send.
    pub(crate) fn due_at(&self) -> Option<Instant> {
        (!self.waiting.is_empty()).then_some(self.next_round)
    }

    /// The messages that may leave now, in order. A node that has been quiet holds nothing back.
    pub(crate) fn take(&mut self, now: Instant) -> Vec<T> {
        if self.due_at().is_none_or(|at| now < at && self.waiting.len() < FULL_ROUND) {
            return Vec::new();
        }
        self.next_round = now + timeouts::REQUEST_ROUND;
        std::mem::take(&mut self.waiting)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_request_leaves_at_once_and_the_next_wait_for_their_round_unless_it_is_full() {
        let now = Instant::now();
        let (mut rounds, later) = (RequestRounds::new(now), now + timeouts::REQUEST_ROUND);
        assert_eq!((rounds.take(now), rounds.due_at()), (vec![], None));
        rounds.push(0);
        assert_eq!(rounds.take(now), [0]);

        (1..3).for_each(|number| rounds.push(number));
        assert_eq!((rounds.take(now), rounds.due_at()), (vec![], Some(later)));
        assert_eq!(rounds.take(later), [1, 2]);

        (0..FULL_ROUND).for_each(|number| rounds.push(number));
        assert_eq!(rounds.take(later).len(), FULL_ROUND);
    }
}
