//! How much of the wall clock's word a node takes.
//!
//! Slots rise along a chain. If signers sealed a block while their clocks were an hour ahead, no ticket could follow it for an hour
//! after the clocks were put right. So when the wall clock jumps ahead of the steady one, the node catches up with it at double
//! speed, and mines and accepts blocks by that time. A wrong clock then gains no more than the time for which it was wrong.
//!
//! The jump may have been a correction. The other signers' seals then show that, and the node believes what they have sealed.

use chain::MAX_CLOCK_SKEW;
use primitives::{Millis, Now};

#[derive(Debug)]
pub(crate) struct Clock {
    /// The latest wall time that the node would believe.
    ceiling: Millis,
    /// The steady time at which that held.
    at: Millis,
    is_in_doubt: bool,
}

impl Clock {
    /// A node that starts has nothing to compare its wall clock with.
    pub(crate) fn new(now: Now) -> Self {
        Self { ceiling: now.wall + MAX_CLOCK_SKEW, at: now.steady, is_in_doubt: false }
    }

    /// `sealed` is the wall time at which the sealed block's slot began.
    pub(crate) fn advance(&mut self, now: Now, sealed: Millis) {
        let most = self.ceiling + now.steady.since(self.at).times(2);
        self.ceiling = (now.wall + MAX_CLOCK_SKEW).clamp(self.ceiling, most).max(sealed);
        self.at = now.steady;
        let doubt = now.wall.since(self.ceiling);
        let was_in_doubt = std::mem::replace(&mut self.is_in_doubt, doubt > Millis::ZERO);
        if self.is_in_doubt && !was_in_doubt {
            tracing::warn!(%doubt, "the clock has jumped ahead; if it is right now, restart the node");
        }
    }

    /// `now`, without the part of a jump that is not believed yet.
    pub(crate) fn believed(&self, now: Now) -> Now {
        Now { wall: now.wall.min(self.ceiling), ..now }
    }
}
