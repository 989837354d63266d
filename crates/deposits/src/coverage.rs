//! Which addresses the index holds, as ranges of customer numbers. A question about a million addresses takes one read.

use borsh::{BorshDeserialize, BorshSerialize};
use chain::Watch;
use primitives::Digest;
use store::{Store, Table};

/// By series and first number. No two ranges of a series overlap or touch.
const COVERED: Table<([u8; 32], u64), Range> = Table::state("deposits/covered");

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Range {
    /// Names the addresses that differ only in their customer numbers.
    series: [u8; 32],
    first: u64,
    /// The number after the last.
    end: u64,
}

impl From<&Watch> for Range {
    fn from(&Watch { epoch, account, max_fee, customers }: &Watch) -> Self {
        let series = Digest::of("watch/series", &(epoch, account, max_fee, customers.is_some())).0;
        let (first, last) = customers.map_or((0, 0), |it| (it.first, it.last));
        Self { series, first: first.into(), end: u64::from(last) + 1 }
    }
}

fn last_up_to(store: &dyn Store, series: [u8; 32], number: u64) -> Option<Range> {
    COVERED.floor(store, &(series, number)).filter(|it| it.series == series)
}

pub(super) fn contains(store: &dyn Store, watch: &Watch) -> bool {
    let Range { series, first, end } = watch.into();
    last_up_to(store, series, first).is_some_and(|it| it.end >= end)
}

/// Whether the two have an address in common.
pub(super) fn overlap(a: &Watch, b: &Watch) -> bool {
    let numbers_meet = match (a.customers, b.customers) {
        (Some(a), Some(b)) => a.first <= b.last && b.first <= a.last,
        (a, b) => a == b,
    };
    numbers_meet && (a.epoch, a.account, a.max_fee) == (b.epoch, b.account, b.max_fee)
}

pub(super) fn add(store: &dyn Store, watch: &Watch) {
    let mut new = Range::from(watch);
    while let Some(old) = last_up_to(store, new.series, new.end).filter(|it| it.end >= new.first) {
        new = Range { first: new.first.min(old.first), end: new.end.max(old.end), ..new };
        if old.first == new.first {
            break;
        }
        COVERED.remove(store, &(old.series, old.first));
    }
    COVERED.put(store, &(new.series, new.first), &new);
}

/// Forgets all the ranges of that watch's epoch, account and fee.
pub(super) fn remove(store: &dyn Store, watch: &Watch) {
    let ranges = Vec::from_iter(COVERED.under(store, Range::from(watch).series));
    ranges.into_iter().for_each(|it| COVERED.remove(store, &(it.series, it.first)));
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use primitives::{Epoch, Key, Sats};
    use store::MemoryStore;

    use super::*;

    #[test]
    fn a_range_is_covered_exactly_if_each_of_its_numbers_was_added() {
        let plain = Watch { epoch: Epoch(0), account: Key([1; 32]), max_fee: Sats(1), customers: None };
        let watch = |first: u32, last| Watch { customers: Some((first..=last).into()), ..plain };
        let (store, mut added) = (MemoryStore::default(), BTreeSet::new());
        for (first, last) in [(4, 5), (9, 9), (0, 1), (12, 14), (6, 6), (13, 13), (8, 11), (3, 16), (2, 2)] {
            add(&store, &watch(first, last));
            added.extend(first..=last);
            for (first, last) in (0..18).flat_map(|first| (first..18).map(move |last| (first, last))) {
                assert_eq!(
                    contains(&store, &watch(first, last)),
                    (first..=last).all(|it| added.contains(&it))
                );
            }
        }
        assert!(!contains(&store, &plain) && !contains(&store, &Watch { max_fee: Sats(2), ..watch(4, 4) }));
    }
}
