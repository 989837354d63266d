//! A segment's file: pages that are written once, one after another, and checked whenever they are read.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use store::StoreError;

use super::folder::{Folder, failed_read};
use super::page::{Cache, PAGE_BYTES, Page, Pointer};
use super::sync;

pub(super) const EXTENSION: &str = ".segment";

/// A long merge syncs as it goes, so that a vote's sync never queues behind more than this.
pub(super) const UNSYNCED_BYTES: u64 = 16 << 20;

pub(super) fn file_name(id: u64) -> String {
    format!("{id:016x}{EXTENSION}")
}

pub(super) struct PageFile {
    id: u64,
    file: File,
    cache: Arc<Cache>,
    /// How often scans have passed over rows of this segment that a newer one has removed.
    pub(super) wasted_steps: AtomicU64,
}

impl PageFile {
    pub(super) fn open(folder: &Folder, id: u64, cache: &Arc<Cache>) -> Result<Self, StoreError> {
        let file = folder.existing(&file_name(id)).map_err(|error| failure(id, error))?;
        Ok(Self { id, file, cache: cache.clone(), wasted_steps: 0.into() })
    }

    pub(super) fn read(&self, pointer: Pointer) -> Result<Arc<Page>, StoreError> {
        let mut stored = vec![0; pointer.length as usize];
        self.file.read_exact_at(&mut stored, pointer.offset).map_err(|error| failure(self.id, error))?;
        if crc32fast::hash(&stored) != pointer.checksum {
            let (name, offset) = (file_name(self.id), pointer.offset);
            return Err(StoreError::Corrupt(format!("a checksum fails at byte {offset} of {name}")));
        }
        Page::decode(&stored).map(Arc::new).ok_or_else(|| self.unreadable())
    }

    pub(super) fn cached(&self, pointer: Pointer, is_leaf: bool) -> Result<Arc<Page>, StoreError> {
        self.cache.get_or_read(self.id, pointer, is_leaf, || self.read(pointer))
    }

    pub(super) fn unreadable(&self) -> StoreError {
        StoreError::Unreadable(format!("a page of {}", file_name(self.id)))
    }
}

fn failure(id: u64, error: io::Error) -> StoreError {
    lost(&file_name(id), error)
}

/// The failure to read a file that must be there.
pub(super) fn lost(name: &str, error: io::Error) -> StoreError {
    match error.kind() {
        io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof => {
            StoreError::Corrupt(format!("{name} is missing or was cut short"))
        }
        _ => failed_read(name, error),
    }
}

pub(super) struct PageWriter {
    file: BufWriter<File>,
    length: u64,
    synced: u64,
}

impl PageWriter {
    pub(super) fn create(folder: &Folder, id: u64) -> io::Result<Self> {
        let file = BufWriter::with_capacity(16 * PAGE_BYTES, folder.writable(&file_name(id))?);
        Ok(Self { file, length: 0, synced: 0 })
    }

    pub(super) fn append(&mut self, stored: &[u8]) -> io::Result<Pointer> {
        let length = u32::try_from(stored.len()).map_err(io::Error::other)?;
        let pointer = Pointer { offset: self.length, length, checksum: crc32fast::hash(stored) };
        self.file.write_all(stored)?;
        self.length += u64::from(length);
        if self.length > self.synced + UNSYNCED_BYTES {
            self.sync()?;
        }
        Ok(pointer)
    }

    pub(super) fn sync(&mut self) -> io::Result<()> {
        self.synced = self.length;
        self.file.flush()?;
        sync::data(self.file.get_ref())
    }
}
