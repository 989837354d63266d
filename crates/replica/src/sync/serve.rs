//! Answering a peer that is catching up. That peer validates all that it is sent, so a node serves it in any sync state.

use chain::Lookup::{Absent, Found};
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
    let branch =
        request.toward.filter(|&block| chain.knows(block) && matches!(chain.on_best_chain(block), Absent));
    let top = branch.unwrap_or(chain.tip());
    let shared =
        request.locator.iter().copied().filter(|&block| matches!(chain.descends(top, block), Found(())));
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
    let most = top.height.min(shared.height.plus(BATCH_BLOCKS as u64));
    // An old build may be unable to decode a block of new rules. It must get the ones before, which tell it to upgrade.
    let new_rules = chain.amendments().filter(|it| it.amendment.rules().is_some());
    let last_of_old_rules = new_rules.filter_map(|it| it.in_force_at).filter(|&it| it > shared.height);
    let (mut next, mut ids) = (chain.ancestor(top, last_of_old_rules.fold(most, Ord::min)), Vec::new());
    while let Found(id) = next.filter(|it| it.height > shared.height) {
        ids.push(id);
        next = chain.header(id).map(|header| header.parent_id());
    }
    let mut bytes = 0;
    let has_room = |block: &Block| {
        let before = bytes;
        bytes += encoded_len(block);
        before < BATCH_BYTES
    };
    let read = |id| if let Found(block) = chain.block(id) { Some(block) } else { None };
    ids.into_iter().rev().map_while(read).take_while(has_room).collect()
}

#[cfg(test)]
mod tests {
    use chain::testing::{Network, device, producer};
    use chain::{Amended, Amendment, Rules};
    use primitives::Height;

    use super::blocks_after;

    #[test]
    fn a_batch_ends_with_the_last_block_of_the_old_rules() {
        let network = Network::default();
        let mut chain = network.chain();
        let change = Amended::Rules(Rules::NEWEST.version());
        let amendment =
            Amendment { number: 1, last_height: Height(9), devices: 11, weight_percent: 50, change };
        for signer in (0..15).map(device).chain((0..4).map(producer)) {
            chain.submit(chain.sign_amendment(&signer, amendment).unwrap()).unwrap();
        }
        network.grow(&mut chain, [0; 30]);
        let end_after = |shared| blocks_after(&chain, shared, chain.tip()).last().unwrap().id();

        let last_old = end_after(network.genesis.header().id());

        assert_eq!(Some(last_old.height), chain.amendments().next().unwrap().in_force_at);
        assert_eq!(end_after(last_old), chain.tip());
    }
}
