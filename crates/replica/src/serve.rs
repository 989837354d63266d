//! Answering a peer that is catching up. It checks all that it is sent, so a node serves whatever its standing.

use chain::{Block, BlockId, Chain};

use crate::wire::{BATCH_BLOCKS, BATCH_BYTES, BATCH_SEALS, Batch, Direct, Fetch, encoded_len};
use crate::{PeerId, Replica};

/// What a batch costs its peer's budget at least, and how many bytes cost one unit more.
const BATCH_UNITS: usize = 20;
const BYTES_PER_UNIT: usize = 4_096;

impl Replica {
    pub(crate) fn serve(&mut self, to: PeerId, fetch: &Fetch) {
        let batch = batch(&self.chain, fetch);
        self.charge(to, BATCH_UNITS + encoded_len(&batch) / BYTES_PER_UNIT);
        self.outbox.send([to], &Direct::Batch(batch));
    }
}

fn batch(chain: &Chain, fetch: &Fetch) -> Batch {
    let branch = fetch.toward.filter(|&block| chain.knows(block) && !chain.on_best_chain(block));
    let top = branch.unwrap_or(chain.tip());
    let shared =
        fetch.locator.iter().copied().filter(|&block| chain.ancestor(top, block.height) == Some(block));
    let Some(shared) = shared.max() else {
        return Batch { echo: fetch.stamp, blocks: Vec::new(), seals: Vec::new() };
    };
    let blocks = blocks_after(chain, shared, top);
    let reached = blocks.last().map_or(shared.height, |block| block.header.height);
    Batch { echo: fetch.stamp, blocks, seals: chain.seals_for_sync(fetch.seal, reached, BATCH_SEALS) }
}

/// The first blocks on the way from `shared` to its descendant `top`.
fn blocks_after(chain: &Chain, shared: BlockId, top: BlockId) -> Vec<Block> {
    let end = chain.ancestor(top, top.height.min(shared.height.plus(BATCH_BLOCKS as u64)));
    let lineage = std::iter::successors(end, |&block| chain.header(block).map(|header| header.parent_id()));
    let ids: Vec<BlockId> = lineage.take_while(|block| block.height > shared.height).collect();
    let mut bytes = 0;
    let has_room = |block: &Block| {
        let before = bytes;
        bytes += encoded_len(block);
        before < BATCH_BYTES
    };
    ids.into_iter().rev().map_while(|id| chain.block(id)).take_while(has_room).collect()
}
