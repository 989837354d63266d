//! A node's data directory: who may use it, which network it is for, and what happens to a corrupt store.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use primitives::GenesisHash;
use store::StoreError;
use tracing::{info, warn};

use super::archive::Archive;
use super::folder::disk;
use super::live::DiskStore;
use super::released::{RELEASED_FILES, ReleasedStore};
use super::schema;
use super::version::{self, FILES_VERSION};

pub(super) const STORE: &str = "store";
/// The store that a join is filling, and the same once it is whole.
const JOINING: &str = "store.joining";
const JOINED: &str = "store.joined";
const SET_ASIDE: &str = "store.corrupt";
/// The two sides of a conversion, while they are not the store.
const CONVERTED: &str = "store.converted";
const REPLACED: &str = "store.replaced";
/// Between the two renames there is no store, so the release would start an empty one, and its device would forget its votes. It does
/// that in a directory of this name, so a file of this name stops it.
const BARRIER: &str = "store.new";

/// A directory that no other node can use while this value lives.
pub struct DataDir {
    path: PathBuf,
    lock: File,
}

/// Closing the file is not enough, since a child process shares the lock until it has started its own program.
impl Drop for DataDir {
    fn drop(&mut self) {
        _ = self.lock.unlock();
    }
}

/// Why a node cannot run on its data directory.
#[derive(Debug, thiserror::Error)]
pub enum DataDirError {
    /// Another process holds it.
    #[error("another node is using it")]
    InUse,
    /// It was made under another genesis file.
    #[error("it belongs to the network with genesis {0}; use that genesis file, or an empty directory")]
    OtherGenesis(GenesisHash),
    /// Its store is in a format that this build does not know.
    #[error(
        "its store has format version {0}, which this build does not know; nothing was changed, so run the build that wrote it"
    )]
    OtherVersion(u32),
    /// Its store does not say which format it is in.
    #[error(
        "its store has no format version in store/version; nothing was changed, so run the build that wrote it"
    )]
    NoVersion,
    /// The store failed.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The directory itself failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl DataDir {
    /// Creates the directory if need be, and takes it.
    pub fn lock(path: &Path) -> Result<Self, DataDirError> {
        fs::create_dir_all(path)?;
        let lock = File::options().write(true).create(true).truncate(false).open(path.join("lock"))?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { path: path.into(), lock }),
            Err(TryLockError::WouldBlock) => Err(DataDirError::InUse),
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    }

    /// Whether the directory at `path` holds a store, even one that a crash has left between two names.
    pub fn has_store(path: &Path) -> io::Result<bool> {
        [STORE, JOINED, CONVERTED, REPLACED]
            .iter()
            .try_fold(false, |any, name| Ok(any || path.join(name).try_exists()?))
    }

    /// Opens the store, which must be new or belong to this network, and migrates it if an earlier release wrote it.
    pub fn open(&self, genesis: GenesisHash) -> Result<DiskStore, DataDirError> {
        self.end_conversion()?;
        self.end_join()?;
        self.open_in(STORE, genesis)
    }

    /// Opens the second store, which a join fills.
    pub fn open_joining(&self, genesis: GenesisHash) -> Result<DiskStore, DataDirError> {
        self.open_in(JOINING, genesis)
    }

    /// Deletes the second store, if there is one.
    pub fn discard_joining(&self) -> io::Result<()> {
        remove_if_present(&self.path.join(JOINING))
    }

    /// Has the next [`open`](Self::open) put the second store in the place of the first. It must be whole and synced.
    pub fn adopt_joining(&self) -> io::Result<()> {
        fs::rename(self.path.join(JOINING), self.path.join(JOINED))?;
        super::sync::all(&File::open(&self.path)?)
    }

    fn end_join(&self) -> io::Result<()> {
        let [store, joined] = [STORE, JOINED].map(|name| self.path.join(name));
        if joined.try_exists()? {
            remove_if_present(&store)?;
            fs::rename(joined, store)?;
        }
        Ok(())
    }

    fn open_in(&self, name: &str, genesis: GenesisHash) -> Result<DiskStore, DataDirError> {
        let directory = self.path.join(name);
        if !directory.try_exists()? || fs::read_dir(&directory)?.next().is_none() {
            version::create(&directory)?;
        }
        match version::read(&directory)? {
            [Some(FILES_VERSION), Some(FILES_VERSION)] => {}
            [Some(RELEASED_FILES), Some(RELEASED_FILES)] if name == STORE => self.convert(genesis)?,
            [Some(FILES_VERSION | RELEASED_FILES), _] | [_, Some(FILES_VERSION | RELEASED_FILES)] => {
                return Err(StoreError::Corrupt("its two files with the format version differ".into()).into());
            }
            [Some(other), _] => return Err(DataDirError::OtherVersion(other)),
            // They are not written again, since a crash between the two would look like damage to the store.
            [None, None] if Archive::is_in(&directory) => {
                warn!(
                    "both of the store's version files are damaged, but its other files are in this build's format; check the disk"
                );
            }
            [None, _] => return Err(DataDirError::NoVersion),
        }
        let store = DiskStore::open(&directory)?;
        schema::raise(&store, genesis, usable_version(schema::read(&store)?, genesis)?)?;
        // A file's contents are of no use after a power cut unless its name is durable too.
        for parent in [&directory, &self.path] {
            super::sync::all(&File::open(parent)?)?;
        }
        Ok(store)
    }

    /// Copies the release's files to segments beside them, and then swaps the two directories. Until then that release can still run.
    fn convert(&self, genesis: GenesisHash) -> Result<(), DataDirError> {
        let [store, converted, replaced] = [STORE, CONVERTED, REPLACED].map(|name| self.path.join(name));
        info!("checking the whole store, in order to convert its files");
        let released = ReleasedStore::open(&store)?;
        usable_version(schema::read_released(&released)?, genesis)?;
        info!(percent = 0, "converting the store");
        let copied = version::write(&converted).map_err(disk).and_then(|()| released.copy_to(&converted));
        drop(released);
        let copied = copied.and_then(|()| fs::write(self.path.join(BARRIER), []).map_err(disk));
        if copied.is_ok() {
            super::sync::all(&File::open(&self.path)?)?;
            fs::rename(store, replaced)?;
        }
        self.end_conversion()?;
        Ok(copied?)
    }

    /// Completes a conversion whose copy is whole, or clears away one that failed or was killed before that.
    fn end_conversion(&self) -> io::Result<()> {
        let [store, converted, replaced] = [STORE, CONVERTED, REPLACED].map(|name| self.path.join(name));
        if replaced.try_exists()? {
            if converted.try_exists()? {
                // If someone has put another store there meanwhile, this fails and all three stay.
                fs::rename(&converted, store)?;
            }
            // The release kept a device's votes in its store, so the original goes only once the copy is sure to be found.
            super::sync::all(&File::open(&self.path)?)?;
        }
        if self.path.join(BARRIER).is_file() {
            fs::remove_file(self.path.join(BARRIER))?;
        }
        [replaced, converted].iter().try_for_each(|it| remove_if_present(it))
    }

    /// Moves a corrupt store out of the way, and says where to. Only the newest one is kept.
    ///
    /// Nothing is salvaged from it. A signer's record lies beside it, and stays.
    pub fn set_aside(&self) -> io::Result<PathBuf> {
        let aside = self.path.join(SET_ASIDE);
        remove_if_present(&aside)?;
        fs::rename(self.path.join(STORE), &aside)?;
        Ok(aside)
    }
}

/// The version of a store's rows, unless it is new.
fn usable_version(
    schema: Option<(GenesisHash, u32)>,
    genesis: GenesisHash,
) -> Result<Option<u32>, DataDirError> {
    match schema {
        Some((other, _)) if other != genesis => Err(DataDirError::OtherGenesis(other)),
        Some((_, other)) if !schema::is_known(other) => Err(DataDirError::OtherVersion(other)),
        found => Ok(found.map(|(_, version)| version)),
    }
}

fn remove_if_present(directory: &Path) -> io::Result<()> {
    if directory.try_exists()? { fs::remove_dir_all(directory) } else { Ok(()) }
}
