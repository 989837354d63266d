//! The node's client for Basalt. It uses only interfaces that Bitcoin Core offers.

mod abridged;
mod blocks;
mod decoder;
mod mempool;
mod outputs;
mod peer;
mod peer_connection;
mod rpc;
mod witnesses;

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};

use bitcoin::consensus::encode::{deserialize_hex, serialize};
use bitcoin::{Block, BlockHash, OutPoint, Transaction};
use cosign::basalt::{BasaltTx, Fetched, MempoolSnapshot, Reply, Request};
use serde_json::json;
use tracing::{debug, info, warn};

use peer::Peer;
pub use peer_connection::PeerConnection;
use primitives::BasaltHeight;
pub use rpc::Error;
use rpc::Rpc;

/// Core's code for a transaction that is already mined.
const ALREADY_MINED: i64 = -27;
/// Its codes for a block that it does not know, and for one that it no longer stores.
const NO_SUCH_BLOCK: i64 = -5;
const PRUNED: i64 = -1;

/// Answers custody's requests, any number at once.
pub struct Client {
    rpc: Rpc,
    peer: Option<Peer>,
    /// The payout that the last snapshot found. It can be 100 kB, and most snapshots find the same one.
    pending: Mutex<Option<Arc<BasaltTx>>>,
    /// What the reclaims of a block spend, as far as the last try got before it failed.
    reclaimed: Mutex<witnesses::Scripts>,
    /// Whether the last fetch failed, so that an outage is logged once and not at every retry.
    failing: AtomicBool,
}

impl Client {
    /// A client of the server at `url`, whose port for peers is `p2p`. It connects on first use.
    pub fn new(url: &str, p2p: Option<SocketAddr>) -> Result<Self, Error> {
        Ok(Self {
            rpc: Rpc::new(url)?,
            peer: p2p.map(Peer::new),
            pending: Mutex::default(),
            reclaimed: Mutex::default(),
            failing: AtomicBool::new(false),
        })
    }

    /// Serves one request. It always returns a reply, within a bounded time.
    pub async fn serve(&self, request: Request) -> Reply {
        match request {
            Request::Block { height, parent } => {
                let fetched = blocks::fetch(&self.rpc, self.peer.as_ref(), height, parent).await;
                match (&fetched, self.failing.swap(fetched.is_err(), Ordering::Relaxed)) {
                    (Err(error), false) => warn!(%error, "lost sight of Basalt; will keep trying"),
                    (Ok(_), true) => info!("Basalt answers again"),
                    _ => {}
                }
                Reply::Block(fetched.unwrap_or(Fetched::Unreachable))
            }
            Request::Mempool { baton, coins } => {
                let snapshot = self.snapshot(baton, &coins).await;
                Reply::Mempool(
                    snapshot.inspect_err(|error| debug!(%error, "could not read the mempool")).ok(),
                )
            }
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
                    Err(Error::Refused { code: NO_SUCH_BLOCK | PRUNED, .. }) => Reply::OldBlock(None),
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
        let snapshot = mempool::snapshot(&self.rpc, baton, coins, known.as_ref()).await?;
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
