//! The client for Basalt. It uses only interfaces that Bitcoin Core offers, and `requirements.rs` lists what it assumes of them.

mod abridged;
mod blocks;
mod checked_chain;
mod decoder;
mod error;
mod health;
mod history;
mod login;
mod mempool;
mod outputs;
mod owner;
mod peer;
mod peer_connection;
mod requirements;
mod rpc;
mod servers;
mod settings;
mod timeouts;
mod witness_commitment;
mod witnesses;

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError};

use bitcoin::consensus::encode::serialize;
use bitcoin::{Block, OutPoint, Transaction};
use books::basalt::{BasaltBlock, BasaltTx, Failure, Fetched, MempoolSnapshot, Reply, Request};
use chain::Genesis;
pub use checked_chain::CheckedChain;
use error::ALREADY_MINED;
pub use error::Error;
pub use health::Need;
use outputs::Lookup;
pub use peer_connection::PeerConnection;
use primitives::BasaltHeight;
use rpc::Rpc;
use serde_json::json;
use servers::{Keys, Network, Servers};
pub use settings::{PerServer, Settings, SignedBlocks};

/// A command has no loop of its own that would try again, so it waits a few seconds for a busy server.
const RETRIES_OF_A_COMMAND: u32 = 12;

/// A queue that is full for a moment is no reason to fail a client's question, or to leave the server.
const RETRIES_OF_A_NODE: u32 = 2;

/// Answers custody's requests, any number at once.
pub struct Client {
    servers: Arc<Servers>,
    /// The payout that the last snapshot found. It can be 100 kB, and most snapshots find the same one.
    pending: Mutex<Option<Arc<BasaltTx>>>,
    /// What the reclaims of a block spend, as far as the last try got before it failed.
    reclaimed: Mutex<witnesses::Spent>,
}

impl Client {
    /// A client of the server at `url`, whose port for peers is `p2p`. It connects on first use.
    pub fn new(url: &str, p2p: Option<SocketAddr>) -> Result<Self, Error> {
        Self::of(&Settings::one(url, p2p), Network::default(), RETRIES_OF_A_NODE)
    }

    /// The client of a node of the network `genesis`.
    pub fn for_node(settings: &Settings, genesis: &Genesis) -> Result<Self, Error> {
        Self::of(settings, Network::of(genesis), RETRIES_OF_A_NODE)
    }

    /// The same for a node that holds signing keys, which distrusts the other users of its machine.
    pub fn for_signing_node(settings: &Settings, genesis: &Genesis) -> Result<Self, Error> {
        Self::of(settings, Network { keys: Keys::InTheNode, ..Network::of(genesis) }, RETRIES_OF_A_NODE)
    }

    /// The same for a separate signer, which also distrusts its node.
    pub fn for_signer(settings: &Settings, genesis: &Genesis) -> Result<Self, Error> {
        Self::of(settings, Network { keys: Keys::Separate, ..Network::of(genesis) }, RETRIES_OF_A_NODE)
    }

    /// Lets the servers prune all but their last `blocks`. Only the first call counts.
    pub fn need_only(&self, blocks: u32) {
        _ = self.servers.network.blocks_needed.set(blocks);
    }

    /// A client for a command, once the server has answered. The `url` may lack its scheme.
    pub async fn connect(url: &str) -> Result<Self, Error> {
        Self::connect_trusting(url, None).await
    }

