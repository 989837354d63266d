//! The version of a store's files, in a text file beside them. The version of its rows is in `schema.rs`.
//!
//! It is not a row, because opening the database already writes to it, and because another version's database may
//! not open at all, which would look like damage. A second file repeats it, so that damage to one does not look like another version.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::Path;

use super::folder::is_damage;

/// It covers the names and the layout of the files. Never raise it in place: a crash between the two files looks like damage, for which
/// a build sets the store aside.
pub const FILES_VERSION: u32 = 5;

const FILES: [&str; 2] = ["version", "version.copy"];
const MAX_FILE_BYTES: u64 = 32;

/// Makes `store` an empty store of this version, in one step, so that no crash leaves a store without a version.
pub(super) fn create(store: &Path) -> io::Result<()> {
    let temporary = store.with_extension("new");
    write(&temporary)?;
    fs::rename(temporary, store)
}

/// Creates `directory`, with the two files in it.
pub(super) fn write(directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    for name in FILES {
        let mut file = File::create(directory.join(name))?;
        writeln!(file, "{FILES_VERSION}")?;
        super::sync::all(&file)?;
    }
    super::sync::all(&File::open(directory)?)
}

/// Reads the version in each file, without writing anything. It is `None` if the file is missing or holds no number, or if only it lies on a bad sector.
pub(super) fn read(store: &Path) -> io::Result<[Option<u32>; 2]> {
    match FILES.map(|name| read_one(&store.join(name))) {
        [Err(error), Ok(copy)] if is_damage(&error) => Ok([None, copy]),
        [Ok(first), Err(error)] if is_damage(&error) => Ok([first, None]),
        [first, copy] => Ok([first?, copy?]),
    }
}

fn read_one(path: &Path) -> io::Result<Option<u32>> {
    let mut bytes = Vec::new();
    match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file?.take(MAX_FILE_BYTES).read_to_end(&mut bytes)?,
    };
    Ok(String::from_utf8_lossy(&bytes).trim().parse().ok())
}
