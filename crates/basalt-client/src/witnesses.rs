//! Reading a block's reclaims, and the outputs that they spend.
//!
//! Anyone can fill a block with reclaims, and a node answers about no deposit until it has read them. So no call may take longer
//! because there are many, or because of the inputs beside them, and a call that fails does not undo those before it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::PoisonError;

use bitcoin::{Block, BlockHash, OutPoint, TxOut, Txid};
use books::basalt::Witnesses;
use primitives::BasaltHeight;
use serde::Deserialize;
use serde_json::json;

use super::error::Error;
use super::outputs::{Script, transaction};
use super::rpc::Rpc;
use super::{Client, blocks};

pub(super) type Spent = BTreeMap<OutPoint, TxOut>;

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
    #[serde(with = "bitcoin::amount::serde::as_btc")]
    value: bitcoin::Amount,
    #[serde(rename = "scriptPubKey")]
    script: Script,
}

impl Client {
    pub(super) async fn witnesses(&self, rpc: &Rpc, height: BasaltHeight) -> Result<Witnesses, Error> {
        let block = blocks::whole(rpc, blocks::hash_at(rpc, height).await?).await?;
        let kept = || self.reclaimed.lock().unwrap_or_else(PoisonError::into_inner);
        let mut spent = std::mem::take(&mut *kept());
        if let Err(error) = look_up_reclaimed(rpc, &block, &mut spent).await {
            *kept() = spent;
            return Err(error);
        }
        Witnesses::of(&block, |outpoint| spent.get(&outpoint).cloned())
            .ok_or_else(|| Error::unexpected("a spent output is missing"))
    }
}

/// Completes `spent` with what the reclaims of `block` spend, and drops the rest.
async fn look_up_reclaimed(rpc: &Rpc, block: &Block, spent: &mut Spent) -> Result<(), Error> {
    let reclaims = Vec::from_iter(Witnesses::inputs(block).map(|(by, it)| (it.previous_output, by)));
    let wanted = BTreeSet::from_iter(reclaims.iter().map(|&(outpoint, _)| outpoint));
    spent.retain(|outpoint, _| wanted.contains(outpoint));
    for (outpoint, by) in reclaims {
        if !spent.contains_key(&outpoint) {
            let found = match made_by(rpc, outpoint.txid).await? {
                Some(outputs) => outputs,
                None => spent_by(rpc, by, block.block_hash()).await?,
            };
            spent.extend(found.into_iter().filter(|(outpoint, _)| wanted.contains(outpoint)));
        }
    }
    Ok(())
}

/// A transaction's outputs, if the server has an index. It reads one block for that.
async fn made_by(rpc: &Rpc, txid: Txid) -> Result<Option<Spent>, Error> {
    let [raw] = rpc.calls([("getrawtransaction", json!([txid]))]).await?;
    let placed = |(vout, output)| (OutPoint::new(txid, vout), output);
    Ok(transaction(&raw)?.map(|tx| (0..).zip(tx.output).map(placed).collect()))
}

/// The outputs that a transaction spends. Core needs no index for that, and takes them from the undo data of `block`.
/// Basalt has no undo data, and reads a block for each.
///
/// A miner can make that answer over a gigabyte long, with scripts of 10 kB. Those come back cut short, and none is Taproot.
async fn spent_by(rpc: &Rpc, txid: Txid, block: BlockHash) -> Result<Spent, Error> {
    let answer = rpc.abridged(("getrawtransaction", json!([txid, 2, block]))).await?;
    let inputs = answer.parse::<Spender>()?.vin.into_iter();
    let output = |it: Prevout| TxOut { value: it.value, script_pubkey: it.script.hex };
    Ok(inputs.map(|it| (OutPoint::new(it.txid, it.vout), output(it.prevout))).collect())
}
