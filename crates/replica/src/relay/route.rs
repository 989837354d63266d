//! How a block or a seal arrived.

use crate::PeerId;

/// The peer that a message came from, and by which protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    /// Our verdict passes the message on.
    Gossip(PeerId),
    /// Gossip may not have the message yet, so we publish it.
    Direct(PeerId),
}

impl Route {
    pub(super) fn peer(self) -> PeerId {
        let (Self::Gossip(peer) | Self::Direct(peer)) = self;
        peer
    }

    pub(super) fn is_direct(self) -> bool {
        matches!(self, Self::Direct(_))
    }
}
