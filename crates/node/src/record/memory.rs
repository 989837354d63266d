//! The part of a machine that outlasts a process and not a boot. It holds the anchors and the founding marks.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use primitives::Key;
use rustix::fs::OFlags;
use rustix::time::{ClockId, clock_gettime};
use signer::{Medium, only_pauses};

use super::slots::Slots;
use crate::Config;

/// It is the same for every user and every way of starting a node. With two places, a key could find an anchor in one that it had
/// left behind for the other.
const DIRECTORY: &str = "/dev/shm";

/// An anchor that no process has held for this long no longer counts, since its key may have been used elsewhere meanwhile.
const ANCHOR_SECONDS: i64 = 3_600;

/// Founders make their keys, agree on a genesis file and start, which takes them days. A false mark does far less harm than a false anchor,
/// since it makes a device warm only while it can find no seal and no payout.
pub(super) const MARK_SECONDS: i64 = 30 * 24 * 3_600;

/// The start of each file says when it was last held.
pub(super) const HELD_BYTES: usize = 40;

/// Where a machine keeps its anchors and its founding marks.
#[derive(Clone, Debug, Default)]
pub struct Memory {
    stand_in: Option<PathBuf>,
}

impl Memory {
    /// Any directory in its place, for a test that runs several machines on one. Removing the directory is a reboot.
    #[cfg(any(test, feature = "faults"))]
    pub fn simulated(directory: Option<PathBuf>) -> Self {
        Self { stand_in: directory }
    }

    /// Deletes what a reboot would of one key's files on one network, and leaves those of the machine's other nodes.
    #[cfg(feature = "faults")]
    pub fn forget(&self, key: Key, network: primitives::GenesisHash) -> io::Result<()> {
        delete(&self.mark_of(key)).and(delete(&self.anchor_of(key, network)))
    }

    /// That of the machine on which a node runs with these settings.
    pub(crate) fn of(#[cfg_attr(not(feature = "faults"), expect(unused_variables))] config: &Config) -> Self {
        #[cfg(feature = "faults")]
        return Self::simulated(config.faults.machine_memory.clone());
        #[cfg(not(feature = "faults"))]
        Self::default()
    }

    /// Deletes this user's marks and anchors that have expired.
    pub(super) fn clear_expired(&self) -> io::Result<()> {
        for entry in fs::read_dir(self.directory())?.flatten() {
            let has_our_name = entry.file_name().to_str().is_some_and(|it| {
                it.starts_with("larkspur-")
                    && [".founding", ".anchor"].iter().any(|ending| it.ends_with(ending))
            });
            let is_anchor = entry.path().extension().is_some_and(|it| it == "anchor");
            // An empty one is being made, and a locked one is a running node's, whatever time it shows.
            if has_our_name
                && let Ok(file) = self.open_as_found(&entry.path(), false)
                && file.metadata().is_ok_and(|it| is_ours(&it) && it.len() > 0)
                && !was_held_within(&file, if is_anchor { ANCHOR_SECONDS } else { MARK_SECONDS })
                && file.try_lock().is_ok()
                && !(is_anchor && holds_a_pause(&file))
            {
                _ = fs::remove_file(entry.path());
            }
        }
        Ok(())
    }

    pub(super) fn anchor_of(&self, key: Key, network: primitives::GenesisHash) -> PathBuf {
        self.path(key, &format!("{network}.anchor"))
    }

    pub(super) fn mark_of(&self, key: Key) -> PathBuf {
        self.path(key, "founding")
    }

    fn path(&self, key: Key, ending: &str) -> PathBuf {
        self.directory().join(format!("larkspur-{key}.{ending}"))
    }

    fn directory(&self) -> &Path {
        self.stand_in.as_deref().unwrap_or(Path::new(DIRECTORY))
    }

