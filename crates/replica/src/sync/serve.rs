//! Answering a peer that is catching up. That peer validates all that it is sent, so a node serves it in any sync state.

use chain::{Block, Chain};
use primitives::{BlockId, Now};

use crate::PeerId;
use crate::context::Context;
use crate::peers::BYTES_PER_UNIT;
use crate::wire::{BATCH_BLOCKS, BATCH_BYTES, BATCH_SEALS, Batch, Direct, GetBlocks, encoded_len};

/// The least that a batch is charged to its peer's rate limit.
const BATCH_UNITS: usize = 20;

pub(crate) fn serve(cx: &mut Context, to: PeerId, request: &GetBlocks, now: Now) {
    let batch = batch(&cx.chain, request);
    cx.peers.charge(to, BATCH_UNITS + encoded_len(&batch) / BYTES_PER_UNIT, now);
    cx.outbox.send([to], &Direct::Batch(batch));
}

fn batch(chain: &Chain, request: &GetBlocks) -> Batch {
    let branch = request.toward.filter(|&block| chain.knows(block) && !chain.on_best_chain(block));
    let top = branch.unwrap_or(chain.tip());
    let shared =
        request.locator.iter().copied().filter(|&block| chain.ancestor(top, block.height) == Some(block));
    let Some(shared) = shared.max() else {
        return Batch { echo: request.timestamp, blocks: Vec::new(), seals: Vec::new() };
    };
    let blocks = blocks_after(chain, shared, top);
    let reached = blocks.last().map_or(shared.height, |block| block.header.height);
    Batch {
        echo: request.timestamp,
        blocks,
        seals: chain.seals_for_sync(&request.seals, reached, BATCH_SEALS),
    }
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
