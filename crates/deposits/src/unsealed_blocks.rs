//! What the best chain's unsealed blocks record, so that it is not offered again unless a reorg undoes them.

use std::collections::BTreeMap;

use chain::Lookup::Found;
use chain::{Chain, Sighting, Watch};
use primitives::{BlockId, Height};

/// Bounds the memory while seals have stopped. What lies deeper and is still unsealed is then recorded again, which does no harm.
const MAX_BLOCKS: u64 = 64;

/// Each entry has the height of its block.
#[derive(Default)]
pub(crate) struct UnsealedBlocks {
    pub(crate) watches: BTreeMap<Watch, Height>,
    pub(crate) sightings: BTreeMap<Sighting, Height>,
    /// The height above which these were read, and the tip then.
    span: Option<(Height, BlockId)>,
}

impl UnsealedBlocks {
    /// Moves on to the blocks above `sealed`, and returns the sightings that are new.
    pub(crate) fn follow(&mut self, chain: &Chain, sealed: Height) -> Vec<Sighting> {
        let (floor, mut new) = (sealed.max(chain.tip().height.minus(MAX_BLOCKS)), Vec::new());
        let before = self.span.replace((floor, chain.tip()));
        if before == self.span {
            return new;
        }
        let old_tip = before.map(|(_, tip)| tip).filter(|&it| matches!(chain.on_best_chain(it), Found(())));
        let read = old_tip.map_or(floor, |it| it.height.max(floor));
        self.watches.retain(|_, height| floor < *height && *height <= read);
        self.sightings.retain(|_, height| floor < *height && *height <= read);
        for block in chain.address_records(read) {
            self.watches.extend(block.watches.into_iter().map(|it| (it, block.height)));
            self.sightings.extend(block.sightings.iter().map(|&it| (it, block.height)));
            new.extend(block.sightings);
        }
        new
    }
}
