//! Reading the fee market and the vault's transactions in the mempool.
//!
//! It takes one round trip, and one more if a payout or a sweep is pending. A payout with descendants takes a third.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bitcoin::consensus::encode::deserialize_hex;
use bitcoin::{Amount, OutPoint, SignedAmount, Transaction, Txid};
use books::basalt::{
    BasaltTx, ChainedForward, Estimate, MempoolSnapshot, PATIENT_TARGET, PackageStats, PendingPayout,
    PendingSweep, URGENT_TARGET,
};
use primitives::{BasaltHeight, FeeRate, Sats, VBytes};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::error::{Error, NOT_FOUND};
use super::health::{Health, Need};
use super::rpc::{Answer, Call, Rpc};

/// It is no fault of the server's if the payout leaves its mempool between two calls, unless that happens every time.
const RETRIES_AFTER_A_REPLACEMENT: u32 = 2;
/// How many steps one poll takes along chains of forwards. A stranger's reclaim can have such a chain too, and payouts wait for the poll.
pub(super) const STEPS_ALONG_CHAINS: u32 = 16;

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
struct SmartFee {
    /// The fee for 1,000 vB.
    #[serde(default, with = "bitcoin::amount::serde::as_btc::opt")]
    feerate: Option<Amount>,
    /// Why there is none.
    #[serde(default)]
    errors: Vec<String>,
}

#[derive(Deserialize)]
struct Spend {
    txid: Txid,
    vout: u32,
    spendingtxid: Option<Txid>,
    /// With `-txospenderindex`, Core also names a spender that is mined, and then its block.
    blockhash: Option<IgnoredAny>,
}

#[derive(Deserialize)]
struct Entry {
    vsize: VBytes,
    height: BasaltHeight,
    chunkweight: Option<u64>,
    /// The ancestors and the descendants each include the transaction itself.
    ancestorsize: VBytes,
    descendantcount: u64,
    descendantsize: VBytes,
    fees: Fees,
}

/// All but the first count what `prioritisetransaction` has added or taken away.
#[derive(Deserialize)]
struct Fees {
    base: Fee,
    descendant: Fee,
    ancestor: Fee,
    chunk: Option<Fee>,
}

