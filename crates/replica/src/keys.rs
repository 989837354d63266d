//! This process's signer, with its public keys and its seat at hand.

use std::collections::BTreeSet;

use primitives::Key;
use signer::Signer;
use vault::Federation;

/// A device's key, or a producer's keys, or none.
pub(crate) struct Keys {
    pub(crate) signer: Signer,
    public: BTreeSet<Key>,
    device: Option<u8>,
}

impl Keys {
    pub(crate) fn new(signer: Signer) -> Self {
        let public = signer.keys().collect();
        Self { signer, public, device: None }
    }

    /// Takes this node's seat in `federation`, or gives up the one that it had.
    pub(crate) fn take_seat(&mut self, federation: &Federation) {
        self.device = self.signer.seat_in(federation);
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
