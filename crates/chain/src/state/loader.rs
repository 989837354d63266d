//! Filling an empty store from a snapshot, so that a chain opens at its block. `cut.rs` wrote the parts.

use ::snapshot::{Commitment, Reader, SnapshotError};
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{BasaltHeight, Height, Key};
use store::{Store, Table, TableKey};
use vault::SignerSet;

use super::accounts::{ACCOUNTS, Account};
use super::advances::{REPAID, UNDONE};
use super::cut::part_of_rules;
use super::reference_list;
use super::seal_log::OFFICES;
use super::tables::{self, BEST, HEAD, Head, LOADING, RowKey, Rows};
use crate::types::{Genesis, Header, Office, Rules, Turnout, Watch, Withdrawal};

/// One attempt to load a snapshot. If it is cut short, no chain opens on the store until another attempt has finished.
pub struct Loader<'a> {
    store: &'a dyn Store,
    /// Its chunks are on the store's shelf.
    pub reader: Reader<'a>,
    commitment: Commitment,
}

impl<'a> Loader<'a> {
    /// `None` if `store` has this snapshot loaded, and has not gone on from it. It refuses a store that holds any other chain.
    pub fn begin(
        store: &'a dyn Store,
        reader: Reader<'a>,
        commitment: Commitment,
    ) -> Result<Option<Self>, SnapshotError> {
        let (head, loading) = (HEAD.get(store, &()), LOADING.get(store, &()));
        store.health()?;
        if head.as_ref().is_some_and(|head| head.sealed == commitment.block) {
            return Ok(None);
        }
        if head.is_some() || loading.is_some_and(|other| other != commitment) {
            return Err(SnapshotError::Unusable("the store is not empty".into()));
        }
        LOADING.put(store, &(), &commitment);
        Ok(Some(Self { store, reader, commitment }))
    }

    /// Hands `put` each row of a part. The writes go to the disk as they pile up, so memory stays bounded.
    pub fn rows<V: BorshDeserialize>(
        &mut self,
        part: &str,
        mut put: impl FnMut(&dyn Store, V),
    ) -> Result<(), SnapshotError> {
        let store = self.store;
        self.reader.rows(part, |row| {
            put(store, row);
            if store.has_backlog() {
                // The store latches a failure.
                _ = store.write_out();
            }
        })?;
        Ok(store.health()?)
    }

    /// Loads the chain's parts, which must be the last, and makes everything durable.
    pub fn finish(mut self, genesis: &Genesis) -> Result<(), SnapshotError> {
        self.check_rules()?;
        self.load_state()?;
        self.load_recent_blocks()?;
        let Self { store, reader, commitment: Commitment { block, .. } } = self;
        reader.finish()?;
        if BEST.get(store, &block.height).is_none_or(|header| header.id() != block) {
            return Err(SnapshotError::Unusable(format!("it does not stand at {block}")));
        }
        BEST.put(store, &Height::ZERO, &genesis.header());
        tables::HISTORY_AFTER.put(store, &(), &block.height);
        HEAD.put(store, &(), &Head { network: genesis.hash(), sealed: block, tip: block, preferred: None });
        LOADING.remove(store, &());
        Ok(store.sync()?)
    }

    /// The part of rules that this build does not know stays unread, which fails the load.
    fn check_rules(&mut self) -> Result<(), SnapshotError> {
        let mut known = (1..=Rules::NEWEST.version()).map(Rules::of_version).filter_map(part_of_rules);
        known.find(|part| self.reader.has(part)).map_or(Ok(()), |part| self.reader.value(&part))
    }

    fn load_state(&mut self) -> Result<(), SnapshotError> {
        self.table("accounts", &ACCOUNTS, |(key, _): &(Key, Account)| key.0)?;
        self.map("producers", &tables::PRODUCERS)?;
        self.map("tally", &tables::TALLY)?;
        self.map("counted", &tables::COUNTED)?;
        self.map("votes", &tables::VOTES)?;
        self.map("approvals", &tables::APPROVALS)?;
        self.map("device-changes", &tables::DEVICE_CHANGES)?;
        self.map("amenders", &tables::AMENDERS)?;
        self.map("amendments", &tables::AMENDMENTS)?;
        self.map("advances", &tables::ADVANCES)?;
        self.map("watched", &tables::WATCHED)?;
        self.map("spenders", &tables::SPENDERS)?;
        self.table("turnouts", &tables::TURNOUTS, |it: &Turnout| it.epoch.0.into())?;
        self.table("elections", &tables::ELECTIONS, |it: &SignerSet| it.epoch().0.into())?;
        self.table("last-credit", &tables::LAST_CREDIT, |_| ())?;
        if self.reader.has("mined") {
            self.table("mined", &tables::MINED, |_| ())?;
        }
        self.table("first-extended", &tables::FIRST_EXTENDED, |_| ())?;
        self.table(super::OFFICES_PART, &OFFICES, Office::epoch)?;
        self.keyed("undone-credits", UNDONE.name())?;
        self.keyed("repayments", REPAID.name())?;
        let (part, shelf) = (self.reader.unopened(reference_list::PART)?, self.store.shelf());
        reference_list::load(self.store, part, self.commitment.block.height, |chunk| chunk.read(&*shelf))
    }

    fn load_recent_blocks(&mut self) -> Result<(), SnapshotError> {
        self.table("headers", &BEST, |it: &Header| it.height)?;
        self.rows("withdrawals", |store, it: Withdrawal| {
            tables::WITHDRAWALS.put(store, &it.seq, &it);
            tables::REQUESTS.put(store, &it.request, &(it.height, Some(it.seq)));
        })?;
        self.rows("watches", |store, (height, buried, watches): (Height, BasaltHeight, Vec<Watch>)| {
            tables::WATCHES_AND_SIGHTINGS.put(store, &height, &height);
            tables::WATCHES.put(store, &height, &(buried, watches));
        })
    }

    /// Loads a part whose rows are the values of `table`.
    pub fn table<K: TableKey, V: BorshSerialize + BorshDeserialize>(
        &mut self,
        part: &str,
        table: &Table<K, V>,
        key: impl Fn(&V) -> K,
    ) -> Result<(), SnapshotError> {
        self.rows(part, |store, row: V| table.put(store, &key(&row), &row))
    }

    fn map<K, V>(&mut self, part: &str, table: &Rows<K, V>) -> Result<(), SnapshotError>
    where
        K: Copy + BorshSerialize + BorshDeserialize,
        V: BorshSerialize + BorshDeserialize,
    {
        self.table(part, table, |(key, _)| RowKey(Some(*key)))
    }

    /// Loads a part whose rows are the keys and the values of `table`.
    fn keyed(&mut self, part: &str, table: &'static str) -> Result<(), SnapshotError> {
        self.rows(part, |store, (key, value)| store.put(table, key, Some(value)))
    }
}
