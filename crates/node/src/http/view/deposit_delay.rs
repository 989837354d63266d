//! Why a deposit is late, although nothing is wrong with the deposit itself.

use api::{Delay, DepositState};
use primitives::Epoch;

use super::View;

/// What holds deposits up, worked out once for all those of one answer.
pub(super) struct DepositDelays {
    of_seals: Option<Delay>,
}

impl DepositDelays {
    pub(super) fn new(view: &View) -> Self {
        Self { of_seals: view.missing_quorum().or_else(|| view.missing_seal()) }
    }

    /// For a deposit that has been in `state` for `confirmations` blocks. `set` must sign its forward, if it needs one.
    pub(super) fn of(&self, state: DepositState, _confirmations: u32, _set: Option<Epoch>) -> Option<Delay> {
        use DepositState::*;
        self.of_seals.clone().filter(|_| matches!(state, Unconfirmed | Received | Confirming | Credited))
    }
}
