//! A peer's identity and the address at which it listens, written `IDENTITY@HOST:PORT`.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use libp2p::identity::{Keypair, PublicKey, ed25519};
use primitives::{Digest, SecretKey};
use serde::{Deserialize, Serialize};
use tokio::net::lookup_host;

/// The longest name that DNS allows.
const MAX_NAME_BYTES: usize = 253;

/// The public key by which a node's connections are authenticated. It has no power over funds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Identity(pub [u8; 32]);

/// An IP address or a host name.
#[derive(Clone, Debug, PartialEq, Eq, derive_more::From, BorshSerialize, BorshDeserialize)]
pub enum Host {
    /// An IPv4 or IPv6 address.
    Ip(IpAddr),
    /// A host name, which is resolved at every dial.
    Name(String),
}

/// Everything needed to dial a peer and to know that it is the right one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct PeerAddress {
    /// The identity that the peer must prove.
    pub identity: Identity,
    /// The peer's host.
    pub host: Host,
    /// The TCP port.
    pub port: u16,
}

/// Text that is not a [`PeerAddress`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a peer address is IDENTITY@HOST:PORT, where IDENTITY is 64 hex digits")]
pub struct InvalidPeerAddress;

impl Identity {
    /// The identity of the node whose identity file holds `secret`.
    pub fn of(secret: &SecretKey) -> Self {
        Self(derive(secret).public().to_bytes())
    }

    /// The libp2p peer ID of this identity, if its bytes are a valid key.
    pub fn to_libp2p(self) -> Option<libp2p::PeerId> {
        Some(PublicKey::from(ed25519::PublicKey::try_from_bytes(&self.0).ok()?).to_peer_id())
    }

    /// The identity behind a libp2p peer ID. For an Ed25519 key, the ID is the key after a fixed prefix.
    pub fn from_libp2p(peer: &libp2p::PeerId) -> Option<Self> {
        const ED25519_PREFIX: [u8; 6] = [0x00, 0x24, 0x08, 0x01, 0x12, 0x20];
        peer.to_bytes().strip_prefix(&ED25519_PREFIX)?.try_into().ok().map(Self)
    }

    /// The key with which the holder of `secret` authenticates its connections.
    pub fn keypair(secret: &SecretKey) -> Keypair {
        derive(secret).into()
    }
}

/// The secret is hashed first, so that all key files can share one format without any secret being used on two curves.
fn derive(secret: &SecretKey) -> ed25519::Keypair {
    let seed = Digest::of("peer-identity", &secret.to_bytes()).0;
    ed25519::SecretKey::try_from_bytes(seed).expect("any 32 bytes are an Ed25519 secret").into()
}

impl PeerAddress {
    /// The address at which others reach a node that has this identity key and listens on `socket`.
    pub fn of(identity: &primitives::SecretKey, socket: std::net::SocketAddr) -> Self {
        Self { identity: Identity::of(identity), host: socket.ip().into(), port: socket.port() }
    }

    /// The socket addresses to try, in order. The list is empty if the name does not resolve.
    pub(crate) async fn resolve(&self) -> Vec<SocketAddr> {
        match &self.host {
            Host::Ip(ip) => vec![SocketAddr::new(*ip, self.port)],
            Host::Name(name) => lookup_host((name.as_str(), self.port)).await.into_iter().flatten().collect(),
        }
    }
}

impl From<Identity> for replica::PeerId {
    fn from(identity: Identity) -> Self {
        Self(identity.0)
    }
}

impl From<replica::PeerId> for Identity {
    fn from(peer: replica::PeerId) -> Self {
        Self(peer.0)
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{self:.8}")
    }
}

impl FromStr for Identity {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

impl Serialize for Identity {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        hex::serialize(self.0, serializer)
    }
}

impl<'de> Deserialize<'de> for Identity {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        hex::deserialize(deserializer).map(Self)
    }
}

impl fmt::Display for PeerAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { identity, host, port } = self;
        match host {
            Host::Ip(IpAddr::V6(ip)) => write!(f, "{identity}@[{ip}]:{port}"),
            Host::Ip(ip) => write!(f, "{identity}@{ip}:{port}"),
            Host::Name(name) => write!(f, "{identity}@{name}:{port}"),
        }
    }
}

impl FromStr for PeerAddress {
    type Err = InvalidPeerAddress;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_name = |host: &str| {
            (1..=MAX_NAME_BYTES).contains(&host.len())
                && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
        };
        let parse = || {
            let (identity, socket) = text.split_once('@')?;
            let (host, port) = socket.rsplit_once(':')?;
            let host = match host.trim_start_matches('[').trim_end_matches(']').parse() {
                Ok(ip) => Host::Ip(ip),
                Err(_) => Host::Name(is_name(host).then(|| host.to_owned())?),
            };
            let identity = identity.parse().ok().filter(|id: &Identity| id.to_libp2p().is_some())?;
            Some(Self { identity, host, port: port.parse().ok()? })
        };
        parse().ok_or(InvalidPeerAddress)
    }
}

impl TryFrom<String> for PeerAddress {
    type Error = InvalidPeerAddress;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<PeerAddress> for String {
    fn from(address: PeerAddress) -> Self {
        address.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_reads_back_as_it_was_written() {
        let identity = Identity::of(&SecretKey::from_seed(b"peer"));
        for socket in ["127.0.0.1:7000", "[::1]:7000", "device-3.example.org:7000"] {
            let text = format!("{identity}@{socket}");
            assert_eq!(text.parse::<PeerAddress>().unwrap().to_string(), text);
        }
        for socket in ["127.0.0.1", ":7000", "a b:7000", "host:70000"] {
            assert_eq!(format!("{identity}@{socket}").parse::<PeerAddress>(), Err(InvalidPeerAddress));
        }
    }

    #[test]
    fn an_identity_is_the_one_that_libp2p_authenticates() {
        let secret = SecretKey::from_seed(b"peer");
        let authenticated = Identity::keypair(&secret).public().to_peer_id();

        assert_eq!(Identity::from_libp2p(&authenticated), Some(Identity::of(&secret)));
        assert_eq!(Identity::of(&secret).to_libp2p(), Some(authenticated));
    }
}
