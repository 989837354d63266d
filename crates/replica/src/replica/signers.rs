//! Questions about this node's signers.

use std::collections::{BTreeMap, BTreeSet};

use chain::{Amendment, DeviceProposal, Rules};
use primitives::{BlockId, Key, Millis, Now};
use signer::{Absence, Expiry, Purpose};
use vault::SignerSet;

use super::Replica;
use crate::readiness::{self, SetReadiness};
use crate::signing::overriding;
use crate::{Hindrance, Override, Pool};

/// How this node's signers stand.
#[derive(Clone, Copy)]
pub struct Signers<'a> {
    replica: &'a Replica,
}

impl Replica {
    /// How this node's signers stand.
    pub fn signers(&self) -> Signers<'_> {
        Signers { replica: self }
    }

    pub(super) fn hindrance(&self, now: Now) -> Option<Hindrance> {
        Hindrance::own(&self.cx, self.tracker.state(&self.cx), self.rejoining.standing.is_cold, now)
    }
}

impl<'a> Signers<'a> {
    /// Whether this is a device that has been let back in since it started, or a member that has attested. Only then may its keys
    /// have signed anything that binds them.
    pub fn has_rejoined(self) -> bool {
        self.replica.rejoining.standing.may_have_signed || self.replica.cx.keys.signer.has_attested()
    }

    /// Why this device does not do all of its work, if nothing else keeps it from being ready.
    pub fn absence(self) -> Option<Absence> {
        self.replica
            .cx
            .keys
            .signer
            .absence(&self.replica.cx.chain, self.replica.stepped_at.steady)
            .filter(|_| self.replica.tracker.is_caught_up())
    }

    /// Whether this is a device that has started without its anchor, and has yet to become warm.
    pub fn is_cold(self) -> bool {
        self.replica.rejoining.standing.is_cold
    }

    /// The devices that the operator's override waits for.
    pub fn awaited_by_override(self) -> signer::Unaccounted {
        let order = self.replica.rejoining.overriding.order();
        order.map(|order| order.awaited(&self.replica.cx)).unwrap_or_default()
    }

    /// Whether that override waits for the members to vouch.
    pub fn does_override_await_members(self) -> bool {
        self.replica.rejoining.overriding.order().is_some_and(|order| order.awaits_members(&self.replica.cx))
    }

    /// Whether this is a producer that could not vouch for a rebooted device, since it may have forgotten what it has attested.
    pub fn is_in_doubt(self) -> bool {
        let keys = &self.replica.cx.keys;
        !keys.is_device() && !keys.public().is_empty() && keys.signer.is_in_doubt()
    }

    /// Whether the devices say that another process holds one of this member's keys.
    pub fn runs_twice(self) -> bool {
        self.replica.vouching.runs_twice(&self.replica.cx, self.replica.stepped_at)
    }

    /// How this node stands as a pool, if it is one.
    pub fn pool(self) -> Option<Pool> {
        let Replica { cx, miner, missed_blocks, stepped_at, .. } = self.replica;
        Pool::of(cx, miner.rigs(), self.replica.hindrance(*stepped_at), missed_blocks, stepped_at.steady)
    }

    /// How the operator's last override stands.
    pub fn overriding(self) -> Override {
        self.replica.rejoining.overriding.clone()
    }

    /// The seats of the other devices that have told this one nothing, and so may hold any seal.
    pub fn unasked(self) -> Vec<u8> {
        overriding::unasked(&self.replica.cx)
    }

    /// When the operator's pause expires, while there is one.
    pub fn pause_expiry(self) -> Option<Expiry> {
        self.replica.cx.keys.signer.pause_expiry()
    }

    /// The seats of the devices that are proved to have voted for two statements at once. Only a device hears of that.
    pub fn seats_that_voted_twice(self) -> Vec<u8> {
        self.replica.equivocations.seats()
    }

    /// The seats of the devices whose keys two running processes hold.
    pub fn seats_in_use_twice(self) -> Vec<u8> {
        self.replica
            .key_copies
            .keys(self.replica.stepped_at.steady)
            .filter_map(|key| self.replica.cx.chain.federation().index_of(&key))
            .collect()
    }

    /// How often they have been used since the start.
    pub fn key_operations(self) -> BTreeMap<Purpose, u64> {
        self.replica.cx.keys.signer.operations()
    }

    /// How long one use has lately taken.
    pub fn key_operation_time(self) -> Millis {
        self.replica.cx.keys.signer.operation_time()
    }

    /// Where the devices' agreement stands, if this node is one of them.
    pub fn bft_status(self) -> Option<seal::Status> {
        self.replica.sealing.voter()?.status()
    }

    /// The block that this device has precommitted, while that seal is undecided.
    pub fn lock(self) -> Option<BlockId> {
        self.replica.sealing.lock()
    }

    /// This node's keys, and those of the ready signers that it has heard from lately. Only a device hears from members.
    pub fn live(self) -> &'a BTreeSet<Key> {
        self.replica.presence.live()
    }

    /// Why each signer of `set` that cannot sign now cannot, as far as this node hears. Only a device hears from members.
    pub fn hindrances(self, set: &SignerSet, now: Now) -> BTreeMap<Key, Hindrance> {
        Hindrance::of_set(&self.replica.cx, set, self.replica.hindrance(now), now.steady)
    }

    /// The change of device that this node's operator has approved, until it lapses, or it or another with its number is complete.
    pub fn approved_proposal(self) -> Option<DeviceProposal> {
        self.replica.approval.proposal(&self.replica.cx, self.replica.stepped_at)
    }

    /// The newest rules that this build knows, until the network is under them, and how ready each set is that may yet have to sign.
    pub fn readiness(self) -> Option<(Rules, Vec<SetReadiness<'a>>)> {
        let cx = &self.replica.cx;
        readiness::coming_rules(&cx.chain).map(|rules| (rules, readiness::of_sets(cx, rules)))
    }

    /// The amendment that this node's operator has approved, until it lapses, or it or another with its number is complete.
    pub fn approved_amendment(self) -> Option<Amendment> {
        self.replica.approval.amendment(&self.replica.cx, self.replica.stepped_at)
    }
}
