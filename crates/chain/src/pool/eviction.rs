//! Which request a full pool gives up, and for whom.
//!
//! Fees do not ration the pool, because a request that is never recorded never pays. So a newcomer may evict a
//! request that is further from a block than itself. Every eviction improves the pool, which means that a flood can
//! neither hold the places nor have its requests relayed for ever by evicting its own.

use std::collections::BinaryHeap;

use super::{Entry, Lane, Place};
use crate::draft::Context;

/// How far a request is from a block. The greatest is evicted first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Distance {
    /// It waits behind a gap, or it or an earlier request would now be refused.
    pub(super) is_stuck: bool,
    /// An earlier request of its account is not a withdrawal, and so may be held up by a flood.
    pub(super) follows_others: bool,
    /// How many of its account's nonces must be used before it.
    pub(super) behind: u64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Candidate {
    pub(super) distance: Distance,
    /// Also tells the request from one that has taken its place since.
    pub(super) arrival: u64,
    pub(super) place: Place,
}

/// The pool's requests, ranked once for each tip, since a flood could ask at every request.
pub(super) struct Candidates {
    lanes: [BinaryHeap<Candidate>; 2],
}

impl Candidates {
    /// `entries` are in the order of their accounts and nonces.
    pub(super) fn rank(entries: &[&Entry], context: Context<'_>) -> Self {
        let mut candidates = Self { lanes: Default::default() };
        for queue in entries.chunk_by(|a, b| a.request().account == b.request().account) {
            let account = context.state.account(&queue[0].request().account);
            let (mut balance, mut follows_others) = (Some(account.balance), false);
            for (earlier, entry) in (0..).zip(queue) {
                let request = entry.request();
                let behind = request.nonce.saturating_sub(account.nonce);
                balance =
                    balance.filter(|_| behind == earlier).and_then(|it| context.admit(request, it).ok());
                candidates.add(entry, Distance { is_stuck: balance.is_none(), follows_others, behind });
                follows_others |= !request.is_withdrawal();
            }
        }
        candidates
    }

    pub(super) fn add(&mut self, entry: &Entry, distance: Distance) {
        let candidate = Candidate { distance, arrival: entry.arrival, place: entry.place() };
        self.lanes[Lane::of(entry.request()) as usize].push(candidate);
    }

    /// The request that is furthest from a block. Those that have left the pool are forgotten on the way.
    pub(super) fn furthest(
        &mut self,
        lane: Lane,
        is_held: impl Fn(&Candidate) -> bool,
    ) -> Option<&Candidate> {
        let lane = &mut self.lanes[lane as usize];
        while !is_held(lane.peek()?) {
            lane.pop();
        }
        lane.peek()
    }
}
