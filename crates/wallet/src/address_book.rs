//! The deposit addresses that this wallet has shown. With them it can reclaim a payment while no Larkspur node answers.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Context;
use api::DepositAddress;
use bitcoin::hashes::Hash;
use bitcoin::{ScriptBuf, TapNodeHash};
use primitives::{Key, Sats};
use serde::{Deserialize, Serialize};
use vault::DepositAddresses;

use super::files::text_if_there;
use super::span::Span;

/// A file beside the key file, with one line of JSON for each address or range of customers.
pub(super) struct AddressBook(PathBuf);

/// What an address, or those of some customers, are derived from, besides the account.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Entry {
    pub(super) internal_key: Key,
    pub(super) merkle_root: TapNodeHash,
    pub(super) max_fee: Sats,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) customers: Option<Span>,
}

impl Entry {
    pub(super) fn of(
        &DepositAddress { internal_key, merkle_root, max_fee, customer, .. }: &DepositAddress,
    ) -> Self {
        Self { internal_key, merkle_root, max_fee, customers: customer.map(Span::one) }
    }

    /// All the deposit addresses of its signer set.
    pub(super) fn addresses(&self) -> Option<DepositAddresses> {
        DepositAddresses::new(self.internal_key, self.merkle_root.to_byte_array())
    }

    /// The address of the vault that this one belongs to.
    pub(super) fn vault(&self) -> Option<ScriptBuf> {
        Some(self.addresses()?.vault_script())
    }
}

impl AddressBook {
    pub(super) fn new(key_file: &Path) -> Self {
        Self(key_file.with_added_extension("addresses"))
    }

    /// A line that a crash has cut short is skipped, since its address was never shown. Other damage may hide one that was.
    pub(super) fn read(&self) -> anyhow::Result<Vec<Entry>> {
        let mut entries = Vec::new();
        for (number, line) in (1..).zip(text_if_there(&self.0)?.unwrap_or_default().lines()) {
            match serde_json::from_str(line.trim_end_matches(['\0', '\r'])) {
                Err(error) if error.is_eof() => {}
                entry => entries.push(entry.with_context(|| {
                    format!("line {number} of {} is damaged; repair it or remove it", self.0.display())
                })?),
            }
        }
        Ok(entries)
    }

    /// The last entry is always of the signer set that was shown last, which a wallet without a node goes on with.
    pub(super) fn add(&self, entry: &Entry) -> anyhow::Result<()> {
        let entries = self.read()?;
        if entries.contains(entry) && entries.last().is_some_and(|last| last.merkle_root == entry.merkle_root)
        {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_entry_is_of_the_set_that_was_shown_last() {
        let directory = tempfile::tempdir().unwrap();
        let book = AddressBook::new(&directory.path().join("wallet.key"));
        let [present, old] = [1, 2].map(|it| Entry {
            internal_key: Key([it; 32]),
            merkle_root: TapNodeHash::hash(&[it]),
            max_fee: Sats(256),
            customers: None,
        });

        [&present, &old, &present, &present].into_iter().for_each(|it| book.add(it).unwrap());

        let entries = book.read().unwrap();
        assert!(entries.len() == 3 && entries[2] == present);
    }

    #[test]
    fn a_line_that_was_cut_short_is_skipped_and_a_damaged_one_is_named() {
        let directory = tempfile::tempdir().unwrap();
        let book = AddressBook::new(&directory.path().join("wallet.key"));
        book.add(&Entry {
            internal_key: Key([1; 32]),
            merkle_root: TapNodeHash::all_zeros(),
            max_fee: Sats(256),
            customers: Some(Span::one(7)),
        })
        .unwrap();
        let line = fs::read_to_string(&book.0).unwrap();

        for length in 0..line.len() {
            fs::write(&book.0, format!("\u{feff}{}\0{line}", &line[..length])).unwrap();
            assert_eq!(book.read().unwrap().len(), 1);
        }
        fs::write(&book.0, line.replace("0101", "01x1")).unwrap();
        assert!(book.read().err().unwrap().to_string().contains("line 2 of"));
    }
}
