//! The node's client for Basalt. It uses only interfaces that Bitcoin Core offers, and `requirements.rs` lists what it assumes of them.

mod abridged;
mod blocks;
mod decoder;
mod error;
mod health;
mod mempool;
mod outputs;
mod peer;
mod peer_connection;
mod requirements;
mod rpc;
mod witnesses;

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Instant;

use bitcoin::consensus::encode::{deserialize_hex, serialize};
use bitcoin::{Block, BlockHash, OutPoint, Transaction};
use chain::Params;
use cosign::basalt::{BasaltBlock, BasaltTx, Fetched, MempoolSnapshot, Reply, Request};
use serde_json::json;
use tracing::debug;

use crate::timeouts;
pub use error::Error;
use error::{ALREADY_MINED, MISCELLANEOUS, NOT_FOUND};
use health::Health;
pub use health::Need;
use peer::Peer;
pub use peer_connection::PeerConnection;
use primitives::BasaltHeight;
use rpc::Rpc;

/// A command has no loop of its own that would try again, so it waits a few seconds for a busy server.
const RETRIES_OF_A_COMMAND: u32 = 12;

/// Answers custody's requests, any number at once.
pub struct Client {
    rpc: Rpc,
    peer: Option<Peer>,
    /// The payout that the last snapshot found. It can be 100 kB, and most snapshots find the same one.
    pending: Mutex<Option<Arc<BasaltTx>>>,
    /// What the reclaims of a block spend, as far as the last try got before it failed.
    reclaimed: Mutex<witnesses::Scripts>,
    /// When the server last met the [requirements], unless a fetch has failed since.
    checked_at: Mutex<Option<Instant>>,
    /// The settings that the server's relay limits must suit.
    params: Params,
    health: Health,
}

impl Client {
    /// A client of the server at `url`, whose port for peers is `p2p`. It connects on first use.
    pub fn new(url: &str, p2p: Option<SocketAddr>) -> Result<Self, Error> {
        Ok(Self {
            rpc: Rpc::new(url)?,
            peer: p2p.map(Peer::new),
            pending: Mutex::default(),
            reclaimed: Mutex::default(),
            checked_at: Mutex::default(),
            params: Params::default(),
            health: Health::default(),
        })
    }

    /// The same for a network with these settings. Only a test network's relay limits differ from the defaults.
    pub(crate) fn for_network(self, params: &Params) -> Self {
        Self { params: params.clone(), ..self }
    }

    /// A client for a command, once the server has answered. The `url` may lack its scheme.
    pub async fn connect(url: &str) -> Result<Self, Error> {
        let scheme = if url.contains("://") { "" } else { "http://" };
        let mut client = Self::new(&format!("{scheme}{}", url.trim()), None)?;
        client.rpc.retries = RETRIES_OF_A_COMMAND;
        client.height().await.map(|_| client)
    }

    /// Why the server failed to meet this `need` when it was last asked, if it did.
    pub fn trouble(&self, need: Need) -> Option<String> {
        self.health.trouble(need)
    }

