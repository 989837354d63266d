//! Counts of what crosses the peer-to-peer network.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Mutex, PoisonError};
use std::time::Instant;

use primitives::GenesisHash;

use crate::timeouts;

/// How many of the admitted peers are not the federation's hosts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IndependentPeers {
    /// All such peers. Anyone can run one, including the federation.
    pub peers: usize,
    /// Those that the operator listed.
    pub configured: usize,
}

/// The traffic since the node started. Bytes are counted at the sockets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Bytes sent.
    pub bytes_sent: u64,
    /// Bytes received.
    pub bytes_received: u64,
    /// Messages lost because a queue was full, in either direction.
    pub messages_dropped: u64,
    /// The number of times that a peer was banned.
    pub peers_banned: u64,
    /// The current peers that are not the federation's hosts.
    pub independent: IndependentPeers,
    /// The genesis of the last peer that was lately refused for having another one. Any stranger can claim that.
    pub other_genesis: Option<GenesisHash>,
}

#[derive(Default)]
pub(crate) struct Counters {
    bytes_sent: AtomicU64,
    bytes_received: AtomicU64,
    messages_dropped: AtomicU64,
    peers_banned: AtomicU64,
    independent_peers: AtomicUsize,
    configured_peers: AtomicUsize,
    other_genesis: Mutex<Option<(GenesisHash, Instant)>>,
}

impl Counters {
    pub(crate) fn wrote_bytes(&self, bytes: usize) -> usize {
        self.bytes_sent.fetch_add(bytes as u64, Relaxed);
        bytes
    }

    pub(crate) fn read_bytes(&self, bytes: usize) -> usize {
        self.bytes_received.fetch_add(bytes as u64, Relaxed);
        bytes
    }

    pub(crate) fn dropped(&self) {
        self.messages_dropped.fetch_add(1, Relaxed);
    }

    pub(crate) fn banned(&self) {
        self.peers_banned.fetch_add(1, Relaxed);
    }

    pub(crate) fn set_independent(&self, IndependentPeers { peers, configured }: IndependentPeers) {
        self.independent_peers.store(peers, Relaxed);
        self.configured_peers.store(configured, Relaxed);
    }

    pub(crate) fn met_other_genesis(&self, genesis: GenesisHash) {
        *self.other_genesis.lock().unwrap_or_else(PoisonError::into_inner) = Some((genesis, Instant::now()));
    }

    pub(crate) fn read(&self) -> Traffic {
        let other_genesis = *self.other_genesis.lock().unwrap_or_else(PoisonError::into_inner);
        Traffic {
            other_genesis: other_genesis
                .filter(|it| it.1.elapsed() < timeouts::VERSION_LOG_PERIOD)
                .map(|it| it.0),
            bytes_sent: self.bytes_sent.load(Relaxed),
            bytes_received: self.bytes_received.load(Relaxed),
            messages_dropped: self.messages_dropped.load(Relaxed),
            peers_banned: self.peers_banned.load(Relaxed),
            independent: IndependentPeers {
                peers: self.independent_peers.load(Relaxed),
                configured: self.configured_peers.load(Relaxed),
            },
        }
    }
}
