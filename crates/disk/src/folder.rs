//! The store's directory, and what all its files share: checksums, and failures sorted by what the operator must do.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::fs::{AtFlags, Mode, OFlags};
use rustix::io::Errno;
use store::StoreError;

use super::sync;

/// It is held open and not by its path, so that the threads of a store that was set aside cannot touch the one in its place.
pub(super) struct Folder(File);

impl Folder {
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        File::open(path).map(Self)
    }

    pub(super) fn existing(&self, name: &str) -> io::Result<File> {
        self.file(name, OFlags::RDONLY)
    }

    /// Creates the file if need be.
    pub(super) fn writable(&self, name: &str) -> io::Result<File> {
        self.file(name, OFlags::RDWR | OFlags::CREATE)
    }

    fn file(&self, name: &str, flags: OFlags) -> io::Result<File> {
        Ok(rustix::fs::openat(&self.0, name, flags | OFlags::CLOEXEC, Mode::from_raw_mode(0o666))?.into())
    }

    /// Replaces a file durably and in one step, after the names of all other files have become durable.
    pub(super) fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let temporary = format!("{name}.new");
        let mut file = self.file(&temporary, OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC)?;
        file.write_all(bytes)?;
        sync::data(&file)?;
        self.sync()?;
        self.rename(&temporary, name)?;
        self.sync()
    }

    /// Adds a file durably and in one step, by way of the name `temporary`.
    pub(super) fn add(&self, name: &str, temporary: &str, bytes: &[u8]) -> io::Result<()> {
        let mut file = self.file(temporary, OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC)?;
        file.write_all(bytes)?;
        sync::data(&file)?;
        self.rename(temporary, name)?;
        self.sync()
    }

    pub(super) fn names(&self) -> io::Result<Vec<String>> {
        let entries = rustix::fs::Dir::read_from(&self.0)?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    pub(super) fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        Ok(rustix::fs::renameat(&self.0, from, &self.0, to)?)
    }

    pub(super) fn remove(&self, name: &str) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.0, name, AtFlags::empty())?)
    }

    pub(super) fn sync(&self) -> io::Result<()> {
        sync::all(&self.0)
    }

    /// The free bytes on its disk, if the file system tells.
    pub(super) fn room(&self) -> Option<u64> {
        rustix::fs::fstatvfs(&self.0).ok().map(|disk| disk.f_bavail.saturating_mul(disk.f_frsize))
    }
}

/// The first failure of a store or of any of its snapshots. After it nothing touches the disk again.
#[derive(Clone, Default)]
pub(super) struct Failure(Arc<OnceLock<StoreError>>);

impl Failure {
    pub(super) fn check(&self) -> Result<(), StoreError> {
        self.0.get().cloned().map_or(Ok(()), Err)
    }

    pub(super) fn attempt<T>(&self, action: impl FnOnce() -> Result<T, StoreError>) -> Result<T, StoreError> {
        self.check()?;
        action().inspect_err(|error| self.latch(error.clone()))
    }

    pub(super) fn latch(&self, error: StoreError) {
        _ = self.0.set(error);
    }
}

pub(super) fn disk(error: io::Error) -> StoreError {
    StoreError::Disk(error.to_string())
}

/// Whether a read has failed for what lies on the disk: a bad sector, or the file system's own checksum or structure.
pub fn is_damage(error: &io::Error) -> bool {
    #[cfg(target_os = "linux")]
    if Errno::from_io_error(error) == Some(Errno::UCLEAN) {
        return true;
    }
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::BADMSG))
}

/// Peers can replace what cannot be read. A disk that is dead also fails the writes that follow, and that stops the node.
pub(super) fn failed_read(name: &str, error: io::Error) -> StoreError {
    if is_damage(&error) {
        StoreError::Corrupt(format!("{name} cannot be read: {error}"))
    } else {
        disk(error)
    }
}

pub(super) fn with_checksum(value: &impl BorshSerialize) -> Result<Vec<u8>, StoreError> {
    let mut bytes = borsh::to_vec(value).map_err(disk)?;
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    Ok(bytes)
}

/// The value that `bytes` begin with, if its checksum is right, and the length of the two.
pub(super) fn checked<T: BorshDeserialize>(bytes: &[u8]) -> Option<(T, usize)> {
    let mut rest = bytes;
    let value = T::deserialize(&mut rest).ok()?;
    let covered = &bytes[..bytes.len() - rest.len()];
    let sum = crc32fast::hash(covered).to_le_bytes();
    rest.starts_with(&sum).then_some((value, covered.len() + sum.len()))
}
