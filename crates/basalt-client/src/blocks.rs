//! Following Basalt's chain: one round trip to learn of a block, and one to fetch it.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use bitcoin::consensus::deserialize;
use bitcoin::{Block, BlockHash};
use books::basalt::{BasaltBlock, BasaltTx, Fetched};
use primitives::BasaltHeight;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;
use tracing::debug;

use super::decoder::Decoder;
use super::error::{Error, OUT_OF_RANGE};
use super::peer::Peer;
use super::rpc::{Answer, Call, Rpc};
use crate::{timeouts, witness_commitment};

/// The tip, as `waitfornewblock` or `getblockchaininfo` returns it.
#[derive(Clone, Copy, Deserialize)]
pub(super) struct Tip {
    #[serde(alias = "bestblockhash")]
    pub(super) hash: BlockHash,
    #[serde(alias = "blocks")]
    pub(super) height: BasaltHeight,
    /// Only `getblockchaininfo` has this and the next. A node asks that first, and again after any failure.
    #[serde(default)]
    initialblockdownload: bool,
    headers: Option<BasaltHeight>,
}

impl Tip {
    /// Whether it is `other`, or ends a longer chain.
    pub(super) fn has_reached(self, other: Self) -> bool {
        self.hash == other.hash || self.height > other.height
    }

    /// A server that is one block behind its headers is only downloading the newest.
    pub(super) fn check_synced(&self) -> Result<(), Error> {
        let is_syncing = self.initialblockdownload || self.headers > Some(self.height.plus(1));
        if is_syncing { Err(Error::Syncing(self.height)) } else { Ok(()) }
    }
}

/// The block at `height`, and the server's tip.
pub(super) async fn fetch(
    rpc: &Rpc,
    peer: Option<&Peer>,
    height: BasaltHeight,
    parent: Option<BlockHash>,
) -> Result<(Fetched, Tip), Error> {
    let (tip, hash) = match parent {
        Some(parent) if rpc.forbids_waiting.load(Ordering::Relaxed) => poll(rpc, height, parent).await?,
        Some(parent) => {
            look(rpc, ("waitfornewblock", json!([timeouts::BASALT_LONG_POLL.as_millis(), parent])), height)
                .await?
        }
        None => look(rpc, ("getblockchaininfo", json!([])), height).await?,
    };
    let hash = match hash.parse() {
        Err(Error::Refused { code: OUT_OF_RANGE, .. }) => {
            return Ok((Fetched::NoneYet { tip: tip.hash, height: tip.height }, tip));
        }
        hash => hash?,
    };
    let began = Instant::now();
    let block = Arc::new(download(rpc, peer, hash).await?);
    debug!(%height, took_ms = began.elapsed().as_millis(), "fetched a Basalt block");
    let tip = if tip.height > height { tip } else { Tip { height, hash, ..tip } };
    Ok((Fetched::Block { block, tip: tip.height, tip_hash: tip.hash }, tip))
}

/// The tip, as that call gives it, and the hash of the block at `height`.
async fn look(rpc: &Rpc, tip: Call, height: BasaltHeight) -> Result<(Tip, Answer), Error> {
    // The tip is read first. The other way round, a block that came in between would look like a reorg.
    let [tip, hash] = rpc.calls([tip, ("getblockhash", json!([height]))]).await?;
    let tip: Tip = tip.parse()?;
    tip.check_synced().map(|()| (tip, hash))
}

/// The same in place of `waitfornewblock`.
async fn poll(rpc: &Rpc, height: BasaltHeight, parent: BlockHash) -> Result<(Tip, Answer), Error> {
    let began = Instant::now();
    loop {
        let (tip, hash) = look(rpc, ("getblockchaininfo", json!([])), height).await?;
        if tip.hash != parent || began.elapsed() >= timeouts::BASALT_LONG_POLL {
            return Ok((tip, hash));
        }
        tokio::time::sleep(timeouts::BASALT_TIP_POLL).await;
    }
}

/// Downloads a block from the peer-to-peer port, or else over REST, or else over the RPC.
///
/// The port gives no witnesses, so a block that may hold an emergency payout is downloaded again.
pub(super) async fn download(rpc: &Rpc, peer: Option<&Peer>, hash: BlockHash) -> Result<BasaltBlock, Error> {
    if let Some(peer) = peer
        && let Some(block) = peer.block(hash).await
        && !block.transactions.iter().any(BasaltTx::may_settle)
    {
        return Ok(block);
    }
    // Core's REST is off unless its operator has turned it on, and a proxy may answer a GET with anything.
    match over_rest(rpc, hash).await {
        Ok(block) => Ok(block),
        Err(_) => over_rpc(rpc, hash).await,
    }
}

async fn over_rest(rpc: &Rpc, hash: BlockHash) -> Result<BasaltBlock, Error> {
    let mut decoder = Decoder::default();
    rpc.block(hash, |bytes| decoder.feed(bytes).map_err(Error::unexpected)).await?;
    decoder.finish_with_witnesses(hash).map_err(Error::unexpected)
}

async fn over_rpc(rpc: &Rpc, hash: BlockHash) -> Result<BasaltBlock, Error> {
    let mut decoder = Decoder::default();
    decoder.feed(&bytes(rpc, hash).await?).map_err(Error::unexpected)?;
    decoder.finish_with_witnesses(hash).map_err(Error::unexpected)
}

/// A block with all its witnesses. Core hides old stale blocks from its peers, but not from this call.
pub(super) async fn whole(rpc: &Rpc, hash: BlockHash) -> Result<Block, Error> {
    let block: Block = deserialize(&bytes(rpc, hash).await?).map_err(Error::unexpected)?;
    if block.block_hash() != hash || !block.check_merkle_root() {
        return Err(Error::unexpected("it is another block"));
    }
    if !witness_commitment::holds_for(&block) {
        return Err(Error::unexpected("the witnesses are not those of the coinbase's commitment"));
    }
    Ok(block)
}

/// The same, if the server has validated it.
///
/// Core also serves the blocks of a side chain that it never validated. It has statistics only for those that it once connected,
/// because they come from a block's undo data.
pub(super) async fn connected(rpc: &Rpc, hash: BlockHash) -> Result<Block, Error> {
    let [stats] = rpc.calls([("getblockstats", json!([hash, ["height"]]))]).await?;
    stats.parse::<IgnoredAny>()?;
    whole(rpc, hash).await
}

/// The hash of the best chain's block at `height`.
pub(super) async fn hash_at(rpc: &Rpc, height: BasaltHeight) -> Result<BlockHash, Error> {
    let [hash] = rpc.calls([("getblockhash", json!([height]))]).await?;
    hash.parse()
}

async fn bytes(rpc: &Rpc, hash: BlockHash) -> Result<Vec<u8>, Error> {
    let [block] = rpc.calls([("getblock", json!([hash, 0]))]).await?;
    hex::decode(block.parse::<String>()?).map_err(Error::unexpected)
}
