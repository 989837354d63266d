//! The files in which a real signer keeps its record: one in the data directory, and the anchor in the machine's memory.

mod anchor;
mod memory;
mod slots;

use std::fs::File;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use primitives::{GenesisHash, Key};
use signer::Storage;
use store::StoreError;

use self::anchor::{Anchor, AnchorError, NoAnchor};
pub(crate) use self::memory::FoundingMarks;
pub use self::memory::Memory;
use self::slots::Slots;
use crate::{Config, Error};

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
    let disk = on_disk(&config.data_dir)
        .map_err(|error| StoreError::Disk(format!("opening the signing record: {error}")))?;
    let (disk, memory) = (Box::new(disk), Memory::of(config));
    match Anchor::open(&memory, network, keys) {
        Ok(anchor) => Ok((Storage { disk, anchor: Box::new(anchor) }, None)),
        Err(AnchorError::InUse(path)) => Err(Error::KeyInUse(path)),
        Err(why) => Ok((
            Storage { disk, anchor: Box::new(NoAnchor::new(&memory, network, keys)?) },
            Some(why.to_string()),
        )),
    }
}

fn on_disk(data_dir: &Path) -> io::Result<Slots> {
    let file = File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .open(data_dir.join(FILE))?;
    let slots = Slots::open(file)?;
    crate::disk::sync::all(&File::open(data_dir)?)?;
    Ok(slots)
}
