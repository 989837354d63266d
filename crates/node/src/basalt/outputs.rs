//! Looking up deposits in Basalt's UTXO set and mempool. Nothing here needs a transaction index.

use std::ops::RangeInclusive;

use bitcoin::consensus::encode::deserialize_hex;
use bitcoin::{Amount, BlockHash, OutPoint, ScriptBuf, Transaction, TxOut, Txid};
use cosign::basalt::{BasaltTx, Utxo};
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::json;

use super::Client;
use super::error::{Error, NOT_FOUND};
use super::rpc::Answer;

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

impl Client {
    /// Those of `outpoints` that are mined and unspent, each with Basalt's tip at that moment. It takes one round trip.
    pub async fn unspent(&self, outpoints: &[OutPoint]) -> Result<Vec<(Utxo, BlockHash)>, Error> {
        // No transaction has that many outputs. Core may refuse the number, and a peer could then make every try fail.
        let outpoints = Vec::from_iter(outpoints.iter().copied().filter(|it| i32::try_from(it.vout).is_ok()));
        if outpoints.is_empty() {
            return Ok(Vec::new());
        }
        let calls = outpoints.iter().map(|it| ("gettxout", json!([it.txid, it.vout, false]))).collect();
        let mut unspent = Vec::new();
        for (&outpoint, answer) in outpoints.iter().zip(self.rpc().batch(calls).await?) {
            if let Some(Output { bestblock, confirmations, value, script }) = answer.parse()? {
                let output = TxOut { value, script_pubkey: script.hex };
                unspent.push((Utxo { outpoint, output, confirmations }, bestblock));
            }
        }
        Ok(unspent)
    }

    /// For each of `outpoints`, the transaction in the mempool that spends it.
    pub async fn spenders(&self, outpoints: &[OutPoint]) -> Result<Vec<Option<Txid>>, Error> {
        super::mempool::spenders(self.rpc(), outpoints).await
    }

    /// The outputs of a transaction, or only number `vout`. Some may be spent.
    pub(crate) async fn outputs(
        &self,
        txid: Txid,
        vout: Option<u32>,
    ) -> Result<Vec<(OutPoint, TxOut)>, Error> {
        let [raw] = self.rpc().calls([("getrawtransaction", json!([txid]))]).await?;
        let tx = match transaction(&raw)? {
            Some(tx) => tx,
            None => {
                let guesses = vout.map_or(OUTPUTS_GUESSED.to_vec(), |vout| vec![vout..=vout]);
                match self.any_unspent(txid, guesses).await? {
                    None => return Ok(Vec::new()),
                    Some((utxo, _)) if vout.is_some() => return Ok(vec![(utxo.outpoint, utxo.output)]),
                    Some((utxo, tip)) => self.transaction_of(&utxo, tip).await?,
                }
            }
        };
        let outputs = (0..).map(|vout| OutPoint::new(txid, vout)).zip(tx.output);
        Ok(outputs.filter(|(it, _)| vout.is_none_or(|vout| vout == it.vout)).collect())
    }

    async fn any_unspent(
        &self,
        txid: Txid,
        guesses: Vec<RangeInclusive<u32>>,
    ) -> Result<Option<(Utxo, BlockHash)>, Error> {
        for outputs in guesses {
            let outpoints = Vec::from_iter(outputs.map(|vout| OutPoint::new(txid, vout)));
            if let Some(found) = self.unspent(&outpoints).await?.pop() {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// The transaction that made `utxo`, from the block that its confirmations at `tip` point to.
    async fn transaction_of(&self, utxo: &Utxo, tip: BlockHash) -> Result<Transaction, Error> {
        let [header] = self.rpc().calls([("getblockheader", json!([tip]))]).await?;
        let height = header.parse::<Header>()?.height.saturating_sub(utxo.confirmations.saturating_sub(1));
        let [block] = self.rpc().calls([("getblockhash", json!([height]))]).await?;
        let call = ("getrawtransaction", json!([utxo.outpoint.txid, 0, block.parse::<BlockHash>()?]));
        let [raw] = self.rpc().calls([call]).await?;
        transaction(&raw)?.ok_or_else(|| Error::unexpected("a reorg has moved the transaction"))
    }

    /// The transaction if it is in the mempool, and Basalt's tip just afterwards.
    pub(crate) async fn in_mempool(&self, txid: Txid) -> Result<(Option<BasaltTx>, BlockHash), Error> {
        let calls = [
            ("getrawtransaction", json!([txid])),
            ("getmempoolentry", json!([txid])),
            ("getbestblockhash", json!([])),
        ];
        let [raw, entry, tip] = self.rpc().calls(calls).await?;
        let is_pending = found::<IgnoredAny>(&entry)?.is_some();
        Ok((transaction(&raw)?.filter(|_| is_pending).as_ref().map(BasaltTx::from), tip.parse()?))
    }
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
