//! Everything that custody asks of Basalt, and the answers.
//!
//! A driver serves each [`Request`] with exactly one [`Reply`], failures included, and may serve several
//! at once. Each can be answered by Bitcoin Core's RPC; the calls are named below.

use std::collections::BTreeMap;
use std::sync::Arc;

pub use basalt_headers::Refusal as RefusedBlock;
use basalt_headers::{BlockSignature, Header};
use bitcoin::{OutPoint, Transaction, TxIn, TxOut, Txid, Witness};
use primitives::{BasaltHeight, FeeRate, Sats, VBytes};
use vault::DepositAddress;

pub use crate::failure::{Answer, Failure, Ground};

/// The confirmation target of [`Estimate::urgent`], in blocks.
pub const URGENT_TARGET: u16 = 1;
/// The confirmation target of [`Estimate::patient`]. It is far more than the sweeps that one payout's fee outputs
/// pay for, so that they do not bid against each other.
pub const PATIENT_TARGET: u16 = 25;

/// A question for Basalt. At most one of each kind but `Broadcast` is outstanding at a time.
#[derive(Clone, Debug)]
pub enum Request {
    /// The block at `height` on the best chain. While Basalt's tip is `parent`, wait for it for up to half a
    /// second (`waitfornewblock`, `getblockhash`, `getblock`).
    Block {
        /// The height after the last block that was read.
        height: BasaltHeight,
        /// The last block that was read, unless this is the first or the answer is wanted at once.
        parent: Option<bitcoin::BlockHash>,
        /// Whether the last answer broke the rules for headers, so that another server should be tried.
        was_refused: bool,
    },
    /// The fee market and our own transactions in the mempool (`estimatesmartfee`, `gettxspendingprevout`,
    /// `getmempoolentry`, `getrawtransaction`).
    Mempool {
        /// The mined baton.
        baton: OutPoint,
        /// Coins that sweeps or forwards may be spending. Usually none.
        coins: Vec<OutPoint>,
    },
    /// Which of these outputs are mined and unspent, whatever the mempool holds (`gettxout`).
    Outputs(Vec<OutPoint>),
    /// A block that may hold a payment to a deposit address, or its spend (`getblock`).
    OldBlock(bitcoin::BlockHash),
    /// A block that a pruning node copies before its server deletes it (`getblock`).
    BlockToKeep(bitcoin::BlockHash),
    /// The witnesses of the block at this height on the best chain (`getblockhash`, `getblock`, `getrawtransaction`).
    Witnesses(BasaltHeight),
    /// A block that a reorg has undone (`getblock`).
    StaleBlock(bitcoin::BlockHash),
    /// A block that is or was once on the server's best chain (`getblockstats`, `getblock`). One that it only stored may be invalid.
    ConnectedBlock(bitcoin::BlockHash),
    /// Submit a signed transaction (`sendrawtransaction`). One that Basalt already has counts as accepted.
    Broadcast(Arc<Transaction>),
}

/// Basalt's answer to the [`Request`] of the same name.
#[derive(Clone, Debug)]
pub enum Reply {
    /// See [`Fetched`].
    Block(Fetched),
    /// It is also unavailable if the mempool kept changing in the middle of the query.
    Mempool(Answer<MempoolSnapshot>),
    /// What is in neither list is spent, or not mined.
    Outputs {
        /// Those that are.
        unspent: Vec<Utxo>,
        /// Those for which Basalt was [unavailable](Failure::Unavailable).
        failed: Vec<OutPoint>,
    },
    /// The block, unless it is gone or unavailable.
    OldBlock(Answer<Arc<BasaltBlock>>),
    /// The same.
    BlockToKeep(Answer<Arc<BasaltBlock>>),
    /// The same.
    Witnesses(Answer<Witnesses>),
    /// The same.
    StaleBlock(Answer<Arc<bitcoin::Block>>),
    /// The same.
    ConnectedBlock(Answer<Arc<bitcoin::Block>>),
    /// Whether the transaction is in the mempool now.
    Broadcast {
        /// The transaction.
        txid: Txid,
        /// After [`Failure::Unavailable`] it may be there all the same.
        outcome: Answer<()>,
    },
}

/// What came of asking for a block.
#[derive(Clone, Debug)]
pub enum Fetched {
    /// The block at that height. After a reorg it is not a child of the one that was read before.
    Block {
        /// The block.
        block: Arc<BasaltBlock>,
        /// The height of Basalt's tip.
        tip: BasaltHeight,
        /// Its hash.
        tip_hash: bitcoin::BlockHash,
    },
    /// Basalt has no block at that height yet.
    NoneYet {
        /// The hash of Basalt's tip.
        tip: bitcoin::BlockHash,
        /// Its height.
        height: BasaltHeight,
    },
    /// The block is gone, or Basalt is unavailable.
    Failed(Failure),
    /// The only server has another block in place of the one that genesis names.
    OtherChain,
}

