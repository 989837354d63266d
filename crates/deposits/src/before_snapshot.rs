//! Finding the payments that were mined in the week before the snapshot from which a node has started, and that had not been forwarded by then.
//!
//! It reads those blocks newest first, since each names its parent. A forward is thus met before the payments that it spends.

use bitcoin::hashes::Hash;
use books::basalt::BasaltBlock;
use books::ledger::Books;
use borsh::{BorshDeserialize, BorshSerialize};
use chain::Chain;
use primitives::BasaltHeight;
use store::{SharedStore, Table};
use vault::RECLAIM_AFTER_BLOCKS;

use crate::records::{HASHES, OutputKey, Payment, Source, output_key};
use crate::tracker::Tracker;

const SEARCH: Table<(), Search> = Table::state("deposits/before-snapshot");
/// What the forwards that have been read spend, until the search meets those payments.
const FORWARDED: Table<OutputKey, ()> = Table::state("deposits/forwarded-before-snapshot");

/// After so many failures in a row it waits for the next start, since the server may have pruned those blocks.
const MAX_FAILURES: u32 = 20;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Search {
    next: BasaltHeight,
    /// It ends above this height.
    floor: BasaltHeight,
}

pub(crate) struct BeforeSnapshot {
    store: SharedStore,
    search: Option<Search>,
    /// Whether the addresses of every sealed watch are known.
    pub(crate) has_addresses: bool,
    failures: u32,
}

impl BeforeSnapshot {
    pub(crate) fn open(store: SharedStore) -> Self {
        Self { search: SEARCH.get(&*store, &()), store, has_addresses: false, failures: 0 }
    }

    /// Begins the search, if `block` is the first that the books have connected since their snapshot.
    pub(crate) fn block_connected(&mut self, block: &BasaltBlock, books: &Books, chain: &Chain) {
        if self.search.is_none() && chain.first_height().0 > 0 {
            // The hash after the vault's first block stays unknown, which shows that the books have not read them all.
            self.go_below(books.height(), block, chain.genesis().basalt.height.plus(1));
        }
    }

    /// The height of the block to [read](Self::read) next.
    pub(crate) fn wanted(&self, books: &Books) -> Option<BasaltHeight> {
        let Search { next, floor } =
            self.search.filter(|_| self.has_addresses && self.failures < MAX_FAILURES)?;
        let is_recent = (1..=u32::from(RECLAIM_AFTER_BLOCKS)).contains(&books.confirmations(next));
        (next > floor && is_recent).then_some(next)
    }

    /// It stays true for as long as the store lasts.
    pub(crate) fn has_begun(&self) -> bool {
        self.search.is_some()
    }

    /// A node that prunes has read those blocks already. But from now on it knows as little of older ones as a node that has joined.
    pub(crate) fn skip(&mut self) {
        let ended = Search { next: BasaltHeight::ZERO, floor: BasaltHeight::ZERO };
        SEARCH.put(&*self.store, &(), self.search.get_or_insert(ended));
    }

    pub(crate) fn note_failure(&mut self) {
        self.failures += 1;
    }

    pub(crate) fn read(&mut self, block: &BasaltBlock, mined: Source, books: &Books, tracker: &mut Tracker) {
        let Some(Search { floor, .. }) = self.search else { return };
        let store = &*self.store;
        for tx in block.transactions.iter().rev() {
            if !chain::forward_entries(&tx.outputs).is_empty() {
                tx.inputs.iter().skip(1).for_each(|&it| FORWARDED.put(store, &output_key(it), &()));
            }
            for announcement in Vec::from_iter(tracker.watchlist.payments(tx)) {
                let key = output_key(announcement.deposit.outpoint);
                if FORWARDED.get(store, &key).is_some() {
                    FORWARDED.remove(store, &key);
                } else {
                    tracker.track(books, Payment { announcement, mined, spent: None });
                }
            }
        }
        self.failures = 0;
        self.go_below(mined.height, block, floor);
    }

    fn go_below(&mut self, height: BasaltHeight, block: &BasaltBlock, floor: BasaltHeight) {
        let search = Search { next: BasaltHeight(height.0.saturating_sub(1)), floor };
        if search.next > floor {
            HASHES.put(&*self.store, &search.next.0.into(), &block.parent.to_byte_array());
        }
        SEARCH.put(&*self.store, &(), &search);
        self.search = Some(search);
    }
}
