//! The watches that this node keeps for its peers until they are sealed, in case the node that gave out their addresses loses its disk.
//!
//! It does not look for their payments, since every node looks back for those once the watch is sealed. It offers them only in the room
//! that other watches leave, so they take nobody's turn.

use std::collections::BTreeSet;

use chain::{MAX_BLOCK_WATCHES, Watch};
use store::{Store, Table};

use super::unsealed_blocks::UnsealedBlocks;
use super::watches::SealedWatches;

/// By list and number. A read returns only the value, so it repeats its number.
const KEPT: Table<(u64, u64), (u64, Watch)> = Table::new("deposits/kept-watches");

/// Strangers have a list of their own, so that their floods push out nothing of the devices' and the listed peers'.
const OF_KNOWN_PEERS: u64 = 0;
const OF_STRANGERS: u64 = 1;

/// Each list holds the newest so many, which is more than a day's blocks can record.
const MOST_KEPT: u64 = 100_000;

pub fn add(store: &dyn Store, is_known: bool, watches: &[Watch]) {
    let list = if is_known { OF_KNOWN_PEERS } else { OF_STRANGERS };
    let last = KEPT.under(store, list).next().and_then(|_| KEPT.floor(store, &(list, u64::MAX)));
    for (number, &watch) in (last.map_or(0, |(number, _)| number + 1)..).zip(watches) {
        KEPT.put(store, &(list, number), &(number, watch));
        if let Some(oldest) = number.checked_sub(MOST_KEPT) {
            KEPT.remove(store, &(list, oldest));
        }
    }
}

/// How many it keeps, counting any that it has dropped from between others.
pub fn count(store: &dyn Store) -> u64 {
    let span = |list| {
        let ((first, _), (last, _)) =
            (KEPT.under(store, list).next()?, KEPT.floor(store, &(list, u64::MAX))?);
        Some(last.saturating_sub(first) + 1)
    };
    [OF_KNOWN_PEERS, OF_STRANGERS].into_iter().filter_map(span).sum()
}

/// Fills `offer` up with the oldest that the best chain lacks. It drops those that it finds sealed or repeated.
pub(super) fn fill(
    store: &dyn Store,
    offer: &mut Vec<Watch>,
    recorded: &UnsealedBlocks,
    sealed: &SealedWatches,
) {
    let mut seen = BTreeSet::new();
    for list in [OF_KNOWN_PEERS, OF_STRANGERS] {
        for (number, watch) in
            Vec::from_iter(KEPT.under(store, list).take(recorded.watches.len() + 4 * MAX_BLOCK_WATCHES))
        {
            if !seen.insert(watch) || (!recorded.watches.contains_key(&watch) && !sealed.lacks(&watch)) {
                KEPT.remove(store, &(list, number));
            } else if offer.len() < MAX_BLOCK_WATCHES
                && !recorded.watches.contains_key(&watch)
                && !offer.contains(&watch)
            {
                offer.push(watch);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use primitives::{Epoch, Key, Sats};
    use store::MemoryStore;

    use super::*;

    #[test]
    fn a_strangers_flood_is_bounded_and_goes_behind_what_a_known_peer_has_sent() {
        let watch = |max_fee| Watch {
            epoch: Epoch(0),
            account: Key([1; 32]),
            max_fee: Sats(max_fee),
            customers: None,
        };
        let store = MemoryStore::shared();
        add(&*store, true, &[watch(0)]);
        add(&*store, false, &Vec::from_iter((1..=MOST_KEPT).map(watch)));
        add(&*store, false, &[watch(MOST_KEPT + 1)]);

        let mut offer = vec![watch(3)];
        fill(&*store, &mut offer, &UnsealedBlocks::default(), &SealedWatches::open(store.clone()));

        assert_eq!((offer.len(), &offer[..4]), (MAX_BLOCK_WATCHES, &[3, 0, 2, 4].map(watch)[..]));
        assert_eq!(KEPT.under(&*store, OF_STRANGERS).count() as u64, MOST_KEPT);
    }
}
