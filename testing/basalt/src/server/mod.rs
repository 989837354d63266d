//! Basalt as a process: the ledger on a disk, a miner on a clock, and Bitcoin Core's RPC and peer protocol on sockets.

mod controls;
mod frame;
mod p2p;
mod rpc;
mod service;
mod store;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::routing::{get, post};
use axum::serve::ListenerExt;
use bitcoin::TxOut;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};
use tokio::net::{TcpListener, TcpSocket};
use tokio::time::Instant;

use self::service::Service;
pub use self::store::Archive;
use crate::{ChainError, Divergence, Rate, Reject, Rules, faucet};

/// The file in the data directory that holds the bound address, once the server is ready.
pub const ADDRESS_FILE: &str = "address";

const MAX_REQUEST_BYTES: usize = 32 << 20;
/// A thousand nodes may connect at the same moment.
const LISTEN_BACKLOG: u32 = 4096;

/// How to run a server.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// Where to listen. With port 0, find the port in [`ADDRESS_FILE`] or [`Server::address`].
    pub listen: SocketAddr,
    /// Where to hand out blocks in Bitcoin's peer protocol, if anywhere.
    pub p2p_listen: Option<SocketAddr>,
    /// Where the blocks are kept.
    pub data_dir: PathBuf,
    /// The bearer token of the test controls. While it is empty they are off.
    pub credential: String,
    /// The secret key that signs each block, in hex. A network whose genesis names its public half takes no other blocks.
    pub block_key: Option<bitcoin::secp256k1::SecretKey>,
    /// The mean time between blocks. With none, blocks are mined only on request.
    pub block_interval_ms: Option<u64>,
    /// Whether automatic mining waits to be resumed. This applies at every start.
    // It lets a test set the chain up before blocks come; there is no gain to measure. It is off because a paused Basalt pays
    // nobody. Turn it on when the test itself resumes the miner. No journal entry covers it.
    pub start_paused: bool,
    /// Seeds the times between blocks, and the clients' views.
    pub seed: u64,
    /// The market rate in sat/vB, until a control changes it.
    pub market_rate: Rate,
    /// Where to append the [acceptance log](crate::log).
    pub acceptance_log: Option<PathBuf>,
    /// The limits.
    pub rules: Rules,
    /// How far the views differ of those who call the RPC with `?client=NUMBER`.
    pub divergence: Divergence,
    /// The outputs of block 0.
    pub genesis_outputs: Vec<TxOut>,
}

impl Config {
    /// The same with `key` as the block key.
    pub fn signed_by(self, key: &primitives::SecretKey) -> Self {
        Self { block_key: bitcoin::secp256k1::SecretKey::from_slice(&key.to_bytes()).ok(), ..self }
    }

    /// That key, if it has one.
    pub fn signing_key(&self) -> Option<primitives::SecretKey> {
        self.block_key.and_then(|key| primitives::SecretKey::from_bytes(key.secret_bytes()).ok())
    }
}

impl Default for Config {
    fn default() -> Self {
        Self {
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            p2p_listen: None,
            data_dir: "basalt-data".into(),
            credential: String::new(),
            block_key: None,
            block_interval_ms: None,
            start_paused: false,
            seed: 0,
            market_rate: Rate::from_sat_per_vb(1),
            acceptance_log: None,
            rules: Rules::default(),
            divergence: Divergence::default(),
            genesis_outputs: Vec::new(),
        }
    }
}

/// Why the server, or one request to it, failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file or the socket failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The block store failed.
    #[error("block store: {0}")]
    Store(#[from] redb::Error),
    /// A saved block cannot be decoded.
    #[error("a saved block is damaged: {0}")]
    Damaged(#[from] bitcoin::consensus::encode::Error),
    /// The data directory belongs to another chain.
    #[error("the data directory holds a chain with other genesis outputs")]
    OtherGenesis,
    /// Its next block would stop every node for good.
    #[error("the chain in the data directory is signed by a key that is not this `block_key`")]
    OtherBlockKey,
    /// Block 0 would not be a valid block.
    #[error("the genesis outputs add up to more than 21 million coins")]
    GenesisTooLarge,
    /// The tip cannot be moved as asked.
    #[error(transparent)]
    Chain(#[from] ChainError),
    /// A transaction was refused.
    #[error(transparent)]
    Rejected(#[from] Reject),
    /// The faucet cannot pay.
    #[error(transparent)]
    Faucet(#[from] faucet::InsufficientFunds),
}

/// A server that has loaded its chain and holds its ports.
pub struct Server {
    service: Arc<Service>,
    listener: TcpListener,
    address: SocketAddr,
    p2p_listener: Option<TcpListener>,
    block_interval: Option<Duration>,
    seed: u64,
}

impl Server {
    /// Loads or creates the chain, then listens.
    pub async fn bind(config: Config) -> Result<Self, Error> {
        let Config { listen, p2p_listen, seed, .. } = config;
        let block_interval = config.block_interval_ms.map(Duration::from_millis);
        let address_file = config.data_dir.join(ADDRESS_FILE);
        let service =
            tokio::task::spawn_blocking(|| Service::open(config)).await.map_err(io::Error::from)??;

        let (listener, p2p_listener) = (listen_on(listen)?, p2p_listen.map(listen_on).transpose()?);
        let address = listener.local_addr()?;
        let draft = address_file.with_extension("new");
        fs::write(&draft, address.to_string())?;
        fs::rename(draft, address_file)?;
        Ok(Self { service: Arc::new(service), listener, address, p2p_listener, block_interval, seed })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The height of its tip.
    pub fn height(&self) -> u32 {
        self.service.tip().height
    }

    /// Where it listens for peers.
    pub fn p2p_address(&self) -> Option<SocketAddr> {
        self.p2p_listener.as_ref()?.local_addr().ok()
    }

    /// Answers and mines until the disk or the socket fails.
    pub async fn serve(self) -> Result<(), Error> {
        let routes = Router::new()
            .route("/", post(rpc::serve))
            .route("/rest/block/{file}", get(rpc::rest_block))
            .route("/control", post(controls::serve))
            .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
            .with_state(self.service.clone());
        let listener = self.listener.tap_io(|stream| {
            // This fails only for a connection that is already gone.
            stream.set_nodelay(true).ok();
        });
        tokio::select! {
            served = axum::serve(listener, routes).into_future() => Ok(served?),
            never = p2p::serve(self.p2p_listener, self.service.clone()) => never,
            failed = mine_at_random(self.service, self.block_interval, self.seed) => failed,
        }
    }
}

fn listen_on(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Blocks come as a Poisson process. It has no memory, so a pause can simply let its draws go by.
async fn mine_at_random(service: Arc<Service>, mean: Option<Duration>, seed: u64) -> Result<(), Error> {
    let Some(mean) = mean else { return std::future::pending().await };
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    // A restart must not repeat the intervals of the first start.
    random.set_stream(service.tip().height.into());
    let mut last = Instant::now();
    loop {
        let interval = mean.mul_f64(-(1.0 - random.random::<f64>()).ln());
        tokio::time::sleep(interval.saturating_sub(last.elapsed())).await;
        last = Instant::now();
        service.blocking(Service::mine_unless_paused).await?;
    }
}
