//! The anchor's file, which one process holds at a time.

use std::fs::{File, TryLockError};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::{io, thread};

use primitives::{GenesisHash, Key};
use signer::{Medium, only_pauses};
use store::StoreError;

use super::claim::Claim;
use super::memory::{Memory, is_fresh, touch};
use super::slots::Slots;
use crate::{Error, timeouts};

/// A producer with a key for every seat of the committee still has an anchor. Each key's file takes a third of a megabyte of memory.
const MAX_KEYS: usize = 32;

/// A node cannot tell which of its keys is a device's before it has the chain, so each key gets a file, and all hold the same record.
pub(crate) struct Anchor {
    copies: Vec<Slots>,
    /// The thread that notes that the files are held, and the channel whose closing ends it.
    keeper: Option<(mpsc::Sender<()>, thread::JoinHandle<()>)>,
}

/// Why a node has no anchor.
#[derive(Debug, thiserror::Error)]
pub(crate) enum AnchorError {
    #[error("another node on this machine holds {}", .0.display())]
    InUse(PathBuf),
    #[error("another node on this machine has its key, and holds an anchor that has been deleted")]
    Claimed(Vec<Claim>),
    #[error("cannot use {path}: {1}", path = .0.display())]
    Unusable(PathBuf, io::Error),
    #[error("it has over {MAX_KEYS} signing keys")]
    TooManyKeys,
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    System(io::Error),
}

impl Anchor {
    pub(crate) fn open(memory: &Memory, network: GenesisHash, keys: &[Key]) -> Result<Self, AnchorError> {
        if keys.len() > MAX_KEYS {
            return Err(AnchorError::TooManyKeys);
        }
        let opened = keys.iter().map(|&key| open_one(memory, memory.anchor_of(key, network)));
        let (files, copies): (Vec<_>, _) = opened.collect::<Result<_, _>>()?;
        let claims = keys.iter().map(|&key| Claim::to(&memory.anchor_of(key, network)));
        let mut claims: Vec<_> = claims.collect::<Result<_, _>>().map_err(AnchorError::System)?;
        if claims.iter_mut().any(Claim::has_a_rival) {
            return Err(AnchorError::Claimed(claims));
        }
        let (stop, stopped) = mpsc::channel();
        let keep = move || {
            while stopped.recv_timeout(timeouts::ANCHOR_TOUCH_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                // If this fails, the anchor only expires too soon.
                files.iter().for_each(|file| _ = touch(file));
                claims.iter().for_each(Claim::tend);
            }
        };
        let thread = thread::Builder::new().name("anchor".into()).spawn(keep).map_err(AnchorError::System)?;
        Ok(Self { copies, keeper: Some((stop, thread)) })
    }
}

/// Stands in for an anchor that cannot be used, so that every start is cold.
pub(crate) struct NoAnchor {
    /// Those of its keys, if another process held one at the start.
    claims: Vec<Claim>,
}

impl NoAnchor {
    /// Deletes the files, which would be out of date by the time that they could be used again.
    ///
    /// Saved withdrawals can be lost if the node runs beside one that stays. Its owner's next process would take it for the whole record.
    pub(crate) fn new(memory: &Memory, network: GenesisHash, keys: &[Key]) -> Result<Self, Error> {
        for path in keys.iter().map(|&key| memory.anchor_of(key, network)) {
            // Deleting fails on a read-only file system even if there is no file.
            if let Err(error) = std::fs::remove_file(&path)
                && !path.symlink_metadata().is_err_and(|it| it.kind() == io::ErrorKind::NotFound)
            {
                return Err(Error::AnchorInTheWay(path, error));
            }
        }
        Ok(Self { claims: Vec::new() })
    }

    /// If the reason is another process, the device stays cold until that has ended.
    pub(crate) fn because(self, why: AnchorError) -> Self {
        if let AnchorError::Claimed(claims) = why { Self { claims } } else { self }
    }
}

impl Medium for NoAnchor {
    fn read(&mut self) -> Result<Vec<u8>, StoreError> {
        Ok(Vec::new())
    }

    fn write(&mut self, _: &[u8]) -> Result<(), StoreError> {
        Ok(())
    }

