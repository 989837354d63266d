//! The seals that a node has accepted, and the signer sets that took office in them. Even a node that prunes keeps the latter.
//!
//! Seals are ordered by the epoch in office after them, and only then by number. With honest devices the numbers alone give that order.

use std::collections::BTreeSet;
use std::sync::Arc;

use primitives::{Epoch, Height, SealNumber};
use store::{Sieve, Store, Table};
use vault::SignerSet;

use crate::types::{Conflict, Office, OfficeSummary, Seal, SealsHeld, Statement};

/// The epoch in office after a seal, and its number.
pub(crate) type SealKey = (Epoch, SealNumber);

const SEALS: Table<SealKey, Seal> = Table::history("chain/seals");
const SEAL_AT_HEIGHT: Table<Height, SealKey> = Table::index("chain/seal-at-height");
pub(super) const OFFICES: Table<Epoch, Office> = Table::state("chain/offices");
/// The last seating of each set that a twin has replaced.
const LOST_TWINS: Table<Epoch, Seal> = Table::state("chain/lost-twins");
const CONFLICT: Table<(), Conflict> = Table::state("chain/conflict");

/// The part of the log that is in memory. Older seals are read from the store.
#[derive(Clone)]
pub(crate) struct SealLog {
    last: Option<Seal>,
    /// By ascending epoch, beginning with the set of genesis.
    offices: Arc<Vec<Office>>,
    summary: OfficeSummary,
    conflict: Option<Conflict>,
}

impl SealLog {
    pub(crate) fn load(store: &dyn Store, first_office: Office) -> Self {
        let later_offices = OFFICES.scan(store, &Epoch::ZERO, usize::MAX);
        let offices = Vec::from_iter(std::iter::once(first_office).chain(later_offices));
        Self {
            last: SEALS.floor(store, &(Epoch(u32::MAX), SealNumber::MAX)),
            summary: OfficeSummary::of(offices.iter().map(Office::epoch)),
            offices: offices.into(),
            conflict: CONFLICT.get(store, &()),
        }
    }

    pub(crate) fn last(&self) -> Option<&Seal> {
        self.last.as_ref()
    }

    pub(crate) fn office(&self) -> &Office {
        self.offices.last().expect("the log begins with the set of genesis")
    }

    pub(crate) fn offices(&self) -> &[Office] {
        &self.offices
    }

    pub(crate) fn office_of(&self, epoch: Epoch) -> Option<&Office> {
        self.offices.get(self.offices.binary_search_by_key(&epoch, Office::epoch).ok()?)
    }

    pub(crate) fn summary(&self) -> OfficeSummary {
        self.summary
    }

    pub(crate) fn conflict(&self) -> Option<&Conflict> {
        self.conflict.as_ref()
    }

    pub(crate) fn get(store: &dyn Store, key: SealKey) -> Option<Seal> {
        SEALS.get(store, &key)
    }

    /// Among the seals of blocks up to `height`, those that a peer lacks: the changes of office, and the newest.
    ///
    /// A set that a later seal went round comes only after that seal, since the peer would otherwise have it in office and refuse the seal.
    /// It comes in the same batch, since the peer halts for as long as it lacks a set that the baton has named.
    pub(crate) fn needed(&self, store: &dyn Store, held: &SealsHeld, height: Height) -> Vec<SealKey> {
        let before = |office: &&Office| self.office_of(office.succeeds?);
        let line = BTreeSet::from_iter(std::iter::successors(Some(self.office()), before).map(Office::epoch));
        let is_next = |&key: &SealKey| key > (held.office, held.number) && line.contains(&key.0);
        let skipped = BTreeSet::from_iter(&held.skipped);

        let changes = self.offices.iter().filter(|office| office.block.height <= height);
        let changes = changes.map(|office| (office.epoch(), office.seal));
        let last = self.last().filter(|seal| seal.block().height <= height).map(key_of);
        let newest = SEAL_AT_HEIGHT.floor(store, &height).into_iter().chain(last);
        let lacked = changes.clone().filter(|key| is_next(key) || skipped.contains(&key.0));
        let lacked = BTreeSet::from_iter(lacked.chain(newest.filter(is_next)));

        let reached = lacked.last().map_or(held.office, |key| key.0);
        let gone_round =
            changes.filter(|key| held.office < key.0 && key.0 < reached && !line.contains(&key.0));
        lacked.into_iter().chain(gone_round).collect()
    }

