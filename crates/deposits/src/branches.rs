//! The branches of Basalt that this process has lately read, and where a deposit lay before a reorg moved it.
//!
//! A reader of an account's deposits finishes them in the order of the branch on which it began, and so misses and repeats none.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{BlockHash, OutPoint};
use primitives::BasaltHeight;

use super::records::Source;

/// A list whose branch was undone longer ago starts over.
const KEPT_BLOCKS: u32 = 512;

#[derive(Default)]
pub(crate) struct Branches {
    blocks: BTreeMap<BasaltHeight, BTreeMap<BlockHash, Block>>,
    /// The greatest height at which a block was replaced.
    last_fork: Option<BasaltHeight>,
}

struct Block {
    parent: BlockHash,
    /// The deposits whose rows named this block, and now name another.
    moved: BTreeSet<OutPoint>,
}

impl Branches {
    pub(super) fn add(&mut self, Source { height, block }: Source, parent: BlockHash) {
        let rivals = self.blocks.entry(height).or_default();
        rivals.entry(block).or_insert(Block { parent, moved: BTreeSet::new() });
        if rivals.len() > 1 {
            self.last_fork = self.last_fork.max(Some(height));
        }
        while let Some(oldest) = self.blocks.first_entry().filter(|it| it.key().plus(KEPT_BLOCKS) < height) {
            oldest.remove();
        }
    }

    pub(super) fn has_forked(&self) -> bool {
        self.last_fork.is_some_and(|height| self.blocks.contains_key(&height))
    }

    pub(super) fn note_move(&mut self, deposit: OutPoint, from: Source) {
        if let Some(block) = self.blocks.get_mut(&from.height).and_then(|it| it.get_mut(&from.block)) {
            block.moved.insert(deposit);
        }
    }

    pub(super) fn has_moved(&self, deposit: OutPoint, from: Source) -> bool {
        self.get(from).is_some_and(|it| it.moved.contains(&deposit))
    }

    pub(super) fn at(&self, height: BasaltHeight) -> Vec<Source> {
        let hashes = self.blocks.get(&height).into_iter().flat_map(BTreeMap::keys);
        hashes.map(|&block| Source { height, block }).collect()
    }

    /// `top` and its ancestors that are not on the best chain, highest first. `None` unless it has read them all.
    pub(super) fn undone_up_to(&self, top: Source, is_best: impl Fn(Source) -> bool) -> Option<Vec<Source>> {
        let (mut undone, mut next) = (Vec::new(), top);
        while !is_best(next) {
            undone.push(next);
            next =
                Source { height: BasaltHeight(next.height.0.checked_sub(1)?), block: self.get(next)?.parent };
        }
        Some(undone)
    }

    fn get(&self, source: Source) -> Option<&Block> {
        self.blocks.get(&source.height)?.get(&source.block)
    }
}
