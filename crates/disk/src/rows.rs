//! Reading the tables, from the newest writes and the layers under them.

use std::ops::Range;
use std::sync::Arc;

use store::{RUN_COUNT, RunEntry, SharedShelf, SharedStore, Store, StoreError};

use super::folder::Failure;
use super::layers::Layers;
use super::runs::Runs;
use super::walk::Span;
use super::writes::Writes;

/// A scan reports one in so many of the removed rows that it passes over.
const WASTE_SAMPLE: u64 = 256;

pub(super) type Entry = (Vec<u8>, Vec<u8>);

/// The tables at one moment. Any number of threads can read them while the store is written to.
#[derive(Clone)]
pub(super) struct Rows {
    pub(super) layers: Arc<Layers>,
    pub(super) overlay: Writes,
    pub(super) runs: Arc<Runs>,
    pub(super) failure: Failure,
    pub(super) shelf: SharedShelf,
}

impl Rows {
    fn entries(&self, table: &str, from: &[u8], shared: usize, is_upward: bool, limit: usize) -> Vec<Entry> {
        let span = Span { from, within: from.get(..shared).unwrap_or(from), is_upward, is_cached: true };
        let read = || {
            let mut rows = span.newest(self.layers.walks(table, span).chain(self.overlay.walks(table, span)));
            let (mut entries, mut removals) = (Vec::new(), 0_u64);
            while entries.len() < limit
                && let Some(row) = rows.next().transpose()?
            {
                let (key, value) = row.entry();
                removals += u64::from(value.is_none());
                match value {
                    Some(value) => entries.push((key.to_vec(), value.to_vec())),
                    None if removals.is_multiple_of(WASTE_SAMPLE) => {
                        self.layers.note_waste(table, key, WASTE_SAMPLE)?
                    }
                    None => {}
                }
            }
            Ok(entries)
        };
        self.failure.attempt(read).unwrap_or_default()
    }
}

impl Store for Rows {
    fn get(&self, table: &'static str, key: &[u8]) -> Option<Vec<u8>> {
        let read = || self.overlay.get(table, key).map_or_else(|| self.layers.get(table, key), Ok);
        self.failure.attempt(read).ok()?
    }

    fn scan(&self, table: &'static str, from: &[u8], limit: usize) -> Vec<Entry> {
        self.scan_group(table, from, 0, limit)
    }

    fn scan_group(&self, table: &'static str, from: &[u8], shared: usize, limit: usize) -> Vec<Entry> {
        self.entries(table, from, shared, true, limit)
    }

    fn visit_values(&self, table: &'static str, visit: &mut dyn FnMut(&[u8])) {
        let walks = self.layers.walks(table, Span::ALL).chain(self.overlay.walks(table, Span::ALL));
        let read = || {
            Span::ALL
                .newest(walks)
                .try_for_each(|row| row.map(|row| row.entry().1.into_iter().for_each(&mut *visit)))
        };
        _ = self.failure.attempt(read);
    }

    fn floor(&self, table: &'static str, key: &[u8]) -> Option<Entry> {
        self.entries(table, key, 0, false, 1).pop()
    }

    fn put(&self, table: &'static str, _: Vec<u8>, _: Option<Vec<u8>>) {
        self.fail(StoreError::Unreadable(format!("a snapshot of {table} was written to")));
    }

    fn run(&self, number: u64) -> Option<Vec<RunEntry>> {
        RUN_COUNT.get(self, &()).filter(|&count| number < count)?;
        self.failure.attempt(|| self.runs.read(number)).ok()
    }

    fn find_in_runs(&self, key: [u8; 16], runs: Range<u64>) -> Vec<[u8; 16]> {
        self.runs.find(key, runs)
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

    fn shelf(&self) -> SharedShelf {
        self.shelf.clone()
    }

    fn fail(&self, error: StoreError) {
        self.failure.latch(error);
    }

    fn health(&self) -> Result<(), StoreError> {
        self.failure.check()
    }
}
