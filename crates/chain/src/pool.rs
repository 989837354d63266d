//! Requests that wait for a block.
//!
//! Gossip reorders, so the pool tolerates gaps in an account's nonces. It is kept in memory only: a request is
//! not promised to anyone until it is recorded and sealed.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use vault::{Key, Sats};

use crate::draft::{Draft, admit};
use crate::spares::Spares;
use crate::state::State;
use crate::{CheckedRequest, Genesis, Height, Refusal, Request, RequestId};

/// How many requests the pool takes from users: eight hours of the heaviest load.
pub const MAX_PENDING: usize = 20_000;

/// How far past an account's recorded nonce its requests may wait.
pub const MAX_PENDING_PER_ACCOUNT: u64 = 5_000;

/// Requests that lose a reorg were accepted once, so they get more room than new ones.
const MAX_WITH_REQUEUED: usize = 4 * MAX_PENDING;

/// Advertisements cost nothing and need no account, so they must not be able to crowd out payments.
const MAX_ADVERTISEMENTS: usize = 500;

/// How many blocks an account's requests are kept while the first of them cannot be recorded.
pub(crate) const PATIENCE_BLOCKS: u64 = 2_880;

struct Entry {
    request: CheckedRequest,
    arrival: u64,
    arrived_at: Height,
}

#[derive(Default)]
pub(crate) struct Pool {
    /// By account and nonce.
    entries: BTreeMap<(Key, u64), Entry>,
    places: BTreeMap<RequestId, (Key, u64)>,
    advertisements: usize,
    arrivals: u64,
    spares: Option<Spares>,
}

impl Pool {
    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn requests(&self) -> impl Iterator<Item = &Request> {
        self.entries.values().map(|entry| entry.request.request())
    }

    pub(crate) fn contains(&self, id: RequestId) -> bool {
        self.places.contains_key(&id)
    }

    /// The pool's own copy of exactly these bytes, which spares checking their signatures again.
    pub(crate) fn checked(&self, request: &Request) -> Option<&CheckedRequest> {
        let entry = self.entries.get(&(request.account, request.nonce))?;
        (entry.request.request() == request).then_some(&entry.request)
    }

    /// The account's first nonce from `recorded` on that is not waiting.
    pub(crate) fn next_nonce(&self, account: Key, recorded: u64) -> u64 {
        let waiting = self.queue(account).map(|request| request.nonce);
        waiting.fold(recorded, |next, nonce| if nonce == next { next.saturating_add(1) } else { next })
    }

    /// Takes a new request, if it could be recorded after the account's earlier ones on top of `tip`.
    pub(crate) fn submit(
        &mut self,
        checked: CheckedRequest,
        genesis: &Genesis,
        tip: &State,
        height: Height,
    ) -> Result<(), Refusal> {
        let request = checked.request();
        let account = tip.account(&request.account);
        let ahead = request.nonce.checked_sub(account.nonce);
        if ahead.ok_or(Refusal::NonceContested)? >= MAX_PENDING_PER_ACCOUNT {
            return Err(Refusal::NonceAhead { next: account.nonce });
        }
        let earlier = self.queue(request.account).take_while(|earlier| earlier.nonce < request.nonce);
        let committed: Sats = earlier.filter_map(|earlier| earlier.cost(&genesis.params)).sum();
        let available = account.balance.saturating_sub(committed);
        admit(genesis, tip, request, available)?;

        match self.entries.get(&(request.account, request.nonce)) {
            Some(rival) if admit(genesis, tip, rival.request.request(), available).is_ok() => {
                return Err(Refusal::NonceContested);
            }
            // The rival can no longer be recorded, and would hold up the account.
            Some(_) => {}
            None => self.make_room(request, genesis, tip, height)?,
        }
        self.insert(checked, height);
        Ok(())
    }

    /// Takes back a request from a block that lost a reorg, even if the account cannot pay for it just now: the
    /// deposit or transfer that funded it may be on its way back too.
    pub(crate) fn requeue(&mut self, request: CheckedRequest, height: Height) -> bool {
        let has_room = self.len() < MAX_WITH_REQUEUED;
        if has_room {
            self.insert(request, height);
        }
        has_room
    }

