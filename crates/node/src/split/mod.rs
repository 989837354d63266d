//! A node in two processes, so that the one which faces the network holds no key.
//!
//! ```text
//!            the node                                the signer
//! peers ───▶ network ◀──▶ gateway ◀── Unix socket ──▶ link ◀──▶ replica with the keys ──▶ Basalt
//! monitoring ─▶ operator's port ◀─┘                        ▲
//!                                                      the operator's socket
//! ```
//!
//! A replica already distrusts all that the network brings. So the signer runs a whole one, with its own store and its own client for
//! Basalt, and the node is no more to it than that network. There is no request for a signature, and so none to check.
//!
//! As a rule the node is a *relay*, which has no replica and no store, and asks the signer what monitoring wants to know. A node that is to
//! answer clients does so from a replica of its own, which has the signer as its only peer.

mod frame;
#[cfg(feature = "faults")]
pub mod fuzzing;
pub(crate) mod gateway;
mod link;
#[cfg(test)]
mod link_tests;
mod own_replica;
mod questions;

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::sync::{Mutex, MutexGuard, PoisonError};

use api::SocketPath;
use server::Threads;

pub(crate) use self::gateway::Gateway;
pub(crate) use self::link::Link;
pub(crate) use self::own_replica::OwnReplica;
use crate::Error;

/// Fails if a user other than root and this one owns `file` or anything on the way to it, or could change or replace it. Call it before
/// reading the file.
pub fn check_trusted(file: &Path) -> Result<(), Error> {
    check_trusted_by(file, rustix::process::getegid().as_raw())
}

/// Only the signer's own group may write. The settings' group is as a rule the node's.
fn check_trusted_by(file: &Path, own_group: u32) -> Result<(), Error> {
    const STICKY: u32 = 0o1000;
    let file = std::path::absolute(file).map_err(Error::System)?;
    // From the root down, so that nobody can swap a part once the part above it has passed.
    for path in Vec::from_iter(file.ancestors()).into_iter().rev() {
        let failed = |error: io::Error| {
            Error::System(io::Error::new(error.kind(), format!("{}: {error}", path.display())))
        };
        let found = fs::symlink_metadata(path).map_err(failed)?;
        let strangers_write = if found.gid() == own_group { 0o002 } else { 0o022 };
        let is_guarded = found.is_symlink() || (found.is_dir() && found.mode() & STICKY != 0);
        let is_open = found.mode() & strangers_write != 0 && !is_guarded;
        if is_open || ![0, rustix::process::geteuid().as_raw()].contains(&found.uid()) {
            return Err(Error::Untrusted(path.into()));
        }
        if found.is_symlink() {
            // This fails on links that go round in a circle.
            fs::metadata(path).map_err(failed)?;
            check_trusted_by(
                &path.with_file_name(".").join(fs::read_link(path).map_err(failed)?),
                own_group,
            )?;
        }
    }
    Ok(())
}

/// Opens a socket in the place of one that a dead process has left behind.
pub(crate) fn listen(path: &Path, mode: u32) -> io::Result<UnixListener> {
    let socket = SocketPath::new(path)?;
    let is_socket = fs::symlink_metadata(path).is_ok_and(|it| it.file_type().is_socket());
    if is_socket && UnixStream::connect(&socket).is_err() {
        fs::remove_file(path)?;
    }
    let listener = UnixListener::bind(&socket)?;
    fs::set_permissions(path, Permissions::from_mode(mode))?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

/// Runs a task on a thread of its own, since every vote passes through it and the process's own runtime parses Basalt's blocks.
/// Dropping this ends the task, and waits for that.
pub(crate) async fn apart<T: Send + 'static>(
    task: impl Future<Output = T> + Send + 'static,
) -> Result<T, Error> {
    let threads = Threads::named("link", 1).map_err(Error::System)?;
    threads.run(task).await.ok_or(Error::Crashed("link"))
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signer_refuses_settings_that_anyone_can_change_or_replace() {
        let directory = tempfile::tempdir().unwrap();
        let file = directory.path().join("node.toml");
        fs::write(&file, "").unwrap();
        let is_trusted = |of_directory, of_file| {
            fs::set_permissions(&directory, Permissions::from_mode(of_directory)).unwrap();
            fs::set_permissions(&file, Permissions::from_mode(of_file)).unwrap();
            check_trusted(&file).is_ok()
        };

        assert!(is_trusted(0o750, 0o640) && !is_trusted(0o750, 0o666) && !is_trusted(0o777, 0o640));
    }

    #[test]
    fn a_signer_refuses_settings_that_the_nodes_group_can_change_or_replace() {
        let directory = tempfile::tempdir().unwrap();
        let file = directory.path().join("node.toml");
        fs::write(&file, "").unwrap();
        let group = fs::metadata(&file).unwrap().gid();
        let is_trusted = |of_directory, of_file, own_group| {
            fs::set_permissions(&directory, Permissions::from_mode(of_directory)).unwrap();
            fs::set_permissions(&file, Permissions::from_mode(of_file)).unwrap();
            check_trusted_by(&file, own_group).is_ok()
        };

        assert!(is_trusted(0o750, 0o640, group ^ 1) && is_trusted(0o770, 0o660, group));
        assert!(!is_trusted(0o750, 0o660, group ^ 1) && !is_trusted(0o770, 0o640, group ^ 1));
    }

    #[test]
    fn a_signer_refuses_settings_below_an_open_directory_even_through_a_link() {
        let directory = tempfile::tempdir().unwrap();
        let (above, link) = (directory.path().join("above"), directory.path().join("link.toml"));
        let file = above.join("settings/node.toml");
        fs::create_dir_all(above.join("settings")).unwrap();
        fs::write(&file, "").unwrap();
        std::os::unix::fs::symlink("above/settings/node.toml", &link).unwrap();

        for (mode, is_trusted) in [(0o755, true), (0o777, false)] {
            fs::set_permissions(&above, Permissions::from_mode(mode)).unwrap();
            assert_eq!([&file, &link].map(|it| check_trusted(it).is_ok()), [is_trusted; 2]);
        }
    }

    #[test]
    fn a_dead_processs_socket_is_replaced_however_deep_it_lies_and_a_live_ones_is_not() {
        let directory = tempfile::tempdir().unwrap();
        let deep = directory.path().join("d".repeat(200));
        fs::create_dir(&deep).unwrap();
        let path = deep.join("signer.sock");

        // A datagram socket leaves the same file, and a child that another test forks cannot keep that answering.
        let short = SocketPath::new(&path).unwrap();
        drop(std::os::unix::net::UnixDatagram::bind(&short).unwrap());
        let _live = listen(&path, 0o600).unwrap();
        assert!(listen(&path, 0o600).is_err());
    }
}
