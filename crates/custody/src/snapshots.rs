//! The snapshots that a node keeps for others, and loading one.

use std::collections::BTreeSet;

use basalt_headers::Tip;
use books::follower::{Draft, load_snapshot};
use chain::{Chain, Genesis, reference_list};
use primitives::{Digest, Height};
use snapshot::{Commitment, Manifest, SnapshotError};
use store::{SharedStore, Store, Table};

use crate::seatings::Comparison;

/// By the height of their blocks. Their manifests and chunks are on the shelf, unless the disk was full.
const KEPT: Table<Height, Commitment> = Table::state("snapshots/kept");

/// With ten million accounts, each takes half a gigabyte.
const MOST_KEPT: usize = 6;

/// Those that this node has made or loaded, oldest first. No block may have committed to one yet.
pub fn kept(store: &dyn Store) -> Vec<Commitment> {
    KEPT.under(store, ()).collect()
}

/// The manifest of one of them.
pub fn manifest(store: &dyn Store, root: Digest) -> Option<Manifest> {
    Manifest::read(&*store.shelf(), root)
}

/// The bytes of one of their chunks. They are not checked, so a damaged disk can yield others.
pub fn chunk(store: &dyn Store, digest: Digest) -> Option<Vec<u8>> {
    reference_list::chunk(store, digest).or_else(|| store.shelf().get(digest))
}

/// What both layers have signed, if this node has made another snapshot of the same two blocks. Only the newest such pair counts.
///
/// They outweigh this node, as in a seal, so it goes on. But its store or its build is wrong.
pub fn disputed(chain: &Chain) -> Option<Commitment> {
    Comparison::newest(chain)?.disputed()
}

/// Notes a snapshot that has been [made](make).
pub fn keep(store: &dyn Store, commitment: &Commitment) {
    KEPT.put(store, &commitment.block.height, commitment);
}

/// Gives up the snapshots that no new node will ask for, and returns the others. The buried baton relies on the block at `anchored`.
///
/// A new node can prove only a snapshot that is carried at or below that block, so the newest of those always stays, however many come
/// after it. The one before stays for those who are still fetching it, unless this node prunes.
pub fn trim(store: &dyn Store, chain: &Chain, anchored: Height) -> Vec<Commitment> {
    let (mut all, mut stay) = (kept(store), Vec::new());
    let provable = || chain.commitments().filter(|(carrier, _)| carrier.height <= anchored).map(|(_, it)| it);
    let oldest = provable().map(|it| it.block.height).nth(usize::from(!chain.prunes())).unwrap_or_default();
    let is_recent = |it: &Commitment| all.first().is_some_and(|first| it.block.height >= first.block.height);
    let needed = provable().take_while(is_recent).find(|it| all.contains(it));
    while let Some(commitment) = all.pop() {
        let is_of_use = chain.snapshot_signers(commitment.block).is_some()
            || chain.commitment_at(commitment.block.height).is_some();
        // One more is about to be made.
        let has_room = stay.len() + 1 + usize::from(needed.is_some_and(|it| all.contains(&it))) < MOST_KEPT;
        if Some(commitment) == needed || (commitment.block.height >= oldest && is_of_use && has_room) {
            stay.push(commitment);
        } else {
            KEPT.remove(store, &commitment.block.height);
        }
    }
    stay
}

/// Clears the shelf of all but the snapshots that `stay`, and makes the next. It takes seconds, so run it on another thread.
pub fn make(draft: Draft, store: &dyn Store, stay: &[Commitment]) -> Result<Commitment, SnapshotError> {
    let shelf = store.shelf();
    let mut needless = BTreeSet::from_iter(shelf.names());
    for Commitment { root, .. } in stay {
        if needless.remove(root) {
            match manifest(store, *root) {
                Some(manifest) => manifest.chunks().for_each(|chunk| _ = needless.remove(&chunk.digest)),
                // The read may have failed only this once, and any chunk may be one of that snapshot's.
                None => needless.clear(),
            }
        }
    }
    needless.into_iter().for_each(|name| shelf.remove(name));
    draft.make(Some(&*shelf))
}

/// See [`load_snapshot`]. The store then keeps the snapshot for others.
pub fn load(
    genesis: &Genesis,
    store: &SharedStore,
    commitment: &Commitment,
    manifest: &Manifest,
    tip: Option<&Tip>,
) -> Result<(), SnapshotError> {
    load_snapshot(genesis, store, commitment, manifest, tip)?;
    manifest.keep(&*store.shelf())?;
    keep(&**store, commitment);
    Ok(store.sync()?)
}
