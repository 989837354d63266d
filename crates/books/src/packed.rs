//! A sorted set that takes hardly more memory than its items. A `BTreeSet` takes up to twice as much, since its nodes have a fixed size.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Bound::{Excluded, Unbounded};

/// An insertion moves up to this many items.
const LONGEST_RUN: usize = 64;
/// A run's memory grows and shrinks by this many items.
const STEP: usize = 4;

#[derive(Clone)]
pub(super) struct PackedSet<T> {
    /// No run is empty. Each has the items from its key up to the next key, in order.
    runs: BTreeMap<T, Vec<T>>,
    len: usize,
}

impl<T: Copy + Ord> PackedSet<T> {
    pub(super) const fn new() -> Self {
        Self { runs: BTreeMap::new(), len: 0 }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub(super) fn contains(&self, item: T) -> bool {
        self.runs.range(..=item).next_back().is_some_and(|(_, run)| run.binary_search(&item).is_ok())
    }

    pub(super) fn iter(&self) -> impl ExactSizeIterator<Item = T> {
        Counted { items: self.runs.values().flatten().copied(), left: self.len }
    }

    /// The items that are not below `first`.
    pub(super) fn iter_from(&self, first: T) -> impl Iterator<Item = T> {
        let around = self.runs.range(..=first).next_back().into_iter().flat_map(|(_, run)| run);
        let later = self.runs.range((Excluded(first), Unbounded)).flat_map(|(_, run)| run);
        around.skip_while(move |&&item| item < first).chain(later).copied()
    }

    /// The items that are below `end`, from the last.
    pub(super) fn iter_back_from(&self, end: T) -> impl Iterator<Item = T> {
        let items = self.runs.range(..end).rev().flat_map(|(_, run)| run.iter().rev());
        items.skip_while(move |&&item| item >= end).copied()
    }

    pub(super) fn insert(&mut self, item: T) {
        let run = match self.runs.range_mut(..=item).next_back() {
            Some((_, run)) => run,
            None => {
                let first = self.runs.pop_first().map(|(_, run)| run);
                self.runs.entry(item).or_insert(first.unwrap_or_default())
            }
        };
        let Err(place) = run.binary_search(&item) else { return };
        if run.len() == run.capacity() {
            run.reserve_exact(STEP);
        }
        run.insert(place, item);
        self.len += 1;
        if run.len() == LONGEST_RUN {
            let upper = run.split_off(LONGEST_RUN / 2);
            run.shrink_to_fit();
            self.runs.extend(upper.first().copied().zip(Some(upper)));
        }
    }

    pub(super) fn remove(&mut self, item: T) {
        let Some((&key, run)) = self.runs.range_mut(..=item).next_back() else { return };
        let Ok(place) = run.binary_search(&item) else { return };
        run.remove(place);
        run.shrink_to(run.len().next_multiple_of(STEP));
        self.len -= 1;
        if run.is_empty() {
            self.runs.remove(&key);
        }
    }
}

struct Counted<I> {
    items: I,
    left: usize,
}

impl<I: Iterator> Iterator for Counted<I> {
    type Item = I::Item;

    fn next(&mut self) -> Option<I::Item> {
        self.left = self.left.saturating_sub(1);
        self.items.next()
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.left, Some(self.left))
    }
}

impl<I: Iterator> ExactSizeIterator for Counted<I> {}

impl<T: Copy + Ord> Default for PackedSet<T> {
    fn default() -> Self {
        Self::new()
    }
}

/// How the items are divided into runs depends on the order in which they came.
impl<T: Copy + Ord> PartialEq for PackedSet<T> {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl<T: Copy + Ord> Eq for PackedSet<T> {}

impl<T: Copy + Ord + fmt::Debug> fmt::Debug for PackedSet<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const RANGE: u32 = 3_001;

    /// Rising, falling and scattered.
    fn orders() -> impl Iterator<Item = impl Iterator<Item = u32>> {
        [1, RANGE - 1, 1_237].into_iter().map(|stride| (1..RANGE).map(move |step| step * stride % RANGE))
    }

    #[test]
    fn it_agrees_with_a_btree_while_it_grows_and_empties_in_any_order() {
        for order in orders() {
            let (mut packed, mut plain) = (PackedSet::new(), BTreeSet::new());
            let growing = order.flat_map(|item| [(item, true), (item, true), (item * item % RANGE, false)]);
            for (item, is_added) in growing.chain((0..RANGE).map(|step| (step * 7 % RANGE, false))) {
                assert_eq!(packed.contains(item), plain.contains(&item));
                if is_added {
                    packed.insert(item);
                    plain.insert(item);
                } else {
                    packed.remove(item);
                    plain.remove(&item);
                }
                assert_eq!(packed.iter().len(), plain.len());
                assert!(packed.iter().eq(plain.iter().copied()));
                assert!(packed.iter_from(item).eq(plain.range(item..).copied()));
            }
            assert!(packed.runs.is_empty());
        }
    }

    #[test]
    fn under_a_tenth_of_its_room_is_empty() {
        for order in orders() {
            let mut packed = PackedSet::new();
            order.for_each(|item| packed.insert(item));
            assert!(packed.runs.values().map(Vec::capacity).sum::<usize>() < packed.len * 11 / 10);
        }
    }
}
