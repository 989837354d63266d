//! Asking the disk for the wallet's files. Only "not found" means that one is absent: a wallet that took any other error
//! for that would forget a request that it has signed or cancelled, and pay again.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::Path;

use anyhow::{Context, ensure};
use chain::Genesis;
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

pub(super) fn exists(file: &Path) -> anyhow::Result<bool> {
    file.try_exists().with_context(|| format!("looking for {}", file.display()))
}

/// Another command reads either the old contents or the new. After a crash the file may be cut short, which leaves no valid JSON.
pub(super) fn replace(file: &Path, contents: &impl Serialize) -> io::Result<()> {
    let (bytes, folder) = (serde_json::to_vec(contents)?, file.parent().unwrap_or(Path::new(".")));
    let by_renaming = || {
        let temporary = tempfile::Builder::new().make_in(folder, |path| File::create_new(path))?;
        fs::write(&temporary, &bytes)?;
        temporary.persist(file).map(drop).map_err(io::Error::from)
    };
    // The file may be writable although its folder is not.
    by_renaming().or_else(|_| fs::write(file, &bytes))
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
    let written =
        File::create_new(file).and_then(|mut it| it.write_all(text.as_bytes()).and_then(|()| it.sync_all()));
    written.with_context(|| format!("writing {}", file.display()))
}
