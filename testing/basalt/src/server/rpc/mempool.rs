//! The calls that read the mempool and the price of leaving it.

use std::collections::BTreeMap;

use bitcoin::{Amount, BlockHash, OutPoint, SignedAmount, Txid};
use serde::Deserialize;
use serde_json::{Value, json};

use super::call::{Answer, Code, Failure, Params, btc_per_kvb};
use crate::control::Condition;
use crate::server::service::Service;
use crate::{Chunk, ClientId, Entry, Ledger, Mempool};

/// The furthest that Core estimates.
const MAX_TARGET_BLOCKS: u32 = 1008;

pub(super) async fn spenders(service: &Service, client: Option<ClientId>, params: Params<'_>) -> Answer {
    #[derive(Deserialize)]
    struct Asked {
        txid: Txid,
        vout: u32,
    }
    let asked: Vec<Asked> = params.required(0)?;
    if asked.is_empty() {
        return Err(Code::InvalidParameter.saying("Invalid parameter, outputs are missing"));
    }
    let ledger = service.ledger().await;
    let mempool = service.mempool(&ledger, client);
    let spender = |asked: &Asked| Some(mempool.spender(&OutPoint::new(asked.txid, asked.vout))?.txid);
    let spenders: Vec<Option<Txid>> = asked.iter().map(spender).collect();
    drop(mempool);
    let has_index = service.condition() == Condition::SpenderIndex;
    let mined = if has_index { mined_spends(&ledger) } else { BTreeMap::new() };
    drop(ledger);
    let mut spends = Vec::from_iter(asked.iter().zip(spenders));
    // Core answers from its mempool first, and then from its index.
    spends.sort_by_key(|(_, spender)| has_index && spender.is_none());
    let answers = spends.into_iter().map(|(&Asked { txid, vout }, spender)| {
        match (spender, mined.get(&OutPoint::new(txid, vout))) {
            (Some(spender), _) => json!({"txid": txid, "vout": vout, "spendingtxid": spender}),
            (None, Some((spender, block))) => {
                json!({"txid": txid, "vout": vout, "spendingtxid": spender, "blockhash": block})
            }
            (None, None) => json!({"txid": txid, "vout": vout}),
        }
    });
    Ok(answers.collect())
}

/// What the blocks that are still in memory spend, with each spender and its block.
fn mined_spends(ledger: &Ledger) -> BTreeMap<OutPoint, (Txid, BlockHash)> {
    let mut spends = BTreeMap::new();
    for block in (0..=ledger.height()).rev().map_while(|height| ledger.block_at(height)) {
        for tx in &block.txdata {
            let spender = (tx.compute_txid(), block.block_hash());
            spends.extend(tx.input.iter().map(|input| (input.previous_output, spender)));
        }
    }
    spends
}

pub(super) async fn entry(service: &Service, client: Option<ClientId>, params: Params<'_>) -> Answer {
    let ledger = service.ledger().await;
    let mempool = service.mempool(&ledger, client);
    Ok(describe(&mempool, find(&mempool, params)?, &service.condition()))
}

pub(super) async fn cluster(service: &Service, client: Option<ClientId>, params: Params<'_>) -> Answer {
    let ledger = service.ledger().await;
    let mempool = service.mempool(&ledger, client);
    let chunks = mempool.chunks(find(&mempool, params)?.txid);
    let describe = |chunk: &Chunk| {
        let txids: Vec<_> = chunk.entries.iter().map(|entry| entry.txid).collect();
        json!({"chunkfee": chunk.fee.to_btc(), "chunkweight": 4 * chunk.vbytes, "txs": txids})
    };
    Ok(json!({
        "clusterweight": chunks.iter().map(|chunk| 4 * chunk.vbytes).sum::<u64>(),
        "txcount": chunks.iter().map(|chunk| chunk.entries.len()).sum::<usize>(),
        "chunks": chunks.iter().map(describe).collect::<Value>(),
    }))
}

