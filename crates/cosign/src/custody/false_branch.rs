//! Ending a halt that a faulty Basalt server caused, by showing a longer branch without a sealed credit.
//!
//! After the repair the server shows the shorter branch again. So does one with a disk from before a true reorg, and Basalt cannot tell the
//! two apart. A new seal can. Halted signers neither attest nor vote, so it shows that a quorum of each layer has no such alarm.
//! Those pay without this node, which therefore lets nothing more be paid by joining them.

use chain::{Chain, MAX_CLOCK_SKEW};
use primitives::Now;

use super::{Awaits, Custody};

impl Custody {
    /// Call it after each answer about a block, before the next is asked for.
    pub(super) fn leave_false_branch(&mut self, chain: &Chain, now: Now) {
        if !(self.follower.is_ahead_of_server && self.is_halted_by_a_credit()) {
            self.branch_doubted_since = None;
            return;
        }
        // Funds are lost if an older block counts, since it may have been sealed before the reorg. The tip guards against a slow clock.
        let present = || self.genesis.slot_at(now.wall + MAX_CLOCK_SKEW).max(chain.tip_header().slot);
        let since = *self.branch_doubted_since.get_or_insert_with(present);
        let sealed = chain.last_seal().and_then(|seal| chain.header(seal.block()));
        // Signers also seal once they have accepted a true loss, but only after a rewind.
        let lacks_rewind = self.recovery().is_some_and(|it| it.awaits == Awaits::Rewind);
        if lacks_rewind && sealed.is_some_and(|it| it.slot > since) {
            tracing::warn!(
                "neither the server nor the signers have the branch that undid a credit; reading Basalt again"
            );
            self.follower.start_over();
        }
    }
}
