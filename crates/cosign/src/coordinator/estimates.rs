//! The range of the devices' fee estimates, without those that stand apart. Hostile devices could otherwise raise every bid by a quarter.

use policy::fees::LEAST_TRUSTED_ESTIMATE;
use primitives::FeeRate;

/// What one device makes of its own estimate and the others'.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Range {
    pub(super) lowest: FeeRate,
    /// Every honest device's `highest` is at least this, whatever liars have told each. That is not so of the `middle`.
    pub(super) common: FeeRate,
    pub(super) middle: FeeRate,
    pub(super) highest: FeeRate,
}

impl Range {
    /// It lies within a quarter of `own`, unless that is too low to trust and an honest device's is lower still. Up to `faulty` of the `others` may be false.
    ///
    /// Without the `faulty` highest and lowest estimates, the rest lie between honest ones. An estimate counts if it is no further from
    /// that rest than twice its width, and within an eighth of the median. Liars would otherwise gain most where honest estimates differ.
    pub(super) fn of(own: FeeRate, others: impl Iterator<Item = FeeRate>, faulty: usize) -> Self {
        let mut all = Vec::from_iter(others.chain([own]));
        all.sort_unstable();
        let middle = all.get(faulty..all.len().saturating_sub(faulty)).unwrap_or_default();
        let (mut least, most) = (own.scaled(4, 5), own.scaled(5, 4));
        let median = all.get(all.len() / 2).copied().unwrap_or(own);
        // More than `faulty` honest devices estimate at least this much, so nobody can take it for an outlier.
        let common = all.iter().nth_back(2 * faulty).map_or(FeeRate::ZERO, |&it| it.min(median));
        if let Some((&low, &high)) = middle.first().zip(middle.last()) {
            if own < LEAST_TRUSTED_ESTIMATE {
                least = least.min(low);
            }
            let reach = high.saturating_sub(low).scaled(2, 1);
            let from = low.saturating_sub(reach).max(median.scaled(7, 8)).min(low);
            let to = high.saturating_add(reach).min(median.scaled(9, 8)).max(high);
            all.retain(|it| (from..=to).contains(it));
        }
        // If all others are far from us, they have yet to see that the market has jumped.
        let highest = all.last().copied().filter(|&it| it >= least).map_or(own, |it| it.min(most));
        let lowest = all.first().copied().filter(|&it| it <= most).map_or(own, |it| it.max(least));
        let [common, middle] = [common, median].map(|it| it.max(lowest).min(highest));
        Self { lowest, common, middle, highest }
    }

    /// The rate within it that is nearest to `own`.
    pub(super) fn nearest(self, own: FeeRate) -> FeeRate {
        own.max(self.lowest).min(self.highest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In tenths of a sat/vB.
    fn range(own: u64, others: &[&[u64]]) -> [u64; 2] {
        let rate = |tenths: u64| FeeRate::from_sat_per_kvb(tenths.saturating_mul(100));
        let Range { lowest, highest, .. } = Range::of(rate(own), others.concat().into_iter().map(rate), 4);
        [lowest, highest].map(|it| it.sat_per_kvb() / 100)
    }

    #[test]
    fn four_liars_move_neither_end_while_the_others_agree() {
        for lies in [[u64::MAX; 4], [0; 4], [101; 4], [0, 0, 125, 125]] {
            assert_eq!(range(100, &[&[100; 10], &lies]), [100, 100]);
        }
    }

    #[test]
    fn estimates_that_are_spread_evenly_all_count() {
        assert_eq!(range(100, &[&Vec::from_iter(93..107)]), [93, 106]);
    }

    #[test]
    fn liars_gain_nothing_from_that_spread_beyond_an_eighth_of_the_median() {
        let honest = [90, 92, 94, 96, 98, 102, 104, 106, 108, 109];
        assert_eq!(range(100, &[&honest, &[120; 4]])[1], 109);
        assert_eq!(range(100, &[&honest, &[80; 4]])[0], 90);
    }

    #[test]
    fn a_device_follows_the_others_by_a_quarter_and_no_further() {
        assert_eq!(range(125, &[&[100; 10]]), [100, 100]);
        assert_eq!(range(500, &[&[100; 10]]), [400, 500]);
        assert_eq!(range(80, &[&[100; 10]]), [100, 100]);
        assert_eq!(range(20, &[&[100; 10]]), [20, 25]);
    }

    #[test]
    fn a_device_that_cannot_estimate_under_one_sat_per_vb_follows_five_others_down_and_not_four() {
        assert_eq!(range(10, &[&[10; 9], &[3; 5]]), [3, 10]);
        assert_eq!(range(10, &[&[10; 10], &[3; 4]]), [10, 10]);
    }
}
