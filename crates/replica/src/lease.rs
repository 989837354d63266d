//! Whether a node can know that nothing has been saved without it.
//!
//! A few producers that hear only each other vouch for each other for ever, which is enough to mine but not to tell a
//! client that a request is unknown. A ready device does know: the devices that vouch for it meet every seal's quorum.
//! So it grants a lease with each status, and any other node passes on what is left of its own. A lease runs from the
//! receiver's own stamp that the status repeats. It needs no shared clock, and shrinks on every hop and around every loop.

use chain::{Millis, Now};

use crate::Replica;
use crate::peer::Peer;

/// A hop uses up to two heartbeats of it, and far less with several peers to choose from.
pub(crate) const LEASE: Millis = Millis(8_000);

impl Replica {
    /// Whether a ready device has lately been known to hold no newer seal than this node.
    pub fn is_in_touch(&self, now: Now) -> bool {
        self.lease(now) > Millis::ZERO
    }

    pub(crate) fn lease(&self, now: Now) -> Millis {
        if self.is_device() && self.is_ready() {
            let confirmed = self.readiness.confirmed_at(self.peers.values().map(Peer::witness), now.steady);
            return (confirmed + LEASE).since(now.steady);
        }
        self.peers.values().map(|peer| peer.lease_ends.since(now.steady)).max().unwrap_or_default()
    }
}
