//! A whole snapshot: the chain at the close of an election, and the books at the Basalt height in that block's header.
//!
//! Books that are loaded cannot undo their first block. After a reorg below it they are read again from the vault's first, like any books
//! after one that is too deep.

use basalt_headers::Tip;
use chain::{Credit, Cut, Genesis, Loader, Peg};
use primitives::{Epoch, FeeRate, Seq};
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

/// What Basalt's blocks have added up to beside the books. Each list may go on past them.
pub trait Logs {
    /// The log of credits, from this one on.
    fn credits_from(&self, number: u64) -> impl Iterator<Item = Credit>;

    /// The payouts that paid somebody, oldest first.
    fn payouts(&self) -> impl Iterator<Item = PayoutRecord>;

    /// The baton's price, count of payments and holder after each block but the vault's first.
    fn prices(&self) -> impl Iterator<Item = ((FeeRate, Seq), Epoch)>;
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
    /// See [`make_snapshot`].
    pub fn make(self, shelf: Option<&dyn Shelf>) -> Result<Commitment, SnapshotError> {
        let commitment = make_snapshot(&self.cut, &self.books, &self, shelf)?;
        self.store.health()?;
        Ok(commitment)
    }
}

impl Logs for Draft {
    fn credits_from(&self, number: u64) -> impl Iterator<Item = Credit> {
        CREDITS.from(&*self.store, &number)
    }

    fn payouts(&self) -> impl Iterator<Item = PayoutRecord> {
        PAYOUTS.from(&*self.store, &0)
    }

    fn prices(&self) -> impl Iterator<Item = ((FeeRate, Seq), Epoch)> {
        PRICES.from(&*self.store, &0)
    }
}

/// Reads and digests all the state, which takes seconds for millions of accounts. It keeps the chunks if there is a `shelf`.
///
/// `books` are [those at](Books::canonical_at) the Basalt height in the header of `cut`.
pub fn make_snapshot(
    cut: &Cut,
    books: &Books,
    logs: &impl Logs,
    shelf: Option<&dyn Shelf>,
) -> Result<Commitment, SnapshotError> {
    let (mut writer, baton, height) = (Writer::new(shelf), books.baton(), books.height());
    cut.write(&mut writer, baton.paid, baton.relies_on, books.oldest_guarded())?;
    writer.value("books", &(books, &books.postings, &books.coinbases))?;
    // The last recorded credit vouches for all before it.
    let first = cut.last_credit().map_or(0, |credit| credit.number);
    writer.rows("credits", logs.credits_from(first).take_while(|it| it.number < books.credits()))?;
    writer.rows("payouts", logs.payouts().take_while(|it| it.first < baton.paid))?;
    let blocks = height.0.saturating_sub(cut.genesis().basalt.height.0) as usize;
    writer.rows("prices", logs.prices().take(blocks))?;
    let (block, root) = (cut.header().id(), writer.finish()?.root());
    Ok(Commitment { block, basalt_height: height, basalt_block: books.block(), root })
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