/// A Basalt block without most of the witnesses, which are most of its bytes. Its hash covers the rest, but only the server says that
/// it was mined, until it is [checked](crate::checked::CheckedBlock).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BasaltBlock {
    /// Its hash.
    pub hash: bitcoin::BlockHash,
    /// Its parent's hash.
    pub parent: bitcoin::BlockHash,
    /// The Unix time in its header, in seconds. A miner can put that two hours off.
    pub time: u32,
    /// The target that its header claims to meet.
    pub bits: bitcoin::CompactTarget,
    /// Its miner's signature, if it has one.
    pub signature: Option<BlockSignature>,
    /// Its transactions, in order.
    pub transactions: Vec<BasaltTx>,
}

impl BasaltBlock {
    /// What the rules for headers read of it.
    pub fn header(&self) -> Header {
        Header { hash: self.hash, parent: self.parent, time: self.time, bits: self.bits }
    }
}

impl From<&bitcoin::Block> for BasaltBlock {
    fn from(block: &bitcoin::Block) -> Self {
        let transactions = Vec::from_iter(block.txdata.iter().map(BasaltTx::from));
        let later = transactions.iter().skip(1).map(|tx| tx.txid);
        Self {
            hash: block.block_hash(),
            parent: block.header.prev_blockhash,
            time: block.header.time,
            bits: block.header.bits,
            signature: block.coinbase().and_then(|it| BlockSignature::find(&block.header, it, later)),
            transactions,
        }
    }
}

/// What a transaction spends and makes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BasaltTx {
    /// Its id.
    pub txid: Txid,
    /// Whether it has a lock time. Of our own transactions, only those on the emergency leaf do, and joint forwards that may take it.
    pub time_locked: bool,
    /// The witness of its first input, which a [`Settlement`](crate::settlement::Settlement) needs. It is empty unless the transaction
    /// [may settle](Self::may_settle) and the witness [fits](Self::MAX_WITNESS_BYTES).
    pub first_witness: Witness,
    /// Whether some input has waited as long as a reclaim must. Only its [witness](Witnesses) can show that it is one.
    pub may_reclaim: bool,
    /// The coins that it spends.
    pub inputs: Vec<OutPoint>,
    /// The coins that it makes.
    pub outputs: Vec<TxOut>,
}

impl BasaltTx {
    /// The largest witness that is kept, as it is encoded. No peer would read a settlement with a larger one.
    pub const MAX_WITNESS_BYTES: usize = 100_000;
}

impl From<&Transaction> for BasaltTx {
    fn from(tx: &Transaction) -> Self {
        Self::of(tx.compute_txid(), tx.output.clone(), tx)
    }
}

/// It does not copy the outputs, of which the transaction that founds a vault can have a million.
impl From<Transaction> for BasaltTx {
    fn from(mut tx: Transaction) -> Self {
        Self::of(tx.compute_txid(), std::mem::take(&mut tx.output), &tx)
    }
}

impl BasaltTx {
    fn of(txid: Txid, outputs: Vec<TxOut>, tx: &Transaction) -> Self {
        let stripped = Self {
            txid,
            time_locked: tx.lock_time != bitcoin::absolute::LockTime::ZERO,
            first_witness: Witness::new(),
            may_reclaim: tx.input.iter().any(DepositAddress::may_reclaim),
            inputs: tx.input.iter().map(|input| input.previous_output).collect(),
            outputs,
        };
        let is_kept = |it: &&TxIn| stripped.may_settle() && it.witness.size() <= Self::MAX_WITNESS_BYTES;
        let first_witness = tx.input.first().filter(is_kept).map(|it| it.witness.clone()).unwrap_or_default();
        Self { first_witness, ..stripped }
    }
}

/// What a [`BasaltBlock`] leaves out.
#[derive(Clone, Debug)]
pub struct Witnesses {
    /// The block's hash.
    pub block: bitcoin::BlockHash,
    /// The transaction, the witness and the spent output of each input that looks like a reclaim, by its outpoint.
    pub of_inputs: BTreeMap<OutPoint, (Txid, Witness, TxOut)>,
}

impl Witnesses {
    /// `None` unless `output_of` knows what every input that [looks like a reclaim](Self::inputs) spends.
    pub fn of(block: &bitcoin::Block, output_of: impl Fn(OutPoint) -> Option<TxOut>) -> Option<Self> {
        let of_input = |(txid, input): (Txid, &TxIn)| {
            Some((input.previous_output, (txid, input.witness.clone(), output_of(input.previous_output)?)))
        };
        let of_inputs = Self::inputs(block).map(of_input).collect::<Option<_>>()?;
        Some(Self { block: block.block_hash(), of_inputs })
    }

    /// The inputs of `block` that have the lock time and the witness of a reclaim, each with its transaction.
    pub fn inputs(block: &bitcoin::Block) -> impl Iterator<Item = (Txid, &TxIn)> {
        let is_like_a_reclaim = |it: &&TxIn| {
            DepositAddress::may_reclaim(it) && DepositAddress::reclaimed_by(&it.witness).is_some()
        };
        block.txdata.iter().flat_map(move |tx| {
            let txid = tx.compute_txid();
            tx.input.iter().filter(is_like_a_reclaim).map(move |input| (txid, input))
        })
    }
}

