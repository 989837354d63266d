//! The node's client for Basalt. It uses only interfaces that Bitcoin Core offers, and `requirements.rs` lists what it assumes of them.

mod abridged;
mod blocks;
mod decoder;
mod error;
mod health;
mod history;
mod mempool;
mod outputs;
mod owner;
mod peer;
mod peer_connection;
mod requirements;
mod rpc;
mod servers;
mod settings;
mod witnesses;

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError};

use bitcoin::consensus::encode::{deserialize_hex, serialize};
use bitcoin::{Block, BlockHash, OutPoint, Transaction};
use chain::Genesis;
use cosign::basalt::{BasaltBlock, BasaltTx, Fetched, MempoolSnapshot, Reply, Request};
use serde_json::json;
use tracing::debug;

pub use error::Error;
use error::{ALREADY_MINED, NOT_FOUND};
pub use health::Need;
pub use peer_connection::PeerConnection;
use primitives::BasaltHeight;
use rpc::Rpc;
use servers::{Network, Servers};
pub use settings::{PerServer, Settings};

/// A command has no loop of its own that would try again, so it waits a few seconds for a busy server.
const RETRIES_OF_A_COMMAND: u32 = 12;

/// A lookup of deposits that fails is not made again before the next block, so a queue that is full for a moment must not fail it.
const RETRIES_OF_A_NODE: u32 = 2;

/// Answers custody's requests, any number at once.
pub struct Client {
    servers: Arc<Servers>,
    /// The payout that the last snapshot found. It can be 100 kB, and most snapshots find the same one.
    pending: Mutex<Option<Arc<BasaltTx>>>,
    /// What the reclaims of a block spend, as far as the last try got before it failed.
    reclaimed: Mutex<witnesses::Scripts>,
}

impl Client {
    /// A client of the server at `url`, whose port for peers is `p2p`. It connects on first use.
    pub fn new(url: &str, p2p: Option<SocketAddr>) -> Result<Self, Error> {
        Self::of(&Settings::one(url, p2p), Network::default(), RETRIES_OF_A_NODE)
    }

    /// The client of a node of the network `genesis`.
    pub(crate) fn for_node(settings: &Settings, genesis: &Genesis) -> Result<Self, Error> {
        Self::of(settings, Network::of(genesis), RETRIES_OF_A_NODE)
    }

    /// The same for a separate signer, which [distrusts the other users](owner) of its machine.
    pub(crate) fn for_signer(settings: &Settings, genesis: &Genesis) -> Result<Self, Error> {
        Self::of(settings, Network { checks_owners: true, ..Network::of(genesis) }, RETRIES_OF_A_NODE)
    }

    /// A client for a command, once the server has answered. The `url` may lack its scheme.
    pub async fn connect(url: &str) -> Result<Self, Error> {
        let scheme = if url.contains("://") { "" } else { "http://" };
        let settings = Settings::one(format!("{scheme}{}", url.trim()), None);
        let client = Self::of(&settings, Network::default(), RETRIES_OF_A_COMMAND)?;
        client.height().await.map(|_| client)
    }

    fn of(settings: &Settings, network: Network, retries: u32) -> Result<Self, Error> {
        let servers = Servers::new(settings, network, retries)?;
        Ok(Self { servers, pending: Mutex::default(), reclaimed: Mutex::default() })
    }

    fn rpc(&self) -> &Rpc {
        &self.servers.in_use().rpc
    }

    /// Why the server in use failed to meet this `need` when it was last asked, if it did.
    pub fn trouble(&self, need: Need) -> Option<String> {
        self.servers.in_use().health.trouble(need)
    }

