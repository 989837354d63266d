//! The *mined count*: how many withdrawals Basalt has paid, counting the payouts that are not buried yet. The [tariff](crate::Tariff)
//! measures the backlog from it. Measured from the buried baton, a queue that moves at full speed looks five payouts longer than it is.
//!
//! No node checks the count against Basalt, because a reorg of one Basalt block must not undo a Larkspur block. Producers state it, and
//! each block may move it only a step, up or down. A miner that lies therefore gains a few steps before honest ones take them back.
//! Even if all lie, the count is never further ahead of the buried baton than the unburied blocks can have paid.

use std::ops::RangeInclusive;

use primitives::{FeeRate, Seq};

use crate::types::{BURIED_DEPTH, Block, InvalidBlock, Params};

/// The size of a payment to P2WPKH. Few are smaller.
const SMALL_PAYMENT_VBYTES: u64 = 31;

/// So many steps double the fee.
const STEPS_PER_DOUBLING: u64 = 4;

/// The mined count as one block finds it.
#[derive(Clone, Copy)]
pub(crate) struct MinedCount<'a> {
    params: &'a Params,
    /// By the buried baton that the block's header repeats.
    paid: Seq,
    /// The withdrawals before the block.
    recorded: Seq,
    /// What the parent has left. It is at least `paid`.
    before: Seq,
}

impl<'a> MinedCount<'a> {
    pub(crate) fn new(params: &'a Params, paid: Seq, recorded: Seq, before: Option<Seq>) -> Self {
        Self { params, paid, recorded, before: before.unwrap_or(paid).max(paid) }
    }

    /// The count that `block` leaves, if that is above the buried baton's.
    pub(crate) fn after(
        params: &'a Params,
        block: &Block,
        before: Option<Seq>,
    ) -> Result<Option<Seq>, InvalidBlock> {
        let (paid, withdrawals) = (block.header.paid, block.body.withdrawal_count());
        let count = Self::new(params, paid, block.header.withdrawals.minus(withdrawals), before);
        // A block's fees follow from the block alone, and an empty block can be made without the state.
        let unstated = if withdrawals > 0 { paid } else { count.bounded(count.before) };
        let after = block.body.mined().unwrap_or(unstated);
        if count.allowed().contains(&after) {
            Ok((after > paid).then_some(after))
        } else {
            Err(InvalidBlock::WrongMinedCount)
        }
    }

    /// What an honest block states, if its header has `price`. `unburied` is as [`Peg::unburied`](crate::Peg::unburied) returns it.
    pub(crate) fn to_state(self, price: FeeRate, unburied: &[(FeeRate, Seq)]) -> Option<Seq> {
        // It starts early, so that it is steps ahead by the time a fee depends on it.
        let is_needed = self.recorded.since(self.paid) > self.params.free_backlog / 2;
        let wanted = if is_needed { covered(price, self.paid, unburied) } else { self.paid };
        let allowed = self.allowed();
        let next = wanted.clamp(*allowed.start(), *allowed.end());
        (next.max(self.before) > self.paid).then_some(next)
    }

    fn allowed(self) -> RangeInclusive<Seq> {
        let step = (self.params.backlog_per_doubling / STEPS_PER_DOUBLING).max(1);
        self.bounded(self.before.minus(step))..=self.bounded(self.before.plus(step))
    }

    fn bounded(self, count: Seq) -> Seq {
        let most = self.params.max_tx_size.0.saturating_mul((BURIED_DEPTH - 1).into()) / SMALL_PAYMENT_VBYTES;
        count.min(self.paid.plus(most)).min(self.recorded).max(self.paid)
    }
}

/// `paid`, and the payments of each later payout in the proportion in which `price` covers that payout's own.
///
/// Each payment that counts lets another withdrawal in at `price`. **If a dearer payout counted in full, the reserve would pay the
/// difference for five more payouts after a jump of the market.** This way it loses less than those payments have paid in fees.
fn covered(price: FeeRate, mut paid: Seq, unburied: &[(FeeRate, Seq)]) -> Seq {
    let mut count = paid;
    for &(posted, total) in unburied {
        let (payments, [price, posted]) = (total.since(paid), [price, posted].map(FeeRate::sat_per_kvb));
        count = count.plus(if posted > price { payments.saturating_mul(price) / posted } else { payments });
        paid = paid.max(total);
    }
    count
}
