//! Keeping the unsealed blocks' prices in step with Basalt.
//!
//! A header repeats the price of the baton at its buried Basalt height. A deep reorg of Basalt can change that baton
//! after some nodes have accepted the header and before others have seen it. If each kept its first verdict, they would
//! mine two chains, and neither might gather the signatures for a seal that ends the split. So the verdict on an unsealed
//! block always follows Basalt as it is now. A sealed block keeps its price: the reserve bears any difference.

use super::Chain;
use crate::tables::{self, TREE, TreeRow};
use crate::{BlockId, Header, Peg};

impl Chain {
    /// Whether the header's price is right, or `None` if this node has not read Basalt that far. One that keeps its
    /// parent's Basalt height keeps its price too, and claims nothing new.
    pub(super) fn has_right_price(&self, header: &Header, peg: &dyn Peg) -> Option<bool> {
        let parent = &self.tree.get(header.parent_id())?.header;
        if parent.basalt_height == header.basalt_height {
            return Some(true);
        }
        Some(peg.price(header.basalt_height)? == (header.price, header.paid))
    }

    /// Parks the blocks whose prices a reorg of Basalt has undone, with their descendants. Returns whether there were any.
    pub(super) fn park_undone_prices(&mut self, peg: &dyn Peg) -> bool {
        if std::mem::replace(&mut self.prices_checked_at, peg.buried()) == peg.buried() {
            return false;
        }
        let accepted = self.tree.accepted();
        let undone = accepted.filter(|(_, header)| self.has_right_price(header, peg) == Some(false));
        let undone: Vec<BlockId> = undone.map(|(id, _)| id).collect();
        for &first in &undone {
            for id in self.tree.park(first) {
                if let Some(row) = tables::promised(&*self.store, &TREE, id) {
                    TREE.put(&*self.store, &id, &TreeRow { parked: true, ..row });
                }
            }
        }
        !undone.is_empty()
    }
}
