//! A second lock on a key, which holds although the anchor's file has been deleted.
//!
//! It is a listening socket in Linux's abstract namespace, so nobody can delete it and it ends with its process. Any user can bind such a
//! name, so one counts only if this user holds it. Another user can thus take this lock away, but cannot keep a device cold with it.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use primitives::Digest;
use socket2::{Domain, SockAddr, Socket, Type};

/// Each start of a second process leaves one connection, until the holder next [tends](Claim::tend) its socket.
const BACKLOG: i32 = 4_096;

/// One process's claim to one anchor.
#[derive(Debug)]
pub(crate) struct Claim {
    name: SockAddr,
    holder: Holder,
}

#[derive(Debug)]
enum Holder {
    This(Socket),
    /// Another process of this user.
    Rival,
    /// Another user, or nobody because the system has no such sockets.
    Unknown,
}

impl Claim {
    /// Takes the claim to `anchor`, if it is free.
    pub(super) fn to(anchor: &Path) -> io::Result<Self> {
        // A container with a directory of its own is another machine, even if it shares the network.
        let directory = anchor.parent().unwrap_or(anchor).metadata()?;
        let place = (directory.dev(), directory.ino(), anchor.as_os_str().as_encoded_bytes());
        let name =
            SockAddr::unix(format!("\0larkspur-{}", hex::encode(Digest::of("anchor/claim", &place).0)))?;
        let holder = match listen(&name) {
            Ok(socket) => Holder::This(socket),
            Err(_) if is_held_by_this_user(&name).unwrap_or(false) => Holder::Rival,
            Err(_) => Holder::Unknown,
        };
        Ok(Self { name, holder })
    }

    /// Whether another process of this user holds it. Once that has ended, this one takes over.
    pub(super) fn has_a_rival(&mut self) -> bool {
        if matches!(self.holder, Holder::Rival)
            && let Ok(socket) = listen(&self.name)
        {
            self.holder = Holder::This(socket);
        }
        matches!(self.holder, Holder::Rival)
    }

    /// Closes the connections that other processes have left.
    pub(super) fn tend(&self) {
        if let Holder::This(socket) = &self.holder {
            (0..BACKLOG).map_while(|_| socket.accept().ok()).for_each(drop);
        }
    }
}

fn socket() -> io::Result<Socket> {
    let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

fn listen(name: &SockAddr) -> io::Result<Socket> {
    let socket = socket()?;
    socket.bind(name)?;
    socket.listen(BACKLOG)?;
    Ok(socket)
}

/// The kernel says who listens, even while that process is stopped.
#[cfg(target_os = "linux")]
fn is_held_by_this_user(name: &SockAddr) -> io::Result<bool> {
    let socket = socket()?;
    socket.connect(name)?;
    Ok(rustix::net::sockopt::socket_peercred(&socket)?.uid == rustix::process::geteuid())
}

#[cfg(not(target_os = "linux"))]
fn is_held_by_this_user(_: &SockAddr) -> io::Result<bool> {
    Err(io::ErrorKind::Unsupported.into())
}
