//! What each signer set's deposit addresses are derived from. A payment can outlast its set's vault by years, so these 64 bytes are kept.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use primitives::{Epoch, Key};
use store::{SharedStore, Table};
use vault::{DepositAddresses, Vault};

/// The internal key and the Merkle root of each epoch's vault.
const TREES: Table<u64, (Key, [u8; 32])> = Table::state("deposits/trees");

pub struct Sets {
    store: SharedStore,
    loaded: BTreeMap<Epoch, DepositAddresses>,
    /// The first set that was asked for in vain.
    wanted: Option<Epoch>,
    is_deriving: bool,
}

impl Sets {
    pub(crate) fn new(store: SharedStore) -> Self {
        Self { store, loaded: BTreeMap::new(), wanted: None, is_deriving: false }
    }

    /// The addresses of a sealed set. If this node has never derived its vault, that becomes [wanted](Self::is_wanting).
    pub(crate) fn get(&mut self, epoch: Epoch) -> Option<DepositAddresses> {
        if let Some(&addresses) = self.loaded.get(&epoch) {
            return Some(addresses);
        }
        let Some((internal_key, root)) = TREES.get(&*self.store, &epoch.0.into()) else {
            self.wanted.get_or_insert(epoch);
            return None;
        };
        Some(*self.loaded.entry(epoch).or_insert(DepositAddresses::new(internal_key, root)?))
    }

    pub fn add(&mut self, vault: &Vault) {
        if let Entry::Vacant(entry) = self.loaded.entry(vault.epoch()) {
            TREES.put(&*self.store, &vault.epoch().0.into(), &(vault.internal_key(), vault.merkle_root()));
            entry.insert(vault.deposit_addresses());
        }
        self.wanted.take_if(|it| *it == vault.epoch());
    }

    pub fn is_wanting(&self) -> bool {
        self.wanted.is_some() && !self.is_deriving
    }

    /// The set to derive, one at a time.
    pub fn next_derivation<T>(&mut self, set_of: impl FnOnce(Epoch) -> Option<T>) -> Option<T> {
        let set = set_of(self.wanted.take_if(|_| !self.is_deriving)?)?;
        self.is_deriving = true;
        Some(set)
    }

    pub fn derived(&mut self, vault: &Vault) {
        self.is_deriving = false;
        self.add(vault);
    }
}
