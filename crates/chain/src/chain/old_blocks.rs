//! Filling in the blocks and the seatings below the snapshot from which a node has started. No rule reads them, so only clients and peers wait for them.
//!
//! They come newest first. A block's hash is in its child, which is final, so its requests are not checked again.

use primitives::{BlockId, Height};
use store::Store;

use super::Chain;
use super::Lookup::Found;
use crate::rules::WonBlock;
use crate::state::SealLog;
use crate::state::tables::{self, BEST, BLOCKS, HISTORY_AFTER};
use crate::types::{Block, Seal};

impl Chain {
    /// The next block to [add](Self::add_old_blocks). `None` once it has them all.
    pub fn newest_missing_block(&self) -> Option<BlockId> {
        let height = Some(self.first_height()).filter(|&it| it > Height::ZERO)?;
        match (self.id_at(height), self.header_at(height.next())) {
            (Found(id), _) => Some(id),
            (_, Found(child)) => Some(child.parent_id()),
            _ => None,
        }
    }

    /// The seatings that this node has of the blocks with these heights.
    pub fn seatings_at(&self, heights: std::ops::RangeInclusive<Height>) -> Vec<Seal> {
        let seated = self.offices().iter().filter(|it| heights.contains(&it.block.height));
        seated.filter_map(|it| self.seal_of(it.epoch(), it.seal)).collect()
    }

    /// Adds the [newest missing block](Self::newest_missing_block) and its nearest ancestors, with the `seatings` of those blocks.
    /// If any is wrong or missing, it adds nothing and returns false.
    ///
    /// Another thread can call this on a [snapshot](Self::snapshot) of the chain, with the chain's own store for `live`.
    #[must_use]
    pub fn add_old_blocks(&self, live: &dyn Store, newest_first: Vec<Block>, seatings: &[Seal]) -> bool {
        let Some(mut next) = self.newest_missing_block() else { return false };
        let (mut blocks, mut seals) = (Vec::new(), Vec::new());
        for block in newest_first {
            let is_next = block.id() == next;
            let Some(won) = WonBlock::new(block, &self.genesis, &self.lottery).ok().filter(|_| is_next)
            else {
                return false;
            };
            let seated = self.offices().iter().filter(|it| it.block == next);
            for office in seated.filter(|it| self.seal_of(it.epoch(), it.seal).is_none()) {
                let seal = seatings.iter().find(|it| it.statement.office == office.epoch());
                match seal.filter(|it| self.lacks_the_seating(&it.statement)) {
                    Some(seal) if self.check_old_seating(seal, Some(&won.block().header)).is_ok() => {
                        seals.push(seal)
                    }
                    _ => return false,
                }
            }
            next = won.block().header.parent_id();
            blocks.push(won);
        }
        if blocks.is_empty() || self.store.health().is_err() {
            return false;
        }
        seals.into_iter().for_each(|seal| SealLog::put_old(live, seal));
        for block in blocks.iter().map(WonBlock::block) {
            BLOCKS.put(live, &block.id(), block);
            BEST.put(live, &block.header.height, &block.header);
            if block.body.extension.is_some() {
                tables::connect(live, block, &[], &self.genesis.params, true);
            }
        }
        if next.height == Height::ZERO {
            self.index_unextended_blocks(live);
        }
        HISTORY_AFTER.put(live, &(), &next.height);
        true
    }

    /// The blocks of release 0.1.0 can repeat a reference, so they must be indexed oldest first.
    fn index_unextended_blocks(&self, live: &dyn Store) {
        let blocks = (1..).map_while(|it| BLOCKS.get(live, &BEST.get(live, &Height(it))?.id()));
        for block in blocks.take_while(|it| it.body.extension.is_none()) {
            tables::connect(live, &block, &[], &self.genesis.params, true);
        }
    }
}
