//! Reading the two chains in step while a node catches up.
//!
//! The books must lead, to know the deposits that the chain credits. But they must not lead by much, or those would have left the memory.

use chain::BURIED_DEPTH;
use primitives::{BasaltHeight, Millis};

use super::Follower;
use crate::timeouts;

/// A block is old once it lies this far below the server's tip, which takes a day.
const OLD_DEPTH: u32 = 144;

/// The books lead the sealed block by this many of Larkspur's blocks, which are three downloads, and by no more than twice that.
const LEAD_BLOCKS: u64 = 768;

impl Follower {
    /// Call it after each block that the books connect.
    pub(super) fn note_age(&mut self, tip: BasaltHeight) {
        self.is_reading_old_blocks = self.books().is_some_and(|books| books.height().plus(OLD_DEPTH) <= tip);
    }

    /// Whether the books are reading old blocks, and have yet to come to those that the chain's next ones need.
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
