//! The requests that this wallet has signed, in one file for each network. A request is in it before it is sent.
//!
//! The chain pays a reference once, so the outbox guards only what no node can know. A node may lose a request whose signature stays
//! valid, and that request keeps its reference and its money. And only the outbox has a reference that the wallet has made up.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use keyfile::whole::{self, Readers};
use primitives::{GenesisHash, RequestId};
use serde::{Deserialize, Serialize};

use crate::files::{is_read_only, names_in, text_if_there};
use crate::old_outbox::OldOutbox;
use crate::outbox_entry::{Entries, Entry, Shown};

const VERSION: u32 = 1;
const PREFIX: &str = "signed-";

/// The folder beside the key file, as far as it concerns one network.
pub(crate) struct Outbox {
    folder: PathBuf,
    pub(crate) network: GenesisHash,
}

/// While it lives, no other command signs with this key file or changes its outbox.
pub(crate) struct Lock {
    _folder: File,
}

#[derive(Default, Serialize, Deserialize)]
struct Contents<List> {
    version: u32,
    /// The [fingerprint](OldOutbox::fingerprint) of the earlier releases' files that it has taken in.
    imported: Option<String>,
    entries: List,
}

pub(crate) fn folder_of(key_file: &Path) -> PathBuf {
    key_file.with_added_extension("outbox")
}

impl Outbox {
    pub(crate) fn new(key_file: &Path, network: GenesisHash) -> Self {
        Self { folder: folder_of(key_file), network }
    }

    /// The requests that have been shown as ended, on any network. It can be read before a node has named the network.
    pub(crate) fn shown_as_ended(key_file: &Path) -> anyhow::Result<BTreeSet<RequestId>> {
        let (folder, mut ids) = (folder_of(key_file), BTreeSet::new());
        for name in names_in(&folder)?.iter().filter(|it| it.starts_with(PREFIX)) {
            let ended =
                load(&folder.join(name))?.entries.into_iter().filter(|it| it.shown == Some(Shown::Ended));
            ids.extend(ended.map(|it| it.request.id()));
        }
        Ok(ids)
    }

    /// Waits for the lock. It gives `None` if the folder is read-only, but fails on a full disk.
    pub(crate) fn lock(&self) -> anyhow::Result<Option<Lock>> {
        let lock = || {
            fs::create_dir_all(&self.folder)?;
            tempfile::tempfile_in(&self.folder)?;
            whole::sync_name(&self.folder)?;
            let folder = File::open(&self.folder)?;
            match folder.try_lock() {
                Err(TryLockError::WouldBlock) => {
                    eprintln!("  waiting for another command of this wallet");
                    folder.lock()?;
                }
                locked => locked?,
            }
            io::Result::Ok(Lock { _folder: folder })
        };
        match lock() {
            Err(it) if is_read_only(&it) => Ok(None),
            lock => lock.map(Some).with_context(|| format!("locking {}", self.folder.display())),
        }
    }

    pub(crate) fn read(&self) -> anyhow::Result<Entries> {
        Ok(self.open()?.0.entries)
    }

    /// The change is on disk when this returns.
    pub(crate) fn update(&self, _: &Lock, change: impl FnOnce(&mut Entries)) -> anyhow::Result<()> {
        let (Contents { imported, mut entries, .. }, is_on_disk) = self.open()?;
        let before = entries.clone();
        change(&mut entries);
        if !is_on_disk || entries != before {
            let contents = Contents { version: VERSION, imported, entries: Vec::from_iter(entries.values()) };
            whole::replace(&self.file(), &serde_json::to_vec(&contents)?, Readers::Owner)
                .with_context(|| format!("writing {}", self.file().display()))?;
        }
        Ok(())
    }

    /// The contents, and whether the file has all of them.
    fn open(&self) -> anyhow::Result<(Contents<Entries>, bool)> {
        let Contents { version, imported, entries } = load(&self.file())?;
        let mut entries = Entries::from_iter(entries.into_iter().map(|it| (it.request.id(), it)));
        let old = OldOutbox::list(&self.folder, self.network)?;
        let is_on_disk = old.fingerprint() == imported;
        if !is_on_disk {
            for (id, entry) in old.read()? {
                entries.entry(id).or_insert(entry);
            }
        }
        Ok((Contents { version, imported: old.fingerprint(), entries }, is_on_disk))
    }

    /// Where the heights that the wallet has seen are kept.
    pub(crate) fn seen_file(&self) -> io::Result<PathBuf> {
        fs::create_dir_all(&self.folder)?;
        Ok(self.folder.join(format!("seen-{}", self.network)))
    }

    /// An id does not name its network, so the file's name does.
    fn file(&self) -> PathBuf {
        self.folder.join(format!("{PREFIX}{}.json", self.network))
    }
}

fn load(file: &Path) -> anyhow::Result<Contents<Vec<Entry>>> {
    let Some(text) = text_if_there(file)? else { return Ok(Contents::default()) };
    let contents: Contents<Vec<Entry>> = serde_json::from_str(&text).with_context(|| {
        format!(
            "{} is damaged. You can delete it, but then see `larkspur wallet payments` before you run a payment with --new again",
            file.display()
        )
    })?;
    ensure!(contents.version == VERSION, "{} was written by a later release", file.display());
    Ok(contents)
}
