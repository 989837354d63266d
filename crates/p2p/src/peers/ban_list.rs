//! The peers that a node refuses: those that have misbehaved recently, and those on the far side of a test's partition.

use std::collections::{BTreeSet, VecDeque};
use std::time::Instant;

use crate::peer_address::Identity;
use crate::timeouts;

const MAX_BANNED: usize = 1024;

#[derive(Default)]
pub(crate) struct BanList {
    /// Each banned peer with the time at which its ban ends, the earliest first.
    banned: VecDeque<(Identity, Instant)>,
    cut_off: BTreeSet<Identity>,
}

impl BanList {
    pub(crate) fn contains(&self, peer: &Identity) -> bool {
        self.cut_off.contains(peer) || self.is_banned(peer)
    }

    /// Bans a peer. Returns false if it was banned already.
    pub(crate) fn ban(&mut self, peer: Identity, now: Instant) -> bool {
        let fresh = !self.is_banned(&peer);
        if fresh {
            self.banned.push_back((peer, now + timeouts::BAN));
        }
        fresh
    }

    /// Lifts the oldest ban if it has expired or the list is too long, and returns that peer.
    pub(crate) fn pop_expired(&mut self, now: Instant) -> Option<Identity> {
        let crowded = self.banned.len() > MAX_BANNED;
        self.banned.pop_front_if(|(_, end)| crowded || *end <= now).map(|(peer, _)| peer)
    }

    /// Replaces the partition, and returns the peers that have entered or left it.
    #[cfg(feature = "faults")]
    pub(crate) fn cut_off(&mut self, peers: BTreeSet<Identity>) -> Vec<Identity> {
        let changed = self.cut_off.symmetric_difference(&peers).copied().collect();
        self.cut_off = peers;
        changed
    }

    fn is_banned(&self, peer: &Identity) -> bool {
        self.banned.iter().any(|(banned, _)| banned == peer)
    }
}
