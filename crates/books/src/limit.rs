//! The daily limit on what the reserve can lose, as the books keep it.
//!
//! Only payouts spend the reserve: on their own fees, and on the fee outputs that pay for sweeps. A payout
//! spends the mined baton, so no other is mined between its signing and its own block. What was left of the limit when it was
//! signed is therefore still left when it is mined, however long the devices keep it back.

use borsh::{BorshDeserialize, BorshSerialize};
use chain::{BURIED_DEPTH, Params, Rules};
use primitives::Sats;

/// The limit is restored over this many Basalt blocks.
const BLOCKS_A_DAY: u64 = 144;

/// Two leaky buckets with half of the limit each, so that payouts and sweeps cannot starve each other.
///
/// They count what was spent. A limit that followed the reserve's level could be raised by a payment to the vault that is undone later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Limit {
    capacity: Sats,
    /// What payouts have paid to miners beyond what their users paid.
    payouts: Sats,
    /// What was put in fee outputs, and has not come back.
    fee_outputs: Sats,
    /// The income of each block that is not buried yet, oldest first.
    ///
    /// It may not be spent. A reorg can take it away, and would leave valid a payout that had counted on it.
    unburied: [Income; BURIED_DEPTH as usize - 1],
}

/// What a block has added to the reserve, other than users' fees.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Income {
    /// Gifts, deposit fees, and `change`.
    pub total: Sats,
    /// What sweeps did not need of their fee outputs.
    pub change: Sats,
}

/// What the payouts of a block have taken from the reserve, and brought to it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outlay {
    pub(crate) miner_fees: Sats,
    pub fee_outputs: Sats,
    pub(crate) user_fees: Sats,
}

impl Outlay {
    /// By how much it passes a budget for miners, beyond what users have paid, and one for fee outputs.
    pub(crate) fn beyond(self, for_miners: Sats, for_fee_outputs: Sats) -> Sats {
        self.miner_fees.saturating_sub(for_miners + self.user_fees)
            + self.fee_outputs.saturating_sub(for_fee_outputs)
    }
}

impl Limit {
    pub fn new(params: &Params) -> Self {
        let capacity = Sats(params.daily_fee_limit.0 / 2);
        Self { capacity, payouts: Sats::ZERO, fee_outputs: Sats::ZERO, unburied: Default::default() }
    }

    /// What a payout has that keeps to `daily_fee_limit`, if earlier ones have posted `rules`.
    ///
    /// A lower limit takes over the same share of itself as is in use of the old one. It is then restored at its own pace even while it is
    /// not posted, which the payout that posts it may have to wait for.
    #[must_use]
    pub(crate) fn under(self, daily_fee_limit: Sats, rules: Rules) -> Self {
        let capacity = Sats(daily_fee_limit.0 / 2);
        if capacity == self.capacity {
            return self;
        }
        let kept = if rules.carries_fee_limit_over() { capacity.min(self.capacity) } else { Sats::ZERO };
        let carried = |used: Sats| {
            Sats((u128::from(used.0) * u128::from(kept.0) / u128::from(self.capacity.0.max(1))) as u64)
        };
        Self { capacity, payouts: carried(self.payouts), fee_outputs: carried(self.fee_outputs), ..self }
    }

    pub(crate) fn connect_block(&mut self, outlay: Outlay, income: Income) {
        let leak = Sats(self.capacity.0 / BLOCKS_A_DAY);
        let buried = std::mem::replace(&mut self.unburied[0], income);
        self.unburied.rotate_left(1);
        self.payouts = (self.payouts + outlay.miner_fees).saturating_sub(outlay.user_fees + leak);
        self.fee_outputs = (self.fee_outputs + outlay.fee_outputs).saturating_sub(buried.change + leak);
    }

    /// What the next payout may pay to miners, beyond what its users have paid.
    pub fn left_for_payouts(&self) -> Sats {
        self.capacity.saturating_sub(self.payouts)
    }

    /// What the next payout may put in fee outputs.
    pub fn left_for_sweeps(&self) -> Sats {
        self.capacity.saturating_sub(self.fee_outputs)
    }

    /// By how much one payout's `outlay` is more than a whole day's limit. No honest signer signs that, on any branch of Basalt.
    pub(crate) fn beyond_capacity(&self, outlay: Outlay) -> Sats {
        outlay.beyond(self.capacity, self.capacity)
    }

    /// By how much the `outlay` of the next block is more than is left. A shallow reorg can move payouts closer together than they
    /// were when they were signed, so what the unburied blocks restore counts as left.
    pub(crate) fn beyond_what_is_left(&self, outlay: Outlay) -> Sats {
        let leaks = Sats(self.capacity.0 / BLOCKS_A_DAY).saturating_mul(self.unburied.len() as u64);
        let change: Sats = self.unburied.iter().map(|income| income.change).sum();
        let left = |used, restored| (self.capacity + restored).saturating_sub(used);
        outlay.beyond(left(self.payouts, leaks), left(self.fee_outputs, leaks + change))
    }

    /// The part of the reserve that a reorg could still take away.
    pub(crate) fn unburied_income(&self) -> Sats {
        self.unburied_incomes().map(|income| income.total).sum()
    }

    /// The same for each block, newest first.
    pub(crate) fn unburied_incomes(&self) -> impl Iterator<Item = &Income> {
        self.unburied.iter().rev()
    }
}
