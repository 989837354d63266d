//! Pages of blocks and seals.

use api::{Page, PageQuery};
use chain::{Block, Seal};
use primitives::Height;
use replica::Unready;

use super::Snapshot;
use crate::error::Result;

/// A page ends early once its blocks hold this many requests, credits and orphans.
const MAX_PAGE_ENTRIES: usize = 2_000;

impl Snapshot {
    pub(crate) fn sealed(&self) -> Height {
        self.chain.sealed().height
    }

    pub(crate) fn blocks(&self, page: PageQuery) -> Result<Page<Block>> {
        let (start, mut blocks, mut entries) = (page.start().max(1), Vec::new(), 0);
        if Height(start) <= self.chain.first_height() {
            return Err(self.chain.pruned_height().map_or(Unready::FetchingHistory, Unready::Pruned).into());
        }
        for block in self.chain.blocks_from(Height(start)).take(page.length()) {
            entries =
                [entries, block.body.requests.len(), block.body.credits.len(), block.body.orphans.len()]
                    .iter()
                    .sum();
            blocks.push(block);
            if entries >= MAX_PAGE_ENTRIES {
                break;
            }
        }
        Ok(Page::new(blocks, start, self.chain.tip().height.next().0))
    }

    /// The seals between these are not needed to check the newest, and a node may never have had them.
    pub(crate) fn seals(&self, page: PageQuery) -> Result<Page<Seal>> {
        let Page { items, next } = Page::cut(self.chain.seals_for_audit().into_iter(), page);
        let seals =
            Vec::from_iter(items.iter().filter_map(|&(office, number)| self.chain.seal_of(office, number)));
        // A node that prunes keeps the seatings, unless it has joined after them.
        if !self.chain.prunes() || seals.len() < items.len() {
            self.check_history()?;
        }
        Ok(Page { items: seals, next })
    }
}
