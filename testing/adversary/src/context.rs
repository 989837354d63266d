//! What each attack works with, and what it can tell about its accomplices.

use std::collections::BTreeSet;

use primitives::Now;
use replica::PeerId;
use replica::intruder::{Inside, Outbox};
use replica::wire::Direct;

use crate::message::AdversaryMessage;

pub(crate) struct AttackContext<'a> {
    /// The honest replica inside.
    pub(crate) node: &'a Inside<'a>,
    pub(crate) now: Now,
    pub(crate) accomplices: &'a BTreeSet<PeerId>,
    pub(crate) outbox: &'a mut Outbox,
}

impl AttackContext<'_> {
    pub(crate) fn tell_accomplices(&mut self, message: AdversaryMessage) {
        self.outbox.send(self.accomplices.iter().copied(), &message.into());
    }

    pub(crate) fn tell_devices(&mut self, message: seal::Message) {
        self.outbox.send(self.node.devices(), &Direct::Sealing(message));
    }

    /// By number, this process included.
    pub(crate) fn hostile_devices(&self) -> BTreeSet<u8> {
        let others = self.accomplices.iter().filter_map(|peer| self.node.device_of(peer));
        others.chain(self.node.device()).collect()
    }

    pub(crate) fn holds_the_federation(&self) -> bool {
        self.hostile_devices().len() >= self.node.chain.federation().threshold()
    }

    /// Whether this is the hostile device with the lowest number, which acts for them all.
    pub(crate) fn is_leader(&self) -> bool {
        self.hostile_devices().first().copied() == self.node.device()
    }

    pub(crate) fn is_accomplice(&self, key: &primitives::Key) -> bool {
        self.node.holders_of(&[*key]).iter().any(|peer| self.accomplices.contains(peer))
    }

    /// This process's number in the federation, and its key. A retired device goes on using the number that it had.
    pub(crate) fn device(&self) -> Option<(u8, &primitives::SecretKey)> {
        self.node.chain.offices().iter().rev().find_map(|office| {
            let mut secrets = self.node.signer.leak().iter();
            secrets.find_map(|secret| Some((office.signers.federation().index_of(&secret.key())?, secret)))
        })
    }
}
