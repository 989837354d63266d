//! The row that says whose network a store is for and which format its rows have, and the migration that raises that format.

use primitives::GenesisHash;
use store::{MemoryStore, Store, StoreError, Table};
use tracing::info;
use upgrade::{OLDEST_STORE_VERSION, STORE_VERSION};

use super::released::ReleasedStore;

const SCHEMA: Table<(), (GenesisHash, u32)> = Table::state("node/genesis");

/// The store's network and version, unless it is new. The oldest version's row holds the hash alone.
pub(super) fn read(store: &dyn Store) -> Result<Option<(GenesisHash, u32)>, StoreError> {
    let schema = match store.get(SCHEMA.name(), &[]).map(<[u8; 32]>::try_from) {
        Some(Ok(hash)) => Some((GenesisHash(hash), OLDEST_STORE_VERSION)),
        _ => SCHEMA.get(store, &()),
    };
    store.health().map(|()| schema)
}

/// The same for a store whose files have yet to be converted.
pub(super) fn read_released(released: &ReleasedStore) -> Result<Option<(GenesisHash, u32)>, StoreError> {
    let copy = MemoryStore::default();
    released.table(SCHEMA.name())?.into_iter().for_each(|(key, row)| copy.put(SCHEMA.name(), key, Some(row)));
    read(&copy)
}

/// Whether this build can read or migrate a store of that version.
pub(super) fn is_known(version: u32) -> bool {
    (OLDEST_STORE_VERSION..=STORE_VERSION).contains(&version)
}

/// Brings a store of version `from`, or a new one, to this build's version.
///
/// The rows and their version reach the disk in one sync. A crash thus leaves the old store or the new one, and never loses a vote.
pub(super) fn raise(store: &dyn Store, genesis: GenesisHash, from: Option<u32>) -> Result<(), StoreError> {
    if let Some(from) = from.filter(|&it| it < STORE_VERSION) {
        info!(from, to = STORE_VERSION, "migrating the store, which older builds will then refuse");
        upgrade::migrate(store, from);
    }
    if from != Some(STORE_VERSION) {
        SCHEMA.put(store, &(), &(genesis, STORE_VERSION));
    }
    store.sync()
}
