//! The libp2p stack: TCP, Noise and Yamux, carrying gossipsub and the lanes.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use bitcoin::hashes::{Hash, sha256};
use libp2p::allow_block_list::{self, BlockedPeers};
use libp2p::connection_limits::{self, ConnectionLimits};
use libp2p::core::upgrade::Version;
use libp2p::gossipsub::{
    self, DataTransform, IdentTopic, MessageAuthenticity, MessageId, RawMessage, TopicHash, ValidationMode,
    WhitelistSubscriptionFilter,
};
use libp2p::multiaddr::Protocol;
use libp2p::{Multiaddr, Swarm, Transport, noise, swarm, tcp, yamux};
use replica::MAX_GOSSIP_BYTES;
use vault::SecretKey;

use super::lanes::Lanes;
use crate::Identity;

pub use derived::{Behaviour, BehaviourEvent};

const TOPIC: &str = "larkspur";
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// Above all that the roster admits, so that a newcomer can still be heard and pointed elsewhere.
const MAX_INBOUND_CONNECTIONS: u32 = 512;
const MAX_INBOUND_HANDSHAKES: u32 = 256;

#[expect(missing_docs, reason = "the derived event type has none")]
mod derived {
    use super::*;

    /// The gates come first, so that a refused connection never reaches the protocols.
    #[derive(swarm::NetworkBehaviour)]
    pub struct Behaviour {
        pub barred: allow_block_list::Behaviour<BlockedPeers>,
        pub limits: connection_limits::Behaviour,
        pub gossip: gossipsub::Behaviour<OneTopic, WhitelistSubscriptionFilter>,
        pub lanes: Lanes,
    }
}

/// Refuses gossip on any other topic.
///
/// Gossipsub would cache such a message without showing it to us. Since an id is the hash of the bytes alone, a
/// block sent under a false topic would also make the true one look like a duplicate.
pub struct OneTopic;

impl DataTransform for OneTopic {
    fn inbound_transform(&self, raw: RawMessage) -> io::Result<gossipsub::Message> {
        if raw.topic.as_str() != TOPIC {
            return Err(io::ErrorKind::InvalidData.into());
        }
        Ok(gossipsub::Message { source: None, data: raw.data, sequence_number: None, topic: raw.topic })
    }

    fn outbound_transform(&self, _: &TopicHash, data: Vec<u8>) -> io::Result<Vec<u8>> {
        Ok(data)
    }
}

/// The one gossip topic.
pub fn topic() -> IdentTopic {
    IdentTopic::new(TOPIC)
}

/// A swarm that speaks Larkspur's protocols and has joined its topic.
pub fn swarm(identity: &SecretKey) -> io::Result<Swarm<Behaviour>> {
    let keypair = Identity::keypair(identity);
    let transport = tcp::tokio::Transport::new(tcp::Config::new().nodelay(true))
        .upgrade(Version::V1Lazy)
        .authenticate(noise::Config::new(&keypair).map_err(io::Error::other)?)
        .multiplex(yamux::Config::default())
        .timeout(HANDSHAKE_TIMEOUT)
        .boxed();
    let limits = ConnectionLimits::default()
        .with_max_established_per_peer(Some(1))
        .with_max_established_incoming(Some(MAX_INBOUND_CONNECTIONS))
        .with_max_pending_incoming(Some(MAX_INBOUND_HANDSHAKES));
    let behaviour = Behaviour {
        barred: allow_block_list::Behaviour::default(),
        limits: connection_limits::Behaviour::new(limits),
        gossip: gossip()?,
        lanes: Lanes::default(),
    };
    let config = swarm::Config::with_tokio_executor().with_max_negotiating_inbound_streams(8);
    Ok(Swarm::new(transport, behaviour, keypair.public().to_peer_id(), config))
}

/// Every message carries its own proofs, so gossipsub signs nothing, and passes nothing on before the verdict.
fn gossip() -> io::Result<gossipsub::Behaviour<OneTopic, WhitelistSubscriptionFilter>> {
    let config = gossipsub::ConfigBuilder::default()
        .validation_mode(ValidationMode::Anonymous)
        .validate_messages()
        .message_id_fn(|message| MessageId::new(sha256::Hash::hash(&message.data).as_ref()))
        .max_transmit_size(MAX_GOSSIP_BYTES + 1024)
        .mesh_outbound_min(1)
        .mesh_n_low(4)
        .mesh_n(4)
        .mesh_n_high(8)
        .gossip_lazy(2)
        .heartbeat_initial_delay(Duration::from_millis(200))
        .prune_backoff(Duration::from_secs(5))
        .duplicate_cache_time(Duration::from_secs(15))
        .connection_handler_queue_len(1024)
        .build()
        .map_err(io::Error::other)?;
    let filter = WhitelistSubscriptionFilter([topic().hash()].into());
    let mut gossip = gossipsub::Behaviour::new_with_subscription_filter_and_transform(
        MessageAuthenticity::Anonymous,
        config,
        filter,
        OneTopic,
    )
    .map_err(io::Error::other)?;
    gossip.subscribe(&topic()).map_err(io::Error::other)?;
    Ok(gossip)
}

/// A socket, as libp2p names it.
pub fn multiaddr(socket: SocketAddr) -> Multiaddr {
    Multiaddr::from(socket.ip()).with(Protocol::Tcp(socket.port()))
}

pub(super) fn ip_of(address: &Multiaddr) -> Option<IpAddr> {
    match address.iter().next()? {
        Protocol::Ip4(ip) => Some(ip.into()),
        Protocol::Ip6(ip) => Some(ip.to_canonical()),
        _ => None,
    }
}
