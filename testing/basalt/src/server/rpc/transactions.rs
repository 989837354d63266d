//! The calls that send a transaction, or look up one or its outputs.

use std::sync::Arc;

use bitcoin::consensus::{deserialize, serialize};
use bitcoin::{Address, Amount, Block, BlockHash, Network, OutPoint, Script, Transaction, TxIn, Txid};
use serde_json::{Value, json};

use super::call::{Answer, Code, Failure, Params};
use crate::control::Condition;
use crate::server::service::Service;
use crate::{ClientId, Rate, Reject};

/// Core's default for `maxfeerate`, in coins per 1,000 vB.
const DEFAULT_MAX_RATE: f64 = 0.1;

pub(super) async fn send(service: &Arc<Service>, client: Option<ClientId>, params: Params<'_>) -> Answer {
    let (tx, max_rate) = (decode(service, params.required(0)?).await?, max_rate(params)?);
    let (txid, outputs) = (tx.compute_txid(), tx.output.len() as u32);
    let sent = service.checking(tx, move |service, tx| match service.prepare(tx) {
        Ok(candidate) if candidate.entry().rate() > max_rate => None,
        prepared => Some(prepared.and_then(|candidate| service.admit(candidate))),
    });
    match sent.await? {
        None => {
            Err(Code::Verify.saying("Fee exceeds maximum configured by user (e.g. -maxtxfee, maxfeerate)"))
        }
        Some(Ok(_) | Err(Reject::AlreadyInMempool | Reject::OtherWitnessInMempool)) => {
            if let Some(client) = client {
                service.viewpoints_mut().note_sender(txid, client);
            }
            Ok(json!(txid))
        }
        Some(Err(Reject::AlreadyMined)) => {
            // Core recognises a mined transaction only while one of its outputs is unspent.
            let ledger = service.ledger().await;
            if (0..outputs).any(|vout| ledger.coin(&OutPoint { txid, vout }).is_some()) {
                Err(Code::AlreadyInUtxoSet.saying("Transaction outputs already in utxo set"))
            } else {
                Err(Code::Verify.saying(Reject::MissingInputs))
            }
        }
        Some(Err(Reject::MissingInputs)) => Err(Code::Verify.saying(Reject::MissingInputs)),
        Some(Err(reject)) => Err(Code::Rejected.saying(reject)),
    }
}

pub(super) async fn test_accept(service: &Arc<Service>, params: Params<'_>) -> Answer {
    let [encoded] = params.required::<Vec<&str>>(0)?[..] else {
        return Err(Code::InvalidParameter.saying("Array must contain exactly one transaction"));
    };
    let (tx, max_rate) = (decode(service, encoded).await?, max_rate(params)?);
    let mut answer = json!({"txid": tx.compute_txid(), "wtxid": tx.compute_wtxid(), "allowed": false});
    let tested = service.checking(tx, |service, tx| {
        let candidate = service.prepare(tx)?;
        let entry = candidate.entry().clone();
        candidate.verify_scripts().map(|_| entry)
    });
    match tested.await? {
        Ok(entry) if entry.rate() > max_rate => answer["reject-reason"] = json!("max-fee-exceeded"),
        Ok(entry) => {
            answer["allowed"] = json!(true);
            answer["vsize"] = json!(entry.vbytes);
            answer["fees"] = json!({"base": entry.fee.to_btc()});
        }
        Err(Reject::MissingInputs) => answer["reject-reason"] = json!("missing-inputs"),
        Err(reject) => {
            answer["reject-reason"] = json!(reject.reason());
            answer["reject-details"] = json!(reject.to_string());
        }
    }
    Ok(json!([answer]))
}

/// Answers as Core does with `-txindex`, unless it prunes, which rules an index out.
pub(super) async fn get(service: &Arc<Service>, client: Option<ClientId>, params: Params<'_>) -> Answer {
    let with_prevouts = matches!(params.optional::<u8>(1), Ok(Some(2)));
    let (txid, verbose): (Txid, _) = (params.required(0)?, with_prevouts || params.verbose(1, false)?);
    let block: Option<BlockHash> = params.optional(2)?;
    if let Some(block) = block
        && service.why_unavailable(block).await.is_some()
    {
        return Err(Code::Misc.saying("Block not available"));
    }
    let (tx, mined) = find(service, client, txid).await?;
    if matches!(service.condition(), Condition::PrunedBelow(_)) && mined.map(|it| it.0) != block {
        return Err(Code::NotFound.saying(match block {
            Some(_) => "No such transaction found in the provided block",
            None => "No such mempool transaction. Use -txindex or provide a block hash to enable blockchain transaction queries",
        }));
    }
    if !verbose {
        return Ok(json!(hex::encode(serialize(&tx))));
    }
    let mut answer = describe(&tx);
    let Some((hash, confirmations)) = mined else { return Ok(answer) };
    answer["blockhash"] = json!(hash);
    answer["confirmations"] = json!(confirmations);
    for (index, input) in tx.input.iter().enumerate().filter(|_| with_prevouts && !tx.is_coinbase()) {
        let (parent, _) = find(service, client, input.previous_output.txid).await?;
        if let Some(output) = parent.output.get(input.previous_output.vout as usize) {
            answer["vin"][index]["prevout"] = json!({"value": output.value.to_btc(), "scriptPubKey": describe_script(&output.script_pubkey)});
        }
    }
    Ok(answer)
}

