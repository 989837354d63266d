//! Which half-finished downloads the chain must not evict.
//!
//! A miner can send a twin between any two batches. If that evicted the first, a node could never leave a fork that is longer than
//! a batch. But each protected branch can cost one more block for every ticket, and peer identities are free. So the signers in office
//! have one branch each, and all other peers queue for a few places. A peer keeps its place only while each batch is full of unsealed
//! blocks that follow the last, which none can do for ever, and newcomers join at the back. An honest peer therefore gets a place, and
//! has it until it is done.

use std::collections::VecDeque;

use primitives::{BlockId, Millis};

use crate::PeerId;
use crate::context::Context;
use crate::timeouts::{DOWNLOAD_PLACE_TIMEOUT, DOWNLOAD_TURN};

/// How many peers at the head of the queue are protected.
const PLACES: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Protection {
    /// The peers that had more to send, each with the steady time of its last batch.
    queue: VecDeque<(PeerId, Millis)>,
}

impl Protection {
    /// Records a batch. A peer gets in line with one that `goes_on`, and loses a protected place with one that does not.
    pub(super) fn record_batch(&mut self, from: PeerId, goes_on: bool, now: Millis) {
        match self.queue.iter().position(|&(peer, _)| peer == from) {
            Some(place) if goes_on || place >= PLACES => self.queue[place].1 = now,
            Some(place) => _ = self.queue.remove(place),
            None => self.queue.extend(goes_on.then_some((from, now))),
        }
    }

    pub(super) fn remove(&mut self, peer: PeerId) {
        self.queue.retain(|&(other, _)| other != peer);
    }

    /// The ends of the protected branches. Peers that have fallen silent lose their places first.
    pub(super) fn cursors(&mut self, cx: &Context, now: Millis) -> Vec<BlockId> {
        let timeout = DOWNLOAD_PLACE_TIMEOUT + DOWNLOAD_TURN.times(cx.peers.len() as u64);
        self.queue.retain(|(_, at)| now.since(*at) <= timeout);
        let placed =
            self.queue.iter().take(PLACES).filter_map(|(peer, _)| cx.peers.get(peer)?.download.cursor);

        let signers = &cx.chain.office().signers;
        let cursor = |key| {
            cx.peers.values().filter(|peer| peer.holds(&key)).filter_map(|peer| peer.download.cursor).max()
        };
        signers.seats().filter_map(|seat| cursor(signers.key_at(seat)?)).chain(placed).collect()
    }
}
