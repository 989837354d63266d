//! The addresses that a node knows, and when each may next be dialled.
//!
//! As in Bitcoin Core's address manager, addresses are kept in buckets by their source, and a new one can only evict
//! another from its own bucket. No source can therefore flush the book, however many addresses it invents.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Instant;

use primitives::Backoff;
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};

use crate::peer_address::{Host, Identity, PeerAddress};
use crate::timeouts;

const BUCKET_SIZE: usize = 64;
const MAX_LOST: usize = 8;

/// A learned address that fails this often in a row is forgotten, unless it is that of a lost peer.
const MAX_FAILURES: u32 = 5;

/// Where an address came from, which decides its bucket. The variants are ordered from the least trusted to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    /// Any of the federation's hosts told us of it. They count as one source, since they may act as one.
    FromHosts,
    /// Some other peer told us of it, or it dialled us. The number is a hash of that peer's network group.
    FromOtherPeer(u8),
    /// This configured peer told us of it.
    FromConfigured(Identity),
    /// The operator listed it, and it is not one of the federation's hosts.
    Configured,
    /// The operator listed it as one of the federation's hosts.
    Federation,
}

struct Entry {
    address: PeerAddress,
    source: Source,
    failures: u32,
    not_before: Option<Instant>,
}

#[derive(Default)]
pub(super) struct AddressBook {
    entries: BTreeMap<Identity, Entry>,
    /// The peers whose connections ended against our will, oldest first. They may be all that we know of the far side
    /// of a partition.
    lost: VecDeque<Identity>,
    /// The peers whose addresses are never shared. They count as configured, with an address or without.
    private: BTreeSet<Identity>,
}

impl AddressBook {
    pub(super) fn keep_private(&mut self, peers: &[Identity]) {
        self.private.extend(peers);
    }

    /// Adds an address. Only a more trusted source can replace an entry. Without that exception, an attacker could hide
    /// a peer by being the first to give a false address for it.
    pub(super) fn learn(&mut self, address: PeerAddress, source: Source, rng: &mut impl Rng) {
        if self.source(&address.identity) >= Some(source) {
            return;
        }
        let bucket =
            || self.entries.iter().filter(|(peer, it)| it.source == source && self.is_evictable(peer, it));
        if bucket().count() >= BUCKET_SIZE
            && let Some((&evicted, _)) = bucket().choose(rng)
        {
            self.entries.remove(&evicted);
        }
        self.entries.insert(address.identity, Entry { address, source, failures: 0, not_before: None });
    }

    /// Records that the peer itself dialled us from `address`. That overrides what other peers said, but not the
    /// configuration.
    pub(super) fn learn_from_inbound(&mut self, address: PeerAddress, source: Source, rng: &mut impl Rng) {
        match self.entries.get_mut(&address.identity) {
            Some(known) if known.source < Source::Configured => known.address = address,
            _ => self.learn(address, source, rng),
        }
    }

    pub(super) fn source(&self, peer: &Identity) -> Option<Source> {
        let private = self.private.contains(peer).then_some(Source::Configured);
        self.entries.get(peer).map(|entry| entry.source).or(private)
    }

    /// The addresses that may be dialled now.
    pub(super) fn due(&self, now: Instant) -> impl Iterator<Item = (&PeerAddress, Source)> {
        let due = self.entries.values().filter(move |entry| entry.not_before.is_none_or(|time| time <= now));
        due.map(|entry| (&entry.address, entry.source))
    }

    /// Chooses addresses to share with a peer, from each bucket in turn so that no source dominates. Host names are
    /// never shared, because a node must not make DNS lookups at a stranger's request.
    pub(super) fn sample(&self, count: usize, rng: &mut impl Rng) -> Vec<PeerAddress> {
        let sound = |entry: &&Entry| entry.failures == 0 && matches!(entry.address.host, Host::Ip(_));
        let public = self.entries.values().filter(|entry| !self.private.contains(&entry.address.identity));
        let mut entries: Vec<_> = public.filter(sound).collect();
        entries.shuffle(rng);
        let mut taken = BTreeMap::<Source, usize>::new();
        entries.sort_by_cached_key(|entry| *taken.entry(entry.source).and_modify(|n| *n += 1).or_default());
        entries.into_iter().take(count).map(|entry| entry.address.clone()).collect()
    }

    pub(super) fn is_lost(&self, peer: &Identity) -> bool {
        self.lost.contains(peer)
    }

    pub(super) fn mark_lost(&mut self, peer: Identity) {
        if !self.is_lost(&peer) {
            self.lost.push_back(peer);
        }
        if self.lost.len() > MAX_LOST {
            self.lost.pop_front();
        }
    }

    /// Records that the peer has answered our hello. If it was full, it is not dialled again for a while.
    pub(super) fn reached(&mut self, peer: &Identity, full: bool, now: Instant) {
        self.lost.retain(|lost| lost != peer);
        if let Some(entry) = self.entries.get_mut(peer) {
            entry.failures = 0;
            let wait = if entry.source == Source::Configured {
                timeouts::FULL_CONFIGURED_REDIAL
            } else {
                timeouts::MAX_REDIAL
            };
            entry.not_before = full.then(|| now + wait);
        }
    }

    /// The peer is not dialled until then, unless it is reached.
    pub(super) fn hold(&mut self, peer: &Identity, until: Instant) {
        if let Some(entry) = self.entries.get_mut(peer) {
            entry.not_before = entry.not_before.max(Some(until));
        }
    }

    /// Records a failure and backs off. Returns true if this is the first failure in a row.
    ///
    /// The wait is random so that two nodes that dialled each other at once, and both refused the second connection, do
    /// not collide again.
    pub(super) fn failed(&mut self, peer: &Identity, now: Instant, rng: &mut impl Rng) -> bool {
        let Some(entry) = self.entries.get_mut(peer) else { return false };
        let max = if entry.source == Source::Federation {
            timeouts::MAX_FEDERATION_REDIAL
        } else {
            timeouts::MAX_REDIAL
        };
        let wait = Backoff { first: timeouts::FIRST_REDIAL, max }.delay(entry.failures);
        entry.not_before = entry.not_before.max(Some(now + wait.mul_f64(rng.random_range(0.5..1.5))));
        entry.failures = entry.failures.saturating_add(1);
        let failures = entry.failures;
        if failures >= MAX_FAILURES
            && self.entries.get(peer).is_some_and(|entry| self.is_evictable(peer, entry))
        {
            self.entries.remove(peer);
        }
        failures == 1
    }

    fn is_evictable(&self, peer: &Identity, entry: &Entry) -> bool {
        entry.source < Source::Configured && !self.is_lost(peer)
    }
}
