//! A node's data directory: who may use it, which network it is for, and what happens to a corrupt store.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use primitives::GenesisHash;
use store::StoreError;

use super::{DiskStore, FILES_VERSION, schema, version};

pub(super) const STORE: &str = "store";
const SET_ASIDE: &str = "store.corrupt";

/// A directory that no other node can use while this value lives.
pub struct DataDir {
    path: PathBuf,
    _lock: File,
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
            Ok(()) => Ok(Self { path: path.into(), _lock: lock }),
            Err(TryLockError::WouldBlock) => Err(DataDirError::InUse),
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    }

    /// Opens the store, which must be new or belong to this network, and migrates it if an earlier release wrote it.
    pub fn open(&self, genesis: GenesisHash) -> Result<DiskStore, DataDirError> {
        let directory = self.path.join(STORE);
        if !directory.try_exists()? || fs::read_dir(&directory)?.next().is_none() {
            version::create(&directory)?;
        }
        match version::read(&directory)? {
            [Some(FILES_VERSION), Some(FILES_VERSION)] => {}
            [Some(FILES_VERSION), _] | [_, Some(FILES_VERSION)] => {
                return Err(StoreError::Corrupt("its two files with the format version differ".into()).into());
            }
            [Some(other), _] => return Err(DataDirError::OtherVersion(other)),
            [None, _] => return Err(DataDirError::NoVersion),
        }
        let store = DiskStore::open(&directory)?;
        match schema::read(&store)? {
            Some((other, _)) if other != genesis => return Err(DataDirError::OtherGenesis(other)),
            Some((_, other)) if !schema::is_known(other) => return Err(DataDirError::OtherVersion(other)),
            found => schema::raise(&store, genesis, found.map(|(_, version)| version))?,
        }
        // A file's contents are of no use after a power cut unless its name is durable too.
        for parent in [&directory, &self.path] {
            super::sync::all(&File::open(parent)?)?;
        }
        Ok(store)
    }

    /// Moves a corrupt store out of the way, and says where to. Only the newest one is kept.
    ///
    /// Nothing is salvaged from it. A signer's record lies beside it, and stays.
    pub fn set_aside(&self) -> io::Result<PathBuf> {
        let aside = self.path.join(SET_ASIDE);
        if aside.try_exists()? {
            fs::remove_dir_all(&aside)?;
        }
        fs::rename(self.path.join(STORE), &aside)?;
        Ok(aside)
    }
}
