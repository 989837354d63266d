//! Which fees a signer accepts for a payout or a forward. This is the only rule that reads anything but the two chains: the signer's own estimate
//! of the market fee rate. It protects no money, since the [budget](crate::tx::budget) and the deposits' limits bound every fee.
//! It keeps prices fair and waste small.

use primitives::{FeeRate, Sats, VBytes};

use crate::tx::forward::{self, ForwardTerms};
use crate::tx::refusal::{Refusal, require};
use crate::view::chains::View;

/// Any payout may pay for this much more than its own size, which evicts the ordinary transactions of its recipients.
pub const LEAST_ALLOWANCE: VBytes = VBytes(2_500);
/// The allowance covers a whole cluster once this many blocks have held no payout.
pub const BLOCKS_TO_FULL_ALLOWANCE: u32 = 4;

/// Bitcoin Core 30 estimates 1 sat/vB or a little more however far the market falls below that, and later releases follow it down. So
/// an estimate under this says nothing about how cheap the market is.
pub const LEAST_TRUSTED_ESTIMATE: FeeRate = FeeRate::from_sat_per_vb(2);
/// The least that Basalt relays.
const CHEAPEST_MARKET: FeeRate = FeeRate::from_sat_per_kvb(100);

/// The coordinator's rate is within a quarter of the signer's estimate, and the fee is at most the top of that band, on its size and the allowance.
pub fn check(view: &View, estimate: FeeRate, rate: FeeRate, size: VBytes, fee: Sats) -> Result<(), Refusal> {
    require(rate >= bottom_of_band(estimate), Refusal::FeeTooLow)?;
    let is_within = rate <= top_of_band(estimate) && fee <= most_fee(estimate, size, allowance(view));
    require(is_within, Refusal::FeeTooHigh)
}

/// A forward charges a deposit more than its address states only if it pays no more than the top of the band, with no allowance.
/// Otherwise one hostile coordinator could give a miner a thousandth of every deposit.
pub(crate) fn check_forward(
    view: &View,
    estimate: Option<FeeRate>,
    ForwardTerms { deposits, fee, .. }: &ForwardTerms,
    size: VBytes,
) -> Result<(), Refusal> {
    let charge = forward::charge(view, deposits.len(), *fee);
    if deposits.iter().all(|it| charge <= it.affordable_above_market()) {
        return Ok(());
    }
    let estimate = estimate.ok_or(Refusal::NoEstimate)?;
    require(*fee <= top_of_band(estimate).fee_for(size), Refusal::FeeTooHigh)
}

fn bottom_of_band(estimate: FeeRate) -> FeeRate {
    if estimate < LEAST_TRUSTED_ESTIMATE { estimate.min(CHEAPEST_MARKET) } else { estimate }.scaled(3, 4)
}

/// The highest rate that a signer with this estimate accepts.
pub fn top_of_band(estimate: FeeRate) -> FeeRate {
    estimate.scaled(5, 4) + FeeRate::from_sat_per_vb(1)
}

/// The allowance too is priced at the top of the band, or a signer whose estimate is low could make a pin last for ever.
pub fn most_fee(estimate: FeeRate, size: VBytes, allowance: VBytes) -> Sats {
    top_of_band(estimate).fee_for(size + allowance)
}

/// How many vB of other transactions a payout may pay for evicting: a quarter of a cluster for each block since the last payout.
///
/// A cluster that Basalt does not mine pays less than the market fee rate, so the whole allowance evicts any pin. Spending it takes a
/// mined payout, which starts the count again, so a hostile coordinator wastes at most a quarter of a cluster a block.
pub fn allowance(view: &View) -> VBytes {
    let blocks = u64::from(view.books.blocks_since_payout().min(BLOCKS_TO_FULL_ALLOWANCE));
    let cluster = view.genesis.params.max_cluster_size;
    VBytes(cluster.0.saturating_mul(blocks) / u64::from(BLOCKS_TO_FULL_ALLOWANCE)).max(LEAST_ALLOWANCE)
}
