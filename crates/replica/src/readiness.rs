//! Which signers are ready for new rules, and whether those rules would cost a quorum.
//!
//! A build that lacks the rules in force signs nothing, and an amendment cannot be taken back. Its approvals show only that the voters have
//! upgraded, but earlier sets still sweep and forward, and a later one is elected before the rules come. So each signer tells the peers
//! that know its keys which rules it knows. A device then approves no rules that would cost a set its quorum, and seats no such set
//! while they are on their way. Every amendment and every seal needs most devices, so those that have upgraded decide both.
//!
//! It is all said between two peers, since release 0.3.0 relays no message that it does not know.

use std::collections::{BTreeMap, BTreeSet};

use chain::{Chain, Rules};
use primitives::{Epoch, Key, Now};
use vault::{SignerSet, Tier};

use crate::context::Context;
use crate::presence::Presence;
use crate::timeouts::KNOWN_RULES_INTERVAL;
use crate::wire::Direct;

/// What a peer knows if it does not say. Release 0.3.0 is the only one that speaks this protocol and keeps silent.
const UNSAID: Rules = Rules::SECOND;

/// How ready one signer set is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SetReadiness<'a> {
    /// The set.
    pub set: &'a SignerSet,
    /// Its devices.
    pub devices: LayerReadiness,
    /// Its members. Only a device hears from those.
    pub members: Option<LayerReadiness>,
    /// Whether this node withholds its approval on this set's account.
    pub holds_up: bool,
}

/// How ready one layer of a set is. A device counts as 1, and a member as its weight.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LayerReadiness {
    /// The signers that know the rules.
    pub ready: u32,
    /// Those that are known not to.
    pub behind: u32,
    /// All of them, including those that this node has not heard from.
    pub total: u32,
    /// The normal quorum.
    pub needed: u32,
    /// The keys of those that are not ready, or have not been heard from.
    pub awaited: Vec<Key>,
    emergency_needed: u32,
}

impl LayerReadiness {
    fn has_quorum(&self) -> bool {
        self.ready >= self.needed
    }

    fn would_lose_a_quorum(&self) -> bool {
        let lost = self.ready + 1..=self.ready + self.behind;
        lost.contains(&self.needed) || lost.contains(&self.emergency_needed)
    }
}

/// The newest rules of this build, until a block under them is sealed.
pub(crate) fn coming_rules(chain: &Chain) -> Option<Rules> {
    Some(chain.newest_rules()).filter(|&rules| is_coming(chain, rules))
}

fn is_coming(chain: &Chain, rules: Rules) -> bool {
    !chain.rules_at(chain.sealed().height).includes(rules)
}

/// Tells the peers what this build knows, and notes what the signers among them have said.
pub(crate) fn step(cx: &mut Context, presence: &Presence, now: Now) {
    let Some(rules) = coming_rules(&cx.chain) else { return };
    let is_due = |told: Option<_>| told.is_none_or(|at| now.steady >= at + KNOWN_RULES_INTERVAL);
    let due = cx.peers.ids_where(|_, peer| is_due(peer.rules_told) && presence.is_signer_to(&cx.keys, peer));
    for &id in &due {
        cx.peers.entry(id).and_modify(|peer| peer.rules_told = Some(now.steady));
    }
    cx.outbox.send(due, &Direct::Knows(rules));

    let sets = sets(cx).into_iter().chain(cx.chain.newest_election(cx.chain.tip()));
    let signers = BTreeSet::from_iter(sets.flat_map(|set| set.seats().filter_map(|seat| set.key_at(seat))));
    let mut connected = BTreeMap::new();
    for peer in cx.peers.values() {
        let knows = peer.knows.unwrap_or(UNSAID);
        for &key in peer.keys.iter().flat_map(|keys| keys.intersection(&signers)) {
            connected.entry(key).and_modify(|it| *it = knows.or_newer(*it)).or_insert(knows);
        }
    }
    cx.builds.0.retain(|key, _| signers.contains(key));
    cx.builds.0.extend(connected);
}

/// The sets that must sign now or may yet have to, oldest first.
fn sets(cx: &Context) -> Vec<&SignerSet> {
    let all = cx.custody.signing_sets(&cx.chain).chain([cx.chain.voters()]);
    BTreeMap::from_iter(all.map(|set| (set.epoch(), set))).into_values().collect()
}

/// The epoch of the set that has the mined baton, which must sign the next payout.
pub(crate) fn holder(cx: &Context) -> Option<Epoch> {
    cx.custody.basalt().baton().map(|baton| baton.holder)
}

/// How ready each of them is for `rules`.
pub(crate) fn of_sets(cx: &Context, rules: Rules) -> Vec<SetReadiness<'_>> {
    sets(cx).into_iter().map(|set| of_set(cx, set, rules)).collect()
}

fn of_set<'a>(cx: &Context, set: &'a SignerSet, rules: Rules) -> SetReadiness<'a> {
    let layer = |signers: Vec<(Key, u32)>, [needed, emergency_needed]: [u32; 2]| {
        let mut layer = LayerReadiness { needed, emergency_needed, ..LayerReadiness::default() };
        for (key, weight) in signers {
            let own = cx.keys.owns(&key).then(|| cx.chain.newest_rules());
            layer.total += weight;
            match own.or(cx.builds.0.get(&key).copied()) {
                Some(knows) if knows.includes(rules) => layer.ready += weight,
                heard => {
                    layer.behind += heard.map_or(0, |_| weight);
                    layer.awaited.push(key);
                }
            }
        }
        layer
    };
    let tiers = [Tier::Normal, Tier::Emergency];
    let devices = Vec::from_iter(set.devices().iter().map(|&key| (key, 1)));
    let devices = layer(devices, tiers.map(|tier| set.devices_needed(tier) as u32));
    let members = Vec::from_iter(set.members().iter().map(|it| (it.key, it.weight.0)));
    let members = cx.keys.is_device().then(|| layer(members, tiers.map(|tier| set.weight_needed(tier).0)));
    // An earlier set whose signers have left for good has no quorum to lose, and must not hold the network back for ever.
    // One that the baton has not passed may yet get it, by a handover that is signed already.
    let is_earlier = set.epoch() < cx.chain.office().epoch() && holder(cx).is_none_or(|it| set.epoch() < it);
    let holds_up = |it: &LayerReadiness| if is_earlier { it.would_lose_a_quorum() } else { !it.has_quorum() };
    SetReadiness {
        holds_up: holds_up(&devices) || members.as_ref().is_some_and(holds_up),
        set,
        devices,
        members,
    }
}

/// Whether `elected` would keep its quorums under the rules that both layers have approved.
pub(crate) fn may_seat(cx: &Context, elected: &SignerSet) -> bool {
    let approved = cx.chain.amendments().rev().find_map(|it| it.amendment.rules());
    // A laggard hears nobody say what it knows, and leaves the matter to the others.
    let coming = approved.filter(|&it| cx.chain.newest_rules().includes(it) && is_coming(&cx.chain, it));
    coming.is_none_or(|rules| !of_set(cx, elected, rules).holds_up)
}
