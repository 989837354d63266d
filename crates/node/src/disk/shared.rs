//! One large store for all the test nodes of a machine.
//!
//! Each node's file begins as a hole, with a link to the original beside it. A page that the node has not written fails its checksum,
//! and is then read from the original. A real node must never do this, since it would answer damage with an old page.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use super::TREE_FILE;
use super::directory::STORE;
use super::pages::PAGE;

/// Makes the data directory `to` a copy of `from` that takes no room until it is written to. `from` must never change again.
pub fn copy_on_write(from: &Path, to: &Path) -> io::Result<()> {
    let (from, to) = (from.join(STORE), to.join(STORE));
    fs::create_dir_all(&to)?;
    for file in fs::read_dir(&from)? {
        let name = file?.file_name();
        if name != TREE_FILE {
            fs::copy(from.join(&name), to.join(&name))?;
        }
    }
    let (original, copy) = (from.join(TREE_FILE), to.join(TREE_FILE));
    let mut file = File::create(&copy)?;
    // The database's header follows one page of checksums.
    io::copy(&mut File::open(&original)?.take(2 * PAGE as u64), &mut file)?;
    file.set_len(original.metadata()?.len())?;
    fs::hard_link(original, link_beside(&copy))
}

/// The file that `copy` was copied from, if it was.
pub(super) fn original_of(copy: &Path) -> Option<File> {
    File::open(link_beside(copy)).ok()
}

fn link_beside(copy: &Path) -> PathBuf {
    copy.with_extension("original")
}
