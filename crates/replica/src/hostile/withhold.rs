//! Selfish mining: a pool keeps its blocks to itself, and shows each only when that pushes an honest one off the chain.
//!
//! Its block has the earlier slot, so it wins the tie. Its blocks are empty, and so name none of the orphans that they make.

use std::collections::VecDeque;

use chain::{Block, Now, SAVED_DEPTH};

use crate::Replica;

/// The blocks that are held back, oldest first. Each is the child of the one before.
#[derive(Default)]
pub(crate) struct Withheld(VecDeque<Block>);

impl Replica {
    /// Makes the node hold its blocks back until it is restarted. In all else it stays honest.
    pub fn withhold(&mut self) {
        self.withheld.get_or_insert_default();
    }

    /// Mines in place of the honest miner. False if the node does not withhold.
    pub(crate) fn mine_in_secret(&mut self, now: Now) -> bool {
        let Some(Withheld(mut held)) = self.withheld.take() else { return false };
        for ticket in self.miner.due(now.wall) {
            let parent = held.back().map_or(self.chain.tip_header(), |block| block.header);
            let rig = self.miner.rig(ticket.rig).filter(|rig| self.chain.candidacy(rig.target).is_some());
            if let Some(rig) = rig.filter(|_| ticket.slot > parent.slot) {
                held.push_back(self.chain.lottery().mine(&parent, ticket, rig.target, &rig.owner));
            }
        }
        // A longer lead could be overtaken by a seal.
        while held.len() as u64 >= SAVED_DEPTH
            || held.front().is_some_and(|block| block.header.height <= self.chain.tip().height)
        {
            if held.pop_front().is_some_and(|block| self.submit_block(block, now).is_err()) {
                held.clear();
            }
        }
        self.withheld = Some(Withheld(held));
        true
    }
}
