//! How many blocks of one ticket a node passes on.
//!
//! The owner of one winning ticket can sign valid blocks without end. If honest nodes relayed them all, they would
//! spend their budgets at each other, and then ignore each other's votes. A block that is held back is still fetched
//! once somebody builds on it.

use std::collections::BTreeMap;

use chain::{BlockId, Slot, Ticket};

/// More than one, because two live copies of a rig make two blocks of each ticket.
const BLOCKS_PER_TICKET: usize = 4;

/// The blocks that were passed on, for the tickets since the sealed block.
#[derive(Default)]
pub(crate) struct Rations(BTreeMap<Ticket, Vec<BlockId>>);

impl Rations {
    pub(crate) fn allow(&self, ticket: Ticket, block: BlockId) -> bool {
        self.0.get(&ticket).is_none_or(|passed| passed.len() < BLOCKS_PER_TICKET || passed.contains(&block))
    }

    pub(crate) fn was_spent_on(&self, ticket: Ticket, block: BlockId) -> bool {
        self.0.get(&ticket).is_some_and(|passed| passed.contains(&block))
    }

    /// Only for a valid block, or anyone could use up another's ration. No ticket up to `sealed` can make one now.
    pub(crate) fn spend(&mut self, ticket: Ticket, block: BlockId, sealed: Slot) {
        while let Some(oldest) = self.0.first_entry().filter(|oldest| oldest.key().slot <= sealed) {
            oldest.remove();
        }
        self.0.entry(ticket).or_default().push(block);
    }
}
