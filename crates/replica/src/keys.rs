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
    pub(crate) fn new(secrets: Vec<SecretKey>) -> Self {
        let public = secrets.iter().map(SecretKey::key).collect();
        Self { secrets, public, device: None }
    }

    /// Takes this node's seat in `federation`, or gives up the one that it had.
    pub(crate) fn take_seat(&mut self, federation: &Federation) {
        self.device = self.public.iter().find_map(|key| federation.index_of(key));
    }

    pub(crate) fn secrets(&self) -> &[SecretKey] {
        &self.secrets
    }

    pub(crate) fn secret_of(&self, key: &Key) -> Option<&SecretKey> {
        self.secrets.iter().find(|secret| secret.key() == *key)
    }

    pub(crate) fn public(&self) -> &BTreeSet<Key> {
        &self.public
    }

    pub(crate) fn owns(&self, key: &Key) -> bool {
        self.public.contains(key)
    }

    /// This node's number in the federation, if it is a device in office.
    pub(crate) fn device(&self) -> Option<u8> {
        self.device
    }

    pub(crate) fn is_device(&self) -> bool {
        self.device.is_some()
    }
}
