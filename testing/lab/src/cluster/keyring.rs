//! The keys of everyone in a cluster, derived from its seed.

use chain::RigId;
use primitives::{Key, SecretKey};

use super::NodeId;
use crate::scenario::AccountId;

/// Every secret of a cluster. They follow from its seed, so they protect nothing.
#[derive(Clone, Copy, Debug)]
pub struct Keyring {
    pub(crate) seed: u64,
}

impl Keyring {
    /// A device's signing key.
    pub fn device(self, number: usize) -> SecretKey {
        self.derive("device", number)
    }

    /// The public keys of the first `count` devices.
    pub(super) fn device_keys(self, count: usize) -> Vec<Key> {
        (0..count).map(|number| self.device(number).key()).collect()
    }

    /// A producer's signing key.
    pub fn producer(self, number: usize) -> SecretKey {
        self.derive("producer", number)
    }

    /// The key that replaces a producer's.
    pub fn successor(self, number: usize) -> SecretKey {
        self.derive("successor", number)
    }

    /// The key that owns a rig. Rig I mines for producer I, and the last rig is the spare.
    pub fn rig(self, rig: RigId) -> SecretKey {
        self.derive("rig", rig.0)
    }

    /// A client's key.
    pub fn account(self, account: AccountId) -> SecretKey {
        self.derive("account", account.0)
    }

    /// The key of the account that holds whatever no other account and not the reserve does.
    pub fn bystander(self) -> SecretKey {
        self.derive("bystander", 0)
    }

    /// The key that signs Basalt's blocks.
    pub fn basalt_miner(self) -> SecretKey {
        self.derive("basalt-miner", 0)
    }

    pub(super) fn identity(self, node: NodeId) -> SecretKey {
        self.derive("identity", node)
    }

    fn derive(self, role: &str, which: impl std::fmt::Display) -> SecretKey {
        SecretKey::from_seed(format!("lab/{}/{role}/{which}", self.seed).as_bytes())
    }
}
