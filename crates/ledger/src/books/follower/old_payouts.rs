//! The Larkspur blocks that old payouts rely on. A node that catches up does not check the signatures of the requests up to those.
//!
//! Both layers checked them before they signed such a payout, and could have taken the whole vault instead. But a node that has refused a
//! forgery must go on refusing it, or nobody would raise the alarm. So a payout counts only if it was old when the node read it.
//!
//! Meanwhile the two chains are read in step. The books must lead, to know the payouts in time. But they must not lead by much, or the
//! deposits that they note would have left the memory when the chain credits them.

use chain::BURIED_DEPTH;
use primitives::{BasaltHeight, BlockId, Millis};
use store::Table;

use super::Follower;
use crate::timeouts;

/// A block is old once it lies this far below the server's tip, which takes a day.
const OLD_DEPTH: u32 = 144;

/// The books lead the sealed block by this many of Larkspur's blocks, which are three downloads, and by no more than twice that.
const LEAD_BLOCKS: u64 = 768;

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

    /// Whether the books are reading old blocks, and have yet to come to the payouts from the chain's next ones.
    pub fn lags_among_old_blocks(&self) -> bool {
        !self.is_unreachable && self.leads_by(LEAD_BLOCKS) == Some(false)
    }

    /// Whether they should wait for the chain. They never wait for one that has stopped.
    pub(super) fn waits_for_chain(&mut self, now: Millis) -> bool {
        if std::mem::replace(&mut self.reached_before, self.reached) < self.reached {
            self.chain_moved.start(now, timeouts::BOOKS_WAIT_FOR_CHAIN);
        }
        self.chain_moved.is_running(now) && self.leads_by(2 * LEAD_BLOCKS) == Some(true)
    }

    /// `None` unless they are reading old blocks.
    fn leads_by(&self, blocks: u64) -> Option<bool> {
        let (books, params) = (self.books().filter(|_| self.is_reading_old_blocks)?, &self.genesis.params);
        let lead = params.block_seconds.saturating_mul(blocks).checked_div(params.basalt_block_seconds)?;
        Some(u64::from(books.height().0.saturating_sub(self.reached.plus(BURIED_DEPTH).0)) > lead)
    }
}
