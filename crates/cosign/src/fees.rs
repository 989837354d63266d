//! What coordinators bid, and the band around it in which signers agree.

use chain::Params;
use vault::{FeeRate, Sats};

use crate::basalt::Survey;

/// The most that [`sweep_rate`] adds for the size of the coins.
const SWEEP_PREMIUM: FeeRate = FeeRate::from_sat_per_kvb(2 * u64::BITS as u64);

/// A little over the estimate, and always over the sweeps, so that a payout is first into the next block.
pub(crate) fn payout_rate(survey: &Survey, params: &Params) -> FeeRate {
    (bid(survey.urgent_rate) + SWEEP_PREMIUM).min(params.fee_cap)
}

/// A little over the estimate, plus a hair for each doubling of the coins' size so that Basalt mines the largest first.
pub(crate) fn sweep_rate(survey: &Survey, typical_coin: Sats) -> FeeRate {
    bid(survey.patient_rate) + FeeRate::from_sat_per_kvb(2 * u64::from(typical_coin.0.max(1).ilog2()))
}

/// The most that [`sweep_rate`] can be.
pub(crate) fn highest_sweep_rate(survey: &Survey) -> FeeRate {
    bid(survey.patient_rate) + SWEEP_PREMIUM
}

/// Signers refuse anything under their own estimate, which may be a little higher than ours.
fn bid(estimate: FeeRate) -> FeeRate {
    estimate + scaled(estimate, 1, 50)
}

/// The highest rate that a signer accepts without an allowance.
pub(crate) fn highest_fair(estimate: FeeRate) -> FeeRate {
    scaled(estimate, 5, 4) + FeeRate::from_sat_per_vb(1)
}

/// The lowest rate that a signer accepts as the price for users.
pub(crate) fn lowest_fair(estimate: FeeRate) -> FeeRate {
    scaled(estimate, 3, 4)
}

fn scaled(rate: FeeRate, numerator: u64, denominator: u64) -> FeeRate {
    FeeRate::from_sat_per_kvb(rate.sat_per_kvb().saturating_mul(numerator) / denominator)
}
