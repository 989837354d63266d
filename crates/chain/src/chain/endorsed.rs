//! Blocks that both layers have signed for, and that are not final here.
//!
//! A seal outweighs a node's view of Basalt. In an emergency there may never be one, and a deep reorg can park a block that a device
//! is locked on, or that other nodes have settled. Nothing could be paid again unless every node built on it all the same. So a polka
//! or an emergency payout *endorses* its block. That makes nothing final, and a credit in it that Basalt has undone is rewound like a sealed one.

use std::collections::BTreeSet;

use primitives::{BlockId, Now};

use super::Chain;
use super::Lookup::Found;
use super::fork_choice::Update;
use crate::types::Credit;

impl Chain {
    /// Accepts a known block and its ancestors whatever Basalt says of them, until a restart.
    ///
    /// Funds are lost unless both layers have signed for `block`, since its credits could be invented.
    pub fn endorse(&mut self, block: BlockId, now: Now) -> Update {
        let present = self.genesis.slot_at(now.wall.max(self.clock_floor));
        let has_begun = matches!(self.header(block), Found(it) if it.slot <= present);
        if block.height <= self.sealed().height || !has_begun {
            return Update::default();
        }
        if !self.endorsed.contains_key(&block) {
            self.endorsed.retain(|&id, _| self.tree.get(id).is_some());
            self.endorsed.insert(block, self.state_at(block).last_credit);
        }
        if !self.is_parked(block) {
            return Update::default();
        }
        self.unpark_up_to(block);
        self.choose_again()
    }

    /// The newest credit of the best chain that only a rewind can take back, because its block is sealed or endorsed.
    pub fn last_firm_credit(&self) -> Option<&Credit> {
        self.firm_credit_at(self.tip())
    }

    /// The same for the chain that ends in `block`.
    pub(super) fn firm_credit_at(&self, block: BlockId) -> Option<&Credit> {
        let endorsed = self.endorsed.iter().rev().find(|&(&id, _)| self.tree.descends(block, id));
        endorsed.map_or(&self.sealed_state.last_credit, |(_, credit)| credit).as_ref()
    }

    /// The endorsed blocks and their ancestors.
    pub(super) fn endorsed_branches(&self) -> BTreeSet<BlockId> {
        self.endorsed.keys().flat_map(|&id| self.tree.lineage(id)).map(|(id, _)| id).collect()
    }
}