    fn has_another_holder(&mut self) -> bool {
        self.claims.iter_mut().any(Claim::has_a_rival)
    }
}

fn open_one(memory: &Memory, path: PathBuf) -> Result<(File, Slots), AnchorError> {
    let unusable = |error| AnchorError::Unusable(path.clone(), error);
    let file = memory.open(&path, true).map_err(unusable)?;
    file.try_lock().map_err(|error| match error {
        TryLockError::WouldBlock => AnchorError::InUse(path.clone()),
        TryLockError::Error(error) => unusable(error),
    })?;
    // Making a key clears away expired anchors, and may have done so just before the lock.
    if file.metadata().map_err(unusable)?.nlink() == 0 {
        return open_one(memory, path);
    }
    let mut slots = file.try_clone().and_then(Slots::in_memory).map_err(unusable)?;
    if !is_fresh(&file) {
        let pauses = only_pauses([slots.read()?.as_slice()]);
        slots.write(&pauses)?;
    }
    touch(&file).map_err(unusable)?;
    Ok((file, slots))
}

impl Medium for Anchor {
    fn read(&mut self) -> Result<Vec<u8>, StoreError> {
        let mut values = self.copies.iter_mut().map(Slots::read).collect::<Result<Vec<_>, _>>()?;
        values.dedup();
        Ok(match values.as_slice() {
            [value] => value.clone(),
            different => only_pauses(different.iter().map(Vec::as_slice)),
        })
    }

    fn write(&mut self, value: &[u8]) -> Result<(), StoreError> {
        self.copies.iter_mut().try_for_each(|copy| copy.write(value))
    }
}

/// The thread shares the locks, which a node that starts over takes again at once.
impl Drop for Anchor {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.keeper.take() {
            drop(stop);
            _ = thread.join();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};
    use std::os::unix::fs::{PermissionsExt, symlink};

    use primitives::Millis;
    use signer::{Act, Basalt, Signer, Storage, Wait};

    use super::super::memory::backdate;
    use super::*;

    const NETWORK: GenesisHash = GenesisHash([9; 32]);
    const KEY: Key = Key([1; 32]);

    /// A machine on which a process has left an anchor, and the anchor's path.
    fn machine() -> (tempfile::TempDir, Memory, PathBuf) {
        let directory = tempfile::tempdir().unwrap();
        let memory = Memory::simulated(Some(directory.path().into()));
        Anchor::open(&memory, NETWORK, &[KEY]).unwrap().write(b"record").unwrap();
        let path = memory.anchor_of(KEY, NETWORK);
        (directory, memory, path)
    }

    fn read(memory: &Memory, keys: &[Key]) -> Result<Vec<u8>, AnchorError> {
        Ok(Anchor::open(memory, NETWORK, keys)?.read()?)
    }

    #[test]
    fn an_anchor_outlasts_its_process_by_an_hour_and_is_then_gone_for_good() {
        let (_directory, memory, path) = machine();
        backdate(&path, 3_500);
        assert_eq!(read(&memory, &[KEY]).unwrap(), b"record");

        backdate(&path, 3_601);
        (0..2).for_each(|_| assert_eq!(read(&memory, &[KEY]).unwrap(), b""));
    }

    #[test]
    fn a_new_key_clears_away_an_expired_anchor_but_none_that_a_node_holds() {
        let (_directory, memory, path) = machine();
        let held = Anchor::open(&memory, NETWORK, &[KEY]).unwrap();
        // So it looks while a node is making it, and while that node is paused.
        backdate(&path, 3_601);
        memory.clear_expired().unwrap();
        assert!(path.exists());

        drop(held);
        memory.clear_expired().unwrap();
        assert!(!path.exists());
    }

    #[test]
    fn one_process_holds_it_at_a_time() {
        let (_directory, memory, _) = machine();
        let _first = Anchor::open(&memory, NETWORK, &[KEY]).unwrap();
        assert!(matches!(read(&memory, &[Key([2; 32]), KEY]), Err(AnchorError::InUse(_))));
    }

    #[test]
    fn one_process_holds_it_even_if_its_file_is_deleted() {
        let (_directory, memory, path) = machine();
        let _first = Anchor::open(&memory, NETWORK, &[KEY]).unwrap();
        fs::remove_file(path).unwrap();
        assert!(read(&memory, &[KEY]).is_err(), "a second process has the key");
    }

