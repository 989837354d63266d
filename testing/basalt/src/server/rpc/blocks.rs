//! The calls that read the chain or wait for it.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use bitcoin::consensus::deserialize;
use bitcoin::consensus::encode::serialize_hex;
use bitcoin::{Block, BlockHash, Transaction};
use serde_json::{Value, json};

use super::call::{Answer, Code, FULL_QUEUE, Failure, Params, WARMING_UP};
use crate::control::Condition;
use crate::server::service::{Service, Tip};
use crate::{KnownBlock, Ledger};

/// Core's figure for regtest's target.
const DIFFICULTY: f64 = 4.656542373906925e-10;

pub(super) fn chain_info(ledger: &Ledger, condition: &Condition) -> Value {
    let tip = ledger.known_block(&ledger.tip());
    let mut info = json!({
        "chain": "regtest",
        "blocks": ledger.height(),
        "headers": ledger.height(),
        "bestblockhash": ledger.tip(),
        "difficulty": DIFFICULTY,
        "time": tip.map(|tip| tip.header.time),
        "mediantime": tip.map(|tip| tip.median_time),
        "verificationprogress": 1,
        "initialblockdownload": false,
        "chainwork": chain_work(ledger.height()),
        "pruned": false,
        "warnings": [],
    });
    if let Condition::PrunedBelow(first) = condition {
        info["pruned"] = json!(true);
        info["pruneheight"] = json!(first);
    }
    info
}

pub(super) async fn hash_at(service: &Service, params: Params<'_>) -> Answer {
    let height = u32::try_from(params.required::<i64>(0)?).ok();
    let ledger = service.ledger().await;
    let hash = height.and_then(|height| ledger.block_hash(height));
    Ok(json!(hash.ok_or_else(|| Code::InvalidParameter.saying("Block height out of range"))?))
}

pub(super) async fn header(service: &Service, params: Params<'_>) -> Answer {
    let (hash, verbose) = (params.required(0)?, params.verbose(1, true)?);
    let ledger = service.ledger().await;
    let known = ledger.known_block(&hash).ok_or_else(not_found)?;
    Ok(if verbose { describe(&ledger, known) } else { json!(serialize_hex(&known.header)) })
}

pub(super) async fn block(service: &Arc<Service>, params: Params<'_>) -> Answer {
    let (hash, verbose) = (params.required(0)?, params.verbose(1, true)?);
    check_available(service, hash).await?;
    let bytes = service.block(hash).await?.ok_or_else(not_found)?;
    if !verbose {
        return Ok(service.blocking(move |_| Ok(Value::String(hex::encode(bytes)))).await?);
    }
    let mut answer = header(service, params).await?;
    let described = service.blocking(move |_| {
        let block: Block = deserialize(&bytes)?;
        let weight = block.weight().to_wu();
        answer["size"] = json!(bytes.len());
        answer["strippedsize"] = json!((weight - bytes.len() as u64) / 3);
        answer["weight"] = json!(weight);
        answer["tx"] = json!(block.txdata.iter().map(Transaction::compute_txid).collect::<Vec<_>>());
        Ok(answer)
    });
    Ok(described.await?)
}

/// Only the height, and only by hash. Core refuses a block that it never connected, and Basalt knows of no such block.
pub(super) async fn stats(service: &Service, params: Params<'_>) -> Answer {
    let hash = params.required(0)?;
    check_available(service, hash).await?;
    let ledger = service.ledger().await;
    Ok(json!({ "height": ledger.known_block(&hash).ok_or_else(not_found)?.height }))
}

/// `GET /rest/block/<hash>.bin`
pub(in crate::server) async fn rest_block(
    State(service): State<Arc<Service>>,
    Path(file): Path<String>,
) -> Result<Bytes, (StatusCode, String)> {
    let hash = file.strip_suffix(".bin");
    let hash = hash.ok_or((StatusCode::NOT_FOUND, "output format not found (available: bin)".to_owned()))?;
    let hash: BlockHash = hash.parse().map_err(|_| (StatusCode::BAD_REQUEST, "Invalid hash".to_owned()))?;
    match service.condition() {
        Condition::FullQueue => return Err((StatusCode::SERVICE_UNAVAILABLE, FULL_QUEUE.into())),
        Condition::WarmingUp => {
            let text = format!("Service temporarily unavailable: {WARMING_UP}");
            return Err((StatusCode::SERVICE_UNAVAILABLE, text));
        }
        _ => {}
    }
    if let Some(why) = service.why_unavailable(hash).await {
        return Err((StatusCode::NOT_FOUND, format!("{hash} not available ({why})")));
    }
    let block = service.block(hash).await.map_err(|e| (StatusCode::INTERNAL_SERVER_ERROR, e.to_string()))?;
    block.ok_or_else(|| (StatusCode::NOT_FOUND, format!("{hash} not found")))
}

pub(super) async fn wait_for_new_block(service: &Service, params: Params<'_>) -> Answer {
    if params.0.len() > 1 && service.condition().is_older_than(30) {
        // Core answers a call that has too many parameters with its help text.
        return Err(Code::Misc.saying("waitfornewblock ( timeout )"));
    }
    let known = params.optional(1)?.unwrap_or(service.tip().hash);
    wait_until(service, params.optional(0)?, |tip| tip.hash != known).await
}

pub(super) async fn wait_for_height(service: &Service, params: Params<'_>) -> Answer {
    let height: i64 = params.required(0)?;
    wait_until(service, params.optional(1)?, |tip| i64::from(tip.height) >= height).await
}

/// As in Core, a timeout of 0 is none, and a wait that times out answers with the tip all the same.
async fn wait_until(service: &Service, timeout_ms: Option<u32>, reached: impl Fn(&Tip) -> bool) -> Answer {
    let limit = timeout_ms.filter(|ms| *ms > 0).map_or(Duration::MAX, |ms| Duration::from_millis(ms.into()));
    let mut tips = service.watch_tip();
    tokio::time::timeout(limit, tips.wait_for(reached)).await.ok();
    Ok(json!(service.tip()))
}

fn describe(ledger: &Ledger, known: &KnownBlock) -> Value {
    let KnownBlock { header, height, .. } = *known;
    let hash = header.block_hash();
    let mut answer = json!({
        "hash": hash,
        "confirmations": ledger.confirmations(&hash),
        "height": height,
        "version": header.version.to_consensus(),
        "versionHex": format!("{:08x}", header.version.to_consensus()),
        "merkleroot": header.merkle_root,
        "time": header.time,
        "mediantime": known.median_time,
        "nonce": header.nonce,
        "bits": format!("{:08x}", header.bits.to_consensus()),
        "difficulty": DIFFICULTY,
        "chainwork": chain_work(height),
        "nTx": known.transactions,
    });
    if height > 0 {
        answer["previousblockhash"] = json!(header.prev_blockhash);
    }
    if let Some(next) = ledger.block_hash(height + 1).filter(|_| ledger.block_hash(height) == Some(hash)) {
        answer["nextblockhash"] = json!(next);
    }
    answer
}

/// Each block takes two hashes on average.
fn chain_work(height: u32) -> String {
    format!("{:064x}", 2 * (u64::from(height) + 1))
}

async fn check_available(service: &Service, hash: BlockHash) -> Result<(), Failure> {
    match service.why_unavailable(hash).await {
        Some(why) => Err(Code::Misc.saying(format!("Block not available ({why})"))),
        None => Ok(()),
    }
}

fn not_found() -> Failure {
    Code::NotFound.saying("Block not found")
}
