//! Naming a Unix socket, whose address holds only about a hundred bytes.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

/// The socket in a separate signer's data directory, at which it takes its operator's calls.
pub const OPERATOR_SOCKET: &str = "operator.sock";

/// A short path to a socket, however deep its directory is. It leads there for as long as this value lives.
#[derive(Debug)]
pub struct SocketPath {
    path: PathBuf,
    _directory: File,
}

impl SocketPath {
    /// The socket need not exist, but its directory must.
    pub fn new(path: &Path) -> io::Result<Self> {
        let directory = File::open(path.with_file_name("."))?;
        let name = path.file_name().ok_or(io::ErrorKind::InvalidInput)?;
        let short = Path::new("/proc/self/fd").join(directory.as_raw_fd().to_string()).join(name);
        Ok(Self { path: if cfg!(target_os = "linux") { short } else { path.into() }, _directory: directory })
    }
}

impl AsRef<Path> for SocketPath {
    fn as_ref(&self) -> &Path {
        &self.path
    }
}
