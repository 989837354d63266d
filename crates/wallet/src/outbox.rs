//! The wallet's record of signed requests, which ensures that running a command again never makes a second withdrawal.
//!
//! A signed request is on disk before it is sent. One without a reference is filed under what it asks for. Its command is *unfinished* until the
//! owner has been told that the request is on its way, or that it is dead. Being told that it waits is not enough. A command
//! that asks for the same thing meanwhile signs under that request's nonce, so at most one of the two is recorded.
//! A request is *closed* once the owner has been told that it is saved or dead. Only a run that starts after that makes another.
//! A copy is kept under the request's id for good, since a node that took it may lose it. A request with both a nonce and a
//! reference is also kept under the latter, since no node remembers which reference a cancelled nonce was for.
//!
//! A request is *open*, and keeps its nonce, its reference and its money, until it is closed or marked as *ended*. Those of a list are
//! kept in batches, which shrink as they end. No index says which are open, so an outbox of any release needs no conversion.
//!
//! An id does not name its network, so every file's name does.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use chain::{Reference, Request};
use primitives::{Digest, GenesisHash, Key, RequestId};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;

use super::files::{exists, if_there, text_if_there};

/// The directory of signed requests beside the key file, as far as it concerns one network.
pub(super) struct Outbox {
    directory: PathBuf,
    pub(super) network: GenesisHash,
}

/// The place in the outbox for the request of one command.
pub(super) struct Command<'a> {
    outbox: &'a Outbox,
    /// Holds the request while the command is unfinished.
    file: PathBuf,
    /// Holds it afterwards, since it can still come to wait.
    finished: PathBuf,
    /// Exists if the last run has succeeded, and left the command unfinished because its request waited.
    waiting: PathBuf,
}

/// The open requests of one file.
pub(super) struct Filed {
    pub(super) file: PathBuf,
    pub(super) requests: Vec<Request>,
}

/// While it lives, no other run files a new request. Nobody calls a node meanwhile.
pub(super) struct Lock {
    _directory: File,
}

/// The files that an outbox held at one moment.
#[derive(Default)]
pub(super) struct Listing(BTreeSet<PathBuf>);

fn directory_of(key_file: &Path) -> PathBuf {
    key_file.with_added_extension("outbox")
}

impl Listing {
    pub(super) fn of(key_file: &Path) -> anyhow::Result<Self> {
        Self::of_directory(&directory_of(key_file))
    }

    fn of_directory(directory: &Path) -> anyhow::Result<Self> {
        let list = || -> io::Result<_> {
            if_there(fs::read_dir(directory))?.into_iter().flatten().map(|entry| Ok(entry?.path())).collect()
        };
        list().map(Self).with_context(|| format!("reading {}", directory.display()))
    }
}

impl Outbox {
    pub(super) fn new(key_file: &Path, network: GenesisHash) -> Self {
        Self { directory: directory_of(key_file), network }
    }

