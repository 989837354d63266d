//! A whole snapshot: the chain at the close of an election, and the books at the Basalt height in that block's header.
//!
//! Books that are loaded cannot undo their first block. After a reorg below it they are read again from the vault's first, like any books
//! after one that is too deep.

use basalt_headers::Tip;
use chain::{Credit, Cut, Genesis, Loader, Peg};
use snapshot::{Commitment, Manifest, Reader, SnapshotError, Writer};
use store::{SharedStore, Shelf, Store};

use super::{CREDITS, Follower, PAYOUTS, PRICES, headers};
use crate::ledger::Books;
use crate::records::PayoutRecord;
use crate::stored::StoredBooks;

/// All that it takes to make one snapshot, on any thread.
pub struct Draft {
    cut: Cut,
    books: Books,
    /// It has the logs of those books, and of later blocks.
    store: SharedStore,
}

/// Why the books give no [`Draft`].
pub enum NoDraft {
    /// They have yet to bury the cut's Basalt height. Try again with it.
    NotYet(Box<Cut>),
    /// They are too far past it, or a reorg has undone a credit that it records. This node makes no snapshot of that epoch.
    Never,
}

impl Follower {
    /// Joins the books to `cut`. It copies them, and reads nothing else.
    pub fn draft(&self, cut: Cut) -> Result<Draft, NoDraft> {
        let height = cut.header().basalt_height;
        if self.buried() < Some(height) {
            return Err(NoDraft::NotYet(cut.into()));
        }
        let books = self.books().filter(|_| self.holds(cut.last_credit()));
        let books = books.and_then(|books| books.canonical_at(height)).ok_or(NoDraft::Never)?;
        Ok(Draft { cut, books, store: self.store.snapshot() })
    }
}

impl Draft {
    /// Reads and digests all the state, which takes seconds for millions of accounts. It keeps the chunks if there is a `shelf`.
    pub fn make(self, shelf: Option<&dyn Shelf>) -> Result<(Commitment, Manifest), SnapshotError> {
        let (Self { cut, books, store }, mut writer) = (&self, Writer::new(shelf));
        let (store, baton, height) = (&**store, books.baton(), books.height());
        cut.write(&mut writer, baton.paid, baton.relies_on, books.oldest_guarded())?;
        writer.value("books", &(books, &books.postings, &books.coinbases))?;
        // The last recorded credit vouches for all before it.
        let first = cut.last_credit().map_or(0, |credit| credit.number);
        writer.rows("credits", CREDITS.from(store, &first).take_while(|it| it.number < books.credits()))?;
        writer.rows("payouts", PAYOUTS.from(store, &0).take_while(|it| it.first < baton.paid))?;
        let heights = height.0.saturating_sub(cut.genesis().basalt.height.0) as usize;
        writer.rows("prices", PRICES.from(store, &0).take(heights))?;
        store.health()?;
        let manifest = writer.finish()?;
        let (block, root) = (cut.header().id(), manifest.root());
        Ok((Commitment { block, basalt_height: height, basalt_block: books.block(), root }, manifest))
    }
}

/// Fills an empty `store` from the chunks on its shelf. If it is cut short, run it again. `tip` is the checked header of the books' block.
///
/// **Funds are lost unless `commitment` is that of a final block, and its Basalt block is on the node's own best chain.**
pub fn load_snapshot(
    genesis: &Genesis,
    store: &SharedStore,
    commitment: &Commitment,
    manifest: &Manifest,
    tip: Option<&Tip>,
) -> Result<(), SnapshotError> {
    let (shelf, place) = (store.shelf(), (commitment.basalt_height, commitment.basalt_block));
    if manifest.root() != commitment.root {
        return Err(SnapshotError::Unusable("the manifest has another root".into()));
    }
    let Some(mut loader) = Loader::begin(&**store, Reader::new(manifest, &*shelf), *commitment)? else {
        return Ok(());
    };
    let (mut books, postings, coinbases): (Books, _, _) = loader.reader.value("books")?;
    (books.postings, books.coinbases) = (postings, coinbases);
    if (books.height(), books.block()) != place || tip.is_some_and(|it| (it.height(), it.hash()) != place) {
        return Err(SnapshotError::Unusable("its books stand at another Basalt block".into()));
    }
    StoredBooks::open(store.clone(), genesis.basalt.height).0.replace(Some(&books));
    tip.into_iter().for_each(|tip| headers::put(&**store, tip));
    loader.table("credits", &CREDITS, |it: &Credit| it.number)?;
    loader.table("payouts", &PAYOUTS, |it: &PayoutRecord| it.first.0)?;
    let mut height = u64::from(genesis.basalt.height.0);
    loader.rows("prices", |store: &dyn Store, row| {
        height += 1;
        PRICES.put(store, &height, &row);
    })?;
    loader.finish(genesis)
}
