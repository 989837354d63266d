//! The files in which a real signer keeps its record: one in the data directory, and the anchor in the machine's memory.

mod anchor;
mod claim;
mod founding;
mod memory;
mod slots;
mod stopped;

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use primitives::{GenesisHash, Key};
use signer::{Medium, Storage, only_pauses};
use store::StoreError;

use self::anchor::{Anchor, AnchorError, NoAnchor};
pub(crate) use self::founding::FoundingMarks;
pub use self::memory::Memory;
use self::slots::{Remains, Slots};
pub use self::stopped::StoppedSigner;
pub(crate) use self::stopped::{delete_pause_order, is_pause_ordered};
use crate::{Config, Error};
use disk::{is_damage, sync};

/// The name of the record's file in the data directory. It lies outside the store, so that setting a store aside forgets no signature.
const FILE: &str = "record";

/// Opens both copies, and says why if there is no anchor. The caller has locked the data directory.
pub(crate) fn open(
    config: &Config,
    network: GenesisHash,
    keys: &[Key],
) -> Result<(Storage, Option<String>), Error> {
    if keys.is_empty() {
        return Ok((Storage::default(), None));
    }
    open_in(&config.data_dir, || {
        let memory = Memory::of(config);
        match Anchor::open(&memory, network, keys) {
            Ok(anchor) => {
                let paths = keys.iter().map(|&key| memory.anchor_of(key, network));
                stopped::leave_signpost(&config.data_dir, network, paths);
                Ok((Box::new(anchor), None))
            }
            Err(AnchorError::InUse(path)) => Err(Error::KeyInUse(path)),
            Err(why) => {
                let message = why.to_string();
                Ok((Box::new(NoAnchor::new(&memory, network, keys)?.because(why)), Some(message)))
            }
        }
    })
}

fn open_in(
    data_dir: &Path,
    open_anchor: impl FnOnce() -> Result<(Box<dyn Medium>, Option<String>), Error>,
) -> Result<(Storage, Option<String>), Error> {
    let failed = |error| StoreError::Disk(format!("opening the signing record: {error}"));
    let path = data_dir.join(FILE);
    let file = open_file(&path).map_err(failed)?;
    let read = match file.try_clone().and_then(Slots::open) {
        Err(error) if !is_damage(&error) => return Err(failed(error).into()),
        read => read,
    };
    let (mut anchor, why_none) = open_anchor()?;
    let disk = match read {
        Ok(disk) => disk,
        Err(error) => {
            let anchored = anchor.read()?;
            let value = match Remains::read(|bytes, at| file.read_exact_at(bytes, at)) {
                // The error may pass, and no other copy has the votes, the pledges or perhaps a pause.
                Remains::OnlyPauses(_) if anchored == only_pauses([anchored.as_slice()]) => {
                    let advice = "and no anchor has a copy. Deleting it forgets what this signer has signed, and may end its pause";
                    return Err(StoreError::Disk(format!(
                        "{} cannot be read ({error}), {advice}",
                        path.display()
                    ))
                    .into());
                }
                Remains::Newest(value) | Remains::OnlyPauses(value) => value,
            };
            tracing::warn!(%error, "the signing record's file is damaged, so it is written anew; check the disk");
            write_anew(&path, &value).map_err(failed)?
        }
    };
    File::open(data_dir).and_then(|it| sync::all(&it)).map_err(failed)?;
    Ok((Storage { disk: Box::new(disk), anchor }, why_none))
}

fn open_file(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}

/// It takes a new file, since a write to part of a bad sector fails too. A crash leaves the old one or the new one.
fn write_anew(path: &Path, value: &[u8]) -> io::Result<Slots> {
    let new = path.with_extension("new");
    let file = open_file(&new)?;
    file.set_len(0)?;
    let mut slots = Slots::open(file)?;
    slots.replace(value)?;
    fs::rename(new, path)?;
    Ok(slots)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use chain::testing::{Network, device};
    use primitives::{Millis, SealNumber};
    use signer::{Basalt, Signer};
    use store::{MemoryStore, SharedStore};

    use super::*;

    #[test]
    fn an_unreadable_record_is_replaced_from_the_anchor_and_left_alone_without_one() {
        let (network, dir) = (Network::default(), tempfile::tempdir().unwrap());
        let (chain, path) = (network.chain(), dir.path().join(FILE));
        let start = |anchor: SharedStore| {
            let (storage, _) = open_in(dir.path(), || Ok((Box::new(anchor), None)))?;
            Ok::<_, Error>(Signer::open(network.id(), vec![device(0)], storage, [1; 32], Millis::ZERO)?)
        };
        let anchor = MemoryStore::shared();
        let signer = start(anchor.clone()).unwrap();
        signer.vouch_for(SealNumber::ZERO);
        signer.follow(&chain, Basalt::default(), true, Millis::ZERO);
        signer.pause(&chain);
        signer.commit(&chain).unwrap();
        fs::remove_file(&path).unwrap();
        // The first addresses of this process are not mapped, so using them fails with EIO.
        std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();

        let refusal = start(MemoryStore::shared()).err().unwrap();
        assert!(format!("{refusal:?}").contains("no anchor has a copy") && path.is_symlink(), "{refusal:?}");

        let signer = start(anchor).unwrap();
        assert!(!signer.is_asking() && signer.is_paused());
        assert_eq!(start(MemoryStore::shared()).unwrap().check_confirmation(), Ok(true));
    }
}
