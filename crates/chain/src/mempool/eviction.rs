//! Which request a full mempool gives up, and for whom.
//!
//! Fees do not ration the mempool, because a request that is never recorded never pays. So a newcomer may evict a
//! request that is further from a block than itself. Every eviction improves the mempool, which means that a flood can
//! neither hold the places nor have its requests relayed for ever by evicting its own.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use primitives::Sats;

use super::entry::{Entry, MAX_PENDING_WITHDRAWALS, Room};
use crate::rules::{Admission, spenders};
use crate::types::{DEFAULT_LIFETIME_BLOCKS, Place, Request};

/// How far a request is from a block. The greatest is evicted first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Distance {
    /// It waits behind a gap, or it or an earlier request would now be refused.
    pub(super) is_stuck: bool,
    /// An earlier request of its account is not a withdrawal, and so may be held up by a flood.
    pub(super) follows_others: bool,
    /// How many of its account's requests come before it: those with lower nonces or, if it is named, those of its signer that came first.
    pub(super) behind: u64,
    /// What it [guards](spenders::at_stake), if it is a revocation.
    at_stake: Reverse<Sats>,
}

impl Distance {
    /// Only a request that is stuck is further than this.
    pub(super) const FURTHEST_READY: Self = Self::new(false, true, u64::MAX);

    pub(super) const fn new(is_stuck: bool, follows_others: bool, behind: u64) -> Self {
        Self { is_stuck, follows_others, behind, at_stake: Reverse(Sats::ZERO) }
    }

    /// That of a revocation which has come after `earlier` ones of its account.
    pub(super) fn of_revocation(request: &Request, earlier: u64, admission: Admission<'_>) -> Self {
        let at_stake = Reverse(spenders::at_stake(admission.state, request, earlier));
        Self { at_stake, ..Self::new(admission.admit(request, Sats::ZERO).is_err(), false, 0) }
    }

    /// That of a named request, for which the `behind` requests that came before it leave `available`.
    pub(super) fn of_named(
        request: &Request,
        behind: u64,
        available: Sats,
        admission: Admission<'_>,
    ) -> Self {
        // One that can expire before a full mempool has drained may never pay.
        let blocks = MAX_PENDING_WITHDRAWALS / admission.genesis.params.max_block_requests.max(1);
        let may_expire =
            request.ends_by(admission.height.plus((blocks as u64).min(DEFAULT_LIFETIME_BLOCKS / 2)));
        let is_stuck = may_expire || admission.admit(request, available).is_err();
        Self::new(is_stuck, false, behind)
    }
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct EvictionCandidate {
    pub(super) distance: Distance,
    /// Also tells the request from one that has taken its place since.
    pub(super) arrival: u64,
    pub(super) place: Place,
}

/// The mempool's requests, ranked once for each tip, since a flood could ask at every request.
pub(super) struct EvictionCandidates {
    rooms: [BinaryHeap<EvictionCandidate>; Room::COUNT],
}

impl EvictionCandidates {
    /// `entries` are in the order of their places.
    pub(super) fn rank(entries: &[&Entry], admission: Admission<'_>) -> Self {
        let mut candidates = Self { rooms: Default::default() };
        for queue in entries.chunk_by(|a, b| a.request().account == b.request().account) {
            let account = admission.state.account(&queue[0].request().account);
            let (mut balance, mut follows_others) = (Some(account.balance), false);
            let (mut left, mut ready, mut named) = (account.balance, 0, Vec::new());
            for (earlier, &entry) in (0..).zip(queue) {
                let request = entry.request();
                let Some(nonce) = request.nonce() else {
                    named.push(entry);
                    continue;
                };
                let behind = nonce.saturating_sub(account.nonce);
                balance =
                    balance.filter(|_| behind == earlier).and_then(|it| admission.admit(request, it).ok());
                candidates.add(entry, Distance::new(balance.is_none(), follows_others, behind));
                follows_others |= !request.is_withdrawal();
                (left, ready) = balance.map_or((left, ready), |it| (it, ready + 1));
            }
            named.sort_by_key(|entry| entry.arrival);
            for (earlier, entry) in (0..).zip(named.extract_if(.., |it| it.request().is_revocation())) {
                candidates.add(entry, Distance::of_revocation(entry.request(), earlier, admission));
            }
            let mut by_signer = BTreeMap::from([(None, (ready, Sats::ZERO))]);
            for entry in named {
                let (ready, ahead) = by_signer.entry(entry.request().spender).or_default();
                let distance = Distance::of_named(entry.request(), *ready, left, admission.behind(*ahead));
                candidates.add(entry, distance);
                if !distance.is_stuck {
                    (left, *ready, *ahead) =
                        (left.saturating_sub(entry.cost), *ready + 1, *ahead + entry.cost);
                }
            }
        }
        candidates
    }

    pub(super) fn add(&mut self, entry: &Entry, distance: Distance) {
        let candidate = EvictionCandidate { distance, arrival: entry.arrival, place: entry.place };
        self.rooms[entry.room as usize].push(candidate);
    }

    /// The request that is furthest from a block. Those that have left the mempool are forgotten on the way.
    pub(super) fn furthest(
        &mut self,
        room: Room,
        is_waiting: impl Fn(&EvictionCandidate) -> bool,
    ) -> Option<&EvictionCandidate> {
        let room = &mut self.rooms[room as usize];
        while !is_waiting(room.peek()?) {
            room.pop();
        }
        room.peek()
    }
}