    /// Records a valid seal. `incoming` is the set that takes office in it, if one does.
    pub(crate) fn insert(&mut self, store: &dyn Store, seal: Seal, incoming: Option<SignerSet>) {
        let Statement { block, office: epoch, .. } = seal.statement;
        if let Some(signers) = incoming {
            let office = Office::seated_by(&seal.statement, signers);
            OFFICES.put(store, &epoch, &office);
            let place = self.offices.partition_point(|it| it.epoch() < epoch);
            Arc::make_mut(&mut self.offices).insert(place, office);
            self.summary = OfficeSummary::of(self.offices.iter().map(Office::epoch));
        }
        SEALS.put(store, &key_of(&seal), &seal);
        if epoch == self.office().epoch() {
            SEAL_AT_HEIGHT.put(store, &block.height, &key_of(&seal));
            self.last = Some(seal);
        }
    }

    /// Puts `office`, with its valid `seal`, in place of the one that a twin has seated.
    pub(crate) fn reseat(&mut self, store: &dyn Store, office: Office, seal: Seal) {
        let epoch = office.epoch();
        if let Some(lost) = self.office_of(epoch).and_then(|own| Self::get(store, (epoch, own.seal))) {
            LOST_TWINS.put(store, &epoch, &lost);
        }
        OFFICES.put(store, &epoch, &office);
        let own = Arc::make_mut(&mut self.offices).iter_mut().find(|it| it.epoch() == epoch);
        // A peer that replays the blocks must not be given the twin that has lost.
        if let Some(lost) = own.map(|own| std::mem::replace(own, office))
            && SEAL_AT_HEIGHT.get(store, &lost.block.height) == Some((epoch, lost.seal))
        {
            SEAL_AT_HEIGHT.remove(store, &lost.block.height);
        }
        if self.last().is_some_and(|last| key_of(last) < key_of(&seal)) {
            self.insert(store, seal, None);
        } else {
            Self::put_old(store, &seal);
        }
    }

    pub(crate) fn lost_twin(store: &dyn Store, epoch: Epoch) -> Option<Seal> {
        LOST_TWINS.get(store, &epoch)
    }

    /// Records the valid seating of an office that it has already.
    pub(crate) fn restore(&mut self, store: &dyn Store, seal: Seal) {
        if self.last.is_none() {
            self.insert(store, seal, None);
        } else {
            Self::put_old(store, &seal);
        }
    }

    /// The same for one that is older than the last seal.
    pub(crate) fn put_old(store: &dyn Store, seal: &Seal) {
        SEALS.put(store, &key_of(seal), seal);
    }

    /// Adds the seals of the blocks below `height` to `sieve`, but for the seatings and the last.
    pub(crate) fn give_up(&self, height: Height, sieve: &mut Sieve) {
        let height = height.min(self.last().map_or(Height::ZERO, |seal| seal.block().height));
        sieve.by_value(&SEALS, move |seal| {
            seal.block().height < height && seal.statement.incoming().is_none()
        });
        sieve.below(&SEAL_AT_HEIGHT, &height);
    }

    pub(crate) fn record_conflict(&mut self, store: &dyn Store, conflict: Conflict) {
        CONFLICT.put(store, &(), &conflict);
        self.conflict = Some(conflict);
    }
}

fn key_of(seal: &Seal) -> SealKey {
    (seal.statement.office, seal.number())
}
