//! A whole snapshot: the chain at the close of an election, and the books at the Basalt height in that block's header.
//!
//! Books that are loaded cannot undo their first block. After a reorg below it they are read again from the vault's first.

use basalt_headers::Tip;
use borsh::{BorshDeserialize, BorshSerialize};
use chain::{Credit, Cut, Genesis, Loader, Peg};
use primitives::{BasaltHeight, BlockId, Epoch, FeeRate, Seq, codec};
use snapshot::{Commitment, Manifest, Part, Reader, SnapshotError, Writer};
use store::{SharedStore, Shelf, Store};

use super::{CREDITS, Follower, PAYOUTS, PRICES, headers};
use crate::ledger::Books;
use crate::records::PayoutRecord;
use crate::stored::StoredBooks;

const BOOKS: &str = "books";

/// All that it takes to make one snapshot, on any thread.
pub struct Draft {
    cut: Cut,
    books: Books,
    /// It has the logs of those books, and of later blocks.
    store: SharedStore,
}

/// All that a snapshot's root needs of the books at one Basalt block. It is small enough to keep for every block.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct DigestedBooks {
    part: Part,
    standing: Standing,
}

/// What the books decide about a snapshot's other parts.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Standing {
    height: BasaltHeight,
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    block: bitcoin::BlockHash,
    paid: Seq,
    relies_on: BlockId,
    retired: usize,
    credits: u64,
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
    /// Reads and digests all the state, which takes seconds for millions of accounts. It keeps the chunks if there is a `shelf`.
    pub fn make(self, shelf: Option<&dyn Shelf>) -> Result<Commitment, SnapshotError> {
        let mut writer = Writer::new(shelf);
        let standing = write_books(&self.books, &mut writer)?;
        let commitment = finish(writer, &self.cut, standing, &self)?;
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

impl DigestedBooks {
    /// Those at their newest block.
    pub fn of(books: &Books) -> Option<Self> {
        let (books, mut writer) = (books.canonical_at(books.height())?, Writer::new(None));
        let standing = write_books(&books, &mut writer).ok()?;
        Some(Self { part: writer.finish().ok()?.part(BOOKS)?.clone(), standing })
    }

    /// The snapshot that a node [makes](Draft::make) of `cut`, if these are the books at the Basalt height in its header.
    pub fn snapshot(self, cut: &Cut, logs: &impl Logs) -> Result<Commitment, SnapshotError> {
        let mut writer = Writer::new(None);
        writer.add(self.part, &[]);
        finish(writer, cut, self.standing, logs)
    }
}

/// `books` are [canonical](Books::canonical_at).
fn write_books(books: &Books, writer: &mut Writer) -> Result<Standing, SnapshotError> {
    writer.value(BOOKS, &(books, &books.postings, &books.coinbases))?;
    let (paid, relies_on) = (books.baton().paid, books.baton().relies_on);
    let (retired, credits) = (books.oldest_guarded(), books.credits());
    Ok(Standing { height: books.height(), block: books.block(), paid, relies_on, retired, credits })
}

/// Adds all parts but the books' own.
fn finish(
    mut writer: Writer,
    cut: &Cut,
    books: Standing,
    logs: &impl Logs,
) -> Result<Commitment, SnapshotError> {
    cut.write(&mut writer, books.paid, books.relies_on, books.retired)?;
    // The last recorded credit vouches for all before it.
    let first = cut.last_credit().map_or(0, |credit| credit.number);
    writer.rows("credits", logs.credits_from(first).take_while(|it| it.number < books.credits))?;
    writer.rows("payouts", logs.payouts().take_while(|it| it.first < books.paid))?;
    let blocks = books.height.0.saturating_sub(cut.genesis().basalt.height.0) as usize;
    writer.rows("prices", logs.prices().take(blocks))?;
    let (block, root) = (cut.header().id(), writer.finish()?.root());
    Ok(Commitment { block, basalt_height: books.height, basalt_block: books.block, root })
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
    let (mut books, postings, coinbases): (Books, _, _) = loader.reader.value(BOOKS)?;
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
