//! Finding the payments that were mined before their addresses were indexed.
//!
//! A watch is sealed some minutes after its address was given out, and a new node reads Basalt before it derives any. So a node keeps the
//! tags of what the blocks [of interest](oldest_of_interest) have paid, matches new pages against them, and reads again the blocks that match.

use books::basalt::BasaltBlock;
use books::coins::Address;
use books::ledger::Books;
use borsh::{BorshDeserialize, BorshSerialize};
use chain::Chain;
use primitives::BasaltHeight;
use store::{SharedStore, Table};
use vault::RECLAIM_AFTER_BLOCKS;

use super::index::Tag;
use super::watches::SealedWatches;

/// By height. A block without Taproot outputs has no row.
const PAID: Table<u64, Paid> = Table::state("deposits/paid-tags");
/// The pages below this number have been matched against every block.
const MATCHED: Table<(), u32> = Table::state("deposits/matched-pages");

/// A step ends after the block that takes it over this many tags, which take a few milliseconds.
const TAGS_PER_STEP: usize = 20_000;

/// Each new block drops the tags of at most this many old ones. The seal that ends a long outage so leaves hours for matching its watches.
const DROPPED_PER_BLOCK: u32 = 16;

/// The first block that may hold a payment which this node must find, once Basalt has reached the height `now`.
///
/// Its owner can reclaim a payment only after a week, and must find it until its set no longer guards its keys. So that is the election of
/// the oldest such set. A node that prunes promises only the last week, since its server may prune too.
pub(crate) fn oldest_of_interest(chain: &Chain, books: &Books, now: BasaltHeight) -> BasaltHeight {
    let week = a_week_before(now);
    match chain.elected_from(books.oldest_guarded()).next() {
        Some(set) if !chain.prunes() => {
            let election = chain.turnouts().rev().find(|it| it.epoch == set.epoch());
            election.map_or(BasaltHeight::ZERO, |it| it.basalt_height.min(week))
        }
        _ => week,
    }
}

fn a_week_before(height: BasaltHeight) -> BasaltHeight {
    BasaltHeight(height.0.saturating_sub(RECLAIM_AFTER_BLOCKS.into()))
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Paid {
    height: BasaltHeight,
    /// The pages below this number were indexed when the block was read.
    pages: u32,
    tags: Vec<Tag>,
}

/// One walk over the blocks.
struct Pass {
    next: BasaltHeight,
    /// The pages below this number will have been matched by its end.
    pages: u32,
}

pub(crate) struct LookBack {
    store: SharedStore,
    matched: u32,
    pass: Option<Pass>,
    /// No row lies below this height.
    oldest: Option<BasaltHeight>,
}

impl LookBack {
    pub(crate) fn open(store: SharedStore) -> Self {
        let oldest = PAID.scan(&*store, &0, 1).pop().map(|it| it.height);
        Self { matched: MATCHED.get(&*store, &()).unwrap_or_default(), store, pass: None, oldest }
    }

    pub(crate) fn is_done(&self, watches: &SealedWatches) -> bool {
        self.matched == watches.pages()
    }

    /// Notes that `block` has just been searched for all of `watches`.
    pub(crate) fn searched(&mut self, height: BasaltHeight, block: &BasaltBlock, watches: &SealedWatches) {
        let outputs = block.transactions.iter().flat_map(|tx| &tx.outputs);
        let tags = Vec::from_iter(outputs.filter_map(|it| Address::of(&it.script_pubkey)).map(Tag::of));
        if tags.is_empty() {
            self.forget(height.0);
        } else {
            PAID.put(&*self.store, &height.0.into(), &Paid { height, pages: watches.pages(), tags });
            self.oldest = Some(self.oldest.map_or(height, |it| it.min(height)));
        }
    }

    /// Drops some of the tags below the height `first_kept`.
    pub(crate) fn prune(&mut self, first_kept: BasaltHeight) {
        let Some(oldest) = self.oldest else { return };
        let end = first_kept.0.clamp(oldest.0, oldest.plus(DROPPED_PER_BLOCK).0);
        (oldest.0..end).for_each(|height| self.forget(height));
        self.oldest = Some(BasaltHeight(end));
    }

    fn forget(&self, height: u32) {
        if PAID.get(&*self.store, &height.into()).is_some() {
            PAID.remove(&*self.store, &height.into());
        }
    }

    /// The server has pruned the next block. The node is not ready until the pass ends, so that goes on unless the server had to keep it.
    pub(crate) fn note_gone(&mut self, tip: BasaltHeight) {
        if let Some(pass) = self.pass.as_mut().filter(|it| it.next < a_week_before(tip)) {
            pass.next = pass.next.plus(1);
        }
    }

    /// Goes on for one step, above the height `unread`. It stops at a block that must be [searched](Self::searched) again, and returns its height.
    pub(crate) fn step(
        &mut self,
        watches: &SealedWatches,
        unread: Option<BasaltHeight>,
        tip: BasaltHeight,
    ) -> Option<BasaltHeight> {
        if self.pass.is_none() && watches.is_done() && !self.is_done(watches) {
            self.pass = Some(Pass { next: self.oldest.unwrap_or(tip), pages: watches.pages() });
        }
        let (pass, mut tags) = (self.pass.as_mut()?, 0);
        pass.next = unread.map_or(pass.next, |it| pass.next.max(it.plus(1)));
        while tags < TAGS_PER_STEP {
            let Some(paid) =
                PAID.scan(&*self.store, &pass.next.0.into(), 1).pop().filter(|it| it.height <= tip)
            else {
                (self.matched, self.pass) = (pass.pages, None);
                MATCHED.put(&*self.store, &(), &self.matched);
                return None;
            };
            let new = self.matched.max(paid.pages)..pass.pages;
            if paid.tags.iter().any(|&tag| watches.index.pages_with(tag).any(|page| new.contains(&page))) {
                pass.next = paid.height;
                return Some(paid.height);
            }
            (pass.next, tags) = (paid.height.plus(1), tags + paid.tags.len());
        }
        None
    }
}
