//! The requests by which an operator [pauses](crate::pause) a signer, and by which that ends.

use chain::Chain;

use crate::pause::{BelievedTime, Expiry};
use crate::signer::Signer;

impl Signer {
    /// Stops its attestations, its votes for statements and its signatures on payouts, until processes have held the pause for three
    /// days of chain time. The record holds what is left, so it outlasts a restart.
    pub fn pause(&self, chain: &Chain) {
        self.bind(|state| {
            state.timer.begin(&mut state.record.pauses, chain.genesis(), state.entropy);
            state.is_dirty = true;
        });
    }

    /// Ends the pause, if there is one.
    pub fn unpause(&self) {
        self.bind(|state| state.record_mut().pauses.end());
    }

    /// Tells it the time, by which alone a pause expires. Call it at every step.
    pub fn set_time(&self, chain: &Chain, now: BelievedTime) {
        let has_changed = {
            let state = &mut self.lock().state;
            state.timer.advance(&mut state.record.pauses, chain.genesis(), now)
        };
        if has_changed {
            self.bind(|state| state.is_dirty = true);
        }
    }

    /// When the pause expires, while there is one.
    pub fn pause_expiry(&self) -> Option<Expiry> {
        let state = &self.lock().state;
        state.timer.expiry(&state.record.pauses)
    }

    /// Whether its operator's pause holds.
    pub fn is_paused(&self) -> bool {
        self.pause_expiry().is_some()
    }
}