    /// No other device need have noticed the first process, which may have stalled long ago.
    #[test]
    fn the_second_process_is_then_held_back_until_the_first_has_ended() {
        let (network, (_directory, memory, _)) = (chain::testing::Network::default(), machine());
        let first = Anchor::open(&memory, network.id(), &[KEY]).unwrap();
        fs::remove_file(memory.anchor_of(KEY, network.id())).unwrap();
        let why = Anchor::open(&memory, network.id(), &[KEY]).err().unwrap();
        let anchor = Box::new(NoAnchor::new(&memory, network.id(), &[KEY]).unwrap().because(why));
        let (keys, storage) = (vec![chain::testing::device(0)], Storage { anchor, ..Storage::default() });
        let signer = Signer::open(network.id(), keys, storage, [1; 32], Millis::ZERO).unwrap();
        let is_held_back = || {
            signer.follow(&network.chain(), Basalt::default(), true, Millis::ZERO);
            signer.permits(&network.chain(), Act::TakePart) == Err(Wait::KeyInUse)
        };

        assert!(is_held_back());
        drop(first);
        assert!(!is_held_back());
    }

    #[test]
    fn a_producer_with_a_key_for_every_seat_keeps_its_anchor_through_a_restart() {
        let (_directory, memory, _) = machine();
        let keys = Vec::from_iter((10..30).map(|byte| Key([byte; 32])));
        Anchor::open(&memory, NETWORK, &keys).unwrap().write(b"tips").unwrap();
        assert_eq!(read(&memory, &keys).unwrap(), b"tips");
    }

    #[test]
    fn it_does_not_vouch_for_a_key_that_has_joined_the_node_since() {
        let (_directory, memory, _) = machine();
        assert_eq!(read(&memory, &[KEY, Key([2; 32])]).unwrap(), b"");
    }

    /// A directory stands in for another user's file, since root could delete that.
    #[test]
    fn a_node_does_without_an_anchor_only_once_the_old_one_is_gone() {
        let (_directory, memory, path) = machine();
        (0..2).for_each(|_| assert!(NoAnchor::new(&memory, NETWORK, &[KEY]).is_ok() && !path.exists()));

        fs::create_dir(&path).unwrap();
        assert!(matches!(read(&memory, &[KEY]), Err(AnchorError::Unusable(..))));
        assert!(matches!(NoAnchor::new(&memory, NETWORK, &[KEY]), Err(Error::AnchorInTheWay(..))));
    }

    #[test]
    fn an_anchor_that_has_expired_or_lacks_a_new_key_still_holds_its_pause() {
        let (network, key) = (chain::testing::Network::default(), chain::testing::device(0));
        for (age, keys) in [(3_601, &[KEY][..]), (0, &[KEY, Key([2; 32])])] {
            let (_directory, memory, _) = machine();
            let start_with_an_empty_disk = |keys| {
                let anchor = Box::new(Anchor::open(&memory, network.id(), keys).unwrap());
                let storage = Storage { anchor, ..Storage::default() };
                Signer::open(network.id(), vec![key.clone()], storage, [1; 32], Millis::ZERO).unwrap()
            };
            let signer = start_with_an_empty_disk(&[KEY]);
            signer.pause(&network.chain());
            signer.commit(&network.chain()).unwrap();
            drop(signer);

            backdate(&memory.anchor_of(KEY, network.id()), age);
            memory.clear_expired().unwrap();
            assert!(start_with_an_empty_disk(keys).is_paused());
        }
    }

    #[test]
    fn a_file_that_others_could_have_written_is_refused() {
        let (directory, memory, path) = machine();
        fs::set_permissions(&path, Permissions::from_mode(0o620)).unwrap();
        assert!(matches!(read(&memory, &[KEY]), Err(AnchorError::Unusable(..))));

        let elsewhere = directory.path().join("elsewhere");
        fs::set_permissions(&path, Permissions::from_mode(0o600)).unwrap();
        fs::rename(&path, &elsewhere).unwrap();
        symlink(&elsewhere, &path).unwrap();
        assert!(matches!(read(&memory, &[KEY]), Err(AnchorError::Unusable(..))));
    }
}
