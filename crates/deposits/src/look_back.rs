//! Finding the payments that were mined before their addresses were indexed.
//!
//! A watch is sealed some minutes after its address was given out, and a new node reads Basalt before it derives any. So a node keeps the
//! tags of what blocks have paid since a week before the last seal, matches new pages against them, and reads again the blocks that match.

use books::basalt::BasaltBlock;
use books::coins::Address;
use borsh::{BorshDeserialize, BorshSerialize};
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

    /// Drops old tags. `sealed` is the Basalt height of the sealed block, after which any watch may still be waiting for its seal.
    pub(crate) fn prune(&mut self, sealed: BasaltHeight) {
        let Some(oldest) = self.oldest else { return };
        let end = sealed
            .0
            .saturating_sub(RECLAIM_AFTER_BLOCKS.into())
            .clamp(oldest.0, oldest.plus(DROPPED_PER_BLOCK).0);
        (oldest.0..end).for_each(|height| self.forget(height));
        self.oldest = Some(BasaltHeight(end));
    }

    fn forget(&self, height: u32) {
        if PAID.get(&*self.store, &height.into()).is_some() {
            PAID.remove(&*self.store, &height.into());
        }
    }

    /// Goes on for one step. It stops at a block that must be [searched](Self::searched) again, and returns its height.
    pub(crate) fn step(&mut self, watches: &SealedWatches, tip: BasaltHeight) -> Option<BasaltHeight> {
        if self.pass.is_none() && watches.is_done() && !self.is_done(watches) {
            self.pass = Some(Pass { next: self.oldest.unwrap_or(tip), pages: watches.pages() });
        }
        let (pass, mut tags) = (self.pass.as_mut()?, 0);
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
                return Some(paid.height);
            }
            (pass.next, tags) = (paid.height.plus(1), tags + paid.tags.len());
        }
        None
    }
}
