//! The deposit addresses that this wallet has shown. With them it can reclaim a payment while no Larkspur node answers.

use std::fs;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use bitcoin::{ScriptBuf, TapNodeHash, XOnlyPublicKey};
use primitives::{Key, SECP, Sats};
use serde::{Deserialize, Serialize};

/// A file beside the key file, with one line of JSON for each address.
pub(super) struct AddressBook(PathBuf);

/// What an address is derived from, besides the account.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Entry {
    pub(super) internal_key: Key,
    pub(super) merkle_root: TapNodeHash,
    pub(super) max_fee: Sats,
}

impl Entry {
    /// The address of the vault that this one belongs to.
    pub(super) fn vault(&self) -> Option<ScriptBuf> {
        let point = XOnlyPublicKey::from_slice(&self.internal_key.0).ok()?;
        Some(ScriptBuf::new_p2tr(&SECP, point, Some(self.merkle_root)))
    }
}

impl AddressBook {
    pub(super) fn new(key_file: &Path) -> Self {
        Self(key_file.with_added_extension("addresses"))
    }

    /// A line that a crash has cut short is skipped. Its address was never shown.
    pub(super) fn read(&self) -> anyhow::Result<Vec<Entry>> {
        let text = match fs::read_to_string(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
            text => text.with_context(|| format!("reading {}", self.0.display()))?,
        };
        Ok(text.lines().filter_map(|line| serde_json::from_str(line).ok()).collect())
    }

    pub(super) fn add(&self, entry: &Entry) -> anyhow::Result<()> {
        if self.read()?.contains(entry) {
            return Ok(());
        }
        // The line break comes first, so that a line which was cut short cannot spoil this one.
        let line = format!("\n{}", serde_json::to_string(entry)?);
        let file = fs::File::options().create(true).append(true).open(&self.0);
        let written =
            file.and_then(|mut file| file.write_all(line.as_bytes()).and_then(|()| file.sync_all()));
        written.with_context(|| format!("writing {}", self.0.display()))
    }
}
