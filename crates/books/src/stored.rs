//! The books on disk: a snapshot, and what each later block changed.
//!
//! The snapshot is written again once the changes outgrow it. Writing therefore costs in proportion to what changes, and a start reads
//! about twice the books at most.

use bitcoin::hashes::Hash;
use chain::Rules;
use primitives::BasaltHeight;
use store::{Paged, SharedStore, Store, Table};

use super::coinbases::Coinbases;
use super::ledger::{Books, Redo};
use super::postings::Postings;

const SNAPSHOT: Paged<Books> = Paged::state("books");
/// By height. It has every block from the snapshot's next to the books' newest, and no other.
const LATER: Table<u64, Redo> = Table::state("books/later");
/// The rows above have no place for these in the released formats. They count only with the books of the block whose hash they come with.
const COINBASES: Table<(), ([u8; 32], Coinbases)> = Table::state("books/coinbases");

/// A block that changes no coin takes about as much room as this many changes.
const EMPTY_BLOCK: usize = 16;

/// The rules by which the stored books have read the deposits of the block at `height`.
pub fn deposit_rules_at(store: &dyn Store, height: BasaltHeight) -> Rules {
    Postings::load(store).rules_at(height)
}

/// Stores `books` whole, for a reader that has no [follower](crate::follower) to keep them.
pub fn save(store: SharedStore, books: &Books) {
    StoredBooks { store, later: Vec::new() }.replace(Some(books));
}

/// What [`save`] has stored. The vault began at the height `first`.
pub fn load(store: SharedStore, first: BasaltHeight) -> Option<Books> {
    StoredBooks::open(store, first).1
}

pub(super) struct StoredBooks {
    store: SharedStore,
    /// The height and the size of each entry of [`LATER`], oldest first.
    later: Vec<(u64, usize)>,
}

impl StoredBooks {
    /// The vault began at the height `first`.
    pub(super) fn open(store: SharedStore, first: BasaltHeight) -> (Self, Option<Books>) {
        let (mut books, mut later) = (SNAPSHOT.get(&*store), Vec::new());
        while let Some(books) = &mut books
            && let Some(redo) = LATER.get(&*store, &(height(books) + 1))
        {
            later.push((height(books) + 1, EMPTY_BLOCK + redo.changes()));
            redo.apply(books);
        }
        if let Some(books) = &mut books {
            books.postings = Postings::load(&*store);
            books.coinbases = match COINBASES.get(&*store, &()) {
                Some((block, coinbases)) if block == books.block().to_byte_array() => coinbases,
                _ => Coinbases::unknown(first, books.height(), books.block()),
            };
        }
        (Self { store, later }, books)
    }

    pub(super) fn connected(&mut self, books: &Books) {
        let has_room = self.later.iter().map(|&(_, size)| size).sum::<usize>() < books.size(EMPTY_BLOCK);
        let Some(redo) = Redo::of(books).filter(|_| has_room) else { return self.replace(Some(books)) };
        self.save_beside(Some(books));
        LATER.put(&*self.store, &height(books), &redo);
        self.later.push((height(books), EMPTY_BLOCK + redo.changes()));
    }

    /// There are no `books` if the reorg was too deep for them.
    pub(super) fn disconnected(&mut self, books: Option<&Books>) {
        self.save_beside(books);
        match self.later.pop_if(|_| books.is_some()) {
            Some((height, _)) => LATER.remove(&*self.store, &height),
            None => self.replace(books),
        }
    }

    pub(super) fn replace(&mut self, books: Option<&Books>) {
        self.save_beside(books);
        self.later.drain(..).for_each(|(height, _)| LATER.remove(&*self.store, &height));
        match books {
            Some(books) => SNAPSHOT.put(&*self.store, books),
            None => SNAPSHOT.remove(&*self.store),
        }
    }

    pub(super) fn save_coinbases(&self, books: &Books) {
        COINBASES.put(&*self.store, &(), &(books.block().to_byte_array(), books.coinbases.clone()));
    }

    fn save_beside(&self, books: Option<&Books>) {
        books.into_iter().for_each(|books| self.save_coinbases(books));
        books.map_or(&Postings::default(), |books| &books.postings).save(&*self.store);
    }
}

fn height(books: &Books) -> u64 {
    books.height().0.into()
}
