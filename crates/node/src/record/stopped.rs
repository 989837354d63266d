//! The pause of a signer that is not running.
//!
//! The order goes wherever a running signer's pause does, into the record and the anchors. The command knows neither the keys nor the
//! network, so each start leaves a *signpost* with both in the data directory. If the record cannot take the order, that is a file beside
//! it, which the next start turns into a pause.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use disk::{DataDir, DataDirError, sync};
use primitives::GenesisHash;
use rustix::fs::OFlags;
use signer::{Medium, holds_a_pause, with_a_pause};

use super::slots::Slots;

const FILE: &str = "pause-at-start";
const SIGNPOST: &str = "anchors";

#[derive(BorshSerialize, BorshDeserialize)]
struct Signpost {
    network: GenesisHash,
    anchors: Vec<String>,
}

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

    /// Has it paused from its next start on. Returns whether an anchor holds that too, so that it outlasts the loss of the directory.
    pub fn pause(&self) -> io::Result<bool> {
        let signpost = fs::read(self.path.join(SIGNPOST)).and_then(|it| Signpost::try_from_slice(&it)).ok();
        let (network, id) = (signpost.as_ref().map(|it| it.network), rand::random());
        let order = |copy: io::Result<Slots>| {
            let mut copy = copy.ok()?;
            let paused = with_a_pause(&copy.read().ok()?, network, id)?;
            copy.replace(&paused).ok()
        };
        if order(self.record()).is_none() {
            sync::all(&File::create(self.path.join(FILE))?)?;
            sync::all(&File::open(&self.path)?)?;
        }
        let anchors = signpost.iter().flat_map(|it| &it.anchors);
        Ok(anchors.filter_map(|path| order(self.open(path.as_ref()).and_then(Slots::in_memory))).count() > 0)
    }

    /// Whether its directory holds a pause.
    pub fn will_pause(&self) -> io::Result<bool> {
        let is_recorded = self.record().is_ok_and(|mut it| it.read().is_ok_and(|it| holds_a_pause(&it)));
        Ok(is_recorded || is_pause_ordered(&self.path)?)
    }

    fn record(&self) -> io::Result<Slots> {
        Slots::open(self.open(&self.path.join(super::FILE))?)
    }

    /// The command may run as root, so it writes only to files that the directory's owner could write to anyway.
    fn open(&self, path: &Path) -> io::Result<File> {
        let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32;
        let file = File::options().read(true).write(true).custom_flags(flags).open(path)?;
        let found = file.metadata()?;
        if !found.is_file() || found.uid() != fs::metadata(&self.path)?.uid() {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        file.try_lock()?;
        Ok(file)
    }
}

/// Notes where this signer's anchors are. Without that, the pause of a stopped signer is only in its directory.
pub(super) fn leave_signpost(data_dir: &Path, network: GenesisHash, anchors: impl Iterator<Item = PathBuf>) {
    let anchors =
        anchors.filter_map(|path| std::path::absolute(path).ok()?.into_os_string().into_string().ok());
    let signpost = borsh::to_vec(&Signpost { network, anchors: anchors.collect() });
    if let Err(error) = signpost.and_then(|bytes| fs::write(data_dir.join(SIGNPOST), bytes)) {
        tracing::warn!(%error, "could not note in the data directory where the anchors are");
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
