//! What the targets that call a node's port for peers share: the libp2p stack that listens there, and a caller.
//!
//! Oracle: once the caller has gone, the stack reports that the connection has ended. A task that panics never does.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, StreamExt};
use libp2p::core::upgrade::OutboundConnectionUpgrade;
use libp2p::multiaddr::Protocol;
use libp2p::swarm::SwarmEvent;
use libp2p::tcp::tokio::TcpStream;
use p2p::{BehaviourEvent, GossipEvent, Handshake, Identity, Versions};
use primitives::SecretKey;

use crate::Outcome;
use crate::http::RUNTIME;

pub(crate) const NOISE: &[u8] = b"\x13/multistream/1.0.0\n\x07/noise\n";
pub(crate) const GOSSIPSUB: &[u8] = b"\x13/multistream/1.0.0\n\x0f/meshsub/1.3.0\n";
const YAMUX: &[u8] = b"\x13/multistream/1.0.0\n\x0d/yamux/1.0.0\n";

/// A frame that joins the topic.
pub(crate) const SUBSCRIPTION: &[u8] = b"\x0e\x0a\x0c\x08\x01\x12\x08larkspur";

/// The first stream that the caller opens, and the first that the node does.
pub(crate) const CALLERS_STREAM: u32 = 1;
const NODES_STREAM: u32 = 2;

/// The node runs on the caller's thread, and needs far fewer turns than this to read an input.
const TURNS: usize = 50;

/// Lets `caller` talk to a new node. The input is taken if gossipsub made anything of it.
pub(crate) fn call(caller: impl AsyncFnOnce(TcpStream) -> io::Result<()>) -> Outcome {
    RUNTIME.block_on(async {
        let mut node = p2p::swarm(&SecretKey::from_seed(b"node")).expect("a swarm can be made");
        node.listen_on(p2p::multiaddr(([127, 0, 0, 1], 0).into())).expect("a port is free");
        let port = loop {
            if let SwarmEvent::NewListenAddr { mut address, .. } = node.select_next_some().await
                && let Some(Protocol::Tcp(port)) = address.pop()
            {
                break port;
            }
        };
        let address = SocketAddr::from(([127, 0, 0, 1], port));
        let socket = tokio::net::TcpStream::connect(address).await.expect("the node listens");
        socket.set_nodelay(true).expect("it is a TCP socket");
        let serve = async {
            let mut outcome = Outcome::Refused;
            loop {
                match node.select_next_some().await {
                    SwarmEvent::Behaviour(BehaviourEvent::Gossip(GossipEvent::Inner(_))) => {
                        outcome = Outcome::Taken
                    }
                    SwarmEvent::ConnectionClosed { .. } | SwarmEvent::IncomingConnectionError { .. } => {
                        break outcome;
                    }
                    _ => {}
                }
            }
        };
        let both = futures::future::join(serve, caller(TcpStream(socket)));
        tokio::time::timeout(Duration::from_secs(120), both)
            .await
            .expect("the node lost track of a connection")
            .0
    })
}

/// Does the handshake, and accepts the stream on which the node gossips.
pub(crate) async fn greet(mut socket: TcpStream) -> io::Result<impl AsyncRead + AsyncWrite + Unpin> {
    socket.write_all(NOISE).await?;
    socket.read_exact(&mut [0; NOISE.len()]).await?;
    let handshake = Handshake::new(&Identity::keypair(&SecretKey::from_seed(b"caller")), Versions::OURS)?;
    let (_, mut socket) = handshake.upgrade_outbound(socket, "/noise").await?;
    socket.write_all(YAMUX).await?;
    socket.flush().await?;
    let (mut heard, mut byte) = (Vec::new(), [0]);
    while !heard.ends_with(GOSSIPSUB) {
        socket.read_exact(&mut byte).await?;
        heard.extend(byte);
    }
    socket.write_all(&yamux_data(NODES_STREAM, false, GOSSIPSUB)).await?;
    Ok(socket)
}

/// Sends the bytes, and hangs up once the node has read them.
pub(crate) async fn say(mut socket: impl AsyncWrite + Unpin, bytes: &[u8]) -> io::Result<()> {
    socket.write_all(bytes).await?;
    socket.flush().await?;
    for _ in 0..TURNS {
        tokio::task::yield_now().await;
    }
    Ok(())
}

/// A frame of Yamux's that carries these bytes, and perhaps opens its stream.
pub(crate) fn yamux_data(stream: u32, opens: bool, bytes: &[u8]) -> Vec<u8> {
    [&[0, 0, 0, opens.into()], &stream.to_be_bytes(), &(bytes.len() as u32).to_be_bytes(), bytes].concat()
}
