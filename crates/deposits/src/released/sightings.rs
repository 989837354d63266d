//! The sealed sightings: which this node has found true, and which it has yet to judge.
//!
//! A false one leaves no row of its own. Each is judged again whenever a Basalt block is connected at its height.

use chain::Sighting;
use primitives::{BasaltHeight, Height};
use store::{SharedStore, Table};

/// Which sealed blocks name which Basalt height. A read returns only the value, so here and below it repeats the key.
const NAMED: Table<(u64, Height), (BasaltHeight, Height)> = Table::state("deposits/sighted-heights");
/// By digest, the first sealed block that holds a sighting which was true on some branch of Basalt.
const TRUE: Table<[u8; 32], Height> = Table::state("deposits/sighted");
/// By Basalt height and digest, each with its first sealed block.
const UNJUDGED: Table<(u64, [u8; 32]), (Sighting, Height)> = Table::state("deposits/unjudged");
/// The same by [`Subject`] and digest.
const SUBJECTS: Table<(Subject, [u8; 32]), Subject> = Table::state("deposits/unjudged-subjects");

/// The bytes of an account or of a txid. Only answers about those two wait for a sighting.
pub(crate) type Subject = [u8; 32];

pub(crate) fn subjects(sighting: &Sighting) -> [Subject; 2] {
    [sighting.account.0, *sighting.outpoint.txid.as_ref()]
}

pub(crate) struct Sightings {
    store: SharedStore,
}

impl Sightings {
    pub(crate) fn new(store: SharedStore) -> Self {
        Self { store }
    }

    /// The first sealed block that holds a true `sighting`.
    pub(crate) fn sealed_in(&self, sighting: &Sighting) -> Option<Height> {
        TRUE.get(&*self.store, &sighting.digest().0)
    }

    pub(crate) fn add_true(&self, sighting: &Sighting, block: Height) {
        if self.sealed_in(sighting).is_none_or(|first| block < first) {
            TRUE.put(&*self.store, &sighting.digest().0, &block);
        }
    }

    pub(crate) fn add_block(&self, block: Height, named: BasaltHeight) {
        NAMED.put(&*self.store, &(named.0.into(), block), &(named, block));
    }

    pub(crate) fn blocks_naming(&self, height: BasaltHeight) -> impl Iterator<Item = Height> {
        let from = move |block| {
            let (named, block) = NAMED.scan(&*self.store, &(height.0.into(), block), 1).pop()?;
            (named == height).then_some(block)
        };
        std::iter::successors(from(Height::ZERO), move |block| from(block.next()))
    }

    pub(crate) fn add_unjudged(&self, sighting: &Sighting, block: Height) {
        let (store, key) = (&*self.store, (sighting.height.0.into(), sighting.digest().0));
        if UNJUDGED.get(store, &key).is_none_or(|(_, first)| block < first) {
            UNJUDGED.put(store, &key, &(*sighting, block));
            subjects(sighting).iter().for_each(|subject| SUBJECTS.put(store, &(*subject, key.1), subject));
        }
    }

    pub(crate) fn remove_unjudged(&self, sighting: &Sighting) {
        let (store, digest) = (&*self.store, sighting.digest().0);
        UNJUDGED.remove(store, &(sighting.height.0.into(), digest));
        subjects(sighting).into_iter().for_each(|subject| SUBJECTS.remove(store, &(subject, digest)));
    }

    pub(crate) fn has_unjudged(&self, subject: Subject) -> bool {
        SUBJECTS.scan(&*self.store, &(subject, [0; 32]), 1) == [subject]
    }

    /// Up to `limit` of those at the greatest height that has any and is not above `highest`.
    pub(crate) fn unjudged(&self, highest: BasaltHeight, limit: usize) -> Vec<(Sighting, Height)> {
        let Some((last, _)) = UNJUDGED.floor(&*self.store, &(highest.0.into(), [u8::MAX; 32])) else {
            return Vec::new();
        };
        let mut rows = UNJUDGED.scan(&*self.store, &(last.height.0.into(), [0; 32]), limit);
        rows.retain(|(it, _)| it.height == last.height);
        rows
    }
}
