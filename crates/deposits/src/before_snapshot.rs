//! Searching the [unbooked](crate::spends) blocks, which lie below the snapshot from which a node has started, or which it has pruned.
//!
//! They hold the payments that had not been forwarded by then, and the arrivals of the deposits that still waited for a sweep. The search
//! reads them newest first, since each names its parent. A forward is thus met before the payments that it spends.

use bitcoin::hashes::Hash;
use books::basalt::BasaltBlock;
use books::ledger::Books;
use borsh::{BorshDeserialize, BorshSerialize};
use chain::Chain;
use primitives::{BasaltHeight, Millis, Timer};
use store::{SharedStore, Table};

use crate::look_back::oldest_of_interest;
use crate::records::{HASHES, Records};
use crate::timeouts::OLD_BLOCK_RETRY_AFTER;

const SEARCH: Table<(), Search> = Table::state("deposits/before-snapshot");

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Search {
    next: BasaltHeight,
    /// While the node prunes, it ends above this height.
    floor: BasaltHeight,
}

/// How far an unfinished search has come.
pub(crate) struct Progress {
    pub(crate) next: BasaltHeight,
    /// Whether the server lacks that block.
    pub(crate) is_stuck: bool,
}

pub(crate) struct BeforeSnapshot {
    store: SharedStore,
    search: Option<Search>,
    /// Whether the deposits that wait in the books have yet to be [taken over](Records::inherit_claims).
    lacks_claims: bool,
    /// Whether the addresses of every sealed watch are known.
    pub(crate) has_addresses: bool,
    is_stuck: bool,
    pause: Timer,
}

impl BeforeSnapshot {
    pub(crate) fn open(store: SharedStore, records: &Records) -> Self {
        let search = SEARCH.get(&*store, &());
        let mut it = Self {
            search,
            store,
            lacks_claims: false,
            has_addresses: false,
            is_stuck: false,
            pause: Timer::default(),
        };
        // Release 0.4.0 kept nothing of the forwards that its search met, and deleted the lists' rows by their heights alone.
        if it.has_begun()
            && records.unbooked().is_none()
            && let Some(top) = records.oldest_connected()
        {
            records.list_uncredited();
            records.set_unbooked(top);
            it.set(Search { next: top, floor: BasaltHeight::ZERO });
        }
        // A restart may have come between that and the books' first step.
        it.lacks_claims = it.search.is_some_and(|search| Some(search.next) == records.unbooked());
        it
    }

    /// Begins the search, if `block` is the first that the books have connected since their snapshot.
    pub(crate) fn block_connected(
        &mut self,
        block: &BasaltBlock,
        books: &Books,
        chain: &Chain,
        records: &Records,
    ) {
        if self.search.is_none() && chain.first_height().0 > 0 {
            records.set_unbooked(self.go_below(books.height(), block, chain.genesis().basalt.height));
            self.lacks_claims = true;
        }
        self.take_claims(books, records);
    }

    pub(crate) fn take_claims(&mut self, books: &Books, records: &Records) {
        if std::mem::take(&mut self.lacks_claims) {
            records.inherit_claims(books);
        }
    }

    /// `None` once no unread block is [of interest](oldest_of_interest).
    pub(crate) fn progress(&self, chain: &Chain, books: &Books) -> Option<Progress> {
        let Search { next, floor } = self.search?;
        let floor = if chain.prunes() { floor } else { BasaltHeight::ZERO };
        let is_open = next > floor.max(chain.genesis().basalt.height)
            && (oldest_of_interest(chain, books, books.height())..=books.height()).contains(&next);
        is_open.then_some(Progress { next, is_stuck: self.is_stuck })
    }

    /// The height of the block to read next.
    pub(crate) fn wanted(&self, chain: &Chain, books: &Books, now: Millis) -> Option<BasaltHeight> {
        let may_ask = self.has_addresses && !self.pause.is_running(now);
        Some(may_ask.then(|| self.progress(chain, books))??.next)
    }

    /// The newest block that it has not read. This node may know no spend in that one, so nobody else may search it for payments.
    pub(crate) fn unread(&self) -> Option<BasaltHeight> {
        self.search.map(|it| it.next)
    }

    /// It stays true for as long as the store lasts.
    pub(crate) fn has_begun(&self) -> bool {
        self.search.is_some()
    }

    /// From now on the node knows as little of the blocks up to `last` as one that has joined. It searches them if it stops pruning.
    pub(crate) fn give_up(&mut self, last: BasaltHeight, records: &Records) {
        if Some(last) >= records.unbooked() {
            records.set_unbooked(last);
        }
        self.set(Search { next: self.unread().map_or(last, |it| it.max(last)), floor: last });
    }

    /// The server has pruned the next block, so it asks only seldom from now on.
    pub(crate) fn note_gone(&mut self, now: Millis) {
        self.is_stuck = true;
        self.pause.start(now, OLD_BLOCK_RETRY_AFTER);
    }

    /// Takes the `block` at `height`, which the tracker has just read.
    pub(crate) fn searched(&mut self, height: BasaltHeight, block: &BasaltBlock) {
        if let Some(Search { floor, .. }) = self.search.filter(|it| it.next == height) {
            self.is_stuck = false;
            self.go_below(height, block, floor);
        }
    }

    /// Returns the height of the parent of `block`.
    fn go_below(&mut self, height: BasaltHeight, block: &BasaltBlock, floor: BasaltHeight) -> BasaltHeight {
        let next = BasaltHeight(height.0.saturating_sub(1));
        HASHES.put(&*self.store, &next.0.into(), &block.parent.to_byte_array());
        self.set(Search { next, floor });
        next
    }

    fn set(&mut self, search: Search) {
        SEARCH.put(&*self.store, &(), self.search.insert(search));
    }
}
