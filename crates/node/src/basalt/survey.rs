//! Reading the fee market and the vault's transactions in the mempool.
//!
//! It takes one round trip, and one more for each pending payout, and one more if a recipient has spent from one.

use std::collections::BTreeMap;
use std::sync::Arc;

use bitcoin::consensus::encode::deserialize_hex;
use bitcoin::{Amount, OutPoint, Transaction, Txid};
use cosign::basalt::{BasaltTx, Load, PATIENT_TARGET, PendingPayout, PendingSweep, Survey, URGENT_TARGET};
use serde::{Deserialize, Serialize};
use serde_json::json;
use vault::{BasaltHeight, FeeRate, VBytes};

use super::rpc::{Answer, Call, Error, Rpc};

/// More than any cluster that Basalt allows.
const MAX_PAYOUTS: usize = 1000;

/// The one parameter of a call. As JSON values, the coins of a recycle would take megabytes.
#[derive(Serialize)]
#[serde(untagged)]
enum Param {
    Target(u16),
    Txid(Txid),
    Coins(Vec<Prevout>),
}

#[derive(Serialize)]
struct Prevout {
    txid: Txid,
    vout: u32,
}

#[derive(Deserialize)]
struct Estimate {
    /// For 1,000 vB.
    #[serde(with = "bitcoin::amount::serde::as_btc")]
    feerate: Amount,
}

#[derive(Deserialize)]
struct Spend {
    txid: Txid,
    vout: u32,
    spendingtxid: Option<Txid>,
}

#[derive(Deserialize)]
struct Entry {
    vsize: VBytes,
    height: BasaltHeight,
    chunkweight: u64,
    /// The descendants include the transaction itself.
    descendantcount: u64,
    descendantsize: VBytes,
    fees: Fees,
}

#[derive(Deserialize)]
struct Cluster {
    clusterweight: u64,
    txcount: u64,
}

#[derive(Deserialize)]
struct Fees {
    #[serde(with = "bitcoin::amount::serde::as_btc")]
    base: Amount,
    #[serde(with = "bitcoin::amount::serde::as_btc")]
    descendant: Amount,
    #[serde(with = "bitcoin::amount::serde::as_btc")]
    chunk: Amount,
}

/// A payout among `known` is not fetched again.
pub(super) async fn survey(
    rpc: &Rpc,
    baton: OutPoint,
    coins: &[OutPoint],
    known: &[Arc<BasaltTx>],
) -> Result<Survey, Error> {
    let estimate = |target: u16| ("estimatesmartfee", [Param::Target(target)]);
    let asked = spenders_of([baton].iter().chain(coins));
    let [urgent, patient, spends] =
        rpc.calls([estimate(URGENT_TARGET), estimate(PATIENT_TARGET), asked]).await?;

    let (mut first_payout, mut swept) = (None, BTreeMap::<_, Vec<_>>::new());
    for Spend { txid, vout, spendingtxid } in spends.parse::<Vec<Spend>>()? {
        match (OutPoint { txid, vout }, spendingtxid) {
            (coin, spender) if coin == baton => first_payout = spender,
            (coin, Some(spender)) => swept.entry(spender).or_default().push(coin),
            (_, None) => {}
        }
    }
    let (payouts, sweeps) = tokio::try_join!(payouts(rpc, first_payout, known), sweeps(rpc, swept))?;
    Ok(Survey { urgent_rate: rate(&urgent)?, patient_rate: rate(&patient)?, payouts, sweeps })
}

async fn payouts(
    rpc: &Rpc,
    mut next: Option<Txid>,
    known: &[Arc<BasaltTx>],
) -> Result<Vec<PendingPayout>, Error> {
    let mut payouts = Vec::new();
    while let Some(txid) = next {
        if payouts.len() == MAX_PAYOUTS {
            return Err(Error::unexpected("a chain of payouts without end"));
        }
        let (entry, onward) =
            (("getmempoolentry", [Param::Txid(txid)]), spenders_of([&OutPoint::new(txid, 0)]));
        let (tx, [entry, onward]) = match known.iter().find(|tx| tx.txid == txid) {
            Some(tx) => (tx.clone(), rpc.calls([entry, onward]).await?),
            None => {
                let [raw, entry, onward] =
                    rpc.calls([("getrawtransaction", [Param::Txid(txid)]), entry, onward]).await?;
                let tx: Transaction = deserialize_hex(&raw.parse::<String>()?).map_err(Error::unexpected)?;
                (Arc::new(BasaltTx::from(&tx)), [entry, onward])
            }
        };
        let entry: Entry = entry.parse()?;
        payouts.push(PendingPayout {
            tx,
            own: entry.own(),
            with_descendants: entry.with_descendants(),
            chunk_rate: entry.chunk_rate(),
            relatives: Load::default(),
            entered: entry.height,
        });
        next = onward.parse::<Vec<Spend>>()?.first().and_then(|spend| spend.spendingtxid);
    }
    let ours = payouts.len() as u64;
    if let Some(first) = payouts.first_mut().filter(|first| first.with_descendants.count > ours) {
        first.relatives = relatives(rpc, first).await?;
    }
    Ok(payouts)
}

/// A recipient can fill the payout's cluster through another parent of its own transaction.
async fn relatives(rpc: &Rpc, payout: &PendingPayout) -> Result<Load, Error> {
    let [cluster] = rpc.calls([("getmempoolcluster", [Param::Txid(payout.tx.txid)])]).await?;
    let Cluster { clusterweight, txcount } = cluster.parse()?;
    Ok(Load {
        count: txcount.saturating_sub(payout.with_descendants.count),
        size: VBytes(clusterweight.div_ceil(4)).saturating_sub(payout.with_descendants.size),
        ..Load::default()
    })
}

async fn sweeps(rpc: &Rpc, swept: BTreeMap<Txid, Vec<OutPoint>>) -> Result<Vec<PendingSweep>, Error> {
    if swept.is_empty() {
        return Ok(Vec::new());
    }
    let entries = rpc.batch(swept.keys().map(|txid| ("getmempoolentry", json!([txid]))).collect()).await?;
    let sweep = |((txid, coins), entry): (_, Answer)| {
        let entry: Entry = entry.parse()?;
        Ok(PendingSweep {
            txid,
            coins,
            own: entry.own(),
            with_descendants: entry.with_descendants(),
            chunk_rate: entry.chunk_rate(),
        })
    };
    swept.into_iter().zip(entries).map(sweep).collect()
}

fn spenders_of<'a>(coins: impl IntoIterator<Item = &'a OutPoint>) -> Call<[Param; 1]> {
    let coins = coins.into_iter().map(|&OutPoint { txid, vout }| Prevout { txid, vout }).collect();
    ("gettxspendingprevout", [Param::Coins(coins)])
}

fn rate(estimate: &Answer) -> Result<FeeRate, Error> {
    Ok(FeeRate::of(estimate.parse::<Estimate>()?.feerate.into(), VBytes(1000)))
}

impl Entry {
    fn own(&self) -> Load {
        Load { count: 1, size: self.vsize, fee: self.fees.base.into() }
    }

    fn chunk_rate(&self) -> FeeRate {
        FeeRate::of(self.fees.chunk.into(), VBytes(self.chunkweight.div_ceil(4)))
    }

    fn with_descendants(&self) -> Load {
        Load { count: self.descendantcount, size: self.descendantsize, fee: self.fees.descendant.into() }
    }
}
