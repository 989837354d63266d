//! Following Basalt's chain: one round trip to learn of a block, and one to fetch it.

use std::sync::Arc;
use std::time::Instant;

use bitcoin::BlockHash;
use cosign::basalt::{BasaltBlock, BasaltTx, Fetched};
use primitives::BasaltHeight;
use serde::Deserialize;
use serde_json::json;
use tracing::debug;

use super::decoder::Decoder;
use super::error::{Error, OUT_OF_RANGE};
use super::peer::Peer;
use super::rpc::Rpc;
use crate::timeouts;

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
    let tip = match parent {
        Some(parent) => ("waitfornewblock", json!([timeouts::BASALT_LONG_POLL.as_millis(), parent])),
        None => ("getblockchaininfo", json!([])),
    };
    // The tip is read first. The other way round, a block that came in between would look like a reorg.
    let [tip, hash] = rpc.calls([tip, ("getblockhash", json!([height]))]).await?;
    let tip: Tip = tip.parse()?;
    tip.check_synced()?;
    let hash = match hash.parse() {
        Err(Error::Refused { code: OUT_OF_RANGE, .. }) => {
            return Ok((Fetched::NoneYet { tip: tip.hash }, tip));
        }
        hash => hash?,
    };
    let began = Instant::now();
    let block = Arc::new(download(rpc, peer, hash).await?);
    debug!(%height, took_ms = began.elapsed().as_millis(), "fetched a Basalt block");
    let tip = if tip.height > height { tip } else { Tip { height, hash, ..tip } };
    Ok((Fetched::Block { block, tip: tip.height, tip_hash: tip.hash }, tip))
}

/// Downloads a block from the peer-to-peer port, or else over REST, or else over the RPC.
///
/// The port gives no witnesses, so a block that may hold an emergency payout is downloaded again. It is then taken as it comes, since a
/// stranger's transaction can look like one and have no witness.
pub(super) async fn download(rpc: &Rpc, peer: Option<&Peer>, hash: BlockHash) -> Result<BasaltBlock, Error> {
    if let Some(peer) = peer
        && let Some(block) = peer.block(hash).await
        && !block.transactions.iter().any(BasaltTx::may_settle)
    {
        return Ok(block);
    }
    let mut decoder = Decoder::default();
    let mut feed = |bytes: &[u8]| decoder.feed(bytes).map_err(Error::unexpected);
    match rpc.block(hash, &mut feed).await {
        // Core's REST is off unless its operator has turned it on.
        Err(error) if error.is_status() => {
            let [block] = rpc.calls([("getblock", json!([hash, 0]))]).await?;
            feed(&hex::decode(block.parse::<String>()?).map_err(Error::unexpected)?)?;
        }
        outcome => outcome?,
    }
    decoder.finish(hash).map_err(Error::unexpected)
}
