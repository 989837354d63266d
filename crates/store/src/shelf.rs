//! Large values that never change, each named by a digest of its bytes.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use primitives::Digest;

use crate::StoreError;

/// A shelf that a store and all its snapshots share.
pub type SharedShelf = Arc<dyn Shelf>;

/// It lies beside a store's tables and takes no part in their syncs, so any thread may write to it.
///
/// It neither checks what it returns nor latches a failure. A reader checks the bytes against their name, and peers can replace them.
pub trait Shelf: Send + Sync {
    /// The bytes under `name`, if they can be read.
    fn get(&self, name: Digest) -> Option<Vec<u8>>;

    /// Keeps `bytes` durably. A crash leaves all of them or none.
    fn put(&self, name: Digest, bytes: &[u8]) -> Result<(), StoreError>;

    /// The names of all that it keeps.
    fn names(&self) -> Vec<Digest>;

    /// Deletes what is under `name`.
    fn remove(&self, name: Digest);
}

/// The shelf of a [`MemoryStore`](crate::MemoryStore).
#[derive(Default)]
pub(crate) struct MemoryShelf(Mutex<BTreeMap<Digest, Arc<[u8]>>>);

impl MemoryShelf {
    pub(crate) fn copy(&self) -> Arc<Self> {
        Arc::new(Self(Mutex::new(self.lock().clone())))
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<Digest, Arc<[u8]>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Shelf for MemoryShelf {
    fn get(&self, name: Digest) -> Option<Vec<u8>> {
        self.lock().get(&name).map(|bytes| bytes.to_vec())
    }

    fn put(&self, name: Digest, bytes: &[u8]) -> Result<(), StoreError> {
        self.lock().insert(name, bytes.into());
        Ok(())
    }

    fn names(&self) -> Vec<Digest> {
        self.lock().keys().copied().collect()
    }

    fn remove(&self, name: Digest) {
        self.lock().remove(&name);
    }
}
