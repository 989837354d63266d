//! Finding the thefts of unswept deposits that release 0.2.0 had read, and not recorded.
//!
//! Such a deposit has neither a credit nor a claim in the books. Only books can tell which transaction dropped its claim. So if there is
//! one, a second set of books reads Basalt from genesis, in the background, until it has found them all.

use std::collections::BTreeSet;
use std::sync::Arc;

use bitcoin::OutPoint;
use books::basalt::BasaltBlock;
use books::follower::Follower;
use books::ledger::Books;
use books::rescan::Rescan;
use chain::Genesis;
use primitives::Key;
use store::{SharedStore, Store, Table};

use super::records::{Records, Source};

/// It is there from a migration until the search has ended.
const DUE: Table<(), ()> = Table::new("deposits/unrecorded-thefts");

pub(super) fn look_for_them(store: &dyn Store) {
    DUE.put(store, &(), &());
}

pub struct OldThefts {
    store: SharedStore,
    is_due: bool,
    search: Option<Search>,
}

struct Search {
    genesis: Arc<Genesis>,
    /// The accounts' parts of vault outputs that had vanished by the block `end`.
    vanished: BTreeSet<(OutPoint, Key)>,
    end: Source,
    books: Option<Books>,
    /// Their next block, while its rescan is under way.
    waiting: Option<(BasaltBlock, Rescan)>,
}

impl OldThefts {
    pub(super) fn open(store: SharedStore) -> Self {
        Self { is_due: DUE.get(&*store, &()).is_some(), store, search: None }
    }

    /// Whether an uncredited part of a vault output may yet turn out stolen.
    pub(crate) fn may_include(&self, output: OutPoint, account: Key) -> bool {
        self.is_due && self.search.as_ref().is_none_or(|it| it.vanished.contains(&(output, account)))
    }

    /// Begins or ends the search. It begins again after a restart, or a reorg of its last block.
    pub fn step(&mut self, genesis: &Arc<Genesis>, follower: &Follower, records: &Records) {
        let Some(books) = follower.books().filter(|_| self.is_due) else { return };
        self.search.take_if(|it| !records.is_on_best_chain(books, it.end));
        let search = self.search.get_or_insert_with(|| Search {
            genesis: genesis.clone(),
            vanished: vanished(follower, books, records),
            end: Source { height: books.height(), block: books.block() },
            books: None,
            waiting: None,
        });
        if search.vanished.is_empty()
            || search.books.as_ref().is_some_and(|it| it.height() >= search.end.height)
        {
            (self.is_due, self.search) = (false, None);
            DUE.remove(&*self.store, &());
        }
    }

    /// The block to [`read`](Self::read) next.
    pub(super) fn wanted(&self, books: &Books, records: &Records) -> Option<Source> {
        let search = self.search.as_ref()?;
        let first = Source { height: search.genesis.basalt.height, block: search.genesis.basalt.block };
        let height = match (&search.books, &search.waiting) {
            (None, _) => first.height,
            (Some(read), None) => read.height().plus(1),
            (_, Some((_, rescan))) => rescan.wanted()?,
        };
        if height == first.height { Some(first) } else { records.source_at(books, height) }
    }

    pub(super) fn read(&mut self, block: &BasaltBlock, books: &Books, records: &Records) {
        if self.wanted(books, records).is_some_and(|it| it.block == block.hash) {
            self.search = self.search.take().and_then(|search| search.read(block, records));
        }
    }
}

impl Search {
    /// `None` if the block does not fit, and the search must begin again.
    fn read(mut self, block: &BasaltBlock, records: &Records) -> Option<Self> {
        let Some(books) = &mut self.books else {
            self.books = Some(Books::open(&self.genesis, block).ok()?);
            return Some(self);
        };
        let (next, rescan) = match self.waiting.take() {
            Some((next, mut rescan)) => rescan.read(block).ok().map(|()| (next, rescan))?,
            None => (block.clone(), books.rescan_for(&self.genesis, block)),
        };
        if rescan.wanted().is_some() {
            self.waiting = Some((next, rescan));
            return Some(self);
        }
        let entries = books.connect_block(&next, &rescan).ok()?;
        records.add_lost(Source { height: books.height(), block: next.hash }, &entries);
        for (_, claim) in entries.lost {
            self.vanished.remove(&(claim.deposit, claim.account));
        }
        Some(self)
    }
}

fn vanished(follower: &Follower, books: &Books, records: &Records) -> BTreeSet<(OutPoint, Key)> {
    let claimed = BTreeSet::from_iter(books.claims().map(|it| (it.deposit, it.account)));
    let arrivals = records.shares().all_uncredited().flat_map(|(account, it)| records.arrivals(it, account));
    arrivals
        .filter(|it| it.credited.is_ok() && records.is_on_best_chain(books, it.mined))
        .filter_map(|it| Some((it.output, it.account?)))
        .filter(|&(output, account)| {
            !claimed.contains(&(output, account))
                && records.logged_credit(follower, output, account).is_none()
                && records.theft_of(books, output, account).is_none()
        })
        .collect()
}
