//! Leaving a longer branch that only a faulty Basalt server has shown, on a network whose blocks anyone can forge. Where blocks take a key
//! or real work, such a branch was really mined, so the node waits until another has more work. It leaves even that one if the wait
//! would take an hour or more, unless it prunes.
//!
//! After the repair the server shows the shorter branch again. So does one with an old disk, and Basalt cannot tell the two apart.
//! The other signers can.
//!
//! If the branch undid no credit, leaving it is as safe as a wipe, and costs as much time. It is then enough that the devices have not
//! read as far. If it did, it takes a new seal. Halted signers neither attest nor vote, so that shows that a quorum of each layer has no
//! such alarm. Those pay without this node, which therefore lets nothing more be paid by joining them.

use chain::Lookup::Found;
use chain::{BURIED_DEPTH, Chain, MAX_CLOCK_SKEW};
use primitives::{BasaltHeight, Millis, Now};

use super::{Awaits, Custody};

impl Custody {
    /// In a roll call that `began` then, enough devices had read Basalt no further than `height`.
    pub fn hear_devices_height(&mut self, height: BasaltHeight, began: Millis) {
        self.follower.hear_devices_height(height, began);
    }

    /// Call it after each answer about a block, before the next is asked for.
    pub(super) fn leave_false_branch(&mut self, chain: &Chain, now: Now) {
        let is_worth_waiting = chain.prunes() || self.follower.blocks_ahead_of_server() < BURIED_DEPTH;
        if self.follower.proof().stops_forgers() && is_worth_waiting {
            self.branch_doubted_since = None;
            return;
        }
        if self.is_halt_false(chain, now) || (self.recovery.is_none() && self.follower.is_ahead_of_devices())
        {
            tracing::warn!(
                "neither the server nor the signers have this node's branch; reading Basalt again"
            );
            self.follower.start_over();
        }
    }

    fn is_halt_false(&mut self, chain: &Chain, now: Now) -> bool {
        if !(self.follower.is_ahead_of_server() && self.is_halted_by_a_credit()) {
            self.branch_doubted_since = None;
            return false;
        }
        // Funds are lost if an older block counts, since it may have been sealed before the reorg. The tip guards against a slow clock.
        let present = || self.genesis.slot_at(now.wall + MAX_CLOCK_SKEW).max(chain.tip_header().slot);
        let since = *self.branch_doubted_since.get_or_insert_with(present);
        let sealed = chain.last_seal().map(|seal| chain.header(seal.block()));
        // Signers also seal once they have accepted a true loss, but only after a rewind.
        let lacks_rewind = self.recovery().is_some_and(|it| it.awaits == Awaits::Rewind);
        lacks_rewind && matches!(sealed, Some(Found(it)) if it.slot > since)
    }
}
