//! The founding mark: a file that shows that a key has never signed as a device.
//!
//! An empty data directory cannot show that, since a lost one looks the same. So `larkspur keygen` leaves a mark beside each new
//! key file, and a device deletes it before it first signs. Saved withdrawals can be lost if a mark comes back after that.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use rustix::fs::{Access, access};

use crate::Error;

const TEXT: &str = "The key beside this file has never been used. If it is a device of a new network, this file lets it take part \
                    in the first start, and the node then deletes it. Any other key does not need it. Never back it up or restore it.\n";

/// Marks a key file that has just been made.
pub fn mark(key_file: &Path) -> io::Result<()> {
    fs::write(mark_of(key_file), TEXT)
}

fn mark_of(key_file: &Path) -> PathBuf {
    key_file.with_added_extension("founding")
}

/// The marks of a node's signing keys that it has yet to delete.
pub(crate) struct Marks(Vec<PathBuf>);

impl Marks {
    /// A mark that could not be deleted would outlast the first start, so it does not count.
    pub(crate) fn find(key_files: &[PathBuf]) -> Self {
        let can_delete = |mark: &PathBuf| access(mark.with_file_name("."), Access::WRITE_OK).is_ok();
        Self(
            key_files
                .iter()
                .map(|file| mark_of(file))
                .filter(|mark| mark.exists() && can_delete(mark))
                .collect(),
        )
    }

    pub(crate) fn cover(&self, key_files: &[PathBuf]) -> bool {
        self.0.len() == key_files.len()
    }

    /// Deletes them so that no power cut brings them back.
    pub(crate) fn delete(&mut self) -> Result<(), Error> {
        self.0.drain(..).try_for_each(|mark| {
            let deleted = match fs::remove_file(&mark) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
                _ => File::open(mark.with_file_name(".")).and_then(|directory| directory.sync_all()),
            };
            deleted.map_err(|error| Error::FoundingMark(mark, error))
        })
    }
}
