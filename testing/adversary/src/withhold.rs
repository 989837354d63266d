//! Selfish mining: a pool keeps its blocks to itself, and shows each only when that pushes an honest one off the chain.
//!
//! Its block has the earlier slot, so it wins the tie. Its blocks record requests as usual, but name no orphans and enrol no rival.

use std::collections::VecDeque;

use chain::{Annex, Block, Body, Header, SAVED_DEPTH, Ticket};
use primitives::Now;
use replica::intruder::Mining;

/// What a pool has won and not shown. A ticket is good on any parent, so only the next block is made in advance.
#[derive(Default)]
pub(crate) struct SelfishMiner {
    next: Option<Block>,
    tickets: VecDeque<Ticket>,
}

impl SelfishMiner {
    /// Mines in place of the honest miner.
    pub(crate) fn mine(&mut self, node: &mut Mining, now: Now) {
        self.tickets.extend(node.due(now));
        let mut parent = node.inside().chain.tip_header();
        loop {
            while self.next.is_none()
                && let Some(ticket) = self.tickets.pop_front()
            {
                self.next = block_without_orphans(node, &parent, ticket);
            }
            // A longer lead could be overtaken by a seal.
            let is_due = |next: &mut Block| {
                next.header.height <= node.inside().chain.tip().height
                    || self.tickets.len() as u64 >= SAVED_DEPTH - 1
            };
            let Some(block) = self.next.take_if(is_due) else { break };
            parent = block.header;
            if node.submit(block, now).is_err() {
                parent = node.inside().chain.tip_header();
            }
        }
    }
}

fn block_without_orphans(node: &mut Mining, parent: &Header, ticket: Ticket) -> Option<Block> {
    let rig =
        node.inside().rigs.iter().find(|rig| rig.id == ticket.rig && ticket.slot > parent.slot)?.clone();
    if parent.id() != node.inside().chain.tip() {
        return Some(node.inside().chain.lottery().mine_under(
            node.inside().chain.rules_at(parent.height),
            parent,
            ticket,
            rig.target,
            &rig.owner,
        ));
    }
    let honest =
        node.inside().chain.build_block(ticket, rig.target, &rig.owner, node.inside().custody.peg()).ok()?;
    let own = Vec::from_iter(node.enrol(rig.target));
    let snapshot = honest.body.annex.as_ref().and_then(|annex| annex.signed_snapshot());
    let annex = Annex::with(node.inside().chain.rules(), snapshot.as_ref(), &own);
    let annex = annex.map(|it| it.stating(honest.body.mined()));
    let body = Body { orphans: Vec::new(), annex, ..honest.body };
    Some(Block::sign(
        node.inside().chain.network(),
        Header { body: body.digest(), ..honest.header },
        body,
        &rig.owner,
    ))
}
