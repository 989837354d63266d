//! Refuses settings that make sense only in another unit, such as seconds for milliseconds or a percentage for a fraction.
//!
//! Only a new genesis is held to these ranges. A node must still run one that was made without them, since it cannot be changed.

use std::ops::RangeInclusive;

use anyhow::ensure;
use chain::{DAY_SLOTS, Params, SAVED_DEPTH};
use primitives::Millis;

use crate::commands::fee_ranges;

const COIN: u64 = 100_000_000;
/// The years 2020 to 2099. The clock is not asked, so that anyone can build the same genesis again later.
const START_MS: RangeInclusive<u64> = 1_577_836_800_000..=4_102_444_800_000;
/// Rigs that are listed and not in use may hold several times the network's hashrate.
const MOST_SHARES: f64 = 10.0;

pub(super) fn check_shares(shares: &[f64]) -> anyhow::Result<()> {
    let unit = "it is a fraction of the network's hashrate, so 40% is 0.4";
    for share in shares {
        ensure!(
            (1e-9..=1.0).contains(share),
            "a rig's `share` is {share}, and must be above 0 and at most 1; {unit}"
        );
    }
    let sum: f64 = shares.iter().sum();
    ensure!(
        sum <= MOST_SHARES,
        "the rigs' `share` adds up to {sum}, and may add up to {MOST_SHARES}; {unit}"
    );
    Ok(())
}

pub(super) fn check(start_ms: Millis, speed: u32, params: &Params) -> anyhow::Result<()> {
    // A network that runs faster than real time is a rehearsal, which shortens these on purpose.
    let (least_epoch, least_notice) = if speed > 1 { (SAVED_DEPTH, 200) } else { (100, DAY_SLOTS) };
    let fortnight = 14 * DAY_SLOTS / params.block_seconds.max(1);
    let (sats, rate) = ("satoshis", "satoshis per 1,000 vB");
    let always = [
        ("start_ms", start_ms.0, START_MS, "Unix milliseconds, as `date +%s000` prints them"),
        ("block_seconds", params.block_seconds, 1..=900, "seconds"),
        ("basalt_block_seconds", params.basalt_block_seconds, 30..=3_600, "seconds"),
        ("epoch_blocks", params.epoch_blocks, least_epoch..=fortnight, "Larkspur blocks"),
        (
            "emergency_delay_blocks",
            params.emergency_delay_blocks.into(),
            1..=26_280,
            "Basalt blocks after each election, 144 to a day",
        ),
        (
            "device_change_delay_seconds",
            params.device_change_delay_seconds,
            least_notice..=365 * DAY_SLOTS,
            "seconds",
        ),
        ("winners_percent", params.winners_percent.into(), 10..=100, "percent"),
        ("opening_price", params.opening_price.sat_per_kvb(), 100..=10_000_000, rate),
        ("fee_cap", params.fee_cap.sat_per_kvb(), fee_ranges::FEE_CAP, rate),
        ("opening_deposit_fee", params.opening_deposit_fee.0, 0..=1_000_000, sats),
        ("transfer_fee", params.transfer_fee.0, 0..=50_000, sats),
        ("account_fee", params.account_fee.0, 0..=500_000, sats),
        ("daily_fee_limit", params.daily_fee_limit.0, fee_ranges::DAILY_FEE_LIMIT, sats),
    ];
    // Zero turns each of these off, or leaves it to the default.
    let unless_zero = [
        ("min_rate_percent", params.min_rate_percent.into(), 10..=100, "percent"),
        ("reserve_target", params.reserve_target.0, fee_ranges::RESERVE_TARGET, sats),
        ("dust_budget", params.dust_budget.0, 1_000..=10 * COIN, sats),
    ];
    for (name, value, range, unit) in always.into_iter().chain(unless_zero.into_iter().filter(|it| it.1 > 0))
    {
        let (least, most) = (range.start(), range.end());
        ensure!(
            range.contains(&value),
            "`{name}` is {value}, and must be from {least} to {most}; it is in {unit}"
        );
    }
    Ok(())
}
