//! Validating and relaying blocks.
//!
//! The owner of one winning ticket can sign valid blocks without end. If honest nodes relayed them all, they would
//! exceed each other's rate limits, and then ignore each other's votes. So only a few blocks of each ticket are
//! relayed. A block that is held back is still downloaded once somebody builds on it.

use std::collections::BTreeMap;

use chain::Lookup::Found;
use chain::{Block, BlockError, SAVED_DEPTH, Ticket};
use primitives::{BlockId, Now, Slot};

use super::route::Route;
use crate::context::Context;
use crate::peers::BYTES_PER_UNIT;
use crate::presence::Presence;
use crate::wire::{CompactBlock, Direct, Gossip, encoded_len};
use crate::{Action, Misbehaviour, PeerId, Verdict, compact};

/// This is more than one, because two live copies of a rig make two blocks of each ticket.
const BLOCKS_PER_TICKET: usize = 4;

/// Looking through this many requests costs a unit of a peer's rate limit.
const SCANNED_PER_UNIT: usize = 100;

#[derive(Default)]
pub(crate) struct BlockRelay {
    /// The blocks that were relayed, for the tickets since the sealed block.
    relayed: BTreeMap<Ticket, Vec<BlockId>>,
}

impl BlockRelay {
    pub(crate) fn handle(
        &mut self,
        cx: &mut Context,
        presence: &Presence,
        route: Route,
        block: Block,
        now: Now,
    ) -> Result<Verdict, Misbehaviour> {
        if cx.compactor.has_sent(block.id()) && cx.chain.knows(block.id()) {
            return Ok(Verdict::Ignore);
        }
        let (verdict, is_first) = self.take_in(cx, route, &block, now)?;
        if is_first {
            cx.outbox.send(ahead_of_gossip(cx, presence, route.peer()), &Direct::Block(block.clone()));
            if route.is_direct() {
                cx.outbox.publish(&Gossip::Block(block));
            }
        }
        Ok(verdict)
    }

    /// A block that `is_filled` has had its chance, and is asked for whole if it still cannot be rebuilt.
    pub(crate) fn handle_compact(
        &mut self,
        cx: &mut Context,
        presence: &Presence,
        from: PeerId,
        compact: CompactBlock,
        is_filled: bool,
        now: Now,
    ) -> Result<(), Misbehaviour> {
        let (route, id) = (Route::Direct(from), compact.rest.id());
        if self.is_unwanted(cx, route, &compact.rest) || (cx.compactor.has_sent(id) && cx.chain.knows(id)) {
            return Ok(());
        }
        let held = load(cx, from, id, now).map(|block| block.body.requests).unwrap_or_default();
        let scan = (compact.tags.len() + held.len()) / SCANNED_PER_UNIT;
        cx.peers.charge(from, scan, now);
        match compact::rebuild(&compact, compact::known(&compact, &cx.chain, &held)) {
            Some(block) => {
                if self.take_in(cx, route, &block, now)?.1 {
                    cx.spread_compact(ahead_of_gossip(cx, presence, from), compact, now);
                }
            }
            // It could not be attached yet, and a copy from each peer would only crowd out the download.
            None if id.height > cx.chain.tip().height.plus(SAVED_DEPTH) => cx.want(from, id),
            None if is_filled => cx.outbox.send([from], &Direct::WantBlock(id)),
            None => {
                cx.peers.charge(from, scan, now);
                let places = compact::places_to_fill(&compact, compact::known(&compact, &cx.chain, &held));
                let want =
                    places.map_or(Direct::WantBlock(id), |places| Direct::WantFilled { block: id, places });
                cx.outbox.send([from], &want);
            }
        }
        Ok(())
    }

