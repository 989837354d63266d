//! Keeps a connection to Basalt's peer-to-peer port, which serves blocks without witnesses. A block of sweeps is then a
//! fortieth of its size over REST.
//!
//! This is only an optimization. It connects in the background, and declines requests at once while there is no
//! connection, so a port that is closed, filtered or hung never stops the node from following Basalt.

use std::io;
use std::sync::OnceLock;

use bitcoin::BlockHash;
use books::basalt::BasaltBlock;
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::error::Error;
use super::peer_connection::PeerConnection;
use crate::timeouts;

/// How many old blocks are fetched ahead of the one that the books wait for. A full one takes about 2 MiB, and Core has four threads for calls.
pub(super) const AT_ONCE: usize = 4;

struct BlockRequest {
    hash: BlockHash,
    answer: oneshot::Sender<Option<BasaltBlock>>,
}

/// The channel to the current connection, if there has been one. It is closed once that connection has ended.
type RequestSender = Option<mpsc::Sender<BlockRequest>>;

pub(super) struct Peer {
    /// A name in it is resolved again for each connection.
    address: String,
    sender: OnceLock<watch::Receiver<RequestSender>>,
}

impl Peer {
    pub(super) fn new(address: String) -> Result<Self, Error> {
        let is_sound = |(host, port): (&str, &str)| {
            !host.is_empty() && !host.contains(['/', '@']) && port.parse::<u16>().is_ok()
        };
        if !address.rsplit_once(':').is_some_and(is_sound) {
            return Err(Error::BadSetting("`basalt.p2p` must look like HOST:PORT".into()));
        }
        Ok(Self { address, sender: OnceLock::new() })
    }

    /// Fetches a block. Returns `None` if it must be fetched some other way.
    pub(super) async fn block(&self, hash: BlockHash) -> Option<BasaltBlock> {
        let sender = self.sender().borrow().clone()?;
        let (answer, answered) = oneshot::channel();
        sender.try_send(BlockRequest { hash, answer }).ok()?;
        answered.await.ok()?
    }

    /// The first call starts the task that connects. That task ends when `self` is dropped.
    fn sender(&self) -> &watch::Receiver<RequestSender> {
        self.sender.get_or_init(|| {
            let (address, (publish, sender)) = (self.address.clone(), watch::channel(None));
            tokio::spawn(async move {
                tokio::select! {
                    () = stay_connected(&address, &publish) => {}
                    () = publish.closed() => {}
                }
            });
            sender
        })
    }
}

async fn stay_connected(address: &str, publish: &watch::Sender<RequestSender>) {
    let mut warned = false;
    loop {
        let outcome = match with_timeout(connect(address)).await {
            Ok(connection) => {
                info!(%address, "fetching Basalt's blocks without witnesses");
                warned = false;
                let (sender, requests) = mpsc::channel(AT_ONCE + 1);
                publish.send_replace(Some(sender));
                serve_requests(connection, requests).await
            }
            Err(error) => Err(error),
        };
        if let (Err(error), false) = (outcome, warned) {
            warn!(%address, %error, "Basalt's port for peers failed; fetching whole blocks until it is back");
            warned = true;
        }
        sleep(timeouts::BASALT_PEER_RECONNECT).await;
    }
}

async fn connect(address: &str) -> io::Result<PeerConnection<TcpStream>> {
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    PeerConnection::open(socket).await
}

async fn serve_requests(
    mut connection: PeerConnection<TcpStream>,
    mut requests: mpsc::Receiver<BlockRequest>,
) -> io::Result<()> {
    loop {
        let mut batch = Vec::new();
        match timeout(timeouts::BASALT_PEER_PING_INTERVAL, requests.recv_many(&mut batch, AT_ONCE + 1)).await
        {
            Ok(0) => return Ok(()),
            Ok(_) => {
                let pings = with_timeout(connection.ask_for(batch.iter().map(|it| it.hash))).await?;
                for (BlockRequest { hash, answer }, ping) in batch.into_iter().zip(pings) {
                    drop(answer.send(with_timeout(connection.answer(hash, ping)).await?));
                }
            }
            Err(_) => with_timeout(connection.keep_alive()).await?,
        }
    }
}

async fn with_timeout<T>(work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(timeouts::BASALT_PEER_REPLY, work).await?
}

#[cfg(test)]
impl Peer {
    pub(super) async fn connected(&self) {
        let is_open = |sender: &RequestSender| sender.as_ref().is_some_and(|sender| !sender.is_closed());
        self.sender().clone().wait_for(is_open).await.unwrap();
    }
}
