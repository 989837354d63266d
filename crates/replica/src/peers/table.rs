//! The connected peers.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};

use primitives::{Key, Now};

use super::peer::Peer;
use crate::PeerId;

/// A map from id to peer. It is ordered, so that a seed of the simulation always replays alike.
#[derive(Default)]
pub(crate) struct Peers(BTreeMap<PeerId, Peer>);

impl Peers {
    /// Charges a peer for work that its message turned out to need.
    pub(crate) fn charge(&mut self, peer: PeerId, units: usize, now: Now) {
        self.entry(peer).and_modify(|peer| peer.rate_limit.charge(units, now.steady));
    }

    pub(crate) fn ids_where(&self, keep: impl Fn(&PeerId, &Peer) -> bool) -> Vec<PeerId> {
        self.iter().filter(|(id, peer)| keep(id, peer)).map(|(id, _)| *id).collect()
    }

    /// The peers that have proved a device's key.
    pub(crate) fn devices(&self) -> Vec<PeerId> {
        self.ids_where(|_, peer| peer.device.is_some())
    }

    /// The peers that have proved any of these keys.
    pub(crate) fn holders_of(&self, keys: &[Key]) -> Vec<PeerId> {
        self.ids_where(|_, peer| keys.iter().any(|key| peer.holds(key)))
    }
}

impl Deref for Peers {
    type Target = BTreeMap<PeerId, Peer>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Peers {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}