    /// Any user can make a file in that directory, so one counts only if nobody else can have written it.
    pub(super) fn open(&self, path: &Path, create: bool) -> io::Result<File> {
        let file = self.open_as_found(path, create)?;
        let found = file.metadata()?;
        if !is_ours(&found) || found.mode() & 0o077 != 0 {
            return Err(not_private());
        }
        Ok(file)
    }

    /// Opens a plain file in memory, whoever may have written it.
    pub(super) fn open_as_found(&self, path: &Path, create: bool) -> io::Result<File> {
        self.stand_in.iter().try_for_each(fs::create_dir_all)?;
        let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32;
        let file = File::options()
            .read(true)
            .write(true)
            .create(create)
            .truncate(false)
            .mode(0o600)
            .custom_flags(flags)
            .open(path)?;
        let found = file.metadata()?;
        if !found.is_file() || found.nlink() != 1 {
            return Err(not_private());
        }
        if self.stand_in.is_none() && !is_in_memory(&file)? {
            return Err(io::Error::other("its file system is not tmpfs, so a backup could bring it back"));
        }
        Ok(file)
    }
}

fn not_private() -> io::Error {
    io::Error::other("it is not a private file of the user that runs this node")
}

/// A pause lasts longer than an anchor counts.
fn holds_a_pause(anchor: &File) -> bool {
    let value = anchor.try_clone().and_then(Slots::in_memory).ok().and_then(|mut it| it.read().ok());
    !only_pauses(value.as_deref()).is_empty()
}

/// Deletes a file even if it could not be read. Another user's is left alone.
pub(super) fn delete(path: &Path) -> io::Result<()> {
    match fs::symlink_metadata(path).and_then(|it| if is_ours(&it) { fs::remove_file(path) } else { Ok(()) })
    {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        outcome => outcome,
    }
}

pub(super) fn is_ours(file: &fs::Metadata) -> bool {
    file.uid() == rustix::process::geteuid().as_raw()
}

fn is_in_memory(file: &File) -> io::Result<bool> {
    const TMPFS_MAGIC: i128 = 0x0102_1994;
    Ok(cfg!(target_os = "linux") && i128::from(rustix::fs::fstatfs(file)?.f_type) == TMPFS_MAGIC)
}

/// This boot's name and its age in seconds, which goes on while the machine sleeps. Only Linux has the name.
fn boot() -> (primitives::Digest, i64) {
    #[cfg(target_os = "linux")]
    let clock = ClockId::Boottime;
    #[cfg(not(target_os = "linux"))]
    let clock = ClockId::Monotonic;
    let name = fs::read("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    (primitives::Digest::of("boot", &name), clock_gettime(clock).tv_sec)
}

/// Notes at the start of the file that it is held now.
pub(super) fn touch(file: &File) -> io::Result<()> {
    file.write_all_at(&borsh::to_vec(&boot())?, 0)
}

/// Whether this anchor still counts.
pub(super) fn is_fresh(anchor: &File) -> bool {
    was_held_within(anchor, ANCHOR_SECONDS)
}

/// The boot in which it was last held, and that boot's age then.
pub(super) fn held_at(file: &File) -> io::Result<(primitives::Digest, i64)> {
    let mut bytes = [0; HELD_BYTES];
    file.read_exact_at(&mut bytes, 0)?;
    borsh::from_slice(&bytes)
}

/// Whether it was last held in this boot, and at most `seconds` ago.
pub(super) fn was_held_within(file: &File, seconds: i64) -> bool {
    let held = held_at(file);
    // The clock is read last, or a file that was touched meanwhile would seem to come from the future.
    let (this_boot, now) = boot();
    held.is_ok_and(|(boot, at)| boot == this_boot && (now - seconds..=now).contains(&at))
}

/// Makes the file look as if it had been let go `seconds` ago.
#[cfg(test)]
pub(super) fn backdate(path: &Path, seconds: i64) {
    let (file, (boot, now)) = (File::options().write(true).open(path).unwrap(), boot());
    file.write_all_at(&borsh::to_vec(&(boot, now - seconds)).unwrap(), 0).unwrap();
}
