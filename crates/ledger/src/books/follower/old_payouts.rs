//! The Larkspur blocks that old payouts rely on. A node that catches up does not check the signatures of the requests up to those.
//!
//! Both layers checked them before they signed such a payout, and could have taken the whole vault instead. But a node that has refused a
//! forgery must go on refusing it, or nobody would raise the alarm. So a payout counts only if it was old when the node read it.

use primitives::{BasaltHeight, BlockId};
use store::Table;

use super::Follower;

/// A block is old once it lies this far below the server's tip, which takes a day.
pub const OLD_DEPTH: u32 = 144;

const RELIED_ON: Table<BlockId, ()> = Table::new("relied-on");

impl Follower {
    /// Call it after each block that the books connect.
    pub(super) fn note_old_payout(&mut self, tip: BasaltHeight) {
        self.is_reading_old_blocks = self.books().is_some_and(|books| books.height().plus(OLD_DEPTH) <= tip);
        // An emergency payout takes a smaller quorum.
        if let Some(baton) = self.buried_baton().filter(|it| self.is_reading_old_blocks && !it.by_emergency) {
            RELIED_ON.put(&*self.store, &baton.relies_on, &());
        }
    }

    /// Whether a payout relies on `block` that had been buried for a day when this node read it.
    pub fn has_old_payout_from(&self, block: BlockId) -> bool {
        RELIED_ON.get(&*self.store, &block).is_some()
    }

    /// The books' height, if the server's last answer brought them an old block.
    pub fn height_among_old_blocks(&self) -> Option<BasaltHeight> {
        self.books().filter(|_| self.is_reading_old_blocks && !self.is_unreachable).map(|it| it.height())
    }
}
