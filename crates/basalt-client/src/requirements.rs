//! All that a node assumes about its Bitcoin Core, and the check of it. `docs/basalt.md` has the same list for operators.
//!
//! The check goes by what the server does, and never by the version that it claims. A node makes it before its first block, after every
//! failure but an overload, and now and then, since a server can be replaced while the node runs.
//!
//! | What | Since | Without it |
//! |---|---|---|
//! | `waitfornewblock` takes the tip that the caller knows | 30 | The node does not follow the server. |
//! | The login may call `waitfornewblock` | | The node polls. |
//! | The login [may not call `invalidateblock`](super::login) | | A separate signer does not follow the server. |
//! | `gettxspendingprevout`, and `getrawtransaction` at verbosity 2 | 25 | Any server that has the first has these. |
//! | It has synced, and loaded its mempool | | The node waits. |
//! | It keeps all blocks, or enough if the node prunes, and has Core's default relay policy | | The node follows it, and reports a [`Flaw`]. |
//! | It has a fee estimate | | The node signs no payout, and says why. |
//! | Mempool entries name their chunks | 31 | The node works the rate out from ancestors and descendants. |
//! | REST, the port for peers and `-txindex` | | The node makes slower calls. |

use std::sync::atomic::Ordering;

use bitcoin::hashes::Hash;
use bitcoin::{Amount, BlockHash};
use chain::Params;
use primitives::{FeeRate, VBytes};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::json;

use super::blocks::Tip;
use super::error::{Error, MISCELLANEOUS};
use super::rpc::Rpc;

/// Core's default from version 30 on. A forward's memo names each of its deposits.
const DATA_CARRIER_BYTES: u64 = 100_000;

/// A setting of the server with which the node works for now, and fails when it matters.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Flaw {
    #[error(
        "the Basalt server is pruned, and a node must be able to read old blocks again; set `prune=0`, or let the node prune too"
    )]
    Prunes,
    #[error(
        "the Basalt server keeps fewer than the last {0} blocks, which this node needs after a deep reorg; raise its `prune`"
    )]
    PrunesTooSoon(u32),
    #[error(
        "the Basalt server relays only {0} bytes of OP_RETURN, so it refuses forwards; remove its `datacarrier` and `datacarriersize`"
    )]
    SmallMemos(u64),
    #[error(
        "the Basalt server asks {0} for a replacement, so it refuses payouts that replace others; remove its `incrementalrelayfee`"
    )]
    DearReplacements(FeeRate),
    #[error("the Basalt server limits a cluster to {} vB, and the signers' fees are set for Core's default; remove its `limitclustersize`", .0.0)]
    OtherClusters(VBytes),
}

#[derive(Deserialize)]
struct ChainInfo {
    blocks: u32,
    pruned: bool,
    /// The first block that it has.
    #[serde(default)]
    pruneheight: u32,
}

#[derive(Deserialize)]
struct MempoolInfo {
    loaded: bool,
    /// The fee for 1,000 vB.
    #[serde(with = "bitcoin::amount::serde::as_btc")]
    incrementalrelayfee: Amount,
    maxdatacarriersize: u64,
    /// Core 30 has no clusters.
    limitclustersize: Option<VBytes>,
}

/// Fails if a node must not follow this server, at least for now. The node reads only the last `needed` blocks again, or else any.
pub(super) async fn check(rpc: &Rpc, params: &Params, needed: Option<u32>) -> Result<Option<Flaw>, Error> {
    let (answers, can_wait) = tokio::join!(
        rpc.calls([("getblockchaininfo", json!([])), ("getmempoolinfo", json!([]))]),
        can_wait(rpc)
    );
    let [chain, mempool] = answers?;
    rpc.forbids_waiting.store(!can_wait?, Ordering::Relaxed);
    chain.parse::<Tip>()?.check_synced()?;
    let (chain, mempool): (ChainInfo, MempoolInfo) = (chain.parse()?, mempool.parse()?);
    // Until then a pending payout would look absent.
    if !mempool.loaded {
        return Err(Error::WarmingUp("it is loading its mempool".into()));
    }
    Ok(flaw(&chain, &mempool, params, needed))
}

/// Core refuses a whole batch if its whitelist lacks one call, so this one goes alone.
async fn can_wait(rpc: &Rpc) -> Result<bool, Error> {
    // That is nobody's tip, so the answer comes at once.
    let answer = rpc.calls([("waitfornewblock", json!([1, BlockHash::all_zeros()]))]).await;
    match answer.and_then(|[it]| it.parse::<IgnoredAny>()) {
        Ok(_) => Ok(true),
        Err(Error::Forbidden) => Ok(false),
        Err(Error::Refused { code: MISCELLANEOUS, .. }) => Err(Error::TooOld),
        Err(error) => Err(error),
    }
}

fn flaw(chain: &ChainInfo, mempool: &MempoolInfo, expected: &Params, needed: Option<u32>) -> Option<Flaw> {
    let memo = mempool.maxdatacarriersize;
    let increment = FeeRate::of(mempool.incrementalrelayfee.into(), VBytes(1000));
    let flaws = [
        (chain.pruned && needed.is_none()).then_some(Flaw::Prunes),
        needed.filter(|&it| chain.pruneheight > chain.blocks.saturating_sub(it)).map(Flaw::PrunesTooSoon),
        (memo < DATA_CARRIER_BYTES).then_some(Flaw::SmallMemos(memo)),
        (increment > expected.replacement_rate).then_some(Flaw::DearReplacements(increment)),
        mempool.limitclustersize.filter(|&it| it != expected.max_cluster_size).map(Flaw::OtherClusters),
    ];
    flaws.into_iter().flatten().next()
}
