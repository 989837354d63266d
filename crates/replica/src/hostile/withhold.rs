//! Selfish mining: a pool keeps its blocks to itself, and shows each only when that pushes an honest one off the chain.
//!
//! Its block has the earlier slot, so it wins the tie. Its blocks record requests as usual, and name no orphans.

use std::collections::VecDeque;

use chain::{Block, Body, Header, Now, SAVED_DEPTH, Ticket};

use crate::Replica;

/// What a pool has won and not shown. A ticket is good on any parent, so only the next block is made in advance.
#[derive(Default)]
pub(crate) struct Withheld {
    next: Option<Block>,
    tickets: VecDeque<Ticket>,
}

impl Replica {
    /// Makes the node hold its blocks back until it is restarted. In all else it stays honest.
    pub fn withhold(&mut self) {
        self.withheld.get_or_insert_default();
    }

    /// Mines in place of the honest miner. False if the node does not withhold.
    pub(crate) fn mine_in_secret(&mut self, now: Now) -> bool {
        let Some(mut held) = self.withheld.take() else { return false };
        held.tickets.extend(self.miner.due(now.wall));
        let mut parent = self.chain.tip_header();
        loop {
            while held.next.is_none()
                && let Some(ticket) = held.tickets.pop_front()
            {
                held.next = self.block_without_orphans(&parent, ticket);
            }
            // A longer lead could be overtaken by a seal.
            let is_due = |next: &mut Block| {
                next.header.height <= self.chain.tip().height || held.tickets.len() as u64 >= SAVED_DEPTH - 1
            };
            let Some(block) = held.next.take_if(is_due) else { break };
            parent = block.header;
            if self.submit_block(block, now).is_err() {
                parent = self.chain.tip_header();
            }
        }
        self.withheld = Some(held);
        true
    }

    fn block_without_orphans(&self, parent: &Header, ticket: Ticket) -> Option<Block> {
        let rig = self.miner.rig(ticket.rig).filter(|_| ticket.slot > parent.slot)?;
        if parent.id() != self.chain.tip() {
            return Some(self.chain.lottery().mine(parent, ticket, rig.target, &rig.owner));
        }
        let honest = self.chain.build_block(ticket, rig.target, &rig.owner, self.custody.peg()).ok()?;
        let body = Body { orphans: Vec::new(), ..honest.body };
        Some(Block::sign(
            self.chain.network(),
            Header { body: body.digest(), ..honest.header },
            body,
            &rig.owner,
        ))
    }
}
