//! A *founding mark* shows that a key has never signed as a device. An empty data directory cannot show that, since a lost one looks the
//! same, and nor can any file that a backup brings back. So `larkspur keygen` leaves the mark in the machine's memory, and a device spends
//! it before it first signs.
//!
//! A service runs as another user than the one who made its key, and can neither trust nor delete that user's files. So the key itself
//! signs the mark, any user can spend it by changing its file's time, and only the maker could set that time back.

use std::fs::{File, Permissions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::Path;
use std::time::SystemTime;

use primitives::{Digest, Key, SecretKey, Signature};
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW, utimensat};

use super::memory::{HELD_BYTES, MARK_SECONDS, Memory, delete, held_at, is_ours, touch, was_held_within};
use crate::Error;

impl Memory {
    /// Marks a key that has just been made.
    pub fn mark_unused(&self, secret: &SecretKey) -> io::Result<()> {
        let file = self.open(&self.mark_of(secret.key()), true)?;
        touch(&file)?;
        let signature = secret.sign(&terms(held_at(&file)?, file.metadata()?.uid()));
        file.write_all_at(&borsh::to_vec(&signature)?, HELD_BYTES as u64)?;
        file.set_modified(SystemTime::UNIX_EPOCH)?;
        file.set_permissions(Permissions::from_mode(0o666))?;
        // Most keys are no device's, so nothing else would delete their marks.
        self.clear_expired()
    }

    /// Whether the key has a mark that was made in this boot, within the last 30 days, and that nobody has spent.
    fn is_unused(&self, key: Key) -> bool {
        let Ok(file) = self.open_as_found(&self.mark_of(key), false) else { return false };
        file.metadata().is_ok_and(|it| is_unspent(&file, key, is_ours(&it)))
    }

    /// Fails only if a mark that counts would stay, since any user can put a file in its place.
    fn spend(&self, mark: &Path, key: Key) -> io::Result<()> {
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        let times = Timestamps { last_access: now, last_modification: now };
        let outcome = utimensat(CWD, mark, &times, AtFlags::SYMLINK_NOFOLLOW);
        if self.is_unused(key) {
            outcome?;
        }
        delete(mark)
    }
}

/// What the key signs. A copy in another user's file does not count, since that user could renew it once it is spent.
fn terms(made_at: (Digest, i64), owner: u32) -> Digest {
    Digest::of("founding mark", &(made_at, owner))
}

fn is_unspent(mark: &File, key: Key, is_own_file: bool) -> bool {
    let Ok(found) = mark.metadata() else { return false };
    let is_signed = || {
        let mut bytes = [0; 64];
        mark.read_exact_at(&mut bytes, HELD_BYTES as u64)?;
        io::Result::Ok(
            key.verify(&terms(held_at(mark)?, found.uid()), &borsh::from_slice::<Signature>(&bytes)?),
        )
    };
    let is_untouched = (found.mtime(), found.mtime_nsec()) == (0, 0);
    let is_genuine = if is_own_file {
        is_untouched || found.mode() & 0o077 == 0
    } else {
        is_untouched && is_signed().unwrap_or(false)
    };
    is_genuine && was_held_within(mark, MARK_SECONDS)
}

/// The founding marks that a node has yet to spend.
pub(crate) struct FoundingMarks {
    memory: Memory,
    keys: Vec<Key>,
}

impl FoundingMarks {
    pub(crate) fn of(memory: Memory, keys: Vec<Key>) -> Self {
        Self { memory, keys }
    }

    /// Whether none of the keys has ever signed as a device.
    pub(crate) fn are_whole(&self) -> bool {
        self.keys.iter().all(|&key| self.memory.is_unused(key))
    }

    pub(crate) fn spend(&mut self) -> Result<(), Error> {
        self.keys.drain(..).try_for_each(|key| {
            let mark = self.memory.mark_of(key);
            self.memory.spend(&mark, key).map_err(|error| Error::FoundingMark(mark, error))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::PathBuf;

    use super::super::memory::backdate;
    use super::*;

    fn marked() -> (tempfile::TempDir, Memory, Key, PathBuf) {
        let (directory, secret) = (tempfile::tempdir().unwrap(), SecretKey::from_seed(b"founder"));
        let memory = Memory::simulated(Some(directory.path().into()));
        memory.mark_unused(&secret).unwrap();
        let mark = memory.mark_of(secret.key());
        (directory, memory, secret.key(), mark)
    }

    /// Leaves the file as its maker would.
    fn untouch(mark: &Path) {
        File::open(mark).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
    }

    /// Whether it would count for a user that has not made it.
    fn counts_for_a_service(mark: &Path, key: Key) -> bool {
        is_unspent(&File::open(mark).unwrap(), key, false)
    }

    #[test]
    fn a_founding_mark_counts_for_its_own_key_until_it_is_deleted_or_thirty_days_old() {
        let (_directory, memory, key, mark) = marked();
        assert!(memory.is_unused(key) && !memory.is_unused(Key([2; 32])));
        FoundingMarks::of(memory.clone(), vec![key]).spend().unwrap();
        assert!(!memory.is_unused(key) && !mark.exists());

        let (_directory, memory, key, mark) = marked();
        for (seconds, counts) in [(29 * 24 * 3_600, true), (30 * 24 * 3_600 + 1, false)] {
            backdate(&mark, seconds);
            untouch(&mark);
            assert_eq!(memory.is_unused(key), counts);
            memory.clear_expired().unwrap();
            assert_eq!(mark.exists(), counts);
        }
    }

    #[test]
    fn a_mark_that_comes_back_from_a_backup_of_another_boot_does_not_count() {
        let (_directory, memory, key, mark) = marked();
        memory.open_as_found(&mark, false).unwrap().write_all_at(&[7; 32], 0).unwrap();
        untouch(&mark);
        assert!(!memory.is_unused(key));
    }

    #[test]
    fn a_mark_that_a_service_has_spent_but_cannot_delete_counts_for_nobody() {
        let (directory, memory, key, mark) = marked();
        assert!(counts_for_a_service(&mark, key));
        let kept = directory.path().join("kept");
        fs::hard_link(&mark, &kept).unwrap();

        FoundingMarks::of(memory.clone(), vec![key]).spend().unwrap();

        fs::rename(&kept, &mark).unwrap();
        assert!(!counts_for_a_service(&mark, key) && !memory.is_unused(key));
    }

    #[test]
    fn another_user_cannot_make_a_mark_without_the_key_or_from_a_copy() {
        let (_directory, _, key, mark) = marked();
        assert!(!counts_for_a_service(&mark, SecretKey::from_seed(b"another").key()));

        // This is how a copy looks: the key has signed for the user whose file was copied.
        let file = File::options().read(true).write(true).open(&mark).unwrap();
        let terms = terms(held_at(&file).unwrap(), file.metadata().unwrap().uid() + 1);
        let signature = borsh::to_vec(&SecretKey::from_seed(b"founder").sign(&terms)).unwrap();
        file.write_all_at(&signature, HELD_BYTES as u64).unwrap();
        untouch(&mark);
        assert!(!counts_for_a_service(&mark, key));
    }
}
