//! Fee arithmetic, and how quantities read.

use primitives::{FeeRate, Sats, VBytes};
use proptest::prelude::*;

proptest! {
    #[test]
    fn the_fee_for_a_rate_is_the_least_that_pays_it(rate in 1..10_000_000u64, size in 1..1_000_000u64) {
        let (rate, size) = (FeeRate::from_sat_per_kvb(rate), VBytes(size));
        let fee = rate.fee_for(size);
        prop_assert!(FeeRate::of(fee, size) >= rate);
        prop_assert!(FeeRate::of(fee.saturating_sub(Sats(1)), size) < rate);
    }
}

#[test]
fn absurd_quantities_saturate_instead_of_wrapping() {
    assert_eq!([Sats::MAX, Sats(1)].iter().sum::<Sats>(), Sats::MAX);
    assert_eq!(Sats::MAX.checked_add(Sats(1)), None);
    assert_eq!(FeeRate::from_sat_per_vb(u64::MAX).fee_for(VBytes::MAX), Sats::MAX);
    assert_eq!(FeeRate::of(Sats::MAX, VBytes::ZERO), FeeRate::MAX);
}

#[test]
fn a_rate_reads_in_satoshis_per_virtual_byte() {
    let shown = [0, 100, 1_005, 10_000].map(|rate| FeeRate::from_sat_per_kvb(rate).to_string());
    assert_eq!(shown, ["0 sat/vB", "0.1 sat/vB", "1.005 sat/vB", "10 sat/vB"]);
}
