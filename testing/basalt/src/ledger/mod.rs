//! The ledger's state and the questions it answers. `admit` lets transactions in; `branch` moves the tip; `coinbase` pays as a miner does.

mod admit;
mod branch;
mod coinbase;

use std::collections::HashMap;
use std::sync::Arc;

use bitcoin::block::Header;
use bitcoin::{Block, BlockHash, OutPoint, Transaction, TxOut, Txid};
use primitives::SecretKey;

pub use self::admit::{Candidate, Verified};
pub use self::branch::{Branch, ChainError};
pub use self::coinbase::{COINBASE_MATURITY, CoinbasePayment};
use crate::scripts::ScriptChecker;
use crate::{Mempool, Rate, Rules, genesis_block, mining};

/// BIP 113: time locks are compared with the median time of this many blocks.
const MEDIAN_TIME_SPAN: usize = 11;

/// A chain of blocks, its unspent coins and its mempool. The same calls always give the same results.
#[derive(Clone, Debug)]
pub struct Ledger {
    rules: Rules,
    market_rate: Rate,
    block_key: Option<SecretKey>,
    /// The best chain, by height. Never empty.
    chain: Vec<BlockHash>,
    /// Every block that was ever on the best chain.
    blocks: HashMap<BlockHash, KnownBlock>,
    /// No reorg undoes the blocks up to this height: they created the coins, or their bodies are gone.
    settled_height: u32,
    coins: HashMap<OutPoint, Coin>,
    locations: HashMap<Txid, TxLocation>,
    mempool: Mempool,
    /// What the coinbase at the next height will pay.
    rewards: Vec<TxOut>,
    scripts: Arc<ScriptChecker>,
}

/// An output, and where it was created.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Coin {
    /// Its value and script.
    pub output: TxOut,
    /// The height of its block, or `None` while its transaction is in the mempool.
    pub height: Option<u32>,
    /// Whether a miner paid it, so that it must mature. What block 0 or a grant created counts as an ordinary coin.
    pub is_coinbase: bool,
}

/// A block that is, or once was, on the best chain.
#[derive(Clone, Debug)]
pub struct KnownBlock {
    /// Its header.
    pub header: Header,
    /// Its height.
    pub height: u32,
    /// The median time of it and the ten blocks before it.
    pub median_time: u32,
    /// How many transactions it holds.
    pub transactions: usize,
    body: Option<Body>,
}

/// What it takes to undo a block.
#[derive(Clone, Debug)]
struct Body {
    block: Arc<Block>,
    spent: Vec<(OutPoint, Coin)>,
}

/// Where on the best chain a transaction is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TxLocation {
    /// The height of its block.
    pub height: u32,
    /// Its place in that block; the coinbase is 0.
    pub index: usize,
}

impl Ledger {
    /// A ledger at [`genesis_block`], with a market rate of 1 sat/vB.
    pub fn new(rules: Rules, genesis_outputs: Vec<TxOut>) -> Self {
        let mut ledger = Self {
            rules,
            market_rate: Rate::from_sat_per_vb(1),
            block_key: None,
            chain: Vec::new(),
            blocks: HashMap::new(),
            settled_height: 0,
            coins: HashMap::new(),
            locations: HashMap::new(),
            mempool: Mempool::default(),
            rewards: Vec::new(),
            scripts: Arc::default(),
        };
        ledger.connect(Arc::new(genesis_block(&genesis_outputs)));
        ledger
    }

    /// From now on signs each block with `key`. Nobody without it can make a block that a network which names that key will take.
    pub fn sign_blocks(&mut self, key: Option<SecretKey>) {
        self.block_key = key;
    }

    /// The limits in force.
    pub fn rules(&self) -> &Rules {
        &self.rules
    }

    /// The rate below which no chunk is mined.
    pub fn market_rate(&self) -> Rate {
        self.market_rate
    }

    /// Changes the market rate. Transactions that pay less stay in the mempool.
    pub fn set_market_rate(&mut self, rate: Rate) {
        self.market_rate = rate;
    }

    /// The market rate or, when more than `blocks` blocks' worth pays that, just above the rate a tenth of a block short
    /// of that depth. Blocks are full when either their size or their signature operations reach the limit.
    pub fn estimate_rate(&self, blocks: u32) -> Rate {
        mining::estimate(&self.mempool, self.market_rate, &self.rules, blocks)
    }

    /// The unconfirmed transactions.
    pub fn mempool(&self) -> &Mempool {
        &self.mempool
    }

    /// The height of the newest block.
    pub fn height(&self) -> u32 {
        (self.chain.len() - 1) as u32
    }