    /// Answers a peer that could not rebuild a compact block, with the requests at `places` filled in, or else with the whole block.
    pub(crate) fn send_again(cx: &mut Context, to: PeerId, id: BlockId, places: Option<Vec<u16>>, now: Now) {
        if let Some(block) = load(cx, to, id, now) {
            let bytes = match places {
                Some(places) => Direct::FilledBlock(compact::fill(block, places)).encode(),
                None => Direct::Block(block).encode(),
            };
            // The network counts only a bulk message in full against the one peer that it waits for.
            cx.outbox.push(Action::Send { to: vec![to], bytes, bulk: true });
        }
    }

    fn relayed_with(&self, block: &Block) -> &[BlockId] {
        self.relayed.get(&block.header.ticket()).map_or(&[], Vec::as_slice)
    }

    fn is_unwanted(&self, cx: &Context, route: Route, block: &Block) -> bool {
        let (relayed, id) = (self.relayed_with(block), block.id());
        if relayed.contains(&id) {
            route.is_direct() && cx.chain.knows(id)
        } else {
            relayed.len() >= BLOCKS_PER_TICKET
        }
    }

    /// Returns the verdict on a block, and whether it has now become fit to relay.
    fn take_in(
        &mut self,
        cx: &mut Context,
        route: Route,
        block: &Block,
        now: Now,
    ) -> Result<(Verdict, bool), Misbehaviour> {
        if self.is_unwanted(cx, route, block) {
            return Ok((Verdict::Ignore, false));
        }
        let verdict = validate(cx, route.peer(), block, now)?;
        let is_first = verdict == Verdict::Accept && !self.relayed_with(block).contains(&block.id());
        if is_first {
            self.record(block.header.ticket(), block.id(), cx.chain.sealed_header().slot);
        }
        Ok((verdict, is_first))
    }

    /// Only a valid block counts, or anyone could use up another's limit. No ticket up to `sealed` can make one now.
    fn record(&mut self, ticket: Ticket, block: BlockId, sealed: Slot) {
        while let Some(oldest) = self.relayed.first_entry().filter(|oldest| oldest.key().slot <= sealed) {
            oldest.remove();
        }
        self.relayed.entry(ticket).or_default().push(block);
    }
}

/// Reads a block on a peer's account. A short message can name a long block, so the peer pays for its bytes.
fn load(cx: &mut Context, peer: PeerId, id: BlockId, now: Now) -> Option<Block> {
    let Found(block) = cx.chain.block(id) else { return None };
    cx.peers.charge(peer, 1 + encoded_len(&block) / BYTES_PER_UNIT, now);
    Some(block)
}

/// The peers that get each block directly, but for the one that it came `from`.
fn ahead_of_gossip(cx: &Context, presence: &Presence, from: PeerId) -> Vec<PeerId> {
    let members = presence.assigned_members(cx);
    cx.peers.ids_where(|id, peer| *id != from && (peer.is_neighbour || members.contains(id)))
}

/// Adds the block to the chain if it is new, and says whether it is fit to relay.
fn validate(cx: &mut Context, from: PeerId, block: &Block, now: Now) -> Result<Verdict, Misbehaviour> {
    let id = block.id();
    if cx.chain.knows(id) {
        // It came directly or in a download, and others may still be waiting for it.
        let is_unsealed = id.height > cx.chain.sealed().height;
        let is_identical = is_unsealed && load(cx, from, id, now).is_some_and(|ours| ours == *block);
        return Ok(if is_identical { Verdict::Accept } else { Verdict::Ignore });
    }
    cx.peers.charge(from, 1 + block.body.orphans.len() + block.body.requests.len() / 4, now);
    match cx.add_block(block.clone(), now) {
        Ok(_) => Ok(Verdict::Accept),
        Err(BlockError::UnknownParent(_)) => {
            cx.want(from, id);
            Ok(Verdict::Ignore)
        }
        Err(
            BlockError::BelowSeal
            | BlockError::FromTheFuture
            | BlockError::Unbalanced(_)
            | BlockError::UnknownRules(_),
        ) => Ok(Verdict::Ignore),
        Err(BlockError::Invalid(_)) => Err(Misbehaviour::Forged),
    }
}
