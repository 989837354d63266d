//! What a join reads from the store of a node that serves it, and writes to the store that it fills.

use basalt_headers::Tip;
use chain::{Chain, Genesis, reference_list};
use custody::{Custody, snapshots};
use primitives::{BlockId, Height};
use snapshot::{Commitment, Manifest, Part, SnapshotError};
use store::{SharedStore, Store, Table};

/// A snapshot that the anchor vouches for, with the header of its Basalt block.
#[derive(Clone, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub(crate) struct Target {
    pub(crate) commitment: Commitment,
    pub(crate) tip: Tip,
}

/// Marks a store that was empty when a join began, and whose node has never caught up. It holds nothing that peers lack.
const REPLACEABLE: Table<(), ()> = Table::state("join/replaceable");

/// The snapshot whose load has begun in this store. No other may be loaded over its rows.
const LOADING: Table<(), Target> = Table::state("join/loading");

pub(crate) fn is_marked(store: &dyn Store) -> bool {
    REPLACEABLE.get(store, &()).is_some()
}

pub(crate) fn mark(store: &dyn Store) {
    REPLACEABLE.put(store, &(), &());
}

pub(crate) fn unmark(store: &dyn Store) {
    REPLACEABLE.remove(store, &());
}

pub(crate) fn is_empty(chain: &Chain, custody: &Custody) -> bool {
    chain.tip().height == Height::ZERO && custody.basalt().height().is_none()
}

/// The sealed blocks that commit to the snapshots which this node keeps.
pub(crate) fn carriers(chain: &Chain) -> Vec<BlockId> {
    let kept = snapshots::kept(chain.store());
    let recent =
        chain.commitments().take_while(|(_, it)| kept.first().is_some_and(|oldest| it.block >= oldest.block));
    recent.filter(|(_, it)| kept.contains(it)).map(|it| it.0).collect()
}

pub(crate) fn references_of(manifest: &Manifest) -> Result<&Part, SnapshotError> {
    manifest.part(reference_list::PART).ok_or_else(|| SnapshotError::Unusable("it has no references".into()))
}

/// The snapshot that a killed process was loading, or had loaded.
pub(crate) fn half_loaded(store: &dyn Store) -> Option<Target> {
    LOADING.get(store, &())
}

pub(crate) fn begin_load(store: &dyn Store, target: &Target) {
    LOADING.put(store, &(), target);
}

/// Turns the chunks in `store` into its tables, and syncs it. It can be run again after a kill.
pub(crate) fn load(genesis: &Genesis, store: &SharedStore, target: &Target) -> Result<(), SnapshotError> {
    let Target { commitment, tip } = target;
    let manifest = Manifest::read(&*store.shelf(), commitment.root);
    let manifest = manifest.ok_or(SnapshotError::MissingChunk(commitment.root))?;
    begin_load(&**store, target);
    store.sync()?;
    snapshots::load(genesis, store, commitment, &manifest, Some(tip))?;
    Ok(store.sync()?)
}
