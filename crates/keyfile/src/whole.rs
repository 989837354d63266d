//! Writing a file so that a crash or a full disk leaves all of it or none.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::NamedTempFile;

/// Who may open a file.
#[derive(Clone, Copy)]
pub enum Readers {
    /// Only the user who wrote it.
    Owner,
    /// Whomever the process's umask allows.
    Usual,
}

/// Writes a new file. It fails if the name is taken, since that file could be the only copy of a key.
pub fn create(path: &Path, bytes: &[u8], readers: Readers) -> io::Result<()> {
    draft(path, bytes, readers)?.persist_noclobber(path)?;
    sync_name(path)
}

/// Writes a file in place of any that has its name. Another process reads either the old contents or the new.
pub fn replace(path: &Path, bytes: &[u8], readers: Readers) -> io::Result<()> {
    draft(path, bytes, readers)?.persist(path)?;
    sync_name(path)
}

/// Makes a power cut keep the name of a file or a folder.
pub fn sync_name(path: &Path) -> io::Result<()> {
    File::open(path.with_file_name("."))?.sync_all()
}

fn draft(path: &Path, bytes: &[u8], readers: Readers) -> io::Result<NamedTempFile> {
    let mode = match readers {
        Readers::Owner => 0o600,
        Readers::Usual => 0o666,
    };
    let mut options = tempfile::Builder::new();
    let draft = options.permissions(Permissions::from_mode(mode)).tempfile_in(path.with_file_name("."))?;
    draft.as_file().write_all(bytes)?;
    draft.as_file().sync_all()?;
    Ok(draft)
}
