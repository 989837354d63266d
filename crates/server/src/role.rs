//! Works out a node's role from its keys and its chain, and notices a signer that was given the wrong key.
//!
//! All of this is for operators. Nothing that signs or votes reads it.

use std::collections::{BTreeMap, BTreeSet};

use api::{HeldSeat, Role, RoleKind, Signers, Version};
use primitives::{Bech32Key, Key, Weight};
use replica::{PeerId, Replica};
use vault::SignerSet;

/// Which build this node is, and what the operator's settings say about who is who.
pub struct Roles {
    pub(crate) version: Version,
    /// A node that lists itself in `p2p.federation` is meant to be a device.
    hosts: BTreeSet<PeerId>,
    device_names: BTreeMap<Bech32Key, String>,
}

impl Roles {
    /// `hosts` are those of `p2p.federation`.
    pub fn new(version: Version, hosts: BTreeSet<PeerId>, device_names: BTreeMap<Bech32Key, String>) -> Self {
        Self { version, hosts, device_names }
    }

    /// The role that the keys of `replica` give it.
    pub fn of(&self, replica: &Replica) -> Role {
        let (kind, seats) = self.seated(replica).unwrap_or_else(|| (self.without_seat(replica), Vec::new()));
        let is_device = matches!(kind, RoleKind::Device | RoleKind::IncomingDevice | RoleKind::RetiredDevice);
        let is_producers = |&key: &Key| replica.chain().candidacy(key).is_some();
        let missing_seat = if self.hosts.contains(&replica.id()) && !is_device {
            Some("this node is listed in `p2p.federation`, but `keys.signing` holds no device's key".into())
        } else if kind == RoleKind::Device && replica.keys().iter().any(is_producers) {
            Some("`keys.signing` holds both a device's key and a producer's, which a device never attests with; run them on separate nodes".into())
        } else {
            (kind == RoleKind::Unseated).then(|| {
                "no key in this node's `keys.signing` is a device's, or has been advertised as a producer's".into()
            })
        };
        let pool = crate::pool::of(replica).filter(|_| !is_device);
        Role { kind, seats, missing_seat, pool }
    }

    /// Members get no names, even if the settings list their keys.
    pub(crate) fn name_devices(&self, mut signers: Signers) -> Signers {
        signers.devices.signers.iter_mut().for_each(|device| device.name = self.name_of(device.key));
        signers.baton_holder = signers.baton_holder.map(|it| self.name_devices(*it).into());
        signers.elected = signers.elected.map(|it| self.name_devices(*it).into());
        signers
    }

    fn seated(&self, replica: &Replica) -> Option<(RoleKind, Vec<HeldSeat>)> {
        let set = &replica.chain().office().signers;
        let is_ours = |seat: &HeldSeat| replica.keys().contains(&seat.key);
        let devices = set.devices().iter().enumerate();
        let mut devices =
            devices.map(|(number, &key)| HeldSeat { number, key, weight: Weight(1), name: None });
        if let Some(seat) = devices.find(is_ours) {
            return Some((RoleKind::Device, vec![HeldSeat { name: self.name_of(seat.key), ..seat }]));
        }
        let members = set.members().iter().enumerate();
        let members =
            members.map(|(number, it)| HeldSeat { number, key: it.key, weight: it.weight, name: None });
        let seats: Vec<_> = members.filter(is_ours).collect();
        (!seats.is_empty()).then_some((RoleKind::Member, seats))
    }

    fn without_seat(&self, replica: &Replica) -> RoleKind {
        let (chain, keys, rigs) = (replica.chain(), replica.keys(), replica.rigs());
        if keys.is_empty() {
            return if rigs.is_empty() { RoleKind::Follower } else { RoleKind::Producer };
        }
        // A node advertises the target of its own rig with the first block that it wins, which may take days.
        let is_producer =
            |&key: &Key| chain.candidacy(key).is_some() || rigs.iter().any(|rig| rig.target == key);
        let has_our_device = |set: &SignerSet| set.devices().iter().any(|device| keys.contains(device));
        if keys.iter().any(is_producer) {
            RoleKind::Producer
        } else if chain.offices().iter().any(|office| has_our_device(&office.signers)) {
            RoleKind::RetiredDevice
        } else if keys.iter().any(|&key| chain.is_device_key(key) || self.name_of(key).is_some()) {
            // The operators expect this key, so it is not a mistake, even before any of them has approved it.
            RoleKind::IncomingDevice
        } else {
            RoleKind::Unseated
        }
    }

    fn name_of(&self, key: Key) -> Option<String> {
        self.device_names.get(&Bech32Key(key)).cloned()
    }
}
