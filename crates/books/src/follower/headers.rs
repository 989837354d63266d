//! The checked headers of the books' branch, by height.
//!
//! They begin at the vault's first block, or where the books stood when a build first kept them. Entries above the books' height are
//! left over from a reorg, and are never read.

use basalt_headers::Tip;
use bitcoin::BlockHash;
use primitives::BasaltHeight;
use store::{Store, Table};

const HEADERS: Table<u64, Tip> = Table::new("books/headers");

pub(super) fn get(store: &dyn Store, height: BasaltHeight, hash: BlockHash) -> Option<Tip> {
    HEADERS.get(store, &height.0.into()).filter(|tip| tip.hash() == hash)
}

pub(super) fn put(store: &dyn Store, tip: &Tip) {
    HEADERS.put(store, &tip.height().0.into(), tip);
}

/// Call it before the chain begins anew at a trusted header, since work that was counted from another would not compare.
pub(super) fn clear(store: &dyn Store) {
    for tip in HEADERS.scan(store, &0, usize::MAX) {
        HEADERS.remove(store, &tip.height().0.into());
    }
}
