//! As much of Bitcoin's peer protocol as it takes to hand out blocks: the handshake, `ping` and `getdata`.
//!
//! This is the only interface through which Bitcoin Core gives out a block without its witnesses.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use bitcoin::p2p::message::{MAX_INV_SIZE, NetworkMessage};
use bitcoin::p2p::message_blockdata::Inventory;
use bitcoin::p2p::message_network::VersionMessage;
use bitcoin::p2p::{Address, ServiceFlags};
use tokio::io::{AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use super::service::Service;
use super::{Error, frame};
use crate::log;

/// One for each node of the largest network that we run, and as many again that have not yet timed out.
const MAX_PEERS: usize = 2_048;
/// Core's `-peertimeout`.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(60);
/// Core's `TIMEOUT_INTERVAL`, for a peer that sends nothing or reads nothing.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20 * 60);
/// Accepting fails when the process is out of files, and would fail again at once.
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// Never returns. A peer's faults end its own connection and nothing else.
pub(super) async fn serve(listener: Option<TcpListener>, service: Arc<Service>) -> Result<(), Error> {
    let Some(listener) = listener else { return std::future::pending().await };
    let seats = Arc::new(Semaphore::new(MAX_PEERS));
    loop {
        let Ok((socket, address)) = listener.accept().await else {
            sleep(ACCEPT_RETRY).await;
            continue;
        };
        let Ok(seat) = seats.clone().try_acquire_owned() else { continue };
        let peer = Peer { socket: BufReader::new(socket), address, service: service.clone() };
        tokio::spawn(async move {
            if let Err(error) = peer.converse().await {
                tracing::debug!(%address, %error, "a peer left");
            }
            drop(seat);
        });
    }
}

struct Peer {
    socket: BufReader<TcpStream>,
    address: SocketAddr,
    service: Arc<Service>,
}

impl Peer {
    /// Messages are answered in order, so a `pong` shows that all before its `ping` have had what answer they get.
    async fn converse(mut self) -> Result<(), Error> {
        self.socket.get_ref().set_nodelay(true)?;
        let theirs = timeout(HANDSHAKE_TIMEOUT, self.shake_hands()).await.map_err(std::io::Error::from)??;
        loop {
            match self.receive().await? {
                NetworkMessage::Ping(nonce) => self.send(frame::encode(NetworkMessage::Pong(nonce))).await?,
                NetworkMessage::GetData(wanted) if wanted.len() > MAX_INV_SIZE => return Ok(()),
                NetworkMessage::GetData(wanted) => self.hand_out(wanted, theirs.relay).await?,
                _ => {}
            }
        }
    }

    /// Whatever else comes before the handshake is over is ignored.
    async fn shake_hands(&mut self) -> Result<VersionMessage, Error> {
        let theirs = loop {
            if let NetworkMessage::Version(theirs) = self.receive().await? {
                break theirs;
            }
        };
        self.send(frame::encode(NetworkMessage::Version(self.version()))).await?;
        self.send(frame::encode(NetworkMessage::Verack)).await?;
        while self.receive().await? != NetworkMessage::Verack {}
        Ok(theirs)
    }

    fn version(&self) -> VersionMessage {
        let services = ServiceFlags::NETWORK | ServiceFlags::WITNESS;
        VersionMessage::new(
            services,
            i64::try_from(log::now_ms() / 1000).unwrap_or_default(),
            Address::new(&self.address, ServiceFlags::NONE),
            Address::new(&(Ipv4Addr::UNSPECIFIED, 0).into(), services),
            rand::random(),
            "/Basalt/".into(),
            i32::try_from(self.service.tip().height).unwrap_or(i32::MAX),
        )
    }

    /// Core says nothing about a block that it lacks. `notfound` is for transactions, and for peers that relay them.
    async fn hand_out(&mut self, wanted: Vec<Inventory>, relays: bool) -> Result<(), Error> {
        let mut not_found = Vec::new();
        for item in wanted {
            let message = match item {
                Inventory::Block(hash) | Inventory::WitnessBlock(hash)
                    if self.service.why_unavailable(hash).await.is_some() =>
                {
                    None
                }
                Inventory::Block(hash) => self.service.stripped_block(hash).await?,
                Inventory::WitnessBlock(hash) => {
                    self.service.block(hash).await?.and_then(|bytes| frame::block(bytes.into()))
                }
                Inventory::Transaction(_) | Inventory::WitnessTransaction(_) | Inventory::WTx(_) => {
                    not_found.push(item);
                    None
                }
                _ => None,
            };
            if let Some(message) = message {
                self.send(message).await?;
            }
        }
        if relays && !not_found.is_empty() {
            self.send(frame::encode(NetworkMessage::NotFound(not_found))).await?;
        }
        Ok(())
    }

    async fn receive(&mut self) -> std::io::Result<NetworkMessage> {
        loop {
            if let Some(message) = timeout(IDLE_TIMEOUT, frame::read(&mut self.socket)).await?? {
                return Ok(message);
            }
        }
    }

    async fn send(&mut self, message: Bytes) -> std::io::Result<()> {
        timeout(IDLE_TIMEOUT, self.socket.write_all(&message)).await?
    }
}

#[cfg(test)]
mod tests;
