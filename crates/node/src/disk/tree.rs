//! One redb table that refuses to give a wrong answer.
//!
//! redb checks its own checksums only in a repair, which reads the whole file. On an ordinary read it returns
//! whatever is there, or panics. So each entry carries a checksum, and every call is guarded.

use std::io;
use std::ops::Bound;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;

use redb::{AccessGuard, Database, ReadOnlyTable, ReadableDatabase, TableDefinition};
use store::StoreError;

use super::Writes;

const TABLE: TableDefinition<&[u8], &[u8]> = TableDefinition::new("entries");

/// redb's default is a gibibyte. The operating system's cache serves as well, and is shared.
const CACHE_BYTES: usize = 2 << 20;

pub(super) type Entry = (Vec<u8>, Vec<u8>);
type Found<'a> = redb::Result<(AccessGuard<'a, &'static [u8]>, AccessGuard<'a, &'static [u8]>)>;

pub(super) struct Tree {
    /// The table as of the last commit. It comes first so that it is dropped first.
    view: Option<ReadOnlyTable<&'static [u8], &'static [u8]>>,
    database: Option<Database>,
}

impl Tree {
    pub(super) fn open(path: &Path) -> Result<Self, StoreError> {
        let database = guarded(|| Ok(Database::builder().set_cache_size(CACHE_BYTES).create(path)?))?;
        let mut tree = Self { view: None, database: Some(database) };
        // This makes the table if there is none, and keeps the next opening quick however this run ends.
        tree.commit(&Writes::new())?;
        Ok(tree)
    }

    pub(super) fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        match self.at_or_after(key, 1)?.pop() {
            Some((found, value)) if found == key => Ok(Some(value)),
            _ => Ok(None),
        }
    }

    /// Up to `limit` entries from `key` upwards.
    ///
    /// A damaged key can misdirect the search, which then ends right beside it or on the wrong side of `key`. So
    /// unless the search hits `key` itself, both neighbours of the gap are checked.
    pub(super) fn at_or_after(&self, key: &[u8], limit: usize) -> Result<Vec<Entry>, StoreError> {
        guarded(|| {
            let entries = self.range(Bound::Included(key), Bound::Unbounded)?.take(limit).map(check);
            let entries = entries.collect::<Result<Vec<_>, _>>()?;
            let first = entries.first().map(|(first, _)| first.as_slice());
            if first != Some(key) {
                let before = self.range(Bound::Unbounded, Bound::Excluded(key))?.next_back().map(check);
                let before = before.transpose()?;
                in_order(first.is_none_or(|first| first > key) && before.is_none_or(|(it, _)| *it < *key))?;
            }
            in_order(entries.is_sorted_by(|(a, _), (b, _)| a < b))?;
            Ok(entries)
        })
    }

    /// The last entry below `key`.
    pub(super) fn before(&self, key: &[u8]) -> Result<Option<Entry>, StoreError> {
        self.at_or_after(key, 1)?;
        guarded(|| self.range(Bound::Unbounded, Bound::Excluded(key))?.next_back().map(check).transpose())
    }

    /// Makes all of `writes` durable, or none.
    pub(super) fn commit(&mut self, writes: &Writes) -> Result<(), StoreError> {
        self.view = None;
        let database = self.database.as_ref();
        self.view = guarded(|| {
            let database = database.ok_or(redb::Error::DatabaseClosed)?;
            let mut transaction = database.begin_write()?;
            // Without this, opening after a crash reads the whole file.
            transaction.set_quick_repair(true);
            let mut table = transaction.open_table(TABLE)?;
            for (key, value) in writes {
                match value {
                    Some(value) => table.insert(&**key, &*[value, &checksum(key, value)[..]].concat())?,
                    None => table.remove(&**key)?,
                };
            }
            drop(table);
            transaction.commit()?;
            Ok(Some(database.begin_read()?.open_table(TABLE)?))
        })?;
        Ok(())
    }

    fn range(
        &self,
        from: Bound<&[u8]>,
        to: Bound<&[u8]>,
    ) -> Result<impl DoubleEndedIterator<Item = Found<'static>>, redb::Error> {
        Ok(self.view.as_ref().ok_or(redb::Error::DatabaseClosed)?.range::<&[u8]>((from, to))?)
    }
}

/// redb commits once more as it closes, and on a damaged file that can panic too.
impl Drop for Tree {
    fn drop(&mut self) {
        let handles = (self.view.take(), self.database.take());
        drop(catch_unwind(AssertUnwindSafe(|| drop(handles))));
    }
}

fn checksum(key: &[u8], value: &[u8]) -> [u8; 4] {
    let mut crc = crc32fast::Hasher::new();
    [&(key.len() as u64).to_le_bytes(), key, value].into_iter().for_each(|part| crc.update(part));
    crc.finalize().to_le_bytes()
}

fn check(found: Found<'_>) -> Result<Entry, redb::Error> {
    let (key, stored) = found?;
    match stored.value().split_last_chunk() {
        Some((value, sum)) if *sum == checksum(key.value(), value) => Ok((key.value().into(), value.into())),
        _ => Err(redb::Error::Corrupted("an entry does not match its checksum".into())),
    }
}

fn in_order(holds: bool) -> Result<(), redb::Error> {
    holds.then_some(()).ok_or_else(|| redb::Error::Corrupted("its keys are out of order".into()))
}

/// Sorts redb's errors and panics by what the operator must do.
fn guarded<T>(call: impl FnOnce() -> Result<T, redb::Error>) -> Result<T, StoreError> {
    use io::ErrorKind::{InvalidData, InvalidInput, UnexpectedEof};
    use redb::Error::{DatabaseAlreadyOpen, DatabaseClosed, Io, PreviousIo, ValueTooLarge};

    let Ok(result) = catch_unwind(AssertUnwindSafe(call)) else {
        return Err(StoreError::Corrupt("the database could not make sense of a page".into()));
    };
    result.map_err(|error| match &error {
        Io(cause) if matches!(cause.kind(), InvalidData | InvalidInput | UnexpectedEof) => {
            StoreError::Corrupt(error.to_string())
        }
        Io(_) | PreviousIo | DatabaseClosed | DatabaseAlreadyOpen | ValueTooLarge(_) => {
            StoreError::Disk(error.to_string())
        }
        _ => StoreError::Corrupt(error.to_string()),
    })
}
