//! Reading a block's reclaims, and the outputs that they spend.
//!
//! Anyone can fill a block with reclaims, and a node answers about no deposit until it has read them. So no call may take longer
//! because there are many, or because of the inputs beside them, and a call that fails does not undo those before it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::PoisonError;

use bitcoin::{Block, BlockHash, OutPoint, ScriptBuf, Txid};
use cosign::basalt::Witnesses;
use primitives::BasaltHeight;
use serde::Deserialize;
use serde_json::json;

use super::error::Error;
use super::outputs::{Script, transaction};
use super::rpc::Rpc;
use super::{Client, blocks};

pub(super) type Scripts = BTreeMap<OutPoint, ScriptBuf>;

/// A transaction, as `getrawtransaction` describes it at verbosity 2.
#[derive(Deserialize)]
struct Spender {
    vin: Vec<Input>,
}

#[derive(Deserialize)]
struct Input {
    txid: Txid,
    vout: u32,
    prevout: Prevout,
}

#[derive(Deserialize)]
struct Prevout {
    #[serde(rename = "scriptPubKey")]
    script: Script,
}

impl Client {
    pub(super) async fn witnesses(&self, rpc: &Rpc, height: BasaltHeight) -> Result<Witnesses, Error> {
        let block = blocks::whole(rpc, blocks::hash_at(rpc, height).await?).await?;
        let kept = || self.reclaimed.lock().unwrap_or_else(PoisonError::into_inner);
        let mut scripts = std::mem::take(&mut *kept());
        if let Err(error) = look_up_reclaimed(rpc, &block, &mut scripts).await {
            *kept() = scripts;
            return Err(error);
        }
        Witnesses::of(&block, |outpoint| scripts.get(&outpoint).cloned())
            .ok_or_else(|| Error::unexpected("a spent output is missing"))
    }
}

/// Completes `scripts` with what the reclaims of `block` spend, and drops the rest.
async fn look_up_reclaimed(rpc: &Rpc, block: &Block, scripts: &mut Scripts) -> Result<(), Error> {
    let reclaims = Vec::from_iter(Witnesses::inputs(block).map(|(by, it)| (it.previous_output, by)));
    let wanted = BTreeSet::from_iter(reclaims.iter().map(|&(outpoint, _)| outpoint));
    scripts.retain(|outpoint, _| wanted.contains(outpoint));
    for (outpoint, by) in reclaims {
        if !scripts.contains_key(&outpoint) {
            let found = match made_by(rpc, outpoint.txid).await? {
                Some(outputs) => outputs,
                None => spent_by(rpc, by, block.block_hash()).await?,
            };
            scripts.extend(found.into_iter().filter(|(outpoint, _)| wanted.contains(outpoint)));
        }
    }
    Ok(())
}

/// A transaction's outputs, if the server has an index. It reads one block for that.
async fn made_by(rpc: &Rpc, txid: Txid) -> Result<Option<Scripts>, Error> {
    let [raw] = rpc.calls([("getrawtransaction", json!([txid]))]).await?;
    let script = |(vout, output): (_, bitcoin::TxOut)| (OutPoint::new(txid, vout), output.script_pubkey);
    Ok(transaction(&raw)?.map(|tx| (0..).zip(tx.output).map(script).collect()))
}

/// The outputs that a transaction spends. Core needs no index for that, and takes them from the undo data of `block`.
/// Basalt has no undo data, and reads a block for each.
///
/// A miner can make that answer over a gigabyte long, with scripts of 10 kB. Those come back cut short, and none is Taproot.
async fn spent_by(rpc: &Rpc, txid: Txid, block: BlockHash) -> Result<Scripts, Error> {
    let answer = rpc.abridged(("getrawtransaction", json!([txid, 2, block]))).await?;
    let inputs = answer.parse::<Spender>()?.vin.into_iter();
    Ok(inputs.map(|it| (OutPoint::new(it.txid, it.vout), it.prevout.script.hex)).collect())
}
