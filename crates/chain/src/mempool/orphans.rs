//! The headers of blocks that this node's next block can name as orphans.

use std::collections::BTreeMap;

use primitives::Slot;

use crate::state::State;
use crate::types::{RigId, SignedHeader, Ticket};

/// One header for each winning ticket that the sealed chain has not counted and a later block still could.
///
/// The lottery bounds how many there are. They are not stored, because any other producer can name them too.
#[derive(Default)]
pub(crate) struct OrphanPool(BTreeMap<Ticket, SignedHeader>);

impl OrphanPool {
    /// Remembers a block whose ticket and signature are good. `sealed` is the state at the sealed block, and `slot` its slot.
    pub(crate) fn insert(&mut self, block: SignedHeader, sealed: &State, slot: Slot) {
        let ticket = block.header.ticket();
        if may_yet_count(ticket, sealed, slot) {
            self.0.entry(ticket).or_insert(block);
        }
    }

    /// Call it when the sealed block has moved.
    pub(crate) fn prune(&mut self, sealed: &State, slot: Slot) {
        self.0.retain(|&ticket, _| may_yet_count(ticket, sealed, slot));
    }

    /// Those from the slot at which an election has `opened`, if it has, oldest first.
    pub(crate) fn headers_since(
        &self,
        opened: Option<Slot>,
    ) -> impl Iterator<Item = &SignedHeader> + use<'_> {
        let since = |slot| self.0.range(Ticket { slot, rig: RigId(0) }..);
        opened.into_iter().flat_map(since).map(|(_, header)| header)
    }
}

fn may_yet_count(ticket: Ticket, sealed: &State, sealed_slot: Slot) -> bool {
    ticket.slot >= sealed.election_opened().unwrap_or(sealed_slot) && !sealed.counted.contains_key(&ticket)
}
