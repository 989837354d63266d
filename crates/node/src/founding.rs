//! The founding mark: a file that shows that a key has never signed as a device.
//!
//! An empty data directory cannot show that, since a lost one looks the same. So `larkspur keygen` leaves a mark beside each new
//! key file, and a device deletes it before it first signs. Saved withdrawals can be lost if a mark comes back after that.
//!
//! Keys are usually backed up as soon as they are made, and their marks with them. So a mark names its own file, and a copy of it does not count.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use rustix::fs::{Access, access};

use crate::Error;

const TEXT: &str = "The key beside this file has never been used. If it is a device of a new network, this file lets it take part \
                    in the first start, and the node then deletes it. Any other key does not need it. A copy of this file does not count.\n";

/// Marks a key file that has just been made.
pub fn mark(key_file: &Path) -> io::Result<()> {
    let mut file = File::create(mark_of(key_file))?;
    file.write_all(text_for(&file.metadata()?).as_bytes())
}

/// No program that copies or restores a file can choose its inode or its time of birth. Not every file system keeps that time.
fn text_for(file: &fs::Metadata) -> String {
    let born = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
    format!("{TEXT}inode {}, born {}\n", file.ino(), born.as_nanos())
}

/// An empty mark is one that somebody has made by hand, for a key that `keygen` did not make.
fn is_original(mark: &Path) -> bool {
    let found = fs::read_to_string(mark).ok().zip(fs::metadata(mark).ok());
    found.is_some_and(|(text, file)| text.is_empty() || text == text_for(&file))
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
                .filter(|mark| is_original(mark) && can_delete(mark))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_that_comes_back_from_a_backup_does_not_count() {
        let directory = tempfile::tempdir().unwrap();
        let (keys, backup) = ([directory.path().join("signing.key")], directory.path().join("backup"));
        mark(&keys[0]).unwrap();
        fs::copy(mark_of(&keys[0]), &backup).unwrap();
        let mut marks = Marks::find(&keys);
        assert!(marks.cover(&keys));
        marks.delete().unwrap();

        fs::rename(&backup, mark_of(&keys[0])).unwrap();
        assert!(!Marks::find(&keys).cover(&keys));
    }
}
