//! One redb table, with its failures sorted by what the operator must do.

use std::cell::Cell;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;

use redb::{AccessGuard, Database, ReadOnlyTable, ReadableDatabase, TableDefinition, TableError};
use store::StoreError;

use super::pages::CheckedFile;

const TABLE: TableDefinition<&[u8], &[u8]> = TableDefinition::new("entries");

/// redb's default is a gibibyte. The operating system's cache serves as well, and is shared.
const CACHE_BYTES: usize = 2 << 20;

pub(super) type Entry = (Vec<u8>, Vec<u8>);
/// New values by key, with `None` for a removal. A clone shares all its memory.
pub(super) type Writes = imbl::OrdMap<Shared, Option<Shared>>;
pub(super) type Shared = Arc<[u8]>;
type View = ReadOnlyTable<&'static [u8], &'static [u8]>;
type Bytes<'a> = AccessGuard<'a, &'static [u8]>;

pub(super) struct Tree {
    /// It comes first so that it is dropped first.
    pub(super) committed: Committed,
    database: Database,
}

/// The table as one commit left it, if there has been one. Its pages are not used again until every clone is dropped.
#[derive(Clone, Default)]
pub(super) struct Committed(Option<Arc<View>>);

impl Committed {
    pub(super) fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.read(|view| Ok(view.get(key)?.map(|value| value.value().into())))
    }

    /// Up to `limit` entries in `from..end`.
    pub(super) fn scan(&self, from: &[u8], end: &[u8], limit: usize) -> Result<Vec<Entry>, StoreError> {
        self.read(|view| view.range(from..end)?.take(limit).map(|found| found.map(owned)).collect())
    }

    /// The last entry below `key`.
    pub(super) fn before(&self, key: &[u8]) -> Result<Option<Entry>, StoreError> {
        self.read(|view| Ok(view.range(..key)?.next_back().transpose()?.map(owned)))
    }

    fn read<T: Default>(&self, read: impl FnOnce(&View) -> redb::Result<T>) -> Result<T, StoreError> {
        self.0.as_ref().map_or(Ok(T::default()), |view| guarded(|| Ok(read(view)?)))
    }
}

impl Tree {
    pub(super) fn open(path: &Path) -> Result<Self, StoreError> {
        let open =
            || Database::builder().set_cache_size(CACHE_BYTES).create_with_backend(CheckedFile::open(path)?);
        guarded(|| {
            let mut database = open()?;
            // Each page of a copy that was made while the node ran is sound, but they are of different commits. Only redb's own
            // checksums, which tie each page to its parent, show that. It reads the whole tree for them.
            database.check_integrity()?;
            let view = match database.begin_read()?.open_table(TABLE) {
                Err(TableError::TableDoesNotExist(_)) => None,
                view => Some(Arc::new(view?)),
            };
            Ok(Self { committed: Committed(view), database })
        })
    }

    /// Makes all of `writes` durable, or none.
    pub(super) fn commit(&mut self, writes: &Writes) -> Result<(), StoreError> {
        // An open view would keep the pages that this commit frees from being used again.
        self.committed = Committed::default();
        self.committed = guarded(|| {
            let mut transaction = self.database.begin_write()?;
            // Without this, opening after a crash would read the pages of an unfinished commit too.
            transaction.set_quick_repair(true);
            let mut table = transaction.open_table(TABLE)?;
            for (key, value) in writes {
                match value {
                    Some(value) => table.insert(&**key, &**value)?,
                    None => table.remove(&**key)?,
                };
            }
            drop(table);
            transaction.commit()?;
            Ok(Committed(Some(Arc::new(self.database.begin_read()?.open_table(TABLE)?))))
        })?;
        Ok(())
    }
}

fn owned((key, value): (Bytes<'_>, Bytes<'_>)) -> Entry {
    (key.value().into(), value.value().into())
}

thread_local! {
    static IS_GUARDED: Cell<bool> = const { Cell::new(false) };
}

/// Whether a panic on this thread would be the database's way of reporting a damaged file, from which the node recovers.
pub fn is_in_database() -> bool {
    IS_GUARDED.get()
}

/// redb panics on some files that it cannot make sense of, such as one that was cut short.
fn guarded<T>(call: impl FnOnce() -> Result<T, redb::Error>) -> Result<T, StoreError> {
    use io::ErrorKind::{InvalidData, UnexpectedEof};
    use redb::Error::{Corrupted, Io, PreviousIo, ValueTooLarge};

    let was_guarded = IS_GUARDED.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(call));
    IS_GUARDED.set(was_guarded);
    let Ok(result) = outcome else {
        return Err(StoreError::Corrupt("the database could not make sense of its file".into()));
    };
    result.map_err(|error| match error {
        Io(cause) if matches!(cause.kind(), InvalidData | UnexpectedEof) => {
            StoreError::Corrupt(cause.to_string())
        }
        Io(cause) => StoreError::Disk(cause.to_string()),
        PreviousIo | ValueTooLarge(_) => StoreError::Disk(error.to_string()),
        Corrupted(_) => StoreError::Corrupt(error.to_string()),
        // One example is a file format that is older than this version of redb.
        _ => StoreError::Unreadable(error.to_string()),
    })
}