/// A fee that may be negative. Such a transaction is as easy to replace, and as unlikely to be mined, as one that pays nothing.
#[derive(Clone, Copy, Deserialize)]
struct Fee(#[serde(with = "bitcoin::amount::serde::as_btc")] SignedAmount);

impl From<Fee> for Sats {
    fn from(Fee(fee): Fee) -> Self {
        fee.to_unsigned().unwrap_or(Amount::ZERO).into()
    }
}

/// The payout is not fetched again if it is `known`.
///
/// `borrowed` is another server's estimate, which serves if this one has none.
pub(super) async fn snapshot(
    rpc: &Rpc,
    health: &Health,
    baton: OutPoint,
    coins: &[OutPoint],
    known: Option<&Arc<BasaltTx>>,
    borrowed: Option<FeeRate>,
) -> Result<MempoolSnapshot, Error> {
    let mut retries = 0..RETRIES_AFTER_A_REPLACEMENT;
    loop {
        match try_snapshot(rpc, health, baton, coins, known, borrowed).await {
            Err(Error::Refused { code: NOT_FOUND, .. }) if retries.next().is_some() => {}
            outcome => return outcome,
        }
    }
}

async fn try_snapshot(
    rpc: &Rpc,
    health: &Health,
    baton: OutPoint,
    coins: &[OutPoint],
    known: Option<&Arc<BasaltTx>>,
    borrowed: Option<FeeRate>,
) -> Result<MempoolSnapshot, Error> {
    let estimate = |target: u16| ("estimatesmartfee", [Param::Target(target)]);
    let asked = spenders_of([baton].iter().chain(coins));
    let [urgent, patient, spends] =
        rpc.calls([estimate(URGENT_TARGET), estimate(PATIENT_TARGET), asked]).await?;

    let (mut pending, mut swept) = (None, BTreeMap::<_, Vec<_>>::new());
    for (coin, spender) in unmined(&spends)? {
        match coin == baton {
            true => pending = Some(spender),
            false => swept.entry(spender).or_default().push(coin),
        }
    }
    let (payout, sweeps) = tokio::try_join!(payout(rpc, pending, known), sweeps(rpc, health, swept))?;
    let urgent = rate(&urgent).or_else(|error| borrowed.ok_or(error));
    // Core needs a longer history for a far target than for a near one.
    let estimate = urgent.map(|urgent| Estimate { urgent, patient: rate(&patient).unwrap_or(urgent) });
    health.note(Need::Estimate, estimate.as_ref().err());
    Ok(MempoolSnapshot { estimate: estimate.ok(), payout, sweeps })
}

pub(super) async fn urgent_rate(rpc: &Rpc) -> Result<FeeRate, Error> {
    let [estimate] = rpc.calls([("estimatesmartfee", [Param::Target(URGENT_TARGET)])]).await?;
    rate(&estimate)
}

/// For each of `coins`, the transaction in the mempool that spends it.
pub(super) async fn spenders(rpc: &Rpc, coins: &[OutPoint]) -> Result<Vec<Option<Txid>>, Error> {
    let [spends] = rpc.calls([spenders_of(coins)]).await?;
    // With its index, Core does not answer in the order of the question.
    let spenders = BTreeMap::from_iter(unmined(&spends)?);
    Ok(coins.iter().map(|coin| spenders.get(coin).copied()).collect())
}

/// Those of `txids` that wait in the mempool and pay less than the market, each with the fees that a replacement must exceed.
pub(super) async fn stalled(rpc: &Rpc, txids: &BTreeSet<Txid>) -> Result<BTreeMap<Txid, Sats>, Error> {
    let market = match urgent_rate(rpc).await {
        Err(Error::NoEstimate(_)) => return Ok(BTreeMap::new()),
        rate => rate?,
    };
    let entries = rpc.batch(txids.iter().map(|txid| ("getmempoolentry", json!([txid]))).collect()).await?;
    let mut stalled = BTreeMap::new();
    for (&txid, entry) in txids.iter().zip(entries) {
        match entry.parse::<Entry>() {
            Ok(entry) if entry.chunk_rate() < market => {
                _ = stalled.insert(txid, entry.with_descendants().fee)
            }
            Ok(_) | Err(Error::Refused { code: NOT_FOUND, .. }) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(stalled)
}

/// The coins that the mempool spends, each with its spender.
fn unmined(spends: &Answer) -> Result<impl Iterator<Item = (OutPoint, Txid)>, Error> {
    let spends = spends.parse::<Vec<Spend>>()?.into_iter().filter(|it| it.blockhash.is_none());
    Ok(spends.filter_map(|it| Some((OutPoint::new(it.txid, it.vout), it.spendingtxid?))))
}

async fn payout(
    rpc: &Rpc,
    txid: Option<Txid>,
    known: Option<&Arc<BasaltTx>>,
) -> Result<Option<PendingPayout>, Error> {
    let Some(txid) = txid else { return Ok(None) };
    let entry = ("getmempoolentry", [Param::Txid(txid)]);
    let (tx, [entry]) = match known.filter(|tx| tx.txid == txid) {
        Some(tx) => (tx.clone(), rpc.calls([entry]).await?),
        None => {
            let [raw, entry] = rpc.calls([("getrawtransaction", [Param::Txid(txid)]), entry]).await?;
            let tx: Transaction = deserialize_hex(&raw.parse::<String>()?).map_err(Error::unexpected)?;
            (Arc::new(BasaltTx::from(&tx)), [entry])
        }
    };
    let entry: Entry = entry.parse()?;
    let (own, with_descendants) = (entry.own(), entry.with_descendants());
    let mut spent = Vec::new();
    if with_descendants.count > 1 {
        let [spends] = rpc.calls([spenders_of(&PendingPayout::may_be_own(&tx))]).await?;
        spent.extend(unmined(&spends)?.map(|(coin, _)| coin));
        spent.sort();
    }
    Ok(Some(PendingPayout {
        tx,
        own,
        with_descendants,
        chunk_rate: entry.chunk_rate(),
        entered: entry.height,
        spent,
    }))
}

async fn sweeps(
    rpc: &Rpc,
    health: &Health,
    swept: BTreeMap<Txid, Vec<OutPoint>>,
) -> Result<Vec<PendingSweep>, Error> {
    if swept.is_empty() {
        return Ok(Vec::new());
    }
    let entries = rpc.batch(swept.keys().map(|txid| ("getmempoolentry", json!([txid]))).collect()).await?;
    let (mut sweeps, mut trouble) = (Vec::new(), None);
    for ((txid, coins), entry) in swept.into_iter().zip(entries) {
        let (with_descendants, chunk_rate, entered) = match entry.parse::<Entry>() {
            Ok(entry) => (entry.with_descendants(), entry.chunk_rate(), entry.height),
            // It has left the mempool since the first call.
            Err(Error::Refused { code: NOT_FOUND, .. }) => continue,
            // It is there, and nothing shows that it will be mined.
            Err(error) => {
                trouble = Some(error);
                (PackageStats { count: 1, ..PackageStats::default() }, FeeRate::ZERO, BasaltHeight::ZERO)
            }
        };
        sweeps.push(PendingSweep { txid, coins, with_descendants, chunk_rate, entered, last_behind: None });
    }
    // A forward spends a connector beside its deposits, so it comes before a plain reclaim.
    let (mut in_turn, mut steps) = (Vec::from_iter(&mut sweeps), 0..STEPS_ALONG_CHAINS);
    in_turn.sort_by_key(|it| Reverse(it.coins.len()));
    for sweep in in_turn {
        sweep.last_behind = last_behind(rpc, sweep, &mut steps).await?;
    }
    health.note(Need::Entries, trouble);
    Ok(sweeps)
}

/// Follows the connectors from `first`, for as long as the poll has `steps` left.
async fn last_behind(
    rpc: &Rpc,
    first: &PendingSweep,
    steps: &mut Range<u32>,
) -> Result<Option<Box<ChainedForward>>, Error> {
    let mut txid = first.txid;
    for _ in (1..first.with_descendants.count).zip(steps) {
        let next = spenders(rpc, &[PendingSweep::next_connector(txid)]).await?.pop().flatten();
        let Some(next) = next else { break };
        txid = next;
    }
    if txid == first.txid {
        return Ok(None);
    }
    let [raw, entry] = rpc
        .calls([("getrawtransaction", [Param::Txid(txid)]), ("getmempoolentry", [Param::Txid(txid)])])
        .await?;
    let tx: Transaction = deserialize_hex(&raw.parse::<String>()?).map_err(Error::unexpected)?;
    let entry: Entry = entry.parse()?;
    let (with_descendants, chunk_rate, entered) =
        (entry.with_descendants(), entry.chunk_rate(), entry.height);
    let pending =
        PendingSweep { txid, coins: Vec::new(), with_descendants, chunk_rate, entered, last_behind: None };
    Ok(Some(Box::new(ChainedForward { tx: BasaltTx::from(&tx), pending })))
}

fn spenders_of<'a>(coins: impl IntoIterator<Item = &'a OutPoint>) -> Call<[Param; 1]> {
    let coins = coins.into_iter().map(|&OutPoint { txid, vout }| Prevout { txid, vout }).collect();
    ("gettxspendingprevout", [Param::Coins(coins)])
}

/// Core names no rate until it has seen enough transactions mined. With `-blocksonly` it refuses the call.
fn rate(answer: &Answer) -> Result<FeeRate, Error> {
    let SmartFee { feerate, errors } = answer.parse().map_err(Error::no_estimate)?;
    let why = || Error::no_estimate(errors.first().map_or("it names no rate", String::as_str));
    Ok(FeeRate::of(feerate.filter(|&fee| fee > Amount::ZERO).ok_or_else(why)?.into(), VBytes(1000)))
}

impl Entry {
    fn own(&self) -> PackageStats {
        PackageStats { count: 1, size: self.vsize, fee: self.fees.base.into() }
    }

    fn chunk_rate(&self) -> FeeRate {
        match self.fees.chunk.zip(self.chunkweight) {
            Some((fee, weight)) => FeeRate::of(fee.into(), VBytes(weight.div_ceil(4))),
            None => self.own().rate_without_chunks(self.fees.ancestor.into(), self.ancestorsize),
        }
    }

    fn with_descendants(&self) -> PackageStats {
        PackageStats {
            count: self.descendantcount,
            size: self.descendantsize,
            fee: self.fees.descendant.into(),
        }
    }
}
