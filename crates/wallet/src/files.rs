//! Asking the disk for the wallet's files. Only "not found" means that one is absent: a wallet that took any other error
//! for that would forget a request that it has signed or cancelled, and pay again.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;

use anyhow::{Context, ensure};
use chain::Genesis;
use keyfile::whole::{self, Readers};
use primitives::text;
use serde::Serialize;

use crate::output::advise;

/// Room for the longest list, signed.
const MAX_LIST_MIB: u64 = 64;

pub(super) fn if_there<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

pub(super) fn is_read_only(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::PermissionDenied | io::ErrorKind::ReadOnlyFilesystem)
}

pub(super) fn exists(file: &Path) -> anyhow::Result<bool> {
    file.try_exists().with_context(|| format!("looking for {}", file.display()))
}

pub(super) fn names_in(folder: &Path) -> anyhow::Result<BTreeSet<String>> {
    let list = || -> io::Result<_> {
        let files = if_there(fs::read_dir(folder))?.into_iter().flatten();
        files.map(|file| Ok(file?.file_name().to_string_lossy().into_owned())).collect()
    };
    list().with_context(|| format!("reading {}", folder.display()))
}

pub(super) fn replace(file: &Path, contents: &impl Serialize) -> io::Result<()> {
    let bytes = serde_json::to_vec(contents)?;
    match whole::replace(file, &bytes, Readers::Usual) {
        // The file may be writable although its folder is not.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => fs::write(file, &bytes),
        replaced => replaced,
    }
}

pub(super) fn text_if_there(file: &Path) -> anyhow::Result<Option<String>> {
    let text = fs::read(file).and_then(|bytes| Ok(text::decode(&bytes)?.into_owned()));
    if_there(text).with_context(|| format!("reading {}", file.display()))
}

/// A file that the user has named.
pub(super) fn text_of(file: &Path) -> anyhow::Result<String> {
    read_list(file, |bytes| Ok(text::decode(bytes)?.into_owned()))
}

pub(super) fn read_list(file: &Path, decode: fn(&[u8]) -> io::Result<String>) -> anyhow::Result<String> {
    let read = || {
        let bytes = bytes_up_to(file, MAX_LIST_MIB)?;
        let bytes =
            bytes.with_context(|| format!("it is over {MAX_LIST_MIB} MiB; split it into several files"))?;
        ensure!(!bytes.starts_with(b"PK\x03\x04"), "it is a workbook or an archive; save the sheet as CSV");
        Ok(decode(&bytes)?)
    };
    read().with_context(|| format!("reading {}", file.display()))
}

/// A network's genesis file.
pub fn read_genesis(file: &Path) -> anyhow::Result<Genesis> {
    let read = || anyhow::Ok(serde_json::from_str(&text::decode(&fs::read(file)?)?)?);
    read().with_context(|| format!("genesis file {}", file.display()))
}

/// `None` if the file is longer.
pub(super) fn bytes_up_to(file: &Path, mib: u64) -> io::Result<Option<Vec<u8>>> {
    let (mut bytes, limit) = (Vec::new(), mib << 20);
    File::open(file)?.take(limit + 1).read_to_end(&mut bytes)?;
    Ok((bytes.len() as u64 <= limit).then_some(bytes))
}

/// The file that `--out` names could be a key.
pub(super) fn refuse_to_replace(file: &Path) -> anyhow::Result<()> {
    if exists(file)? {
        return Err(
            advise(format!("{} already exists", file.display()), "Name another file with --out.").into()
        );
    }
    Ok(())
}

pub(super) fn write_new(file: &Path, contents: &impl Serialize) -> anyhow::Result<()> {
    let text = serde_json::to_string_pretty(contents)? + "\n";
    whole::create(file, text.as_bytes(), Readers::Usual)
        .with_context(|| format!("writing {}", file.display()))
}
