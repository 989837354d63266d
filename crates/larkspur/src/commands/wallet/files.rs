//! Asking the disk for the wallet's files. Only "not found" means that one is absent: a wallet that took any other error
//! for that would forget a request that it has signed or cancelled, and pay again.

use std::path::Path;
use std::{fs, io};

use anyhow::Context;
use primitives::text;

pub(super) fn if_there<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

pub(super) fn exists(file: &Path) -> anyhow::Result<bool> {
    file.try_exists().with_context(|| format!("looking for {}", file.display()))
}

pub(super) fn text_if_there(file: &Path) -> anyhow::Result<Option<String>> {
    let text = fs::read(file).and_then(|bytes| Ok(text::decode(&bytes)?.into_owned()));
    if_there(text).with_context(|| format!("reading {}", file.display()))
}