pub(super) async fn list(service: &Service, client: Option<ClientId>, params: Params<'_>) -> Answer {
    let verbose = params.verbose(0, false)?;
    let ledger = service.ledger().await;
    let mempool = &service.mempool(&ledger, client);
    Ok(if verbose {
        mempool
            .entries()
            .map(|entry| (entry.txid.to_string(), describe(mempool, entry, &service.condition())))
            .collect()
    } else {
        mempool.entries().map(|entry| json!(entry.txid)).collect()
    })
}

pub(super) fn info(ledger: &Ledger, condition: &Condition) -> Value {
    let (mempool, rules) = (ledger.mempool(), ledger.rules());
    let mut info = json!({
        "loaded": true,
        "size": mempool.entries().len(),
        "bytes": mempool.vbytes(),
        "total_fee": mempool.entries().map(|entry| entry.fee).sum::<Amount>().to_btc(),
        "maxmempool": rules.max_mempool_vbytes,
        "mempoolminfee": btc_per_kvb(mempool.entry_rate(rules)),
        "minrelaytxfee": btc_per_kvb(rules.min_relay_rate),
        "incrementalrelayfee": btc_per_kvb(rules.incremental_rate),
        "fullrbf": true,
    });
    if !condition.is_older_than(30) {
        info["maxdatacarriersize"] = json!(rules.max_op_return_bytes);
    }
    if !condition.is_older_than(31) {
        info["limitclustercount"] = json!(rules.max_cluster_transactions);
        info["limitclustersize"] = json!(rules.max_cluster_vbytes);
    }
    info
}

pub(super) async fn estimate(service: &Service, client: Option<ClientId>, params: Params<'_>) -> Answer {
    let blocks = params.required(0)?;
    if !(1..=MAX_TARGET_BLOCKS).contains(&blocks) {
        let message = format!("Invalid conf_target, must be between 1 and {MAX_TARGET_BLOCKS}");
        return Err(Code::InvalidParameter.saying(message));
    }
    if service.condition() == Condition::NoEstimate {
        return Ok(json!({"errors": ["Insufficient data or no feerate found"], "blocks": 0}));
    }
    let ledger = service.ledger().await;
    let rate = match client {
        Some(client) => service.views().estimate_rate(&ledger, client, blocks),
        None => ledger.estimate_rate(blocks),
    };
    Ok(json!({"feerate": btc_per_kvb(rate), "blocks": blocks}))
}

fn find<'a>(mempool: &'a Mempool, params: Params<'_>) -> Result<&'a Entry, Failure> {
    mempool.get(&params.required(0)?).ok_or_else(|| Code::NotFound.saying("Transaction not in mempool"))
}

fn describe(mempool: &Mempool, entry: &Entry, condition: &Condition) -> Value {
    let (ancestors, descendants) = (mempool.with_ancestors(entry.txid), mempool.with_descendants(entry.txid));
    let vbytes = |entries: &[&Entry]| entries.iter().map(|entry| entry.vbytes).sum::<u64>();
    let modified = |entry: &&Entry| {
        let taken = if *condition == Condition::HeldBack(entry.txid) {
            SignedAmount::ONE_BTC
        } else {
            SignedAmount::ZERO
        };
        entry.fee.to_signed().unwrap_or(SignedAmount::MAX) - taken
    };
    let fees = |entries: &[&Entry]| entries.iter().map(modified).sum::<SignedAmount>().to_btc();
    let chunk = mempool.chunk_of(entry.txid).map(|chunk| chunk.entries).unwrap_or_default();
    let mut answer = json!({
        "vsize": entry.vbytes,
        "weight": entry.tx.weight().to_wu(),
        "height": entry.height,
        "descendantcount": descendants.len(),
        "descendantsize": vbytes(&descendants),
        "ancestorcount": ancestors.len(),
        "ancestorsize": vbytes(&ancestors),
        "wtxid": entry.wtxid,
        "fees": {
            "base": entry.fee.to_btc(),
            "modified": fees(&[entry]),
            "ancestor": fees(&ancestors),
            "descendant": fees(&descendants),
        },
        "depends": mempool.parents(&entry.tx),
        "spentby": mempool.children(entry.txid),
    });
    if !condition.is_older_than(31) {
        answer["chunkweight"] = json!(4 * vbytes(&chunk));
        answer["fees"]["chunk"] = json!(fees(&chunk));
    }
    answer
}
