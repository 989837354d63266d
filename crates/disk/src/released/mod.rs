//! The files of release 0.1.0, a redb tree and a log, and their conversion to segments.

mod log;
mod pages;
mod tree;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use store::StoreError;
use tracing::info;

use self::tree::Tree;
pub use self::tree::is_in_database;
use super::live::DiskStore;
use super::page::Page;
use super::rows::Entry;
use super::walk::{Row, Span, Walk};
use super::writes::Run;

/// What the release's two version files say.
pub(super) const RELEASED_FILES: u32 = 4;

/// The key under which the tree stores the generation of the log that follows it. It is in no table.
const GENERATION: &[u8] = b"";

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// A store of release 0.1.0, which that release can still open afterwards.
pub struct ReleasedStore {
    tree: Tree,
    /// Every table, with the writes that only the log has.
    logged: BTreeMap<String, Run>,
}

impl ReleasedStore {
    /// Opens the store in `directory`, and checks all of it.
    pub fn open(directory: &Path) -> Result<Self, StoreError> {
        let tree = Tree::open(&directory.join("tree.redb"))?;
        let generation = tree.get(GENERATION)?.and_then(|bytes| borsh::from_slice(&bytes).ok());
        let mut logged = BTreeMap::<_, Page>::new();
        for (key, value) in log::replay(&directory.join("log"), generation.unwrap_or_default())? {
            let (table, key) = split(&key)?;
            logged.entry(table.to_owned()).or_default().push((key, value.as_deref()));
        }
        let mut from = [GENERATION, &[0]].concat();
        while let Some(key) = tree.key_from(&from)? {
            let (table, _) = split(&key)?;
            logged.entry(table.to_owned()).or_default();
            from = [table.as_bytes(), &[1]].concat();
        }
        Ok(Self { logged: logged.into_iter().map(|(table, page)| (table, page.into())).collect(), tree })
    }

    /// Every key and value of one table.
    pub fn table(&self, table: &str) -> Result<Vec<Entry>, StoreError> {
        let owned = |row: Row| (row.key().to_vec(), row.entry().1.unwrap_or_default().to_vec());
        self.rows(table).map(|row| row.map(owned)).collect()
    }

    /// Copies every row to a new store in `directory`, durably.
    pub(super) fn copy_to(&self, directory: &Path) -> Result<(), StoreError> {
        let (total, done, shown) = (self.tree.len()?.max(1), Cell::new(0), Cell::new(Instant::now()));
        let count = |_: &Result<Row, StoreError>| {
            done.set(total.min(done.get() + 1));
            if shown.get().elapsed() > PROGRESS_INTERVAL {
                shown.set(Instant::now());
                info!(percent = 100 * done.get() / total, "converting the store");
            }
        };
        let tables =
            self.logged.keys().map(|table| (&**table, Box::new(self.rows(table).inspect(count)) as Walk));
        DiskStore::open(directory)?.archive.import(Box::new(tables))
    }

    fn rows(&self, table: &str) -> Walk<'_> {
        let (stored, logged) =
            (self.tree.walk_up(&[table.as_bytes(), &[0]].concat()), self.logged.get(table));
        let rows = Span::ALL.newest([stored].into_iter().chain(logged.map(|run| run.walk(Span::ALL))));
        Box::new(rows.filter(|row| !matches!(row, Ok(row) if row.entry().1.is_none())))
    }
}

/// All tables share one order there, under keys of the form `table, 0, key`.
fn split(full_key: &[u8]) -> Result<(&str, &[u8]), StoreError> {
    let mut parts = full_key.splitn(2, |&byte| byte == 0);
    let table = parts.next().and_then(|name| str::from_utf8(name).ok());
    table.zip(parts.next()).ok_or_else(|| StoreError::Unreadable("a key names no table".into()))
}
