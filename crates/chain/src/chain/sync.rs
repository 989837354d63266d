//! What two nodes ask each other to find where their chains part, and to close the gap.

use std::collections::BTreeSet;

use super::Chain;
use crate::tables::SEAL_AT_HEIGHT;
use crate::{Block, BlockId, Height, Seal, SealNumber};

/// No locator is longer than this.
pub const MAX_LOCATOR: usize = 80;

/// A locator names this many blocks in a row before its steps begin to double.
const DENSE_STEPS: usize = 12;

impl Chain {
    /// Blocks of the best chain, from the tip down in growing steps, ending with the sealed block and genesis.
    pub fn locator(&self) -> Vec<BlockId> {
        let sealed = self.sealed().height;
        let (mut locator, mut next, mut step) = (Vec::new(), Some(self.tip()), 1_u64);
        while let Some(id) = next.filter(|id| id.height > sealed) {
            locator.push(id);
            if locator.len() >= DENSE_STEPS {
                step = step.saturating_mul(2);
            }
            next = self.ancestor(id, id.height.minus(step));
        }
        locator.extend([sealed, Height::ZERO].into_iter().filter_map(|height| self.id_at(height)));
        locator.dedup();
        locator
    }

    /// The best chain's blocks from `height` up, each read when it is asked for.
    pub fn blocks_from(&self, height: Height) -> impl Iterator<Item = Block> {
        (height.0.max(1)..=self.tip().height.0).map_while(|height| self.block_at(Height(height)))
    }

    /// What a peer whose last seal is `after` needs once it has the blocks up to `height`: the seals in which
    /// the office changed, then the newest seal. At most `limit`, oldest first.
    pub fn seals_for_sync(&self, after: SealNumber, height: Height, limit: usize) -> Vec<Seal> {
        let changes = self.offices.iter().filter(|office| office.block.height <= height);
        let newest = SEAL_AT_HEIGHT.floor(&*self.store, &height);
        let numbers: BTreeSet<_> = changes.map(|office| office.seal).chain(newest).collect();
        numbers
            .into_iter()
            .filter(|&number| number > after)
            .take(limit)
            .map_while(|number| self.seal(number))
            .collect()
    }
}
