//! The values that make sense for the fee settings, in a new genesis and in an amendment. Any other is likely in the wrong unit.

use std::ops::RangeInclusive;

const COIN: u64 = 100_000_000;

/// In satoshis per 1,000 vB.
pub(super) const FEE_CAP: RangeInclusive<u64> = 20_000..=100_000_000;
pub(super) const DAILY_FEE_LIMIT: RangeInclusive<u64> = 10_000..=1_000 * COIN;
/// It may also be zero.
pub(super) const RESERVE_TARGET: RangeInclusive<u64> = 100_000..=5_000 * COIN;