    /// Serves one request. It always returns a reply, within a bounded time.
    pub async fn serve(&self, request: Request) -> Reply {
        match request {
            Request::Block { height, parent } => Reply::Block(self.servers.follow(height, parent).await),
            Request::Mempool { baton, coins } => Reply::Mempool(self.snapshot(baton, &coins).await.ok()),
            Request::Outputs(outpoints) => {
                let unspent = self.unspent(&outpoints).await;
                let unspent = unspent.inspect_err(|error| debug!(%error, "could not look up deposits"));
                Reply::Outputs(unspent.into_iter().flatten().map(|(utxo, _)| utxo).collect())
            }
            Request::OldBlock(hash) => {
                let server = self.servers.in_use();
                let block = blocks::download(&server.rpc, server.peer.as_ref(), hash).await;
                let block = block.inspect_err(|error| debug!(%error, "could not read a block again"));
                Reply::OldBlock(block.ok().map(Arc::new))
            }
            Request::Witnesses(height) => {
                let witnesses = self.witnesses(height).await;
                let witnesses =
                    witnesses.inspect_err(|error| debug!(%error, "could not read a block's witnesses"));
                Reply::Witnesses(witnesses.ok())
            }
            Request::StaleBlock(hash) => {
                // Core hides old stale blocks from its peers, but not from its clients.
                let block = self.block_by_hash(hash).await;
                let block = block.inspect_err(|error| debug!(%error, "could not read a stale block"));
                Reply::StaleBlock(block.ok().map(Arc::new))
            }
            Request::ConnectedBlock(hash) => {
                let block = self.connected_block(hash).await;
                let block = block.inspect_err(|error| debug!(%error, "could not check a burial"));
                Reply::ConnectedBlock(block.ok().map(Arc::new))
            }
            Request::Broadcast(tx) => {
                let outcome = self.broadcast(&tx).await.map_err(|error| error.to_string());
                Reply::Broadcast { txid: tx.compute_txid(), outcome }
            }
        }
    }

    /// The block at `height` and the height of the tip. `None` if the chain is shorter.
    pub async fn block_at(
        &self,
        height: BasaltHeight,
    ) -> Result<Option<(Arc<BasaltBlock>, BasaltHeight)>, Error> {
        let server = self.servers.in_use();
        let (fetched, _) = blocks::fetch(&server.rpc, server.peer.as_ref(), height, None).await?;
        Ok(if let Fetched::Block { block, tip, .. } = fetched { Some((block, tip)) } else { None })
    }

    /// A block with all its witnesses, which a node needs only to tell a reclaim from a theft.
    pub async fn whole_block(&self, height: BasaltHeight) -> Result<Block, Error> {
        self.block_by_hash(self.block_hash(height).await?).await
    }

    /// Core also serves the blocks of a side chain that it never validated. It has statistics only for those that it once connected,
    /// because they come from a block's undo data.
    async fn connected_block(&self, hash: BlockHash) -> Result<Block, Error> {
        let [stats] = self.rpc().calls([("getblockstats", json!([hash, ["height"]]))]).await?;
        stats.parse::<serde_json::Value>()?;
        self.block_by_hash(hash).await
    }

    async fn block_by_hash(&self, hash: BlockHash) -> Result<Block, Error> {
        let [block] = self.rpc().calls([("getblock", json!([hash, 0]))]).await?;
        deserialize_hex(&block.parse::<String>()?).map_err(Error::unexpected)
    }

    /// The server's estimate of the fee rate that gets a transaction mined soon.
    pub async fn market_rate(&self) -> Result<primitives::FeeRate, Error> {
        mempool::urgent_rate(self.rpc()).await
    }

    /// The height of the server's tip.
    pub async fn height(&self) -> Result<BasaltHeight, Error> {
        let [count] = self.rpc().calls([("getblockcount", serde_json::json!([]))]).await?;
        count.parse()
    }

    async fn snapshot(&self, baton: OutPoint, coins: &[OutPoint]) -> Result<MempoolSnapshot, Error> {
        let pending = || self.pending.lock().unwrap_or_else(PoisonError::into_inner);
        let known = pending().clone();
        let server = self.servers.in_use();
        let snapshot = mempool::snapshot(&server.rpc, &server.health, baton, coins, known.as_ref()).await;
        // It is no fault of the server's if a transaction has left the mempool between two calls.
        if !matches!(snapshot, Err(Error::Refused { code: NOT_FOUND, .. })) {
            server.note(Need::Mempool, snapshot.as_ref().err());
        }
        let snapshot = snapshot?;
        *pending() = snapshot.payout.as_ref().map(|payout| payout.tx.clone());
        Ok(snapshot)
    }

    /// Sends a transaction, and succeeds if it is in the mempool or mined.
    pub async fn broadcast(&self, tx: &Transaction) -> Result<(), Error> {
        // The zero lifts Core's own cap on the fee rate. The signers have already applied the network's.
        let [answer] =
            self.rpc().calls([("sendrawtransaction", json!([hex::encode(serialize(tx)), 0]))]).await?;
        match answer.parse::<serde::de::IgnoredAny>() {
            Ok(_) | Err(Error::Refused { code: ALREADY_MINED, .. }) => Ok(()),
            Err(error) => Err(error),
        }
    }
}

#[cfg(test)]
mod tests;
