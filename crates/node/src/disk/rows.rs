//! Reading the tables, from the tree and the writes that it does not hold yet.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::{Arc, OnceLock};

use store::{SharedStore, Store, StoreError};

use super::tree::{Committed, Entry, Writes};

/// The tables at one moment. Any number of threads can read them while the store is written to.
#[derive(Clone)]
pub(super) struct Rows {
    pub(super) tree: Committed,
    pub(super) overlay: Writes,
    pub(super) failure: Failure,
}

/// The first failure of a store or of any of its snapshots. After it nothing touches the disk again.
#[derive(Clone, Default)]
pub(super) struct Failure(Arc<OnceLock<StoreError>>);

impl Failure {
    pub(super) fn attempt<T>(&self, action: impl FnOnce() -> Result<T, StoreError>) -> Result<T, StoreError> {
        self.0.get().cloned().map_or(Ok(()), Err)?;
        action().inspect_err(|error| self.latch(error.clone()))
    }

    pub(super) fn latch(&self, error: StoreError) {
        _ = self.0.set(error);
    }
}

/// All tables share one tree, under keys of the form `table, 0, key`. No table's name contains a zero byte, so each
/// table's keys stay together and in order.
pub(super) fn full_key(table: &str, key: &[u8]) -> Vec<u8> {
    [table.as_bytes(), &[0], key].concat()
}

fn strip_table(table: &str, (full_key, value): Entry) -> Option<Entry> {
    Some((full_key.strip_prefix(table.as_bytes())?.strip_prefix(&[0])?.to_vec(), value))
}

impl Rows {
    /// Up to `limit` entries in `from..end`.
    fn between(&self, from: &[u8], end: &[u8], limit: usize) -> Result<Vec<Entry>, StoreError> {
        let mut values = 0;
        let written = self.overlay.range::<_, [u8]>((Included(from), Excluded(end)));
        let written = Vec::from_iter(written.take_while(|(_, value)| {
            values += usize::from(value.is_some());
            values <= limit
        }));
        // Each removal may hide one stored entry, so that many more are read.
        let removals = written.iter().filter(|(_, value)| value.is_none()).count();
        let mut entries = BTreeMap::from_iter(self.tree.scan(from, end, limit.saturating_add(removals))?);
        for (full_key, value) in written {
            match value {
                Some(value) => entries.insert(full_key.to_vec(), value.to_vec()),
                None => entries.remove(&**full_key),
            };
        }
        Ok(entries.into_iter().take(limit).collect())
    }

    /// The last entry at or below `full_key`.
    fn at_or_below(&self, full_key: &[u8]) -> Result<Option<Entry>, StoreError> {
        let mut stored = self.tree.before(&[full_key, &[0]].concat())?;
        while let Some((at, _)) = stored.as_ref().filter(|(at, _)| self.overlay.get(&**at) == Some(&None)) {
            stored = self.tree.before(at)?;
        }
        let written = self.overlay.range::<_, [u8]>((Unbounded, Included(full_key)));
        Ok(match written.rev().find_map(|(at, value)| Some((at, value.as_ref()?))) {
            Some((at, value)) if stored.as_ref().is_none_or(|(other, _)| **other <= **at) => {
                Some((at.to_vec(), value.to_vec()))
            }
            _ => stored,
        })
    }
}

impl Store for Rows {
    fn get(&self, table: &'static str, key: &[u8]) -> Option<Vec<u8>> {
        let full_key = full_key(table, key);
        let read = || match self.overlay.get(&*full_key) {
            Some(value) => Ok(value.as_deref().map(Vec::from)),
            None => self.tree.get(&full_key),
        };
        self.failure.attempt(read).ok()?
    }

    fn scan(&self, table: &'static str, from: &[u8], limit: usize) -> Vec<Entry> {
        let end = [table.as_bytes(), &[1]].concat();
        let entries = self.failure.attempt(|| self.between(&full_key(table, from), &end, limit));
        entries.into_iter().flatten().filter_map(|entry| strip_table(table, entry)).collect()
    }

    fn floor(&self, table: &'static str, key: &[u8]) -> Option<Entry> {
        strip_table(table, self.failure.attempt(|| self.at_or_below(&full_key(table, key))).ok()??)
    }

    fn put(&self, table: &'static str, _: Vec<u8>, _: Option<Vec<u8>>) {
        self.fail(StoreError::Unreadable(format!("a snapshot of {table} was written to")));
    }

    fn sync(&self) -> Result<(), StoreError> {
        self.health()
    }

    fn write_out(&self) -> Result<(), StoreError> {
        self.health()
    }

    fn snapshot(&self) -> SharedStore {
        Arc::new(self.clone())
    }

    fn fail(&self, error: StoreError) {
        self.failure.latch(error);
    }

    fn health(&self) -> Result<(), StoreError> {
        self.failure.attempt(|| Ok(()))
    }
}
