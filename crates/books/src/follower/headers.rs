//! The checked headers of the books' branch, by height.
//!
//! They begin at the vault's first block, or where the books stood when a build first kept them. Entries above the books' height are
//! left over from a reorg, and are never read.

use basalt_headers::Tip;
use bitcoin::{BlockHash, Work};
use primitives::BasaltHeight;
use store::{Store, Table};

use crate::ledger::Books;

const HEADERS: Table<u64, Tip> = Table::state("books/headers");
/// The work of the last branch that beat the books', least byte first. It counts from the same header as theirs.
const WORK_TO_MATCH: Table<(), [u8; 32]> = Table::state("books/work_to_match");

pub(super) fn get(store: &dyn Store, height: BasaltHeight, hash: BlockHash) -> Option<Tip> {
    HEADERS.get(store, &height.0.into()).filter(|tip| tip.hash() == hash)
}

pub(super) fn hash_at(store: &dyn Store, height: BasaltHeight) -> Option<BlockHash> {
    HEADERS.get(store, &height.0.into()).map(|tip| tip.hash())
}

pub(super) fn put(store: &dyn Store, tip: &Tip) {
    HEADERS.put(store, &tip.height().0.into(), tip);
}

/// `None` if `books` have matched it. Release 0.4.0 kept the row after that, and 0.3.0 connects blocks without a header to compare it with.
pub(super) fn work_to_match(store: &dyn Store, books: Option<&Books>) -> Option<Work> {
    let own = match books {
        Some(books) => Some(get(store, books.height(), books.block())?.work()),
        None => None,
    };
    WORK_TO_MATCH.get(store, &()).map(Work::from_le_bytes).filter(|&work| Some(work) > own)
}

pub(super) fn put_work_to_match(store: &dyn Store, work: Option<Work>) {
    match work {
        Some(work) => WORK_TO_MATCH.put(store, &(), &work.to_le_bytes()),
        None => WORK_TO_MATCH.remove(store, &()),
    }
}

/// Call it before the chain begins anew at a trusted header, since work that was counted from another would not compare.
pub(super) fn clear(store: &dyn Store) {
    for tip in HEADERS.scan(store, &0, usize::MAX) {
        HEADERS.remove(store, &tip.height().0.into());
    }
}
