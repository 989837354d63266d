//! The files that hold the runs, one after another, in pages that each end with a checksum.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use store::{RUN_ENTRIES, RunEntry, StoreError, run_entries};

use super::{checked, checksum};
use crate::file::{UNSYNCED_BYTES, lost};
use crate::folder::Folder;
use crate::sync;

pub(super) const EXTENSION: &str = ".runs";

pub(super) const PAGE_ENTRIES: usize = 128;
pub(super) const PAGES_PER_RUN: u64 = (RUN_ENTRIES / PAGE_ENTRIES) as u64;
const PAGE_BYTES: usize = PAGE_ENTRIES * size_of::<RunEntry>() + 4;
/// A file takes 64 runs.
pub(super) const FULL_BYTES: u64 = 64 * PAGES_PER_RUN * PAGE_BYTES as u64;

/// The file and the offset of a page, which is numbered through all the runs.
fn place_of(page: u64) -> (String, u64) {
    let offset = page * PAGE_BYTES as u64;
    (format!("{:06}{EXTENSION}", offset / FULL_BYTES), offset % FULL_BYTES)
}

/// The entries of some pages of one run.
pub(super) fn read(folder: &Folder, first: u64, pages: u64) -> Result<Vec<RunEntry>, StoreError> {
    let ((name, offset), mut stored) = (place_of(first), vec![0; pages as usize * PAGE_BYTES]);
    let file = folder.existing(&name);
    file.and_then(|file| file.read_exact_at(&mut stored, offset)).map_err(|error| lost(&name, error))?;
    let mut entries = Vec::with_capacity(pages as usize * PAGE_ENTRIES);
    for (number, page) in (first..).zip(stored.chunks(PAGE_BYTES)) {
        entries.extend(run_entries(checked(|| name.clone(), number, page)?).into_iter().flatten());
    }
    Ok(entries)
}

/// The writer.
#[derive(Default)]
pub(super) struct Volumes {
    /// The file that has writes to sync, and their size.
    unsynced: Option<(File, u64)>,
}

impl Volumes {
    /// Runs must come in order.
    pub(super) fn write(&mut self, folder: &Folder, number: u64, run: &[RunEntry]) -> io::Result<()> {
        let mut stored = Vec::with_capacity(PAGES_PER_RUN as usize * PAGE_BYTES);
        for (number, page) in (number * PAGES_PER_RUN..).zip(run.chunks(PAGE_ENTRIES)) {
            let page = page.as_flattened().as_flattened();
            stored.extend_from_slice(page);
            stored.extend(checksum(number, page));
        }
        let ((name, offset), length) = (place_of(number * PAGES_PER_RUN), stored.len() as u64);
        let (file, earlier) = match self.unsynced.take() {
            Some(unsynced) => unsynced,
            None => (folder.writable(&name)?, 0),
        };
        file.write_all_at(&stored, offset)?;
        self.unsynced = Some((file, earlier + length));
        if earlier + length >= UNSYNCED_BYTES || offset + length == FULL_BYTES {
            self.sync(folder)?;
        }
        Ok(())
    }

    pub(super) fn sync(&mut self, folder: &Folder) -> io::Result<()> {
        self.unsynced.take().map_or(Ok(()), |(file, _)| sync::data(&file).and_then(|()| folder.sync()))
    }
}
