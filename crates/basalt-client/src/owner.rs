//! Who runs a Basalt server on this machine.
//!
//! Any user can listen on the server's port while the server is down, and plain HTTP does not say who answers. A hacked node could then
//! show its signer false deposits. So a separate signer asks the kernel who has accepted each connection, before it sends a byte.
//!
//! A node that holds its own keys need not name the server's user, so it also believes the first one that it finds there.

use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, OnceLock};

use hyper_util::client::legacy::connect::{Connection, HttpInfo};
use socket2::{Socket, Type};
use tower::BoxError;

use super::error::Error;
use crate::timeouts;

/// The user in the service file that Bitcoin Core ships.
const CORES_USER: &str = "bitcoin";

/// The users who may run the server.
#[derive(Clone)]
pub(super) struct Owners {
    pub(super) known: Arc<[u32]>,
    /// If the first user to answer is believed too: who that was.
    pub(super) first: Option<Arc<OnceLock<u32>>>,
}

impl Owners {
    /// Root and this process's user, who could read the keys anyway, and the user that is `named`, or else Core's usual one.
    pub(super) fn with(named: Option<&str>) -> Result<Self, Error> {
        let user = id_of(named.unwrap_or(CORES_USER));
        if let (Some(name), None) = (named, user) {
            return Err(Error::BadSetting(format!(
                "`basalt.user` is \"{name}\", who is not in /etc/passwd; give a name from there, or the user's number in quotes"
            )));
        }
        Ok(Self::of(user))
    }

    /// The same, and whoever accepts this process's first connection.
    pub(super) fn with_the_first(named: Option<&str>) -> Self {
        Self { first: Some(Arc::default()), ..Self::of(id_of(named.unwrap_or(CORES_USER))) }
    }

    fn of(user: Option<u32>) -> Self {
        Self {
            known: [0, rustix::process::geteuid().as_raw()].into_iter().chain(user).collect(),
            first: None,
        }
    }

    /// Passes on a new `connection`, unless another user of this machine is at its other end.
    pub(super) async fn admit<C: Connection>(self, connection: C) -> Result<C, BoxError> {
        let mut extras = hyper::http::Extensions::new();
        connection.connected().get_extras(&mut extras);
        let ends = extras.remove::<HttpInfo>().ok_or("the connection has no addresses")?;
        self.check(canonical(ends.remote_addr()), canonical(ends.local_addr())).await?;
        Ok(connection)
    }

    /// It waits until the server has accepted the connection, which the caller's timeout must bound.
    async fn check(&self, server: SocketAddr, client: SocketAddr) -> Result<(), Error> {
        let is_first = self.first.as_ref().is_some_and(|first| first.get().is_none());
        let user = match user_of(server, client, is_first).await {
            Ok(Some(user)) => user,
            Err(error) if !is_first => return Err(error),
            Ok(None) | Err(_) => return Ok(()),
        };
        let first = self.first.as_ref().map(|first| *first.get_or_init(|| user));
        if self.known.contains(&user) || first == Some(user) { Ok(()) } else { Err(Error::Impostor(user)) }
    }
}

/// The server's end of a connection.
enum End {
    HeldBy(u32),
    Unaccepted,
    /// It is closed, or the port is forwarded, as to a container.
    Unseen,
}

/// Who has accepted the connection, once somebody has. `None` if the server is on another machine, or this is not Linux.
async fn user_of(
    server: SocketAddr,
    client: SocketAddr,
    may_be_forwarded: bool,
) -> Result<Option<u32>, Error> {
    let unknown = |error: io::Error| Error::UnknownOwner(error.to_string());
    if !cfg!(target_os = "linux") || !is_local(server.ip(), client.ip()).map_err(unknown)? {
        return Ok(None);
    }
    loop {
        match accepted_by(server, client).map_err(unknown)? {
            End::HeldBy(user) => return Ok(Some(user)),
            End::Unseen if may_be_forwarded => return Ok(None),
            End::Unaccepted | End::Unseen => tokio::time::sleep(timeouts::BASALT_ACCEPT_POLL).await,
        }
    }
}

fn id_of(user: &str) -> Option<u32> {
    let of_line = |line: &str| line.strip_prefix(user)?.strip_prefix(':')?.split(':').nth(1)?.parse().ok();
    let listed = || String::from_utf8_lossy(&std::fs::read("/etc/passwd").ok()?).lines().find_map(of_line);
    user.parse().ok().or_else(listed)
}

fn canonical(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip().to_canonical(), address.port())
}

fn is_local(server: IpAddr, client: IpAddr) -> io::Result<bool> {
    Ok(server.is_loopback()
        || server == client
        || if_addrs::get_if_addrs()?.iter().any(|it| it.ip() == server))
}

/// The user who holds the `server`'s end of an open connection. See sock_diag(7).
///
/// A socket that is not yet accepted, or is already closed, can show root as its user. It has no inode, and counts as nobody's.
fn accepted_by(server: SocketAddr, client: SocketAddr) -> io::Result<End> {
    const AF_NETLINK: i32 = 16;
    const NETLINK_SOCK_DIAG: i32 = 4;
    const TCP_ESTABLISHED: u8 = 1;
    // These are offsets into an `nlmsghdr` and the `inet_diag_msg` after it.
    const KIND: usize = 4;
    const STATE: usize = 17;
    const USER: usize = 80;
    const INODE: usize = 84;

    let mut kernel = Socket::new(AF_NETLINK.into(), Type::DGRAM, Some(NETLINK_SOCK_DIAG.into()))?;
    kernel.send(&question(server, client))?;
    // The kernel has answered by the time that `send` returns, and only root could send anything else here.
    let mut answer = [0; 256];
    let length = kernel.read(&mut answer)?;
    let number = |at: usize| u32::from_ne_bytes(std::array::from_fn(|byte| answer[at + byte]));
    let is_found = length >= INODE + 4 && answer[KIND..][..2] == SOCK_DIAG_BY_FAMILY.to_ne_bytes();
    Ok(match number(INODE) {
        _ if !is_found || answer[STATE] != TCP_ESTABLISHED => End::Unseen,
        0 => End::Unaccepted,
        _ => End::HeldBy(number(USER)),
    })
}

const SOCK_DIAG_BY_FAMILY: u16 = 20;

/// An `nlmsghdr` and an `inet_diag_req_v2` that ask for one socket.
fn question(server: SocketAddr, client: SocketAddr) -> Vec<u8> {
    const LENGTH: u32 = 72;
    const NLM_F_REQUEST: u16 = 1;
    const AF_INET: u8 = 2;
    const AF_INET6: u8 = 10;
    const IPPROTO_TCP: u8 = 6;

    let octets = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => (u128::from(ip.to_bits()) << 96).to_be_bytes(),
        IpAddr::V6(ip) => ip.octets(),
    };
    let (no_sequence, any_state, any_interface, no_cookie) = ([0; 8], [0xff; 4], [0; 4], [0xff; 8]);
    [
        &LENGTH.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &no_sequence,
        &[if server.is_ipv4() { AF_INET } else { AF_INET6 }, IPPROTO_TCP, 0, 0],
        &any_state,
        &server.port().to_be_bytes(),
        &client.port().to_be_bytes(),
        &octets(server),
        &octets(client),
        &any_interface,
        &no_cookie,
    ]
    .concat()
}
