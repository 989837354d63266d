//! Keeps a connection to Basalt's port for peers, where a block of sweeps is a fortieth of its size over REST.
//!
//! It is only a short cut. Connecting happens in the background, and while there is no connection the answer is an
//! immediate "no", so a port that is closed, filtered or hung never stops the node from following Basalt.

use std::io;
use std::net::SocketAddr;
use std::sync::OnceLock;
use std::time::Duration;

use bitcoin::BlockHash;
use cosign::basalt::BasaltBlock;
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use super::link::Link;

/// For the handshake, and for each answer. A block without witnesses is 1 MB at most.
const PATIENCE: Duration = Duration::from_secs(3);
/// A connection that died in silence should be found out before a block is wanted from it.
const KEEP_ALIVE_EVERY: Duration = Duration::from_secs(5);
const RECONNECT_AFTER: Duration = Duration::from_secs(2);

struct Order {
    hash: BlockHash,
    answer: oneshot::Sender<Option<BasaltBlock>>,
}

/// Where the present connection takes orders. It is closed once that connection has ended.
type Counter = Option<mpsc::Sender<Order>>;

pub(super) struct Peer {
    address: SocketAddr,
    counter: OnceLock<watch::Receiver<Counter>>,
}

impl Peer {
    pub(super) fn new(address: SocketAddr) -> Self {
        Self { address, counter: OnceLock::new() }
    }

    /// `None` if the block must be fetched some other way.
    pub(super) async fn block(&self, hash: BlockHash) -> Option<BasaltBlock> {
        let counter = self.counter().borrow().clone()?;
        let (answer, answered) = oneshot::channel();
        counter.try_send(Order { hash, answer }).ok()?;
        answered.await.ok()?
    }

    /// The first call starts the task that connects. That task ends when `self` is dropped.
    fn counter(&self) -> &watch::Receiver<Counter> {
        self.counter.get_or_init(|| {
            let (address, (publish, counter)) = (self.address, watch::channel(None));
            tokio::spawn(async move {
                tokio::select! {
                    () = stay_connected(address, &publish) => {}
                    () = publish.closed() => {}
                }
            });
            counter
        })
    }
}

async fn stay_connected(address: SocketAddr, publish: &watch::Sender<Counter>) {
    let mut warned = false;
    loop {
        let outcome = match patiently(connect(address)).await {
            Ok(link) => {
                info!(%address, "fetching Basalt's blocks without witnesses");
                warned = false;
                let (counter, orders) = mpsc::channel(1);
                publish.send_replace(Some(counter));
                take_orders(link, orders).await
            }
            Err(error) => Err(error),
        };
        if let (Err(error), false) = (outcome, warned) {
            warn!(%address, %error, "Basalt's port for peers failed; fetching whole blocks until it is back");
            warned = true;
        }
        sleep(RECONNECT_AFTER).await;
    }
}

async fn connect(address: SocketAddr) -> io::Result<Link<TcpStream>> {
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    Link::open(socket).await
}

async fn take_orders(mut link: Link<TcpStream>, mut orders: mpsc::Receiver<Order>) -> io::Result<()> {
    loop {
        match timeout(KEEP_ALIVE_EVERY, orders.recv()).await {
            Ok(Some(Order { hash, answer })) => drop(answer.send(patiently(link.block(hash)).await?)),
            Ok(None) => return Ok(()),
            Err(_) => patiently(link.keep_alive()).await?,
        }
    }
}

async fn patiently<T>(work: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(PATIENCE, work).await?
}

#[cfg(test)]
impl Peer {
    pub(super) async fn connected(&self) {
        let is_open = |counter: &Counter| counter.as_ref().is_some_and(|counter| !counter.is_closed());
        self.counter().clone().wait_for(is_open).await.unwrap();
    }
}
