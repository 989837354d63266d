//! Answering a peer that is catching up. That peer validates all that it is sent, so a node serves it in any sync state.
//!
//! Identities are free, so each peer's own limit does not keep strangers from filling the link. They share one rate, and take turns at it.

use std::collections::VecDeque;
use std::time::Duration;

use chain::Lookup::{Absent, Found};
use chain::{Block, Chain};
use primitives::{BlockId, Millis, Now, RateLimiter};

use crate::PeerId;
use crate::context::Context;
use crate::peers::{BYTES_PER_UNIT, Peer};
use crate::wire::{BATCH_BLOCKS, BATCH_BYTES, BATCH_SEALS, Batch, Direct, GetBlocks, encoded_len};

/// The least that a batch is charged to its peer's rate limit.
const BATCH_UNITS: usize = 20;

/// All strangers together get 32 MB a second, which is twice what one may have.
const STRANGERS_TIME_PER_UNIT: Duration = Duration::from_micros(125);
/// How far they may run ahead of that rate, which is 16 MB.
const STRANGERS_BURST_UNITS: u64 = 4_096;

pub(crate) struct Server {
    /// The newest request of each stranger that waits, in the order in which they began to.
    waiting: VecDeque<(PeerId, GetBlocks)>,
    strangers: RateLimiter,
}

impl Default for Server {
    fn default() -> Self {
        Self { waiting: VecDeque::new(), strangers: RateLimiter::new(STRANGERS_TIME_PER_UNIT) }
    }
}

impl Server {
    pub(crate) fn handle(&mut self, cx: &mut Context, from: PeerId, request: GetBlocks, now: Now) {
        let members = cx.chain.office().signers.members();
        let is_known = |peer: &Peer| peer.is_known() || members.iter().any(|it| peer.holds(&it.key));
        if cx.peers.get(&from).is_some_and(is_known) {
            serve(cx, from, &request, now);
            return;
        }
        match self.waiting.iter_mut().find(|it| it.0 == from) {
            Some(place) => place.1 = request,
            None => self.waiting.push_back((from, request)),
        }
        self.step(cx, now);
    }

    pub(crate) fn step(&mut self, cx: &mut Context, now: Now) {
        self.waiting.retain(|it| cx.peers.contains_key(&it.0));
        while self.strangers.debt(now.steady) <= STRANGERS_BURST_UNITS
            && let Some((to, request)) = self.waiting.pop_front()
        {
            let units = serve(cx, to, &request, now);
            self.strangers.charge(units as u64, now.steady);
        }
    }

    pub(crate) fn next_wake(&self, now: Millis) -> Option<Millis> {
        let excess = self.strangers.debt(now).saturating_sub(STRANGERS_BURST_UNITS);
        let wait = STRANGERS_TIME_PER_UNIT * excess as u32;
        (!self.waiting.is_empty()).then(|| now + Millis::from(wait) + Millis(1))
    }
}

/// Returns the size of the batch, in a rate limit's units.
fn serve(cx: &mut Context, to: PeerId, request: &GetBlocks, now: Now) -> usize {
    let batch = batch(&cx.chain, request);
    let units = encoded_len(&batch) / BYTES_PER_UNIT;
    cx.peers.charge(to, BATCH_UNITS + units, now);
    cx.outbox.send([to], &Direct::Batch(batch));
    units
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
