//! When the sweeps of a large recycle bid ahead of the market.
//!
//! A rise strands every pending sweep, and a block that comes before they are signed again goes empty. A lead halves that work and costs
//! an eighth more in fees. So it is worth paying only where signing is slow beside Basalt's blocks, as it is with hardware keys.

use policy::fees;
use policy::tx::prices;
use policy::view::chains::View;
use primitives::{FeeRate, Millis};

use crate::protocol::context::Context;

/// A block holds about this many inputs with signers down.
const INPUTS_IN_A_BLOCK: u64 = 3_300;
/// What each takes in all, beside the time of a slow key for its nonce and its signature.
const TIME_PER_INPUT: Millis = Millis(1);
/// Signing is slow if a block's worth takes over this fraction of the time between blocks.
const SLOW_DIVISOR: u64 = 10;
/// Fewer sweeps than this are soon signed again.
const LARGE_RECYCLE: usize = 10;

/// The bid that outlasts a rise of a sixth from `market`, or zero if none is needed. Payouts must beat it, so it stays within the band
/// of a signer whose estimate is `lowest`.
pub(super) fn of_sweeps(cx: &Context, view: &View, market: FeeRate, lowest: FeeRate) -> FeeRate {
    let (genesis, books) = (view.genesis, view.books);
    let signing = (TIME_PER_INPUT + cx.operation.times(2)).times(INPUTS_IN_A_BLOCK);
    let is_slow = signing.times(SLOW_DIVISOR) > genesis.real_time(genesis.params.basalt_block_seconds);
    let is_large = || books.holdings().any(|(_, it)| it.fee_outputs.len() >= LARGE_RECYCLE);
    let is_rising = || market > prices::buried(view).unwrap_or(genesis.params.opening_price).scaled(9, 8);
    match books.rules().lets_sweeps_bid_ahead() && is_slow && is_large() && is_rising() {
        true => market.scaled(7, 6).min(fees::top_of_band(lowest).scaled(15, 16)),
        false => FeeRate::ZERO,
    }
}
