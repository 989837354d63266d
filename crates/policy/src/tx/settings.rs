//! Whether a network's settings leave room for its transactions. Only the fee settings can be changed once it has started.

use chain::{BURIED_DEPTH, FeeSettings, Genesis, Hashrate, Params};
use primitives::{FeeRate, VBytes};

use super::sizes::largest_input;

/// Enough for a handover's own outputs, one payment and one fee output.
const SMALL_PAYOUT_OUTPUTS: VBytes = VBytes(500);

/// A setting under which the vault's funds would freeze, or would not have the full thresholds' protection.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{name}` must be {side} {bound}, or {otherwise}")]
pub struct UnsoundSetting {
    name: &'static str,
    side: &'static str,
    bound: u64,
    otherwise: &'static str,
}

/// Checks the settings that describe Basalt against its rules, which are Bitcoin's and the defaults. Only tests have another Basalt.
pub fn check_relay_limits(params: &Params) -> Result<(), UnsoundSetting> {
    let basalt = Params::default();
    let unsound = |name, side, bound, otherwise| Err(UnsoundSetting { name, side, bound, otherwise });
    if params.max_tx_size > basalt.max_tx_size {
        let otherwise = "Basalt would refuse a full payout; it is in vB";
        return unsound("max_tx_size", "at most", basalt.max_tx_size.0, otherwise);
    }
    if params.max_cluster_size < basalt.max_cluster_size {
        let otherwise = "signers would not pay for evicting the largest pin";
        return unsound("max_cluster_size", "at least", basalt.max_cluster_size.0, otherwise);
    }
    if params.max_cluster_size > basalt.max_cluster_size {
        let otherwise = "one hostile device could waste more of the reserve on each payout; it is in vB";
        return unsound("max_cluster_size", "at most", basalt.max_cluster_size.0, otherwise);
    }
    if params.replacement_rate > basalt.replacement_rate {
        let otherwise = "fee outputs could be too small for any sweep; it is in satoshis per 1,000 vB";
        return unsound("replacement_rate", "at most", basalt.replacement_rate.sat_per_kvb(), otherwise);
    }
    if params.replacement_rate < basalt.replacement_rate {
        let otherwise = "Basalt would refuse replacements; it is in satoshis per 1,000 vB";
        return unsound("replacement_rate", "at least", basalt.replacement_rate.sat_per_kvb(), otherwise);
    }
    Ok(())
}

/// Checks the settings of a network that is to hold money. Tests reach rare states quickly by going below these bounds.
pub fn check_settings(genesis: &Genesis) -> Result<(), UnsoundSetting> {
    let params = &genesis.params;
    let &Params { fee_cap, daily_fee_limit, reserve_target, .. } = params;
    check_fees(genesis, FeeSettings { fee_cap, daily_fee_limit, reserve_target })?;
    // A deadline counts from a height that is buried already.
    let epoch = params.epoch_blocks.saturating_mul(params.block_seconds);
    let until_successor =
        epoch.div_ceil(params.basalt_block_seconds.max(1)).saturating_add(BURIED_DEPTH.into());
    let hashrate = genesis.rigs.iter().fold(0, |sum: u64, rig| sum.saturating_add(rig.ceiling.0));
    let until_deadline = u64::from(params.emergency_delay_blocks.saturating_sub(BURIED_DEPTH))
        .saturating_mul(params.basalt_block_seconds);
    require_each([
        ("max_tx_size", params.max_tx_size.0, small_payout(genesis).0, "a payout may not fit"),
        (
            "max_cluster_size",
            params.max_cluster_size.0,
            params.max_tx_size.0,
            "Basalt would not keep a full payout",
        ),
        (
            "emergency_delay_blocks",
            params.emergency_delay_blocks.into(),
            until_successor.saturating_add(1),
            "every set would reach its deadline before the next is elected",
        ),
        (
            "rigs",
            hashrate,
            epoch.saturating_mul(Hashrate::NETWORK.0).div_ceil(until_deadline.max(1)),
            "no epoch would end before the deadline; it is the sum of their shares, in billionths",
        ),
    ])
}

/// Checks those that an amendment can change.
pub fn check_fees(genesis: &Genesis, fees: FeeSettings) -> Result<(), UnsoundSetting> {
    require_each([
        (
            "fee_cap",
            fees.fee_cap.sat_per_kvb(),
            genesis.params.opening_price.max(FeeRate::from_sat_per_vb(1)).sat_per_kvb(),
            "no recycle would begin at `opening_price`; it is in satoshis per 1,000 vB",
        ),
        (
            "daily_fee_limit",
            fees.daily_fee_limit.0,
            fees.fee_cap.fee_for(small_payout(genesis)).saturating_mul(2).0,
            "its half for payouts could not pay for one at `fee_cap`; it is in satoshis",
        ),
    ])
}

/// A large withdrawal needs the baton to take in other UTXOs, and the signers may have only the script left.
fn small_payout(genesis: &Genesis) -> VBytes {
    VBytes(2 * largest_input(genesis).0) + SMALL_PAYOUT_OUTPUTS
}

/// Each bound has a setting's name, its value, its least value, and what would happen below that.
fn require_each<const N: usize>(
    bounds: [(&'static str, u64, u64, &'static str); N],
) -> Result<(), UnsoundSetting> {
    let too_low = bounds.into_iter().find(|(_, value, least, _)| value < least);
    too_low.map_or(Ok(()), |(name, _, bound, otherwise)| {
        Err(UnsoundSetting { name, side: "at least", bound, otherwise })
    })
}
