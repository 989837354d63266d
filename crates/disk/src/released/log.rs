//! The release's log: a page that says how much was synced, and then the writes since the tree's last commit.

use std::path::Path;
use std::{fs, io};

use borsh::BorshDeserialize;
use store::StoreError;

use crate::folder::{checked, failed_read};
use crate::page::OwnedEntry;

const HEADER_BYTES: usize = 4096;

/// Names one commit of the tree. Records of any other are ignored.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshDeserialize)]
pub(super) struct Generation {
    salt: [u8; 8],
    /// 0 before the first commit.
    number: u64,
}

/// Reads records up to the first that is not whole. A power cut can leave a gap, but only in what was not synced.
///
/// The release kept a device's votes here. Funds can be lost if one that was synced is silently forgotten.
pub(super) fn replay(path: &Path, generation: Generation) -> Result<Vec<OwnedEntry>, StoreError> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        bytes => bytes.map_err(|error| failed_read("log", error))?,
    };
    let (newest, durable) = match checked::<(Generation, u64)>(&bytes) {
        Some((header, _)) => header,
        None if generation == Generation::default() => return Ok(Vec::new()),
        None => return Err(StoreError::Corrupt("the log's header is missing or damaged".into())),
    };
    if newest.number >= generation.number && newest != generation {
        return Err(StoreError::Corrupt("the log follows a commit that the tree lacks".into()));
    }
    let (mut writes, mut end) = (Vec::new(), HEADER_BYTES);
    while let Some(rest) = bytes.get(end..).filter(|rest| rest.starts_with(&generation.salt))
        && let Some(((_, rows), length)) = checked::<(Generation, Vec<OwnedEntry>)>(rest)
    {
        writes.extend(rows);
        end += length;
    }
    if newest == generation && (end as u64) < durable {
        return Err(StoreError::Corrupt(format!("the log is damaged at byte {end}")));
    }
    Ok(writes)
}
