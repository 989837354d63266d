//! Whether a node can know that nothing has been saved without it.
//!
//! A few producers that hear only each other vouch for each other for ever, which is enough to mine but not to tell a
//! client that a request is unknown. A ready device can know: the devices that vouch for it include a signer of every
//! seal. That signer may never have seen the seal decided, so a device counts only while it has no precommit open.
//!
//! A device that knows grants a lease with each status, and any other node passes on what is left of its own. A lease
//! runs from the receiver's own stamp that the status repeats. It needs no shared clock, and shrinks on every hop and
//! around every loop.
//!
//! What is left of an old lease lets a node go on answering, but not begin to. A client that has waited for a node to
//! come back takes its first answer to be news.

use chain::{Millis, Now};

use crate::Replica;
use crate::peer::Peer;

/// A hop uses up to two heartbeats of it, and far less with several peers to choose from.
pub(crate) const LEASE: Millis = Millis(8_000);

/// How long before a node came back its lease may have been granted. A farther node waits for the next one.
const OLDEST_ON_RETURN: Millis = Millis(1_500);

/// When a node last regained one of the things that its answers depend on.
#[derive(Default)]
pub(crate) struct Comeback {
    had: [bool; 3],
    at: Millis,
}

impl Replica {
    /// Whether a ready device has lately been known to hold no newer seal than this node.
    pub fn is_in_touch(&self, now: Now) -> bool {
        let left = self.lease(now);
        left > Millis::ZERO && now.steady + left + OLDEST_ON_RETURN >= self.comeback.at + LEASE
    }

    /// Call it at every step, once the node's standing is judged.
    pub(crate) fn note_comeback(&mut self, now: Now) {
        let has = [self.is_ready(), self.custody.follows_basalt(now), self.lease(now) > Millis::ZERO];
        let had = std::mem::replace(&mut self.comeback.had, has);
        if std::iter::zip(has, had).any(|(has, had)| has && !had) {
            self.comeback.at = now.steady;
        }
    }

    pub(crate) fn lease(&self, now: Now) -> Millis {
        if self.is_device() && self.is_ready() {
            let confirmed = self.readiness.confirmed_at(self.peers.values().map(Peer::witness), now.steady);
            return confirmed.map_or(Millis::ZERO, |at| (at + LEASE).since(now.steady));
        }
        self.peers.values().map(|peer| peer.lease_ends.since(now.steady)).max().unwrap_or_default()
    }
}
