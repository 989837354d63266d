//! What a failing disk, or a careless copy, does to a directory of files.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use tempfile::TempDir;

use crate::encode;

const MOST_EDITS: usize = 8;
const SECTOR_BYTES: usize = 512;
/// CRC-32's own polynomial. Adding a multiple of it to some bytes leaves their checksum as it was.
const CRC_POLYNOMIAL: u64 = 0x1_db71_0641;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Edit {
    file: u8,
    /// It counts only the bytes that are in use, from the end if it is negative.
    at: i32,
    pub(crate) kind: Kind,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum Kind {
    Flip(u32),
    /// Flips these bits, and as many of the next 32 as keep a CRC-32 right.
    Forge(u32),
    ZeroSector,
    Truncate,
}

/// The files of a directory as they were written.
pub(crate) struct Files(Vec<File>);

struct File {
    name: PathBuf,
    bytes: Vec<u8>,
    /// The offsets that lie in no long run of zeros.
    in_use: Vec<usize>,
}

/// Every input syncs several files, so they are kept in memory where the system allows.
pub(crate) fn directory() -> TempDir {
    tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).expect("there is a temporary directory")
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let kinds = [Kind::Flip(0), Kind::Flip(1), Kind::Forge(1), Kind::ZeroSector, Kind::Truncate];
    let places = (0..4).flat_map(|file| [0, 9, 60, 700, -20, -200, -3_000].map(|at| (file, at)));
    places.flat_map(|(file, at)| kinds.map(|kind| encode(&Edit { file, at, kind }))).collect()
}

pub(crate) fn edits(mut input: &[u8]) -> Vec<Edit> {
    std::iter::from_fn(|| Edit::deserialize(&mut input).ok()).take(MOST_EDITS).collect()
}

impl Files {
    pub(crate) fn of(directory: &Path) -> Self {
        let read = |entry: fs::DirEntry| {
            let bytes = fs::read(entry.path()).ok()?;
            let is_in_use = |&at: &usize| bytes[at - at % 16..].iter().take(16).any(|&byte| byte != 0);
            let in_use = Vec::from_iter((0..bytes.len()).filter(is_in_use));
            (!in_use.is_empty()).then(|| File { name: entry.file_name().into(), bytes, in_use })
        };
        let entries = fs::read_dir(directory).expect("the directory was just written").flatten();
        let mut files = Vec::from_iter(entries.filter_map(read));
        // Some names are random, and an input must mean the same in every run.
        files.sort_by_key(|it| it.in_use.len());
        Self(files)
    }

    pub(crate) fn after(&self, edits: &[Edit]) -> TempDir {
        let copy = directory();
        for (number, File { name, bytes, in_use }) in self.0.iter().enumerate() {
            let mut bytes = bytes.clone();
            for edit in edits.iter().filter(|it| usize::from(it.file) % self.0.len() == number) {
                edit.kind.apply(&mut bytes, in_use[edit.at.rem_euclid(in_use.len() as i32) as usize]);
            }
            let path = copy.path().join(name);
            fs::write(&path, bytes).expect("there is room");
            fs::set_permissions(path, fs::Permissions::from_mode(0o600)).expect("the file is ours");
        }
        copy
    }
}

impl Kind {
    fn apply(self, bytes: &mut Vec<u8>, at: usize) {
        let bits = match self {
            Self::Flip(bits) => bits.into(),
            Self::Forge(bits) => {
                (0..32).filter(|bit| bits >> bit & 1 == 1).fold(0, |sum, bit| sum ^ CRC_POLYNOMIAL << bit)
            }
            Self::ZeroSector => {
                return bytes.chunks_mut(SECTOR_BYTES).nth(at / SECTOR_BYTES).unwrap_or_default().fill(0);
            }
            Self::Truncate => return bytes.truncate(at),
        };
        bytes.iter_mut().skip(at).zip(bits.to_le_bytes()).for_each(|(byte, bits)| *byte ^= bits);
    }
}
