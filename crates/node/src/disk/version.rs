//! The version of a store's format, in a text file of its own beside the store's other files.
//!
//! It is not a row, because opening the database already writes to it, and because another version's database may
//! not open at all, which would look like damage. A second file repeats it, so that damage to one does not look like another version.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::Path;

/// It covers the files, every table's name, and the encoding of every key and value. Raise it whenever one of
/// these changes. The `golden` crate records the names and the encodings.
pub const STORE_VERSION: u32 = 4;

/// A store of this version only lacks tables that may be empty, so it is [taken over](take_over) as it is. Any change to a row ends that.
pub(super) const PREVIOUS_VERSION: u32 = 3;

/// Stores before version 3 have only the first.
const FILES: [&str; 2] = ["version", "version.copy"];
const MAX_FILE_BYTES: u64 = 32;

/// Makes `store` an empty store of this version, in one step, so that no crash leaves a store without a version.
pub(super) fn create(store: &Path) -> io::Result<()> {
    let temporary = store.with_extension("new");
    fs::create_dir_all(&temporary)?;
    for name in FILES {
        write(&temporary.join(name))?;
    }
    File::open(&temporary)?.sync_all()?;
    fs::rename(temporary, store)
}

/// Gives a store of the previous version this one. A crash can leave one file of each.
pub(super) fn take_over(store: &Path) -> io::Result<()> {
    let temporary = store.join("version.new");
    for name in FILES {
        write(&temporary)?;
        fs::rename(&temporary, store.join(name))?;
    }
    File::open(store)?.sync_all()
}

fn write(path: &Path) -> io::Result<()> {
    let mut file = File::create(path)?;
    writeln!(file, "{STORE_VERSION}")?;
    file.sync_all()
}

/// Reads the version in each file, without writing anything. It is `None` if the file is missing or holds no number.
pub(super) fn read(store: &Path) -> io::Result<[Option<u32>; 2]> {
    let [first, copy] = FILES.map(|name| read_one(&store.join(name)));
    Ok([first?, copy?])
}

fn read_one(path: &Path) -> io::Result<Option<u32>> {
    let mut bytes = Vec::new();
    match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file?.take(MAX_FILE_BYTES).read_to_end(&mut bytes)?,
    };
    Ok(String::from_utf8_lossy(&bytes).trim().parse().ok())
}
