//! When a device is willing to put an elected set in office: once enough signers have derived its address.
//!
//! From that seal on, signers approve only a handover, and they cannot sign one without the address. Seating the set
//! any sooner would make withdrawals wait. This rule only makes a node faster: it votes for any valid seal, and no
//! signature depends on what its peers claim.

use std::collections::BTreeSet;

use vault::{SignerSet, Tier};

use crate::context::Context;
use crate::presence::Presence;

/// Whether this node has derived the address of `elected`, and so have the quorums that a change of office
/// and the seals after it need anyway. Those who could put it off by lying could therefore also do so by keeping silent.
pub(super) fn is_derived_by_quorums(cx: &Context, presence: &Presence, elected: &SignerSet) -> bool {
    let (chain, epoch) = (&cx.chain, Some(elected.epoch()));
    if cx.custody.addresses().derived_up_to(chain) < epoch {
        return false;
    }
    let peers = presence.live_peers(cx).filter(|peer| peer.derived() >= epoch);
    let keys: BTreeSet<_> = peers.filter_map(|peer| peer.keys.as_ref()).flatten().collect();
    let has_it = |key| keys.contains(&key) || cx.keys.owns(&key);
    let has_weight = |set: &SignerSet, tier| {
        let members = set.members().iter().filter(|member| has_it(member.key));
        set.weight_needed(tier) <= members.map(|member| member.weight).sum()
    };
    let has_devices = |set: &SignerSet| {
        set.devices().iter().filter(|&&key| has_it(key)).count() >= set.devices_needed(Tier::Normal)
    };
    let sitting = &chain.office().signers;
    has_devices(sitting)
        && has_devices(elected)
        && has_weight(sitting, chain.attest_tier(chain.deep()).unwrap_or(Tier::Normal))
        && has_weight(elected, Tier::Normal)
}
