//! Connectors on request, which the coordinators of release 0.3.0 ask for until a network has taken version 3 of the rules.
//!
//! Under those rules a set has one connector. A payout can make a skipped set its first, or any other a *spare*. The books hold a spare
//! as ordinary dust, and it serves for one forward.

use bitcoin::OutPoint;
use itertools::Itertools;

use super::Books;
use crate::coins::Address;

/// A payout makes a set a spare only while it has fewer than this.
const MAX_SPARES: usize = 4;
/// A spare can be used while its payout's baton was the newest in one of so many blocks. That is well within what every node can still undo.
const SPARE_LASTS_BLOCKS: usize = 12;

impl Books {
    /// The spares that the last blocks' payouts made for the set at `address`.
    ///
    /// A spare keeps the set from being safe to forget, just as its connector does. Deposits are lost if a stranger's coin counts too, since
    /// a reorg could then put the forward ahead of the handover that names the address. The books know a payout only by its baton.
    pub(super) fn spare_connectors(&self, address: Address) -> Vec<OutPoint> {
        let holding = self.at(address);
        if self.rules().gives_lasting_connectors() || !holding.has_connector() {
            return Vec::new();
        }
        let payouts = (1..=SPARE_LASTS_BLOCKS).filter_map(|depth| self.baton_at_depth(depth));
        let payouts = payouts.filter(|baton| baton.number > 0).map(|baton| baton.outpoint.txid).dedup();
        payouts.flat_map(|txid| holding.like_connectors(txid)).collect()
    }

    /// Whether a payout may make another spare.
    pub fn has_room_for_a_spare(&self, address: Address) -> bool {
        self.at(address).has_connector() && self.spare_connectors(address).len() < MAX_SPARES
    }

    /// Whether a first connector at `new` would end the forwarding of the set at `address`.
    pub fn connector_ends(&self, new: Address, address: Address) -> bool {
        let connected = self.connected_places().map(|it| it as u32).chain([self.addresses.place(new)]);
        let oldest_kept = self.addresses.oldest_to_forward(connected.sorted());
        oldest_kept.is_some_and(|oldest| self.addresses.place(address) < oldest)
    }
}