/// An output that is mined and unspent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Utxo {
    /// Where it is.
    pub outpoint: OutPoint,
    /// Its amount and script.
    pub output: TxOut,
    /// How deep it is, counting its own block.
    pub confirmations: u32,
}

/// The mempool, as far as it concerns the vault.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MempoolSnapshot {
    /// `None` if the server has none. Bitcoin Core must first see transactions mined.
    pub estimate: Option<Estimate>,
    /// The transaction that spends the baton.
    pub payout: Option<PendingPayout>,
    /// The transactions that spend the coins that were asked about.
    pub sweeps: Vec<PendingSweep>,
}

/// A server's estimate of the market fee rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Estimate {
    /// The rate for [`URGENT_TARGET`].
    pub urgent: FeeRate,
    /// The rate for [`PATIENT_TARGET`].
    pub patient: FeeRate,
}

impl From<FeeRate> for Estimate {
    /// A market in which waiting saves nothing.
    fn from(rate: FeeRate) -> Self {
        Self { urgent: rate, patient: rate }
    }
}

/// A payout in the mempool.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PendingPayout {
    /// The payout.
    pub tx: Arc<BasaltTx>,
    /// Its size and fee.
    pub own: PackageStats,
    /// The same with all its descendants: what a replacement evicts.
    pub with_descendants: PackageStats,
    /// The rate of its chunk, at which Basalt would mine it. Unmined parents lower it, and rich descendants raise it.
    pub chunk_rate: FeeRate,
    /// Basalt's height when it entered the mempool.
    pub entered: BasaltHeight,
    /// Those of the outputs that [may be the vault's](Self::may_be_own) that are spent in the mempool.
    pub spent: Vec<OutPoint>,
}

impl PendingPayout {
    /// The baton, and the last of the outputs that may be fee outputs or connectors. Asking about every payment would be too slow.
    pub fn may_be_own(tx: &BasaltTx) -> Vec<OutPoint> {
        const MOST: usize = 256;
        let last =
            tx.outputs.iter().enumerate().skip(1).rev().take_while(|(_, it)| it.script_pubkey.is_p2tr());
        last.take(MOST).map(|it| it.0 as u32).chain([0]).map(|vout| OutPoint::new(tx.txid, vout)).collect()
    }

    /// A payout that nothing else in the mempool spends from.
    pub fn alone(tx: &Transaction, own: PackageStats, entered: BasaltHeight) -> Self {
        Self {
            tx: Arc::new(tx.into()),
            own,
            with_descendants: own,
            chunk_rate: own.rate(),
            entered,
            spent: Vec::new(),
        }
    }

    /// Whether another transaction spends from it, which a replacement would have to pay for.
    pub fn is_pinned(&self) -> bool {
        self.with_descendants.count > 1
    }
}

/// A sweep or a forward in the mempool.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PendingSweep {
    /// Its id.
    pub txid: Txid,
    /// Those of the coins that were asked about that it spends.
    pub coins: Vec<OutPoint>,
    /// Its size and fee, with all its descendants: what a replacement evicts.
    pub with_descendants: PackageStats,
    /// The rate of its chunk, at which Basalt would mine it. Unmined parents lower it, and rich descendants raise it.
    pub chunk_rate: FeeRate,
    /// Basalt's height when it entered the mempool.
    pub entered: BasaltHeight,
    /// The last of the forwards that follow it, each by the connector of the one before. Only a reorg leaves any.
    pub last_behind: Option<Box<ChainedForward>>,
}

impl PendingSweep {
    /// The connector that the forward `txid` makes.
    pub fn next_connector(txid: Txid) -> OutPoint {
        OutPoint::new(txid, 1)
    }
}

/// A pending forward that spends the connector of another pending one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChainedForward {
    /// The forward.
    pub tx: BasaltTx,
    /// How it stands in the mempool.
    pub pending: PendingSweep,
}

/// What some transactions in the mempool add up to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PackageStats {
    /// How many they are.
    pub count: u64,
    /// Their size.
    pub size: VBytes,
    /// Their fees.
    pub fee: Sats,
}

impl PackageStats {
    /// The rate that they pay together.
    pub fn rate(&self) -> FeeRate {
        FeeRate::of(self.fee, self.size)
    }

    /// What stands for its chunk's rate at Bitcoin Core 30, which has no chunks, given its fee and size together with its ancestors.
    ///
    /// Poor ancestors hold it back there too. Its descendants count for nothing: their totals leave out their other parents, so a poor
    /// package can look rich, and Core 30 asks a replacement to beat only the rate of what it conflicts with.
    pub fn rate_without_chunks(&self, fee: Sats, size: VBytes) -> FeeRate {
        self.rate().min(FeeRate::of(fee, size))
    }
}

impl std::ops::Add for PackageStats {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            count: self.count.saturating_add(other.count),
            size: self.size + other.size,
            fee: self.fee + other.fee,
        }
    }
}

impl std::iter::Sum for PackageStats {
    fn sum<I: Iterator<Item = Self>>(packages: I) -> Self {
        packages.fold(Self::default(), |sum, package| sum + package)
    }
}
