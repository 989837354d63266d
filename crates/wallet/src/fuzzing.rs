//! What the fuzz targets need of the wallet's private parts: the readers of its files and of what people type.

use std::path::Path;

use bitcoin::ScriptBuf;
use primitives::Sats;

use super::address_book::{AddressBook, Entry};
pub use super::list::fuzzing::{is_signable, read_list};
use super::span::Span;
use super::statement::range::End;
use super::{backup, names};
use crate::amount::Amount;

/// An amount, and how the wallet shows it.
pub fn read_amount(text: &str) -> Option<(Sats, String)> {
    text.parse().ok().map(|it: Amount| (it.0, it.to_string()))
}

/// Whether it names a withdrawal, a payment, an account, a range of numbers or a time.
pub fn is_argument(text: &str) -> bool {
    text.parse::<names::Name>().is_ok()
        | names::payment(text).is_ok()
        | names::account(text).is_ok()
        | text.parse::<Span>().is_ok()
        | text.parse::<End>().is_ok()
}

/// Whether these words restore a key.
pub fn is_backup(text: &str) -> bool {
    backup::key_of(text).is_ok()
}

/// The vault of each address in the book beside `key_file`.
pub fn vaults_in_address_book(key_file: &Path) -> Vec<ScriptBuf> {
    AddressBook::new(key_file).read().iter().flatten().filter_map(Entry::vault).collect()
}
