//! Looking up deposits in Basalt's UTXO set and mempool. Nothing here needs a transaction index.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bitcoin::consensus::encode::deserialize_hex;
use bitcoin::{Amount, BlockHash, OutPoint, ScriptBuf, Transaction, TxOut, Txid};
use books::basalt::{BasaltTx, Utxo};
use primitives::Sats;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::json;

use super::error::{Error, NOT_FOUND};
use super::health::Need;
use super::rpc::{Answer, Rpc};
use super::{Client, mempool};

/// Without an index, only an unspent output leads to a transaction's block. These are asked for, one round trip for each range.
/// A standard transaction has room for 3,225 payments, so an announcement must name any output beyond them.
const OUTPUTS_GUESSED: [RangeInclusive<u32>; 4] = [0..=199, 200..=1_199, 1_200..=2_199, 2_200..=3_299];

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
struct Header {
    height: u32,
}

#[derive(Deserialize)]
pub(super) struct Script {
    pub(super) hex: ScriptBuf,
}

/// What is known so far of some outputs.
pub(super) struct Lookup {
    /// Those that are mined and unspent, each with Basalt's tip at that moment.
    pub(super) unspent: Vec<(Utxo, BlockHash)>,
    /// Those for which no server has answered.
    pub(super) open: Vec<OutPoint>,
}

impl Lookup {
    pub(super) fn of(outpoints: &[OutPoint]) -> Self {
        // No transaction has that many outputs. Core may refuse the number, and a peer could then make every try fail.
        let open = outpoints.iter().copied().filter(|it| i32::try_from(it.vout).is_ok()).collect();
        Self { unspent: Vec::new(), open }
    }

    /// Asks about the open ones in one round trip. If the server fails for some, the answers for the others are kept.
    pub(super) async fn ask(&mut self, rpc: &Rpc) -> Result<(), Error> {
        if self.open.is_empty() {
            return Ok(());
        }
        let calls = self.open.iter().map(|it| ("gettxout", json!([it.txid, it.vout, false]))).collect();
        let (answers, mut outcome) = (rpc.batch(calls).await?, Ok(()));
        for (outpoint, answer) in std::mem::take(&mut self.open).into_iter().zip(answers) {
            match answer.parse() {
                Ok(Some(Output { bestblock, confirmations, value, script })) => {
                    let output = TxOut { value, script_pubkey: script.hex };
                    self.unspent.push((Utxo { outpoint, output, confirmations }, bestblock));
                }
                Ok(None) => {}
                Err(error) => {
                    self.open.push(outpoint);
                    outcome = Err(error);
                }
            }
        }
        outcome
    }
}

impl Client {
    /// Those of `outpoints` that are mined and unspent, each with Basalt's tip at that moment. It takes one round trip.
    pub async fn unspent(&self, outpoints: &[OutPoint]) -> Result<Vec<(Utxo, BlockHash)>, Error> {
        self.servers.ask(Need::Questions, |server| unspent(&server.rpc, outpoints)).await
    }

    /// For each of `outpoints`, the transaction in the mempool that spends it.
    pub async fn spenders(&self, outpoints: &[OutPoint]) -> Result<Vec<Option<Txid>>, Error> {
        self.servers.ask(Need::Questions, |server| mempool::spenders(&server.rpc, outpoints)).await
    }

    /// Those of `txids` that wait in the mempool and pay less than the market, each with the fees that a replacement must exceed.
    pub async fn stalled(&self, txids: &BTreeSet<Txid>) -> Result<BTreeMap<Txid, Sats>, Error> {
        if txids.is_empty() {
            return Ok(BTreeMap::new());
        }
        self.servers.ask(Need::Questions, |server| mempool::stalled(&server.rpc, txids)).await
    }

    /// The outputs of a transaction, or only number `vout`. Some may be spent, and a pruned server leaves those out.
    pub async fn outputs(&self, txid: Txid, vout: Option<u32>) -> Result<Vec<(OutPoint, TxOut)>, Error> {
        self.servers.ask(Need::Questions, |server| outputs(&server.rpc, txid, vout)).await
    }

    /// The transaction if it is in the mempool, and Basalt's tip just afterwards.
    pub async fn in_mempool(&self, txid: Txid) -> Result<(Option<BasaltTx>, BlockHash), Error> {
        self.servers.ask(Need::Questions, |server| in_mempool(&server.rpc, txid)).await
    }
}

