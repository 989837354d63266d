//! A list that only grows, and is too long for a table: *runs* of entries that never change.
//!
//! This file keeps them in ordinary rows, which suits any small store. A disk has files for them.

use crate::{Store, StoreError, Table, TableKey};

/// How many entries a run has. They take 768 KiB.
pub const RUN_ENTRIES: usize = 24_576;

/// A key, which must be part of a hash, and a value. Several entries may have one key.
pub type RunEntry = [[u8; 16]; 2];

/// How many runs there are. Since it is a row, a crash keeps or loses a run together with the rows that were written beside it.
pub const RUN_COUNT: Table<(), u64> = Table::state("store/run-count");

const RUNS: &str = "store/runs";
/// Each entry's value, under its key and its place in the list.
const BY_KEY: &str = "store/run-keys";

/// The entries that `bytes` hold, if they hold whole ones.
pub fn run_entries(bytes: &[u8]) -> Option<&[RunEntry]> {
    let (entries, _) = bytes.as_chunks().0.as_chunks();
    (size_of_val(entries) == bytes.len()).then_some(entries)
}

pub(crate) fn push(store: &(impl Store + ?Sized), run: &[RunEntry; RUN_ENTRIES]) {
    let number = count(store);
    for (place, [key, value]) in (number * RUN_ENTRIES as u64..).zip(run) {
        store.put(BY_KEY, (*key, place).to_key_bytes(), Some(value.to_vec()));
    }
    store.put(RUNS, number.to_key_bytes(), Some(run.as_flattened().as_flattened().to_vec()));
    store.put(RUN_COUNT.name(), Vec::new(), Some((number + 1).to_le_bytes().to_vec()));
}

fn count(store: &(impl Store + ?Sized)) -> u64 {
    let row = store.get(RUN_COUNT.name(), &[]);
    row.and_then(|bytes| or_fail(store, bytes.try_into().ok())).map_or(0, u64::from_le_bytes)
}

pub(crate) fn get(store: &(impl Store + ?Sized), number: u64) -> Option<Vec<RunEntry>> {
    or_fail(store, run_entries(&store.get(RUNS, &number.to_key_bytes())?).map(Vec::from))
}

pub(crate) fn find(
    store: &(impl Store + ?Sized),
    key: [u8; 16],
    runs: std::ops::Range<u64>,
) -> Vec<[u8; 16]> {
    let [mut from, end] = [runs.start, runs.end].map(|run| (key, run * RUN_ENTRIES as u64).to_key_bytes());
    let mut values = Vec::new();
    while let Some((place, value)) = store.scan(BY_KEY, &from, 1).pop().filter(|(place, _)| *place < end) {
        values.extend(or_fail(store, <[u8; 16]>::try_from(value).ok()));
        from = [place, vec![0]].concat();
    }
    values
}

fn or_fail<T>(store: &(impl Store + ?Sized), decoded: Option<T>) -> Option<T> {
    if decoded.is_none() {
        store.fail(StoreError::Unreadable("a row of the runs".into()));
    }
    decoded
}
