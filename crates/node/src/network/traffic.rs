//! Counts of what crosses the peer-to-peer network.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// What has crossed since the node started. Bytes are counted at the sockets. Messages are the replica's, so gossip
/// that was a duplicate or was passed on for others is not among them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Traffic {
    /// The peers connected now.
    pub peers: u64,
    /// Bytes sent.
    pub bytes_sent: u64,
    /// Bytes received.
    pub bytes_received: u64,
    /// Messages published or sent.
    pub messages_sent: u64,
    /// Messages received.
    pub messages_received: u64,
    /// Messages lost because a queue was full, in either direction.
    pub messages_dropped: u64,
    /// Times that a peer was dropped for an offence.
    pub peers_banned: u64,
}

#[derive(Default)]
pub(super) struct Counters {
    peers: AtomicU64,
    bytes_sent: AtomicU64,
    bytes_received: AtomicU64,
    messages_sent: AtomicU64,
    messages_received: AtomicU64,
    messages_dropped: AtomicU64,
    peers_banned: AtomicU64,
}

impl Counters {
    pub(super) fn set_peers(&self, peers: usize) {
        self.peers.store(peers as u64, Relaxed);
    }

    pub(super) fn sent(&self) {
        self.messages_sent.fetch_add(1, Relaxed);
    }

    pub(super) fn wrote_bytes(&self, bytes: usize) -> usize {
        self.bytes_sent.fetch_add(bytes as u64, Relaxed);
        bytes
    }

    pub(super) fn received(&self) {
        self.messages_received.fetch_add(1, Relaxed);
    }

    pub(super) fn read_bytes(&self, bytes: usize) -> usize {
        self.bytes_received.fetch_add(bytes as u64, Relaxed);
        bytes
    }

    pub(super) fn dropped(&self) {
        self.messages_dropped.fetch_add(1, Relaxed);
    }

    pub(super) fn banned(&self) {
        self.peers_banned.fetch_add(1, Relaxed);
    }

    pub(super) fn read(&self) -> Traffic {
        Traffic {
            peers: self.peers.load(Relaxed),
            bytes_sent: self.bytes_sent.load(Relaxed),
            bytes_received: self.bytes_received.load(Relaxed),
            messages_sent: self.messages_sent.load(Relaxed),
            messages_received: self.messages_received.load(Relaxed),
            messages_dropped: self.messages_dropped.load(Relaxed),
            peers_banned: self.peers_banned.load(Relaxed),
        }
    }
}
