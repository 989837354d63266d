//! The references that a chain has used. There are too many to hold in memory with the rest of its state.

use imbl::OrdSet;
use primitives::Height;
use store::SharedStore;

use super::tables::REFERENCES;
use crate::types::{ReferenceKey, Request};

/// The references that are used at one block, on any branch.
///
/// The index on disk has the height of each first use on the best chain, so it answers for the blocks that a branch
/// shares with that chain. **The value is right only while those blocks stay on the best chain.**
#[derive(Clone)]
pub(crate) struct UsedReferences {
    store: SharedStore,
    /// The height up to which the blocks are the best chain's.
    shared: Height,
    /// Those of the branch's own blocks.
    own: OrdSet<ReferenceKey>,
}

impl UsedReferences {
    /// Those of the best chain, up to `height`.
    pub(crate) fn up_to(store: SharedStore, height: Height) -> Self {
        Self { store, shared: height, own: OrdSet::new() }
    }

    /// Whether the request has a reference, and its account has used it.
    pub(crate) fn contains(&self, request: &Request) -> bool {
        request.reference_key().is_some_and(|key| {
            self.own.contains(&key)
                || REFERENCES.get(&*self.store, &key).is_some_and(|(height, _)| height <= self.shared)
        })
    }

    pub(crate) fn insert(&mut self, request: &Request) {
        self.own.extend(request.reference_key());
    }
}
