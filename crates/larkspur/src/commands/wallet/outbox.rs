//! Why running a command again never makes a second withdrawal.
//!
//! A signed request is on disk before it is sent, filed under what it asks for, and stays until its owner has been
//! told the outcome. A command that asks for the same thing meanwhile sends that request rather than a new one.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::Context;
use chain::{Action, GenesisHash, Request};
use vault::{Digest, Key};

/// The place of one kind of request, beside the key file.
pub(super) struct Outbox {
    directory: PathBuf,
    file: PathBuf,
}

/// The request to send.
pub(super) struct Outgoing {
    pub(super) request: Request,
    /// Whether an earlier command signed it, so that some node may already have it.
    pub(super) resumed: bool,
}

impl Outbox {
    pub(super) fn new(
        key_file: &Path,
        network: GenesisHash,
        account: Key,
        action: &Action,
        nonce: Option<u64>,
    ) -> Self {
        let directory = key_file.with_added_extension("outbox");
        let file =
            directory.join(format!("{:.32}.json", Digest::of("outbox", &(network, account, action, nonce))));
        Self { directory, file }
    }

    /// Files `fresh`, unless a request is here already. Of two commands that race, both get the winner's.
    pub(super) fn claim(&self, fresh: Request) -> anyhow::Result<Outgoing> {
        let claim = || match self.write(&fresh) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => anyhow::Ok(Outgoing {
                request: serde_json::from_slice(&fs::read(&self.file)?)?,
                resumed: true,
            }),
            written => Ok(written.map(|()| Outgoing { request: fresh.clone(), resumed: false })?),
        };
        claim().with_context(|| format!("keeping the signed request in {}", self.file.display()))
    }

    /// The outcome is known, so the next such command means a new request.
    pub(super) fn release(&self) -> io::Result<()> {
        fs::remove_file(&self.file)
            .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
    }

    fn write(&self, request: &Request) -> io::Result<()> {
        fs::create_dir_all(&self.directory).map_err(io::Error::other)?;
        let draft = tempfile::NamedTempFile::new_in(&self.directory)?;
        serde_json::to_writer(draft.as_file(), request)?;
        draft.as_file().sync_all()?;
        draft.persist_noclobber(&self.file)?;
        [self.directory.clone(), self.directory.join("..")]
            .iter()
            .try_for_each(|path| File::open(path)?.sync_all())
    }
}