    /// The command that asks for these [terms](super::fate::terms_of).
    pub(super) fn command(&self, terms: RequestId, nonce: Option<u64>) -> Command<'_> {
        let name = Digest::of("outbox", &(self.network, terms, nonce));
        let file = |stage| self.directory.join(format!("{stage}-{name:.32}.json"));
        Command {
            outbox: self,
            file: file("unfinished"),
            finished: file("finished"),
            waiting: file("waiting"),
        }
    }

    /// Any other failure to write, such as a full disk, does not count.
    pub(super) fn is_read_only(&self) -> bool {
        let probe = fs::create_dir_all(&self.directory).and_then(|()| tempfile::tempfile_in(&self.directory));
        probe.is_err_and(|it| {
            matches!(it.kind(), io::ErrorKind::PermissionDenied | io::ErrorKind::ReadOnlyFilesystem)
        })
    }

    pub(super) fn lock(&self) -> anyhow::Result<Lock> {
        let lock = || {
            fs::create_dir_all(&self.directory)?;
            let directory = File::open(&self.directory)?;
            directory.lock().map(|()| Lock { _directory: directory })
        };
        lock().with_context(|| format!("locking {}", self.directory.display()))
    }

    /// The command that made `request` has nothing left to do for it.
    pub(super) fn finish_command_of(&self, request: &Request) -> anyhow::Result<()> {
        request.terms().into_iter().try_for_each(|terms| self.command(terms, None).finish(request.id()))
    }

    /// Whether `request`, or a later one like it, was made here by a command that named its amount.
    pub(super) fn has_ordered(&self, request: &Request) -> anyhow::Result<bool> {
        for nonce in [None, request.nonce()] {
            let command = self.command(request.action.terms(request.account), nonce);
            let made = [command.unfinished()?, command.last()?];
            if made.iter().flatten().any(|it| it.nonce() >= request.nonce()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Files a request under its id, and returns it. If a version is filed that offers more for as long, it returns that instead.
    pub(super) fn keep(&self, request: Request) -> anyhow::Result<Request> {
        let is_better = |it: &Request| {
            it.action.max_fee() > request.action.max_fee() && it.last_height() >= request.last_height()
        };
        if let Some(kept) = self.find(request.id())?.filter(is_better) {
            return self.reopen(kept.id()).map(|()| kept);
        }
        let (file, Request { account, reference, .. }) = (self.file_of("request", request.id()), &request);
        let is_newest = !reference.is_empty()
            && self.numbered_with(*account, reference)?.and_then(|it| it.nonce()) < request.nonce();
        let keep = || {
            if is_newest {
                self.temporary(&request)?.persist(self.reference_file(*account, reference))?;
            }
            self.temporary(&request)?.persist(&file)?;
            self.sync()
        };
        keep().with_context(|| format!("keeping the signed request in {}", file.display()))?;
        self.reopen(request.id())?;
        Ok(request)
    }

    /// Files some of a list's requests, which are all of one account, and returns their file.
    pub(super) fn keep_batch(&self, requests: &[Request]) -> anyhow::Result<PathBuf> {
        let name = Digest::of("outbox-batch", &Vec::from_iter(requests.iter().map(|it| it.signature)));
        let file = self.directory.join(format!("{}{name:.32}.json", self.batch_prefix()));
        let keep = || {
            self.temporary(&requests)?.persist(&file)?;
            self.sync()
        };
        keep().with_context(|| format!("keeping the signed requests in {}", file.display()))?;
        Ok(file)
    }

    /// All of the account's open requests.
    pub(super) fn open_requests(&self, account: Key) -> anyhow::Result<Vec<Filed>> {
        self.open_requests_besides(account, &BTreeSet::new())
    }

    /// The same, without reading the `known` files.
    pub(super) fn open_requests_besides(
        &self,
        account: Key,
        known: &BTreeSet<PathBuf>,
    ) -> anyhow::Result<Vec<Filed>> {
        let (Listing(files), mut open) = (Listing::of_directory(&self.directory)?, Vec::new());
        let (batch_prefix, is_listed) =
            (self.batch_prefix(), |name| files.contains(&self.directory.join(name)));
        for file in files.difference(known) {
            let name = file.file_name().and_then(|it| it.to_str()).unwrap_or_default();
            let mut requests: Vec<Request> = match name.strip_prefix("request-") {
                Some(rest) if is_listed(format!("closed-{rest}")) || is_listed(format!("ended-{rest}")) => {
                    continue;
                }
                Some(rest) if rest.ends_with(".json") => {
                    let is_of_this_network = |it: &Request| self.file_of("request", it.id()) == *file;
                    read_if_there(file)?.filter(is_of_this_network).into_iter().collect()
                }
                None if name.starts_with(&batch_prefix) => read_if_there(file)?.unwrap_or_default(),
                _ => continue,
            };
            requests.retain(|it| it.account == account);
            if !requests.is_empty() {
                open.push(Filed { file: file.clone(), requests });
            }
        }
        Ok(open)
    }

    /// Notes which of a file's requests have ended. To forget that is safe, so it is not synced.
    pub(super) fn prune(&self, Filed { file, requests }: &Filed, have_ended: &[bool]) -> anyhow::Result<()> {
        let left = Vec::from_iter(requests.iter().zip(have_ended).filter(|(_, it)| !**it).map(|(it, _)| it));
        match &requests[..] {
            _ if left.len() == requests.len() => {}
            [request] if *file == self.file_of("request", request.id()) => {
                mark(&self.file_of("ended", request.id()))?;
                // Another run may have renewed a signature that had expired.
                if self.find(request.id())?.as_ref() != Some(request) {
                    self.reopen(request.id())?;
                }
            }
            _ if left.is_empty() => unmark(file)?,
            _ => _ = self.temporary(&left)?.persist(file)?,
        }
        Ok(())
    }

    /// Request `id` is no longer open, although a block could record it. Its owner was told that it is invalid or too late.
    pub(super) fn give_up(&self, id: RequestId) -> anyhow::Result<()> {
        mark(&self.file_of("ended", id))
    }

    /// The answer means nothing for a request that a sealed block has decided.
    pub(super) fn is_given_up(&self, id: RequestId) -> anyhow::Result<bool> {
        exists(&self.file_of("ended", id))
    }

    /// Whether its owner's last word on request `id` was to cancel it. It stays open, but a rival may take its place, and no money is set aside for it once it is lost.
    pub(super) fn is_unwanted(&self, id: RequestId) -> anyhow::Result<bool> {
        exists(&self.file_of("unwanted", id))
    }

    pub(super) fn set_unwanted(&self, id: RequestId, is_unwanted: bool) -> anyhow::Result<()> {
        let file = self.file_of("unwanted", id);
        if is_unwanted {
            mark(&file)
        } else if exists(&file)? {
            unmark(&file)
        } else {
            Ok(())
        }
    }

    fn reopen(&self, id: RequestId) -> anyhow::Result<()> {
        unmark(&self.file_of("ended", id))
    }

    /// The request that was kept under `id`.
    pub(super) fn find(&self, id: RequestId) -> anyhow::Result<Option<Request>> {
        read_if_there(&self.file_of("request", id))
    }

    /// Of the account's kept requests that have both this reference and a nonce, the one with the highest nonce.
    pub(super) fn numbered_with(
        &self,
        account: Key,
        reference: &Reference,
    ) -> anyhow::Result<Option<Request>> {
        read_if_there(&self.reference_file(account, reference))
    }

    /// The owner has been told that request `id` is saved, or that it is dead. To forget that is safe, so it is not synced.
    pub(super) fn close(&self, id: RequestId) -> anyhow::Result<()> {
        fs::create_dir_all(&self.directory)
            .with_context(|| format!("making {}", self.directory.display()))?;
        mark(&self.file_of("closed", id))
    }

    pub(super) fn is_closed(&self, id: RequestId) -> anyhow::Result<bool> {
        exists(&self.file_of("closed", id))
    }

    pub(super) fn was_closed(&self, id: RequestId, then: &Listing) -> bool {
        then.0.contains(&self.file_of("closed", id))
    }

    /// Where the heights that the wallet has seen are kept.
    pub(super) fn seen_file(&self) -> io::Result<PathBuf> {
        fs::create_dir_all(&self.directory)?;
        Ok(self.directory.join(format!("seen-{}", self.network)))
    }

    fn file_of(&self, kind: &str, id: RequestId) -> PathBuf {
        self.directory.join(format!("{kind}-{:.32}.json", Digest::of("outbox-request", &(self.network, id))))
    }

    fn batch_prefix(&self) -> String {
        format!("batch-{:.16}-", Digest::of("outbox-batch", &self.network))
    }

    fn reference_file(&self, account: Key, reference: &Reference) -> PathBuf {
        let name = Digest::of("outbox-reference", &(self.network, account, reference));
        self.directory.join(format!("reference-{name:.32}.json"))
    }

    fn temporary(&self, contents: &impl Serialize) -> io::Result<NamedTempFile> {
        fs::create_dir_all(&self.directory).map_err(io::Error::other)?;
        let temporary = NamedTempFile::new_in(&self.directory)?;
        temporary.as_file().write_all(&serde_json::to_vec(contents)?)?;
        temporary.as_file().sync_all()?;
        Ok(temporary)
    }

    fn sync(&self) -> io::Result<()> {
        [self.directory.clone(), self.directory.join("..")]
            .iter()
            .try_for_each(|path| File::open(path)?.sync_all())
    }
}

impl Command<'_> {
    /// Makes `request` the one that the command is unfinished with.
    pub(super) fn begin(&self, request: &Request, _: &Lock) -> anyhow::Result<()> {
        unmark(&self.waiting)?;
        let write = || {
            self.outbox.temporary(request)?.persist(&self.file)?;
            self.outbox.sync()
        };
        write().with_context(|| format!("keeping the signed request in {}", self.file.display()))
    }

    /// The run has succeeded, and has told the owner that the request waits.
    pub(super) fn leave_waiting(&self) -> anyhow::Result<()> {
        mark(&self.waiting)
    }

    pub(super) fn was_left_waiting(&self) -> anyhow::Result<bool> {
        exists(&self.waiting)
    }

    /// The request of a run that did not finish.
    pub(super) fn unfinished(&self) -> anyhow::Result<Option<Request>> {
        read_if_there(&self.file)
    }

    /// The request of the last run that finished.
    pub(super) fn last(&self) -> anyhow::Result<Option<Request>> {
        read_if_there(&self.finished)
    }

    /// The owner has been told that request `id` is on its way, or dead. Nothing changes unless it is this command's.
    pub(super) fn finish(&self, id: RequestId) -> anyhow::Result<()> {
        if self.unfinished()?.is_none_or(|request| request.id() != id) {
            return Ok(());
        }
        if_there(fs::rename(&self.file, &self.finished))?;
        unmark(&self.waiting)
    }
}

fn mark(file: &Path) -> anyhow::Result<()> {
    fs::write(file, "true").with_context(|| format!("writing {}", file.display()))
}

fn unmark(file: &Path) -> anyhow::Result<()> {
    if_there(fs::remove_file(file)).map(drop).with_context(|| format!("deleting {}", file.display()))
}

fn read_if_there<T: DeserializeOwned>(file: &Path) -> anyhow::Result<Option<T>> {
    let request = text_if_there(file)?.map(|text| serde_json::from_str(&text)).transpose();
    request.with_context(|| format!("reading the signed request in {}", file.display()))
}
