//! The files of release 0.1.0, a redb tree and a log, and their conversion to segments.

mod log;
mod pages;
mod tree;

use std::path::Path;
use std::time::{Duration, Instant};

use store::StoreError;
use tracing::info;

use self::tree::Tree;
pub use self::tree::is_in_database;
use super::live::DiskStore;
use super::rows::Entry;
use super::walk::{Span, Walk, Writes, full_key};

/// What the release's two version files say.
pub(super) const RELEASED_FILES: u32 = 4;

/// The key under which the tree stores the generation of the log that follows it. It is in no table.
const GENERATION: &[u8] = b"";

const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// A store of release 0.1.0, which that release can still open afterwards.
pub struct ReleasedStore {
    tree: Tree,
    logged: Writes,
}

impl ReleasedStore {
    /// Opens the store in `directory`, and checks all of it.
    pub fn open(directory: &Path) -> Result<Self, StoreError> {
        let tree = Tree::open(&directory.join("tree.redb"))?;
        let generation = tree.get(GENERATION)?.and_then(|bytes| borsh::from_slice(&bytes).ok());
        Ok(Self { logged: log::replay(&directory.join("log"), generation.unwrap_or_default())?, tree })
    }

    /// Every key and value of one table.
    pub fn table(&self, table: &str) -> Result<Vec<Entry>, StoreError> {
        let from = full_key(table, &[]);
        let rows = self.rows(Span { from: &from, within: &from, is_upward: true });
        rows.map(|row| {
            row.map(|(key, value)| (key[from.len()..].to_vec(), value.unwrap_or_default().to_vec()))
        })
        .collect()
    }

    /// Copies every row to a new store in `directory`, durably.
    pub(super) fn copy_to(&self, directory: &Path) -> Result<(), StoreError> {
        let (total, mut shown) = (self.tree.len()? + self.logged.len() as u64, Instant::now());
        let rows = self.rows(Span::ALL).zip(0_u64..).map(|(row, done)| {
            if shown.elapsed() > PROGRESS_INTERVAL {
                shown = Instant::now();
                info!(percent = 100 * done / total.max(1), "converting the store");
            }
            row
        });
        DiskStore::open(directory)?.archive.import(Box::new(rows))
    }

    fn rows<'a>(&'a self, span: Span<'a>) -> Walk<'a> {
        let rows = span.newest([self.tree.walk_up(span), span.of(&self.logged)]);
        Box::new(
            rows.filter(|row| !matches!(row, Ok((key, value)) if value.is_none() || **key == *GENERATION)),
        )
    }
}
