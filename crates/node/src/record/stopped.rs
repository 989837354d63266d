//! The pause of a signer that is not running.
//!
//! Only a running signer writes its record. So the order is a file beside it, which the next start turns into a pause before it signs.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use disk::{DataDir, DataDirError, sync};

const FILE: &str = "pause-at-start";

/// The data directory of a signer that has run before. No process can start in it while this lasts.
pub struct StoppedSigner {
    path: PathBuf,
    _lock: DataDir,
}

impl StoppedSigner {
    /// `None` if a process runs in `data_dir`, or none with a signing key ever has.
    pub fn at(data_dir: &Path) -> io::Result<Option<Self>> {
        if !data_dir.join(super::FILE).try_exists()? {
            return Ok(None);
        }
        match DataDir::lock(data_dir) {
            Ok(lock) => Ok(Some(Self { path: data_dir.into(), _lock: lock })),
            Err(DataDirError::InUse) => Ok(None),
            Err(error) => Err(io::Error::other(error)),
        }
    }

    /// Has it begin a pause at its next start.
    pub fn pause(&self) -> io::Result<()> {
        sync::all(&File::create(self.path.join(FILE))?)?;
        sync::all(&File::open(&self.path)?)
    }

    /// Whether it has that order.
    pub fn will_pause(&self) -> io::Result<bool> {
        is_pause_ordered(&self.path)
    }
}

pub(crate) fn is_pause_ordered(data_dir: &Path) -> io::Result<bool> {
    data_dir.join(FILE).try_exists()
}

/// Call it only once the record holds the pause.
pub(crate) fn delete_pause_order(data_dir: &Path) -> io::Result<()> {
    fs::remove_file(data_dir.join(FILE))?;
    sync::all(&File::open(data_dir)?)
}
