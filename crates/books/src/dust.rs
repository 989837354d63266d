//! Which payouts may spend the dust budget.
//!
//! Each handover may. But none comes while five devices are lost, and a small deposit at an old address is credited only once it has been
//! swept. So once a handover is a whole epoch late, one payout in each epoch's time may spend the budget in its place.

use borsh::{BorshDeserialize, BorshSerialize};
use chain::Params;
use primitives::BasaltHeight;

/// However short epochs are, the sweeps that one budget pays for get this many blocks before the next.
const SHORTEST_PERIOD: u32 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct DustSchedule {
    /// How many Basalt blocks an epoch should take.
    period: u32,
    /// The first payout above this height has the budget, even if it is no handover.
    due: BasaltHeight,
}

impl DustSchedule {
    pub(crate) fn new(params: &Params, start: BasaltHeight) -> Self {
        let blocks =
            params.epoch_blocks.saturating_mul(params.block_seconds) / params.basalt_block_seconds.max(1);
        let period = u32::try_from(blocks).unwrap_or(u32::MAX).max(SHORTEST_PERIOD);
        Self { period, due: start.plus(period).plus(period) }
    }

    /// Whether a payout that is mined at `height` has the budget.
    pub(crate) fn allows(&self, height: BasaltHeight, is_handover: bool) -> bool {
        is_handover || height > self.due
    }

    /// Takes note of such a payout, and says the same.
    pub(crate) fn connect_payout(&mut self, height: BasaltHeight, is_handover: bool) -> bool {
        let is_allowed = self.allows(height, is_handover);
        if is_allowed {
            self.due = height.plus(self.period).plus(if is_handover { self.period } else { 0 });
        }
        is_allowed
    }
}
