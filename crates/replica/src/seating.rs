//! When a device is willing to put an elected set in office: once enough signers have derived its address.
//!
//! From that seal on, signers approve only a handover, and they cannot sign one without the address. Seating the set any sooner would
//! make withdrawals wait. This only makes a node faster: it votes for any valid seal, and no signature depends on what its peers claim.

use std::collections::{BTreeMap, BTreeSet};

use chain::Chain;
use vault::{Epoch, Path, SignerSet};

use crate::PeerId;
use crate::peer::Peer;
use crate::presence::Presence;

/// Who has derived what, as far as this node has heard.
pub(crate) struct Derived<'a> {
    pub(crate) own: Option<Epoch>,
    pub(crate) presence: &'a Presence,
    pub(crate) peers: &'a BTreeMap<PeerId, Peer>,
}

impl Derived<'_> {
    /// Whether the address of `elected` is at hand here, and for the three quorums that a change of office needs anyway. So those who
    /// could put it off by lying could also do so by keeping silent.
    pub(crate) fn by_quorums(&self, chain: &Chain, elected: &SignerSet) -> bool {
        let epoch = Some(elected.epoch());
        if self.own < epoch {
            return false;
        }
        let peers = self.presence.live_peers().iter().filter_map(|id| self.peers.get(id));
        let peers = peers.filter(|peer| peer.derived() >= epoch);
        let keys: BTreeSet<_> = peers.filter_map(|peer| peer.keys.as_ref()).flatten().collect();
        let has_it = |key| keys.contains(&key) || self.presence.owns(&key);
        let has_weight = |set: &SignerSet, path| {
            let members = set.members().iter().filter(|member| has_it(member.key));
            set.weight_needed(path) <= members.map(|member| member.weight).sum()
        };
        let sitting = &chain.office().signers;
        sitting.devices().iter().filter(|&&key| has_it(key)).count() >= sitting.devices_needed(Path::Normal)
            && has_weight(sitting, chain.attest_path(chain.deep()).unwrap_or(Path::Normal))
            && has_weight(elected, Path::Normal)
    }
}
