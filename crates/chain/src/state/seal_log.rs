//! The seals that a node has accepted, and the signer sets that took office in them. All are kept for ever.

use std::collections::BTreeSet;

use primitives::{Height, SealNumber};
use store::{Store, Table};
use vault::SignerSet;

use crate::types::{Conflict, Office, Seal, Statement};

const SEALS: Table<SealNumber, Seal> = Table::new("chain/seals");
const SEAL_AT_HEIGHT: Table<Height, SealNumber> = Table::new("chain/seal-at-height");
const OFFICES: Table<SealNumber, Office> = Table::new("chain/offices");
const CONFLICT: Table<(), Conflict> = Table::new("chain/conflict");

/// The part of the log that is in memory. Older seals are read from the store.
pub(crate) struct SealLog {
    last: Option<Seal>,
    /// Oldest first, beginning with the set of genesis.
    offices: Vec<Office>,
    conflict: Option<Conflict>,
}

impl SealLog {
    pub(crate) fn load(store: &dyn Store, first_office: Office) -> Self {
        let later_offices = OFFICES.scan(store, &SealNumber::ZERO, usize::MAX);
        Self {
            last: SEALS.floor(store, &SealNumber::MAX),
            offices: std::iter::once(first_office).chain(later_offices).collect(),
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

    pub(crate) fn conflict(&self) -> Option<&Conflict> {
        self.conflict.as_ref()
    }

    pub(crate) fn get(store: &dyn Store, number: SealNumber) -> Option<Seal> {
        SEALS.get(store, &number)
    }

    /// Among the seals of blocks up to `height`, the numbers of the newest and of those in which the office changed.
    pub(crate) fn needed_up_to(&self, store: &dyn Store, height: Height) -> BTreeSet<SealNumber> {
        let changes = self.offices.iter().filter(|office| office.block.height <= height);
        changes.map(|office| office.seal).chain(SEAL_AT_HEIGHT.floor(store, &height)).collect()
    }

    /// Records a valid seal. `incoming` is the set that takes office in it, if one does.
    pub(crate) fn append(&mut self, store: &dyn Store, seal: Seal, incoming: Option<SignerSet>) {
        let Statement { number, block, basalt_height, .. } = seal.statement;
        if let Some(signers) = incoming {
            let office = Office { signers, basalt_height, seal: number, block };
            OFFICES.put(store, &number, &office);
            self.offices.push(office);
        }
        SEALS.put(store, &number, &seal);
        SEAL_AT_HEIGHT.put(store, &block.height, &number);
        self.last = Some(seal);
    }

    pub(crate) fn record_conflict(&mut self, store: &dyn Store, conflict: Conflict) {
        CONFLICT.put(store, &(), &conflict);
        self.conflict = Some(conflict);
    }
}
