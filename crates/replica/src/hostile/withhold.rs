//! Selfish mining: a pool keeps its blocks to itself, and shows each only when that pushes an honest one off the chain.
//!
//! Its block has the earlier slot, so it wins the tie. Its blocks record requests as usual, but name no orphans and enrol no rival.

use std::collections::VecDeque;

use chain::{Annex, Block, Body, Header, SAVED_DEPTH, Ticket};
use primitives::Now;

use crate::context::Context;
use crate::mining::{Miner, enrol};

/// What a pool has won and not shown. A ticket is good on any parent, so only the next block is made in advance.
#[derive(Default)]
pub(crate) struct SelfishMiner {
    next: Option<Block>,
    tickets: VecDeque<Ticket>,
}

impl SelfishMiner {
    /// Mines in place of [`Miner::mine`].
    pub(crate) fn mine(&mut self, cx: &mut Context, miner: &mut Miner, now: Now) {
        self.tickets.extend(miner.due(now.wall));
        let mut parent = cx.chain.tip_header();
        loop {
            while self.next.is_none()
                && let Some(ticket) = self.tickets.pop_front()
            {
                self.next = block_without_orphans(cx, miner, &parent, ticket);
            }
            // A longer lead could be overtaken by a seal.
            let is_due = |next: &mut Block| {
                next.header.height <= cx.chain.tip().height || self.tickets.len() as u64 >= SAVED_DEPTH - 1
            };
            let Some(block) = self.next.take_if(is_due) else { break };
            parent = block.header;
            if cx.submit_block(block, now).is_err() {
                parent = cx.chain.tip_header();
            }
        }
    }
}

fn block_without_orphans(cx: &mut Context, miner: &Miner, parent: &Header, ticket: Ticket) -> Option<Block> {
    let rig = miner.rig(ticket.rig).filter(|_| ticket.slot > parent.slot)?;
    if parent.id() != cx.chain.tip() {
        return Some(cx.chain.lottery().mine_under(
            cx.chain.rules_at(parent.height),
            parent,
            ticket,
            rig.target,
            &rig.owner,
        ));
    }
    let honest = cx.chain.build_block(ticket, rig.target, &rig.owner, cx.custody.peg()).ok()?;
    let own = Vec::from_iter(enrol(cx, rig.target));
    let snapshot = honest.body.annex.as_ref().and_then(|annex| annex.signed_snapshot());
    let annex = Annex::with(cx.chain.rules(), snapshot.as_ref(), &own);
    let body = Body { orphans: Vec::new(), annex, ..honest.body };
    Some(Block::sign(cx.chain.network(), Header { body: body.digest(), ..honest.header }, body, &rig.owner))
}
