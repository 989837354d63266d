//! The sightings that this node knows to be true and that no sealed block holds, in the order in which it offers them.
//!
//! Basalt can carry more dust than blocks can record. So large payments go first, and a stranger who would delay one must lock up about as
//! much in each of thousands. Payments of about the same size go by height, since a block can name only a few old heights.

use chain::Sighting;
use store::{Store, Table};

/// By rank, falling height and digest.
const QUEUE: Table<Place, Sighting> = Table::state("deposits/unsighted");
const LENGTH: Table<(), u64> = Table::state("deposits/unsighted-count");

type Place = (u64, [u8; 32]);

/// Its usual place, and the one behind all those.
fn places(sighting: &Sighting) -> [Place; 2] {
    let (age, digest) = (u64::from(u32::MAX - sighting.height.0), sighting.digest().0);
    [sighting.amount.0.leading_zeros(), u32::MAX].map(|rank| (u64::from(rank) << 32 | age, digest))
}

fn place_of(store: &dyn Store, sighting: &Sighting) -> Option<Place> {
    places(sighting).into_iter().find(|place| QUEUE.get(store, place).is_some())
}

pub(crate) fn len(store: &dyn Store) -> u64 {
    LENGTH.get(store, &()).unwrap_or_default()
}

/// One that `can_wait` goes behind all that cannot.
pub fn add(store: &dyn Store, sighting: &Sighting, can_wait: bool) {
    if place_of(store, sighting).is_none() {
        QUEUE.put(store, &places(sighting)[usize::from(can_wait)], sighting);
        LENGTH.put(store, &(), &(len(store) + 1));
    }
}

pub(crate) fn remove(store: &dyn Store, sighting: &Sighting) {
    if let Some(place) = place_of(store, sighting) {
        QUEUE.remove(store, &place);
        LENGTH.put(store, &(), &len(store).saturating_sub(1));
    }
}

pub(crate) fn first(store: &dyn Store, count: usize) -> Vec<Sighting> {
    // A scan for more rows than there are would step over every deleted one.
    match count.min(len(store) as usize) {
        0 => Vec::new(),
        count => QUEUE.scan(store, &Default::default(), count),
    }
}