    /// Serves one request. It always returns a reply, within a bounded time.
    pub async fn serve(&self, request: Request) -> Reply {
        match request {
            Request::Block { height, parent } => {
                let fetched = self.follow(height, parent).await;
                self.health.note(Need::Blocks, fetched.as_ref().err());
                Reply::Block(fetched.unwrap_or(Fetched::Unreachable))
            }
            Request::Mempool { baton, coins } => match self.snapshot(baton, &coins).await {
                // A transaction has left the mempool between two calls.
                Err(Error::Refused { code: NOT_FOUND, .. }) => Reply::Mempool(None),
                snapshot => {
                    self.health.note(Need::Mempool, snapshot.as_ref().err());
                    Reply::Mempool(snapshot.ok())
                }
            },
            Request::Outputs(outpoints) => {
                let unspent = self.unspent(&outpoints).await;
                let unspent = unspent.inspect_err(|error| debug!(%error, "could not look up deposits"));
                Reply::Outputs(unspent.into_iter().flatten().map(|(utxo, _)| utxo).collect())
            }
            Request::Unspent(outpoints) => {
                let unspent = self.unspent(&outpoints).await;
                let unspent = unspent.inspect_err(|error| debug!(%error, "could not look up payments"));
                unspent.map_or(Reply::Unanswered, Reply::Unspent)
            }
            Request::OldBlock(hash) => {
                let block = blocks::download(&self.rpc, self.peer.as_ref(), hash).await;
                let block = block.inspect_err(|error| debug!(%error, "could not read a block again"));
                match block {
                    Ok(block) => Reply::OldBlock(Some(Arc::new(block))),
                    Err(Error::Pruned | Error::Refused { code: NOT_FOUND | MISCELLANEOUS, .. }) => {
                        Reply::OldBlock(None)
                    }
                    Err(_) => Reply::Unanswered,
                }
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

    /// Fetches a block from a server that meets the [requirements].
    async fn follow(&self, height: BasaltHeight, parent: Option<BlockHash>) -> Result<Fetched, Error> {
        let checked_at = || self.checked_at.lock().unwrap_or_else(PoisonError::into_inner);
        let recent = checked_at().take().filter(|at| at.elapsed() < timeouts::BASALT_CHECK_INTERVAL);
        if recent.is_none() {
            self.health.note(Need::Settings, requirements::check(&self.rpc, &self.params).await?);
        }
        let fetched = blocks::fetch(&self.rpc, self.peer.as_ref(), height, parent).await?;
        *checked_at() = recent.or(Some(Instant::now()));
        Ok(fetched)
    }

    /// The block at `height` and the height of the tip. `None` if the chain is shorter.
    pub async fn block_at(
        &self,
        height: BasaltHeight,
    ) -> Result<Option<(Arc<BasaltBlock>, BasaltHeight)>, Error> {
        let fetched = blocks::fetch(&self.rpc, self.peer.as_ref(), height, None).await?;
        Ok(if let Fetched::Block { block, tip, .. } = fetched { Some((block, tip)) } else { None })
    }

    /// A block with all its witnesses, which a node needs only to tell a reclaim from a theft.
    pub async fn whole_block(&self, height: BasaltHeight) -> Result<Block, Error> {
        let [hash] = self.rpc.calls([("getblockhash", json!([height]))]).await?;
        self.block_by_hash(hash.parse()?).await
    }

    /// Core also serves the blocks of a side chain that it never validated. It has statistics only for those that it once connected,
    /// because they come from a block's undo data.
    async fn connected_block(&self, hash: BlockHash) -> Result<Block, Error> {
        let [stats] = self.rpc.calls([("getblockstats", json!([hash, ["height"]]))]).await?;
        stats.parse::<serde_json::Value>()?;
        self.block_by_hash(hash).await
    }

    async fn block_by_hash(&self, hash: BlockHash) -> Result<Block, Error> {
        let [block] = self.rpc.calls([("getblock", json!([hash, 0]))]).await?;
        deserialize_hex(&block.parse::<String>()?).map_err(Error::unexpected)
    }

    /// The server's estimate of the fee rate that gets a transaction mined soon.
    pub async fn market_rate(&self) -> Result<primitives::FeeRate, Error> {
        mempool::urgent_rate(&self.rpc).await
    }

    /// The height of the server's tip.
    pub async fn height(&self) -> Result<BasaltHeight, Error> {
        let [count] = self.rpc.calls([("getblockcount", serde_json::json!([]))]).await?;
        count.parse()
    }

    async fn snapshot(&self, baton: OutPoint, coins: &[OutPoint]) -> Result<MempoolSnapshot, Error> {
        let pending = || self.pending.lock().unwrap_or_else(PoisonError::into_inner);
        let known = pending().clone();
        let snapshot = mempool::snapshot(&self.rpc, &self.health, baton, coins, known.as_ref()).await?;
        *pending() = snapshot.payout.as_ref().map(|payout| payout.tx.clone());
        Ok(snapshot)
    }

    /// Sends a transaction, and succeeds if it is in the mempool or mined.
    pub async fn broadcast(&self, tx: &Transaction) -> Result<(), Error> {
        // The zero lifts Core's own cap on the fee rate. The signers have already applied the network's.
        let [answer] =
            self.rpc.calls([("sendrawtransaction", json!([hex::encode(serialize(tx)), 0]))]).await?;
        match answer.parse::<serde::de::IgnoredAny>() {
            Ok(_) | Err(Error::Refused { code: ALREADY_MINED, .. }) => Ok(()),
            Err(error) => Err(error),
        }
    }
}

#[cfg(test)]
mod tests;