    /// The same, with only the certificate authorities in `ca_cert` if that is given.
    pub async fn connect_trusting(url: &str, ca_cert: Option<std::path::PathBuf>) -> Result<Self, Error> {
        let scheme = if url.contains("://") { "" } else { "http://" };
        let settings = Settings { ca_cert, ..Settings::one(format!("{scheme}{}", url.trim()), None) };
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

    /// What the node has kept asking for, and got from no server.
    pub fn lasting_failure(&self) -> Option<String> {
        self.servers.lasting_failure()
    }

    /// Serves one request. It always returns a reply, within a bounded time.
    pub async fn serve(&self, request: Request) -> Reply {
        let servers = &self.servers;
        match request {
            Request::Block { height, parent, was_refused } => {
                if was_refused {
                    servers.distrust_last().await;
                }
                Reply::Block(servers.follow(height, parent).await)
            }
            Request::Mempool { baton, coins } => {
                Reply::Mempool(self.snapshot(baton, &coins).await.map_err(Error::unavailable))
            }
            Request::Outputs(outpoints) => {
                let lookup = tokio::sync::Mutex::new(Lookup::of(&outpoints));
                _ = servers.ask(Need::Lookups, |it| async { lookup.lock().await.ask(&it.rpc).await }).await;
                let Lookup { unspent, open } = lookup.into_inner();
                Reply::Outputs { unspent: unspent.into_iter().map(|(utxo, _)| utxo).collect(), failed: open }
            }
            Request::OldBlock(hash) => {
                let block =
                    servers.ask(Need::OldBlocks, |it| blocks::download(&it.rpc, it.peer.as_ref(), hash));
                Reply::OldBlock(block.await.map(Arc::new).map_err(Failure::from))
            }
            Request::BlockToKeep(hash) => {
                let block = servers.ask(Need::Copies, |it| blocks::download(&it.rpc, it.peer.as_ref(), hash));
                Reply::BlockToKeep(block.await.map(Arc::new).map_err(Failure::from))
            }
            Request::Witnesses(height) => Reply::Witnesses(
                servers
                    .ask(Need::Witnesses, |it| self.witnesses(&it.rpc, height))
                    .await
                    .map_err(Failure::from),
            ),
            Request::StaleBlock(hash) => {
                let block = servers.ask(Need::StaleBlocks, |it| blocks::whole(&it.rpc, hash));
                Reply::StaleBlock(block.await.map(Arc::new).map_err(Failure::from))
            }
            Request::ConnectedBlock(hash) => {
                let block = servers.ask(Need::Burials, |it| blocks::connected(&it.rpc, hash));
                Reply::ConnectedBlock(block.await.map(Arc::new).map_err(Failure::from))
            }
            Request::Broadcast(tx) => {
                let outcome = self.broadcast(&tx).await.map_err(|error| match error.is_rejection() {
                    true => Failure::refusal(error),
                    false => error.unavailable(),
                });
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
        let hash = self.block_hash(height).await?;
        self.servers.ask(Need::Questions, |it| blocks::whole(&it.rpc, hash)).await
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
        let need = if coins.is_empty() { Need::Mempool } else { Need::Sweeps };
        let borrowed = self.servers.standby_estimate();
        let snapshot = self
            .servers
            .ask(need, |it| mempool::snapshot(&it.rpc, &it.health, baton, coins, known.as_ref(), borrowed))
            .await?;
        *pending() = snapshot.payout.as_ref().map(|payout| payout.tx.clone());
        Ok(snapshot)
    }

    /// Sends a transaction, and succeeds if it is in the mempool or mined.
    pub async fn broadcast(&self, tx: &Transaction) -> Result<(), Error> {
        self.servers.ask(Need::Broadcasts, |it| verdict(&it.rpc, tx)).await?
    }
}

/// Whether the server takes `tx`. A rejection is an answer, and no failure of the server's.
async fn verdict(rpc: &Rpc, tx: &Transaction) -> Result<Result<(), Error>, Error> {
    // The zero lifts Core's own cap on the fee rate. The signers have already applied the network's.
    let [answer] = rpc.calls([("sendrawtransaction", json!([hex::encode(serialize(tx)), 0]))]).await?;
    match answer.parse::<serde::de::IgnoredAny>() {
        Ok(_) | Err(Error::Refused { code: ALREADY_MINED, .. }) => Ok(Ok(())),
        Err(error) if error.is_rejection() => Ok(Err(error)),
        Err(error) => Err(error),
    }
}

#[cfg(test)]
mod tests;