    /// The hash of the newest block.
    pub fn tip(&self) -> BlockHash {
        self.chain[self.chain.len() - 1]
    }

    /// The hash of the best chain's block at `height`.
    pub fn block_hash(&self, height: u32) -> Option<BlockHash> {
        self.chain.get(height as usize).copied()
    }

    /// The header and place of a block, stale or not.
    pub fn known_block(&self, hash: &BlockHash) -> Option<&KnownBlock> {
        self.blocks.get(hash)
    }

    /// A block, stale or not, unless [`Self::forget_bodies`] has dropped it.
    pub fn block(&self, hash: &BlockHash) -> Option<&Arc<Block>> {
        self.blocks.get(hash)?.body.as_ref().map(|body| &body.block)
    }

    /// The best chain's block at `height`, unless [`Self::forget_bodies`] has dropped it.
    pub fn block_at(&self, height: u32) -> Option<&Arc<Block>> {
        self.block(&self.block_hash(height)?)
    }

    /// The depth of a block, where the tip's is 1; or -1 if it is stale.
    pub fn confirmations(&self, hash: &BlockHash) -> Option<i64> {
        let height = self.blocks.get(hash)?.height;
        Some(if self.block_hash(height) == Some(*hash) { i64::from(self.height() - height) + 1 } else { -1 })
    }

    /// Where a mined transaction is.
    pub fn locate(&self, txid: &Txid) -> Option<TxLocation> {
        self.locations.get(txid).copied()
    }

    /// An output, spent or not, of a [transaction](Self::transaction) that is held.
    pub fn output_of(&self, outpoint: OutPoint) -> Option<bitcoin::TxOut> {
        self.transaction(&outpoint.txid)?.output.get(outpoint.vout as usize).cloned()
    }

    /// A transaction from the mempool, or from a best-chain block whose body is still held.
    pub fn transaction(&self, txid: &Txid) -> Option<&Transaction> {
        self.mempool.get(txid).map(|entry| &*entry.tx).or_else(|| {
            let location = self.locate(txid)?;
            self.block_at(location.height)?.txdata.get(location.index)
        })
    }

    /// A mined coin that no block has spent. The mempool is not consulted.
    pub fn coin(&self, outpoint: &OutPoint) -> Option<&Coin> {
        self.coins.get(outpoint)
    }

    /// The same coin's output, and how deep it is, counting its own block.
    pub fn confirmed(&self, outpoint: &OutPoint) -> Option<(TxOut, u32)> {
        let coin = self.coin(outpoint)?;
        Some((coin.output.clone(), self.height() + 1 - coin.height?))
    }

    /// Every mined coin that no block has spent, by outpoint.
    pub fn coins(&self) -> Vec<(OutPoint, &Coin)> {
        self.coins_where(|_| true)
    }

    /// Those of them that are `wanted`. It sorts only those, which matters once there are millions.
    pub(crate) fn coins_where(&self, wanted: impl Fn(&Coin) -> bool) -> Vec<(OutPoint, &Coin)> {
        let coins = self.coins.iter().filter(|(_, coin)| wanted(coin));
        let mut coins: Vec<_> = coins.map(|(outpoint, coin)| (*outpoint, coin)).collect();
        coins.sort_unstable_by_key(|(outpoint, _)| *outpoint);
        coins
    }

    /// A coin, mined or not, that neither a block nor the mempool spends.
    pub fn spendable_coin(&self, outpoint: &OutPoint) -> Option<Coin> {
        self.any_coin(outpoint).filter(|_| self.mempool.spender(outpoint).is_none())
    }

    /// A coin, mined or not, that no block spends.
    fn any_coin(&self, outpoint: &OutPoint) -> Option<Coin> {
        self.coin(outpoint).cloned().or_else(|| {
            let output = self.mempool.get(&outpoint.txid)?.tx.output.get(outpoint.vout as usize)?;
            (!output.script_pubkey.is_op_return()).then(|| Coin {
                output: output.clone(),
                height: None,
                is_coinbase: false,
            })
        })
    }

    fn known_at(&self, height: u32) -> Option<&KnownBlock> {
        self.blocks.get(&self.block_hash(height)?)
    }

    fn median_time_at(&self, height: u32) -> u32 {
        self.known_at(height).map_or(0, |known| known.median_time)
    }

    /// The median time that a new block stamped `time` would have.
    fn next_median_time(&self, time: u32) -> u32 {
        let earlier = self.chain.iter().rev().filter_map(|hash| self.blocks.get(hash)).map(|b| b.header.time);
        let mut times: Vec<u32> = std::iter::once(time).chain(earlier).take(MEDIAN_TIME_SPAN).collect();
        times.sort_unstable();
        times[times.len() / 2]
    }
}