    /// Drops whatever waits with this account and nonce.
    pub(crate) fn remove(&mut self, account: Key, nonce: u64) {
        if let Some(entry) = self.entries.remove(&(account, nonce)) {
            self.places.remove(&entry.request.id());
            self.advertisements -= usize::from(entry.request.request().is_advertisement());
        }
    }

    /// Drops the requests of accounts that have been stuck for too long.
    pub(crate) fn expire(&mut self, genesis: &Genesis, tip: &State, height: Height) {
        let is_stuck = |first: &&Entry| {
            let request = first.request.request();
            let account = tip.account(&request.account);
            height.since(first.arrived_at) > PATIENCE_BLOCKS
                && (request.nonce != account.nonce || admit(genesis, tip, request, account.balance).is_err())
        };
        let stuck =
            self.firsts().filter(is_stuck).flat_map(|first| self.queue(first.request.request().account));
        for (account, nonce) in stuck.map(|request| (request.account, request.nonce)).collect::<Vec<_>>() {
            self.remove(account, nonce);
        }
    }

    /// Runs up to `limit` requests through `draft`, first come first served, and returns those that it took.
    pub(crate) fn fill(&self, draft: &mut Draft<'_>, limit: usize) -> Vec<Request> {
        let turn = |entry: &Entry| {
            let request = entry.request.request();
            Reverse((entry.arrival, (request.account, request.nonce)))
        };
        let mut ready: BinaryHeap<_> = self.firsts().map(turn).collect();
        let mut taken = Vec::new();
        while taken.len() < limit
            && let Some(Reverse((_, (account, nonce)))) = ready.pop()
        {
            let Some(entry) = self.entries.get(&(account, nonce)) else { continue };
            if draft.request(&entry.request).is_ok() {
                taken.push(entry.request.request().clone());
                ready.extend(self.entries.get(&(account, nonce.saturating_add(1))).map(turn));
            }
        }
        taken
    }

    /// In a full pool, a request with no gap before it may push out one of the [`Spares`].
    fn make_room(
        &mut self,
        request: &Request,
        genesis: &Genesis,
        tip: &State,
        height: Height,
    ) -> Result<(), Refusal> {
        let is_one_too_many = request.is_advertisement() && self.advertisements >= MAX_ADVERTISEMENTS;
        if !is_one_too_many && self.len() < MAX_PENDING {
            return Ok(());
        }
        let recorded = tip.account(&request.account).nonce;
        if request.nonce != self.next_nonce(request.account, recorded) {
            return Err(Refusal::PoolFull);
        }
        let ranked = self.spares.take().filter(|spares| spares.ranked_at == height);
        let ranked =
            ranked.unwrap_or_else(|| Spares::rank(&Vec::from_iter(self.requests()), genesis, tip, height));
        let spares = self.spares.insert(ranked);
        let take = || {
            if is_one_too_many {
                spares.take_advertisement_for(request)
            } else {
                spares.take_for(request, request.nonce == recorded)
            }
        };
        // A reorg that left the height as it was may have recorded some of them.
        let place = std::iter::from_fn(take).find(|place| self.entries.contains_key(place));
        let (account, nonce) = place.ok_or(Refusal::PoolFull)?;
        self.remove(account, nonce);
        Ok(())
    }

    fn insert(&mut self, request: CheckedRequest, arrived_at: Height) {
        let place = (request.request().account, request.request().nonce);
        self.remove(place.0, place.1);
        self.arrivals = self.arrivals.saturating_add(1);
        self.advertisements += usize::from(request.request().is_advertisement());
        self.places.insert(request.id(), place);
        self.entries.insert(place, Entry { request, arrival: self.arrivals, arrived_at });
    }

    /// One account's requests, by nonce.
    fn queue(&self, account: Key) -> impl Iterator<Item = &Request> {
        self.entries.range((account, 0)..=(account, u64::MAX)).map(|(_, entry)| entry.request.request())
    }

    /// Each account's request with the lowest nonce.
    fn firsts(&self) -> impl Iterator<Item = &Entry> {
        let mut previous = None;
        let is_first =
            move |&(&(account, _), _): &(&(Key, u64), &Entry)| previous.replace(account) != Some(account);
        self.entries.iter().filter(is_first).map(|(_, entry)| entry)
    }
}
