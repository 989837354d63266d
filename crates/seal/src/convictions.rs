//! The proofs that devices have signed two conflicting votes. They are stored, so that no restart clears a device's name.

use std::collections::BTreeMap;

use primitives::Key;
use signer::Vote;
use store::{SharedStore, Table};

const PROOFS: Table<[u8; 32], (Key, [Vote; 2])> = Table::state("seal/conflicting-votes");

/// One proof for each device.
pub struct Convictions {
    store: SharedStore,
    proofs: BTreeMap<Key, [Vote; 2]>,
}

impl Convictions {
    /// Reads them from `store`.
    pub fn open(store: SharedStore) -> Self {
        Self { proofs: PROOFS.scan(&*store, &[0; 32], usize::MAX).into_iter().collect(), store }
    }

    /// By the key of the device.
    pub fn proofs(&self) -> &BTreeMap<Key, [Vote; 2]> {
        &self.proofs
    }

    /// The caller must have verified both votes.
    pub fn add(&mut self, device: Key, proof: [Vote; 2]) {
        PROOFS.put(&*self.store, &device.0, &(device, proof));
        self.proofs.insert(device, proof);
    }

    /// Forgets the devices that have been replaced.
    pub fn retain(&mut self, is_seated: impl Fn(&Key) -> bool) {
        for (device, _) in self.proofs.extract_if(.., |device, _| !is_seated(device)) {
            PROOFS.remove(&*self.store, &device.0);
        }
    }
}