async fn unspent(rpc: &Rpc, outpoints: &[OutPoint]) -> Result<Vec<(Utxo, BlockHash)>, Error> {
    let mut lookup = Lookup::of(outpoints);
    lookup.ask(rpc).await.map(|()| lookup.unspent)
}

async fn outputs(rpc: &Rpc, txid: Txid, vout: Option<u32>) -> Result<Vec<(OutPoint, TxOut)>, Error> {
    let [raw] = rpc.calls([("getrawtransaction", json!([txid]))]).await?;
    let tx = match transaction(&raw)? {
        Some(tx) => tx,
        None => {
            let guesses = vout.map_or(OUTPUTS_GUESSED.to_vec(), |vout| vec![vout..=vout]);
            match any_unspent(rpc, txid, guesses).await? {
                None => return Ok(Vec::new()),
                Some((utxo, _)) if vout.is_some() => return Ok(vec![(utxo.outpoint, utxo.output)]),
                Some((utxo, tip)) => match transaction_of(rpc, &utxo, tip).await {
                    // A pruned server knows only the outputs that are unspent.
                    Err(error) if error.lacks_block() => return all_unspent(rpc, txid).await,
                    tx => tx?,
                },
            }
        }
    };
    let outputs = (0..).map(|vout| OutPoint::new(txid, vout)).zip(tx.output);
    Ok(outputs.filter(|(it, _)| vout.is_none_or(|vout| vout == it.vout)).collect())
}

async fn any_unspent(
    rpc: &Rpc,
    txid: Txid,
    guesses: Vec<RangeInclusive<u32>>,
) -> Result<Option<(Utxo, BlockHash)>, Error> {
    for outputs in guesses {
        let outpoints = Vec::from_iter(outputs.map(|vout| OutPoint::new(txid, vout)));
        if let Some(found) = unspent(rpc, &outpoints).await?.pop() {
            return Ok(Some(found));
        }
    }
    Ok(None)
}

async fn all_unspent(rpc: &Rpc, txid: Txid) -> Result<Vec<(OutPoint, TxOut)>, Error> {
    let mut found = Vec::new();
    for outputs in OUTPUTS_GUESSED {
        let outpoints = Vec::from_iter(outputs.map(|vout| OutPoint::new(txid, vout)));
        found.extend(unspent(rpc, &outpoints).await?.into_iter().map(|(it, _)| (it.outpoint, it.output)));
    }
    Ok(found)
}

/// The transaction that made `utxo`, from the block that its confirmations at `tip` point to.
async fn transaction_of(rpc: &Rpc, utxo: &Utxo, tip: BlockHash) -> Result<Transaction, Error> {
    let [header] = rpc.calls([("getblockheader", json!([tip]))]).await?;
    let height = header.parse::<Header>()?.height.saturating_sub(utxo.confirmations.saturating_sub(1));
    let [block] = rpc.calls([("getblockhash", json!([height]))]).await?;
    let call = ("getrawtransaction", json!([utxo.outpoint.txid, 0, block.parse::<BlockHash>()?]));
    let [raw] = rpc.calls([call]).await?;
    transaction(&raw)?.ok_or_else(|| Error::unexpected("a reorg has moved the transaction"))
}

async fn in_mempool(rpc: &Rpc, txid: Txid) -> Result<(Option<BasaltTx>, BlockHash), Error> {
    let calls = [
        ("getrawtransaction", json!([txid])),
        ("getmempoolentry", json!([txid])),
        ("getbestblockhash", json!([])),
    ];
    let [raw, entry, tip] = rpc.calls(calls).await?;
    let is_pending = found::<IgnoredAny>(&entry)?.is_some();
    Ok((transaction(&raw)?.filter(|_| is_pending).as_ref().map(BasaltTx::from), tip.parse()?))
}

pub(super) fn transaction(raw: &Answer) -> Result<Option<Transaction>, Error> {
    found::<String>(raw)?.map(|hex| deserialize_hex(&hex).map_err(Error::unexpected)).transpose()
}

fn found<T: DeserializeOwned>(answer: &Answer) -> Result<Option<T>, Error> {
    match answer.parse() {
        Err(Error::Refused { code: NOT_FOUND, .. }) => Ok(None),
        parsed => parsed.map(Some),
    }
}
