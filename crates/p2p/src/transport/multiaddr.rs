//! Conversions between our addresses and libp2p's multiaddrs.

use std::net::{Ipv4Addr, SocketAddr};

use libp2p::multiaddr::Protocol;
use libp2p::{Multiaddr, PeerId};

use crate::peer_address::Host;

/// The multiaddr of a TCP socket address.
pub fn multiaddr(socket: SocketAddr) -> Multiaddr {
    Multiaddr::from(socket.ip()).with(Protocol::Tcp(socket.port()))
}

/// The multiaddr of a host whose name, if it has one, is left for a proxy to resolve.
pub(crate) fn unresolved(host: &Host, port: u16) -> Multiaddr {
    match host {
        Host::Ip(ip) => multiaddr((*ip, port).into()),
        Host::Name(name) => Multiaddr::from(Protocol::Dns(name.into())).with(Protocol::Tcp(port)),
    }
}

pub(crate) fn host_of(address: &Multiaddr) -> Option<(Host, u16)> {
    let mut parts = address.iter();
    match (parts.next()?, parts.next()?) {
        (Protocol::Ip4(ip), Protocol::Tcp(port)) => Some((Host::Ip(ip.into()), port)),
        (Protocol::Ip6(ip), Protocol::Tcp(port)) => Some((Host::Ip(ip.to_canonical()), port)),
        (Protocol::Dns(name), Protocol::Tcp(port)) => Some((Host::Name(name.into()), port)),
        _ => None,
    }
}

/// Only the proxy knows where a name led, so all such peers have the unspecified address.
pub(crate) fn socket_of(address: &Multiaddr) -> Option<SocketAddr> {
    match host_of(address)? {
        (Host::Ip(ip), port) => Some((ip, port).into()),
        (Host::Name(_), port) => Some((Ipv4Addr::UNSPECIFIED, port).into()),
    }
}

/// The peer that the swarm expects at an address which it dials.
pub(crate) fn peer_of(address: &Multiaddr) -> Option<PeerId> {
    if let Protocol::P2p(peer) = address.iter().last()? { Some(peer) } else { None }
}
