//! The keys that this process holds.

use std::collections::BTreeSet;

use primitives::{Key, SecretKey};
use vault::Federation;

/// A device's key, or a producer's keys, or none.
pub(crate) struct Keys {
    secrets: Vec<SecretKey>,
    public: BTreeSet<Key>,
    device: Option<u8>,
}

impl Keys {
    pub(crate) fn new(secrets: Vec<SecretKey>, federation: &Federation) -> Self {
        let public = secrets.iter().map(SecretKey::key).collect();
        let device = secrets.iter().find_map(|secret| federation.index_of(&secret.key()));
        Self { secrets, public, device }
    }

    pub(crate) fn secrets(&self) -> &[SecretKey] {
        &self.secrets
    }

    pub(crate) fn public(&self) -> &BTreeSet<Key> {
        &self.public
    }

    pub(crate) fn owns(&self, key: &Key) -> bool {
        self.public.contains(key)
    }

    /// This node's number in the federation, if it is a device.
    pub(crate) fn device(&self) -> Option<u8> {
        self.device
    }

    pub(crate) fn is_device(&self) -> bool {
        self.device.is_some()
    }
}
