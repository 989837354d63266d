//! Looking up outputs in Basalt's UTXO set.

use bitcoin::{Amount, BlockHash, OutPoint, ScriptBuf, TxOut};
use cosign::basalt::Utxo;
use serde::Deserialize;
use serde_json::json;

use super::rpc::{Error, Rpc};

#[derive(Deserialize)]
struct Output {
    bestblock: BlockHash,
    confirmations: u32,
    #[serde(with = "bitcoin::amount::serde::as_btc")]
    value: Amount,
    #[serde(rename = "scriptPubKey")]
    script: Script,
}

#[derive(Deserialize)]
struct Script {
    hex: ScriptBuf,
}

/// Those of `outpoints` that are mined and unspent, each with Basalt's tip at that moment. It takes one round trip.
pub(super) async fn unspent(rpc: &Rpc, outpoints: &[OutPoint]) -> Result<Vec<(Utxo, BlockHash)>, Error> {
    let calls = outpoints.iter().map(|it| ("gettxout", json!([it.txid, it.vout, false]))).collect();
    let mut unspent = Vec::new();
    for (&outpoint, answer) in outpoints.iter().zip(rpc.batch(calls).await?) {
        if let Some(Output { bestblock, confirmations, value, script }) = answer.parse()? {
            let output = TxOut { value, script_pubkey: script.hex };
            unspent.push((Utxo { outpoint, output, confirmations }, bestblock));
        }
    }
    Ok(unspent)
}
