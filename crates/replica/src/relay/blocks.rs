//! Validating and relaying blocks.
//!
//! The owner of one winning ticket can sign valid blocks without end. If honest nodes relayed them all, they would
//! exceed each other's rate limits, and then ignore each other's votes. So only a few blocks of each ticket are
//! relayed. A block that is held back is still downloaded once somebody builds on it.

use std::collections::BTreeMap;

use chain::{Block, BlockError, Ticket};
use primitives::{BlockId, Now, Slot};

use super::route::Route;
use crate::context::Context;
use crate::presence::Presence;
use crate::wire::{Direct, Gossip};
use crate::{Misbehaviour, PeerId, Verdict};

/// This is more than one, because two live copies of a rig make two blocks of each ticket.
const BLOCKS_PER_TICKET: usize = 4;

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
        let (from, ticket, id) = (route.peer(), block.header.ticket(), block.id());
        let relayed = self.relayed.get(&ticket).map_or(&[][..], Vec::as_slice);
        let was_relayed = relayed.contains(&id);
        let is_over_limit = !was_relayed && relayed.len() >= BLOCKS_PER_TICKET;
        if is_over_limit || (was_relayed && route.is_direct() && cx.chain.knows(id)) {
            return Ok(Verdict::Ignore);
        }
        let verdict = validate(cx, from, &block, now)?;
        if verdict == Verdict::Accept && !was_relayed {
            if let Some(sealed) = cx.chain.header(cx.chain.sealed()) {
                self.record(ticket, id, sealed.slot);
            }
            let members = presence.assigned_members(cx);
            let next =
                cx.peers.ids_where(|id, peer| *id != from && (peer.is_neighbour || members.contains(id)));
            cx.outbox.send(next, &Direct::Block(block.clone()));
            if route.is_direct() {
                cx.outbox.publish(&Gossip::Block(block));
            }
        }
        Ok(verdict)
    }

    /// Only a valid block counts, or anyone could use up another's limit. No ticket up to `sealed` can make one now.
    fn record(&mut self, ticket: Ticket, block: BlockId, sealed: Slot) {
        while let Some(oldest) = self.relayed.first_entry().filter(|oldest| oldest.key().slot <= sealed) {
            oldest.remove();
        }
        self.relayed.entry(ticket).or_default().push(block);
    }
}

/// Adds the block to the chain if it is new, and says whether it is fit to relay.
fn validate(cx: &mut Context, from: PeerId, block: &Block, now: Now) -> Result<Verdict, Misbehaviour> {
    let id = block.id();
    if cx.chain.knows(id) {
        // It came directly or in a download, and others may still be waiting for it.
        let is_unsealed = id.height > cx.chain.sealed().height;
        let is_identical = is_unsealed && cx.chain.block(id).is_some_and(|ours| ours == *block);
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
