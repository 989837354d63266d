//! The release's one redb table, with its failures sorted by what the operator must do.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::{io, iter};

use redb::{Database, ReadOnlyTable, ReadableDatabase, ReadableTableMetadata, TableDefinition, TableError};
use store::StoreError;

use super::pages::CheckedFile;
use crate::page::Page;
use crate::walk::{Row, Walk};

const TABLE: TableDefinition<&[u8], &[u8]> = TableDefinition::new("entries");

/// redb's default is a gibibyte. The operating system's cache serves as well, and is shared.
const CACHE_BYTES: usize = 2 << 20;

type View = ReadOnlyTable<&'static [u8], &'static [u8]>;

pub(super) struct Tree {
    /// The table, if there has been a commit. It comes first so that it is dropped first.
    view: Option<View>,
    _database: Database,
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
                view => Some(view?),
            };
            Ok(Self { view, _database: database })
        })
    }

    pub(super) fn len(&self) -> Result<u64, StoreError> {
        self.read(View::len)
    }

    pub(super) fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.read(|view| Ok(view.get(key)?.map(|value| value.value().into())))
    }

    /// The least key that is not below `from`.
    pub(super) fn key_from(&self, from: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        self.read(|view| Ok(view.range(from..)?.next().transpose()?.map(|(key, _)| key.value().into())))
    }

    /// The rows whose keys begin with `prefix`, without it.
    pub(super) fn walk_up(&self, prefix: &[u8]) -> Walk<'_> {
        let prefix = prefix.to_vec();
        let mut range = match self.read(|view| view.range(&prefix[..]..).map(Some)) {
            Ok(range) => range.into_iter().flatten(),
            Err(error) => return Box::new(iter::once(Err(error))),
        };
        let mut step = move || {
            Ok(range.next().transpose()?.and_then(|(key, value)| {
                let mut page = Page::default();
                page.push((key.value().strip_prefix(&prefix[..])?, Some(value.value())));
                Some(Row { page: page.into(), index: 0 })
            }))
        };
        Box::new(iter::from_fn(move || guarded(&mut step).transpose()))
    }

    fn read<T: Default>(&self, read: impl FnOnce(&View) -> redb::Result<T>) -> Result<T, StoreError> {
        self.view.as_ref().map_or(Ok(T::default()), |view| guarded(|| Ok(read(view)?)))
    }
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
        Io(cause) => crate::folder::failed_read("tree.redb", cause),
        PreviousIo | ValueTooLarge(_) => StoreError::Disk(error.to_string()),
        Corrupted(_) => StoreError::Corrupt(error.to_string()),
        // One example is a file format that is older than this version of redb.
        _ => StoreError::Unreadable(error.to_string()),
    })
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    /// In a copy that is made while the release runs, a page that was freed and used again can be from a later commit than its parent.
    #[test]
    fn a_sound_page_from_a_later_commit_is_refused_or_harmless() {
        let directory = tempfile::tempdir().unwrap();
        let [path, copy] = ["tree", "copy"].map(|name| directory.path().join(name));
        let database = Database::builder().create_with_backend(CheckedFile::open(&path).unwrap()).unwrap();
        let commit = |step: usize| {
            let mut transaction = database.begin_write().unwrap();
            transaction.set_quick_repair(true);
            let mut table = transaction.open_table(TABLE).unwrap();
            for key in (0..3000_u32).step_by(step) {
                table.insert(&key.to_be_bytes()[..], &[step as u8; 16][..]).unwrap();
            }
            drop(table);
            transaction.commit().unwrap();
            fs::read(&path).unwrap()
        };
        let read = |bytes: &[u8]| {
            fs::write(&copy, bytes).unwrap();
            let owned = |row: Row| (row.key().to_vec(), row.entry().1.map(Vec::from));
            Tree::open(&copy)?.walk_up(&[]).map(|row| row.map(owned)).collect::<Result<Vec<_>, _>>()
        };
        let [_, earlier, _, _, later] = [1, 130, 150, 170, 190].map(commit);
        let (expected, mut refused) = (read(&earlier).unwrap(), 0);
        // The file begins with the checksums of 1,024 pages, of which the first is the header.
        for page in 1..(earlier.len().min(later.len()) / 4096 - 1).min(1024) {
            let (bytes, sum) = ((page + 1) * 4096..(page + 2) * 4096, page * 4..(page + 1) * 4);
            if earlier[bytes.clone()] != later[bytes.clone()] {
                let mut mixed = earlier.clone();
                [bytes, sum].into_iter().for_each(|part| mixed[part.clone()].copy_from_slice(&later[part]));
                let outcome = read(&mixed).map(|rows| rows == expected);
                assert!(
                    matches!(outcome, Ok(true) | Err(StoreError::Corrupt(_))),
                    "page {page}: {outcome:?}"
                );
                refused += u32::from(outcome.is_err());
            }
        }
        assert!(refused > 0);
    }
}
