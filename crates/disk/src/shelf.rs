//! The store's [`Shelf`]: one file for each value, among the segments.

use std::io::{ErrorKind, Read};
use std::sync::{Mutex, PoisonError};

use primitives::Digest;
use store::{Shelf, StoreError};

use super::folder::{Failure, Folder, disk};

pub(super) const EXTENSION: &str = ".chunk";

/// Every value is written under this name first, so a crash leaves one stray file at most.
const UNFINISHED: &str = "chunk.new";

pub(super) struct DiskShelf {
    folder: Folder,
    failure: Failure,
    turn: Mutex<()>,
}

impl DiskShelf {
    pub(super) fn new(folder: Folder, failure: Failure) -> Self {
        Self { folder, failure, turn: Mutex::default() }
    }

    /// Returns once no write is under way. None begins after the store has failed or closed.
    pub(super) fn wait_until_idle(&self) {
        drop(self.turn.lock());
    }

    fn change(&self, change: impl FnOnce() -> std::io::Result<()>) -> Result<(), StoreError> {
        let _turn = self.turn.lock().unwrap_or_else(PoisonError::into_inner);
        self.failure.check()?;
        change().map_err(disk)
    }
}

fn file_name(name: Digest) -> String {
    format!("{name}{EXTENSION}")
}

impl Shelf for DiskShelf {
    fn get(&self, name: Digest) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        let read = self.folder.existing(&file_name(name)).and_then(|mut file| file.read_to_end(&mut bytes));
        // No rule reads a snapshot and peers have it too, so this does not stop the store.
        if let Some(error) = read.as_ref().err().filter(|it| it.kind() != ErrorKind::NotFound) {
            tracing::warn!(%error, %name, "cannot read a snapshot's file; check the disk");
        }
        read.ok().map(|_| bytes)
    }

    fn put(&self, name: Digest, bytes: &[u8]) -> Result<(), StoreError> {
        self.change(|| self.folder.add(&file_name(name), UNFINISHED, bytes))
    }

    fn names(&self) -> Vec<Digest> {
        let files = self.folder.names().unwrap_or_default();
        files.iter().filter_map(|file| file.strip_suffix(EXTENSION)?.parse().ok()).collect()
    }

    fn remove(&self, name: Digest) {
        _ = self.change(|| self.folder.remove(&file_name(name)));
    }
}