/// A transaction, with its block and its confirmations if it is mined.
async fn find(
    service: &Arc<Service>,
    client: Option<ClientId>,
    txid: Txid,
) -> Result<(Transaction, Option<(BlockHash, u32)>), Failure> {
    let not_found = || Code::NotFound.saying("No such mempool or blockchain transaction");
    let ledger = service.ledger().await;
    let held = match ledger.locate(&txid) {
        Some(_) => ledger.transaction(&txid).cloned(),
        None => service.mempool(&ledger, client).get(&txid).map(|entry| Transaction::clone(&entry.tx)),
    };
    let mined = ledger.locate(&txid).and_then(|at| Some((at, ledger.block_hash(at.height)?)));
    let height = ledger.height();
    drop(ledger);

    let tx = match held {
        Some(tx) => tx,
        None => {
            let (at, hash) = mined.ok_or_else(not_found)?;
            let bytes = service.block(hash).await?.ok_or_else(not_found)?;
            let block: Block = service.blocking(move |_| Ok(deserialize(&bytes)?)).await?;
            block.txdata.into_iter().nth(at.index).ok_or_else(not_found)?
        }
    };
    Ok((tx, mined.map(|(at, hash)| (hash, height - at.height + 1))))
}

pub(super) async fn output(service: &Service, params: Params<'_>) -> Answer {
    let outpoint = OutPoint::new(params.required(0)?, params.required(1)?);
    let with_mempool = params.optional(2)?.unwrap_or(true);
    let ledger = service.ledger().await;
    let coin = if with_mempool { ledger.spendable_coin(&outpoint) } else { ledger.coin(&outpoint).cloned() };
    Ok(coin.map_or(Value::Null, |coin| {
        json!({
            "bestblock": ledger.tip(),
            "confirmations": coin.height.map_or(0, |height| ledger.height() - height + 1),
            "value": coin.output.value.to_btc(),
            "scriptPubKey": describe_script(&coin.output.script_pubkey),
            "coinbase": coin.is_coinbase,
        })
    }))
}

/// A sweep takes milliseconds to decode, which the threads that serve every socket cannot spare.
async fn decode(service: &Arc<Service>, encoded: &str) -> Result<Transaction, Failure> {
    let encoded = encoded.to_owned();
    let tx = service.blocking(|_| Ok(hex::decode(encoded).ok().and_then(|bytes| deserialize(&bytes).ok())));
    tx.await?.ok_or_else(|| Code::Deserialization.saying("TX decode failed"))
}

/// The caller's guard against its own mistakes; 0 lifts it.
fn max_rate(params: Params<'_>) -> Result<Rate, Failure> {
    let per_kvb = Amount::from_btc(params.optional(1)?.unwrap_or(DEFAULT_MAX_RATE));
    let sats = per_kvb.map_err(|_| Code::Type.saying("Invalid amount"))?.to_sat();
    Ok(Rate::from_sat_per_kvb(if sats == 0 { u64::MAX } else { sats }))
}

fn describe(tx: &Transaction) -> Value {
    let outputs = tx.output.iter().enumerate().map(|(n, output)| {
        json!({"value": output.value.to_btc(), "n": n, "scriptPubKey": describe_script(&output.script_pubkey)})
    });
    json!({
        "txid": tx.compute_txid(),
        "hash": tx.compute_wtxid(),
        "version": tx.version.0,
        "size": tx.total_size(),
        "vsize": tx.vsize(),
        "weight": tx.weight().to_wu(),
        "locktime": tx.lock_time.to_consensus_u32(),
        "vin": tx.input.iter().map(describe_input).collect::<Value>(),
        "vout": outputs.collect::<Value>(),
        "hex": hex::encode(serialize(tx)),
    })
}

fn describe_input(input: &TxIn) -> Value {
    let TxIn { previous_output: source, script_sig, sequence, witness } = input;
    let mut answer = if source.is_null() {
        json!({"coinbase": script_sig})
    } else {
        json!({"txid": source.txid, "vout": source.vout, "scriptSig": {"hex": script_sig}})
    };
    answer["sequence"] = json!(sequence.0);
    if !witness.is_empty() {
        answer["txinwitness"] = witness.iter().map(hex::encode).collect();
    }
    answer
}

fn describe_script(script: &Script) -> Value {
    let kinds = [
        (script.is_p2tr(), "witness_v1_taproot"),
        (script.is_p2wpkh(), "witness_v0_keyhash"),
        (script.is_p2wsh(), "witness_v0_scripthash"),
        (script.is_witness_program(), "witness_unknown"),
        (script.is_p2pkh(), "pubkeyhash"),
        (script.is_p2sh(), "scripthash"),
        (script.is_p2pk(), "pubkey"),
        (script.is_op_return(), "nulldata"),
    ];
    let kind = kinds.iter().find(|(matches, _)| *matches).map_or("nonstandard", |(_, kind)| kind);
    let mut answer = json!({"hex": script, "type": kind});
    if let Ok(address) = Address::from_script(script, Network::Regtest) {
        answer["address"] = json!(address);
    }
    answer
}
