//! How a replica follows the clocks, and what it forgets after a pause.

use chain::{MAX_CLOCK_SKEW, Peg};
use primitives::{Millis, Now};

use super::Replica;
use crate::context::Context;
use crate::peers::Peer;
use crate::timeouts::PAUSE_THRESHOLD;

impl Replica {
    /// How long blocks have been waiting.
    pub fn waits(&self) -> &crate::Waits {
        &self.waits
    }

    pub(super) fn advance_clock(&mut self, now: Now) {
        let Context { chain, custody, genesis, .. } = &mut self.cx;
        // No signer's clock has vouched for the time of genesis, which may be yet to come.
        let sealed = Some(chain.sealed_header()).filter(|it| it.height.0 > 0);
        let sealed = sealed.map_or(Millis::ZERO, |it| genesis.start_of(it.slot));
        self.clock.advance(now, sealed, genesis.start_of(chain.tip_header().slot));
        if let Some(buried) = custody.peg().buried() {
            self.clock.follow_basalt(genesis, buried);
        }
        chain.doubt_clock(now.wall.since(self.clock.believed(now).wall));
        chain.raise_clock(self.clock.floor(now));
        chain.set_lagging(now.wall.since(self.clock.for_mining(now).wall) > MAX_CLOCK_SKEW);
        if self.was_paused(now) || self.has_clock_jumped(now) {
            self.cx.keys.signer.void_nonces();
        }
        if self.was_paused(now) {
            self.resume(now);
        }
        self.cx.keys.signer.set_time(&self.cx.chain, self.clock.bounds(now));
        self.stepped_at = now;
    }

    pub(super) fn was_paused(&self, now: Now) -> bool {
        now.steady.since(self.stepped_at.steady) > PAUSE_THRESHOLD
    }

    /// A machine that is resumed from a snapshot may show that in its wall clock alone.
    fn has_clock_jumped(&self, now: Now) -> bool {
        let expected = self.stepped_at.wall + now.steady.since(self.stepped_at.steady);
        now.wall.0.abs_diff(expected.0) > PAUSE_THRESHOLD.0
    }

    /// After a start or a pause, nothing that the node believed about the present still holds.
    pub(super) fn resume(&mut self, now: Now) {
        self.tracker.reset(&self.cx, now);
        self.roll_calls.reset();
        self.cx.peers.values_mut().for_each(Peer::reset_after_pause);
        self.miner.skip_to(self.clock.for_mining(now).wall);
    }
}
