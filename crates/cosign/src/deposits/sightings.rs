//! The payments that this node tells its peers of, because neither chain says whose they are.
//!
//! A forward or a reclaim names the account. A payment that still lies at its address, or was stolen from it, is known only to the nodes
//! that watched the address when it was mined. Each such payment has one place in a list, and moves to the end whenever it changes.

use std::cell::Cell;

use bitcoin::hashes::Hash;
use bitcoin::key::XOnlyPublicKey;
use bitcoin::{OutPoint, ScriptBuf, TapNodeHash, TxOut};
use borsh::{BorshDeserialize, BorshSerialize};
use ledger::books::coins::Address;
use primitives::{BasaltHeight, Epoch, Key, SECP};
use store::{SharedStore, Table};
use vault::{DepositAddresses, Vault};

use super::announcement::Announcement;
use super::records::{OutputKey, output_key};

/// By place. A read returns only the value, so it repeats the key.
const LIST: Table<u64, (u64, Announcement)> = Table::new("deposits/sightings");
const PLACES: Table<OutputKey, u64> = Table::new("deposits/sighting-places");
/// By epoch. A payment can outlast its set's vault by years.
const TREES: Table<u64, Tree> = Table::new("deposits/trees");

/// What a node says of a payment to a deposit address. The receiver can check all of it on Basalt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sighting {
    /// The payment.
    pub announcement: Announcement,
    /// That of its set, so that the receiver need not derive the vault.
    pub tree: Tree,
    /// The heights at which it was paid and spent, if it is spent.
    pub spent: Option<(BasaltHeight, BasaltHeight)>,
}

/// All that a deposit address takes from its vault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tree {
    /// The key of the key path.
    pub internal_key: Key,
    /// The root of the script tree.
    pub merkle_root: [u8; 32],
}

impl From<&Vault> for Tree {
    fn from(vault: &Vault) -> Self {
        Self { internal_key: vault.internal_key(), merkle_root: vault.merkle_root() }
    }
}

impl Tree {
    pub(crate) fn address(&self) -> Option<Address> {
        let key = XOnlyPublicKey::from_slice(&self.internal_key.0).ok()?;
        Address::of(&ScriptBuf::new_p2tr(&SECP, key, Some(TapNodeHash::from_byte_array(self.merkle_root))))
    }
}

impl Sighting {
    pub(super) fn outpoint(&self) -> OutPoint {
        self.announcement.deposit.outpoint
    }

    pub(super) fn describes(&self, output: &TxOut) -> bool {
        let (Tree { internal_key, merkle_root }, deposit) = (self.tree, self.announcement.deposit);
        DepositAddresses::new(internal_key, merkle_root)
            .is_some_and(|all| all.of(deposit.terms()).output(deposit.amount) == *output)
    }
}

pub(crate) struct Sightings {
    store: SharedStore,
    /// The place after the last.
    end: u64,
    /// How many places are taken.
    len: Cell<u64>,
}

impl Sightings {
    pub(super) fn open(store: SharedStore) -> Self {
        const PAGE: usize = 4_096;
        let (mut end, mut len) = (0, 0);
        while let page @ [.., (last, _)] = &LIST.scan(&*store, &end, PAGE)[..] {
            (end, len) = (last + 1, len + page.len() as u64);
        }
        Self { store, end, len: len.into() }
    }

    pub(super) fn add(&mut self, announcement: Announcement) {
        let outpoint = announcement.deposit.outpoint;
        self.remove(outpoint);
        LIST.put(&*self.store, &self.end, &(self.end, announcement));
        PLACES.put(&*self.store, &output_key(outpoint), &self.end);
        self.end += 1;
        self.len.set(self.len() + 1);
    }

    pub(super) fn place_of(&self, outpoint: OutPoint) -> Option<u64> {
        PLACES.get(&*self.store, &output_key(outpoint))
    }

    pub(super) fn remove(&self, outpoint: OutPoint) {
        if let Some(place) = self.place_of(outpoint) {
            LIST.remove(&*self.store, &place);
            PLACES.remove(&*self.store, &output_key(outpoint));
            self.len.set(self.len().saturating_sub(1));
        }
    }

    /// Up to `limit` payments from the place `from` on, and the place after them.
    pub(super) fn read(&self, from: u64, limit: usize) -> (Vec<Announcement>, u64) {
        let rows = if from < self.end { LIST.scan(&*self.store, &from, limit) } else { Vec::new() };
        let next = rows.last().filter(|_| rows.len() == limit).map_or(self.end, |(last, _)| last + 1);
        (rows.into_iter().map(|(_, announcement)| announcement).collect(), next)
    }

    pub(crate) fn len(&self) -> u64 {
        self.len.get()
    }

    pub(crate) fn end(&self) -> u64 {
        self.end
    }

    pub(crate) fn add_tree(&self, epoch: Epoch, tree: Tree) {
        if self.tree(epoch) != Some(tree) {
            TREES.put(&*self.store, &epoch.0.into(), &tree);
        }
    }

    pub(super) fn tree(&self, epoch: Epoch) -> Option<Tree> {
        TREES.get(&*self.store, &epoch.0.into())
    }
}
