//! What users pay: the prices that each payout posts in its commitment.
//!
//! A block shows no fee rate that a node could trust: nodes read blocks without the coins that they spend, and a miner
//! can pay any fee to itself. So the signers post the price, and the baton carries it to everyone who reads Basalt.

use books::commitment::Prices;
use chain::{BURIED_DEPTH, Params};
use primitives::{FeeRate, VBytes};
use vault::{SpendPath, Vault};

use super::fee_outputs;
use super::spend::input_size;
use crate::view::chains::View;

/// A deposit also pays this fraction of its input for its share of a sweep's other bytes, for sweeping that sweep's
/// output in the next epoch, and for the little that sweeps bid over the market fee rate.
const SWEEP_OVERHEAD_DIVISOR: u64 = 20;

/// A deposit is spent once, as one input, and what is left of it is then merged with other coins. It pays for that
/// input by the key path, and never less than it costs to open an account. Sweeps by larger spend paths draw on the reserve,
/// which raises the margin.
pub fn at(rate: FeeRate, vault: &Vault, params: &Params) -> Prices {
    let input = input_size(vault, SpendPath::KeyPath);
    let fee = rate.fee_for(input + VBytes(input.0 / SWEEP_OVERHEAD_DIVISOR));
    Prices { rate, deposit_fee: fee.max(params.account_fee) }
}

/// Whether the price has halved, or has risen beyond what fee outputs allow for. A payout that does nothing but post the new one is
/// then worth its fee.
pub fn is_stale(mined: FeeRate, new: FeeRate) -> bool {
    new > fee_outputs::planned_rate(mined) || (new < mined && new <= mined.scaled(1, 2))
}

/// The price as of the newest buried block.
pub fn buried(view: &View) -> Option<FeeRate> {
    Some(view.books.baton_at_depth(BURIED_DEPTH as usize)?.prices.rate)
}

/// The price for users when the market fee rate is `rate`.
///
/// The margin is 1 with the reserve at its target or above, and rises in a straight line to 2 with the reserve empty.
pub fn with_margin(view: &View, params: &Params, rate: FeeRate) -> FeeRate {
    let target = params.reserve_target;
    rate + rate.scaled(target.saturating_sub(view.balance().reserve).0, target.0)
}
