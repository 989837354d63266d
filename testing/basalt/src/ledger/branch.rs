//! Moving the tip. New blocks are first planned and then adopted, so that a server can save them in between.

use std::sync::Arc;

use bitcoin::{Block, BlockHash, OutPoint, Transaction, TxOut};

use super::{Body, Coin, KnownBlock, Ledger, TxLocation};
use crate::block::{Position, grant_block, is_grant, mined_block};
use crate::{Rate, mining};

/// Each block is a second after its parent, until they are this far ahead of the clock.
const MAX_LEAD_SECONDS: u32 = 1_800;

/// Blocks that extend the best chain, or replace its newest blocks. Only a ledger can plan one.
#[derive(Clone, Debug)]
pub struct Branch {
    planned_at: BlockHash,
    first_height: u32,
    blocks: Vec<Arc<Block>>,
}

impl Branch {
    /// The new blocks with their heights, oldest first.
    pub fn blocks(&self) -> impl Iterator<Item = (u32, &Arc<Block>)> {
        (self.first_height..).zip(&self.blocks)
    }
}

/// Why the tip cannot be moved as asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChainError {
    /// The reorg would undo a block that is settled.
    #[error("only the newest {most} blocks can be replaced")]
    TooDeep {
        /// The deepest reorg that is possible now.
        most: u32,
    },
    /// The blocks were made for another tip.
    #[error("the blocks were made for another tip")]
    WrongTip,
}

impl Ledger {
    /// Mines the best of the mempool into a new block, stamped one second after its parent.
    pub fn mine(&mut self) -> Arc<Block> {
        let block = self.fill_block(0);
        self.connect(block.clone());
        block
    }

    /// Mines a block of `transactions` that were handed straight to a miner, whatever they pay and whatever they conflict with
    /// in the mempool. Those that are invalid, or that do not outbid an earlier one of them, are left out.
    pub fn mine_privately(&mut self, transactions: impl IntoIterator<Item = Transaction>) -> Arc<Block> {
        let public = (std::mem::take(&mut self.mempool), self.market_rate);
        self.market_rate = Rate::from_sat_per_kvb(0);
        transactions.into_iter().for_each(|tx| _ = self.submit(tx));
        let block = self.fill_block(0);
        (self.mempool, self.market_rate) = public;
        self.connect(block.clone());
        block
    }

    /// Replaces the newest `depth` blocks with `depth + 1` empty ones, and returns those. The transactions
    /// that are undone go back to the mempool, as far as its limits allow. Their coinbases are lost, with all that descends from them.
    pub fn reorg(&mut self, depth: u32) -> Result<Vec<Arc<Block>>, ChainError> {
        let branch = self.plan_reorg(depth, 0)?;
        self.adopt(&branch)?;
        Ok(branch.blocks)
    }

    /// Empties the mempool, as a restart does.
    pub fn clear_mempool(&mut self) {
        self.mempool.drain();
    }

    /// The block that a miner would find now, at Unix time `time`. It stays valid whatever the mempool does
    /// meanwhile, so adopting it later mines a transaction that may since have been replaced.
    pub fn plan_block(&self, time: u32) -> Branch {
        self.extension(self.fill_block(time))
    }

    /// A block that creates `outputs` from nothing, as block 0 does.
    pub fn plan_grant(&self, outputs: Vec<TxOut>) -> Branch {
        self.extension(Arc::new(grant_block(self.position_after(self.height(), 0), outputs)))
    }

    /// The blocks of [`Self::reorg`], at Unix time `time`.
    pub fn plan_reorg(&self, depth: u32, time: u32) -> Result<Branch, ChainError> {
        let most = self.height() - self.settled_height;
        if depth > most {
            return Err(ChainError::TooDeep { most });
        }
        // Times never fall from one tip to the next, so a time lock that has passed stays passed.
        let time = self.position_after(self.height(), time).time;
        let mut at = self.position_after(self.height() - depth, time);
        let first_height = at.height;
        let blocks = (0..=depth).map(|_| {
            let rewards = if at.height > self.height() { &self.rewards[..] } else { &[] };
            let block = mined_block(at, rewards, Vec::new(), bitcoin::Amount::ZERO);
            at = Position {
                parent: block.block_hash(),
                height: at.height + 1,
                time: at.time.saturating_add(1),
                ..at
            };
            Arc::new(block)
        });
        Ok(Branch { planned_at: self.tip(), first_height, blocks: blocks.collect() })
    }

    /// Makes `branch` the best chain. Returns the blocks that became stale, newest first.
    pub fn adopt(&mut self, branch: &Branch) -> Result<Vec<BlockHash>, ChainError> {
        if branch.planned_at != self.tip() || branch.first_height <= self.settled_height {
            return Err(ChainError::WrongTip);
        }
        let undone: Vec<Arc<Block>> =
            (branch.first_height..=self.height()).filter_map(|_| self.disconnect()).collect();
        let waiting = if undone.is_empty() { Vec::new() } else { self.mempool.drain() };
        for block in &branch.blocks {
            self.connect(block.clone());
        }
        let returning =
            undone.iter().rev().flat_map(|block| block.txdata.iter().skip(1).cloned().map(Arc::new));
        for tx in returning.chain(waiting) {
            // What no longer fits is dropped, and its descendants then miss their inputs.
            self.readmit(tx).ok();
        }
        Ok(undone.iter().map(|block| block.block_hash()).collect())
    }

    /// Adopts a block again after a restart, without checking its spends. Blocks must come in the order in
    /// which they were first adopted, stale ones included.
    pub(crate) fn replay(&mut self, block: Block) -> Result<Vec<BlockHash>, ChainError> {
        let parent = block.header.prev_blockhash;
        let height = self.known_block(&parent).ok_or(ChainError::WrongTip)?.height;
        if self.block_hash(height) != Some(parent) {
            return Err(ChainError::WrongTip);
        }
        let blocks = vec![Arc::new(block)];
        let stale = self.adopt(&Branch { planned_at: self.tip(), first_height: height + 1, blocks })?;
        self.mempool.drain();
        Ok(stale)
    }

    /// Drops the bodies of the `stale` blocks and of all but the newest `keep`, which bounds later reorgs.
    pub fn forget_bodies(&mut self, keep: u32, stale: &[BlockHash]) {
        let newly_settled = self.settled_height as usize..=self.height().saturating_sub(keep) as usize;
        for hash in self.chain.get(newly_settled).unwrap_or_default().iter().chain(stale) {
            if let Some(known) = self.blocks.get_mut(hash) {
                known.body = None;
            }
        }
        self.settled_height = self.settled_height.max(self.height().saturating_sub(keep));
    }

    fn extension(&self, block: Arc<Block>) -> Branch {
        Branch { planned_at: self.tip(), first_height: self.height() + 1, blocks: vec![block] }
    }

    fn fill_block(&self, time: u32) -> Arc<Block> {
        let chosen = mining::fill_block(
            &self.mempool,
            self.market_rate,
            &self.rules,
            &self.with_signature(&self.rewards),
        );
        let fees = chosen.iter().map(|entry| entry.fee).sum();
        let transactions = chosen.iter().map(|entry| Transaction::clone(&entry.tx)).collect();
        Arc::new(mined_block(self.position_after(self.height(), time), &self.rewards, transactions, fees))
    }

    fn position_after(&self, height: u32, time: u32) -> Position<'_> {
        let (parent_time, median) =
            self.known_at(height).map_or((0, 0), |it| (it.header.time, it.median_time));
        // Thousands of blocks at once must not run hours ahead of the clock. The rules need only a second for every six.
        let is_far_ahead = time > 0 && parent_time > time.saturating_add(MAX_LEAD_SECONDS);
        let earliest = if is_far_ahead { median } else { parent_time }.saturating_add(1);
        Position {
            parent: self.chain[height as usize],
            height: height + 1,
            time: time.max(parent_time).max(earliest),
            serial: self.blocks.len(),
            key: self.block_key.as_ref(),
        }
    }

    pub(super) fn connect(&mut self, block: Arc<Block>) {
        let height = self.chain.len() as u32;
        let is_grant = is_grant(&block);
        let mut spent = Vec::new();
        for (index, tx) in block.txdata.iter().enumerate() {
            let (txid, is_coinbase) = (tx.compute_txid(), index == 0 && !is_grant);
            spent.extend(tx.input.iter().filter_map(|input| self.coins.remove_entry(&input.previous_output)));
            for (vout, output) in (0..).zip(&tx.output).filter(|(_, out)| !out.script_pubkey.is_op_return()) {
                let coin = Coin { output: output.clone(), height: Some(height), is_coinbase };
                self.coins.insert(OutPoint { txid, vout }, coin);
            }
            self.locations.insert(txid, TxLocation { height, index });
            self.mempool.confirm(&txid, tx);
        }
        // No reorg may take a grant back.
        if is_grant {
            self.settled_height = height;
        } else if block.coinbase().is_some_and(|coinbase| coinbase.output.starts_with(&self.rewards)) {
            self.rewards.clear();
        }
        let (header, transactions) = (block.header, block.txdata.len());
        let median_time = self.next_median_time(header.time);
        let known =
            KnownBlock { header, height, median_time, transactions, body: Some(Body { block, spent }) };
        self.chain.push(header.block_hash());
        self.blocks.insert(header.block_hash(), known);
    }

    fn disconnect(&mut self) -> Option<Arc<Block>> {
        let Body { block, spent } = self.blocks.get(&self.tip())?.body.clone()?;
        self.chain.pop();
        // Restored first, so that a coin both made and spent in this block is removed below.
        self.coins.extend(spent);
        for tx in &block.txdata {
            let txid = tx.compute_txid();
            self.locations.remove(&txid);
            for vout in 0..tx.output.len() as u32 {
                self.coins.remove(&OutPoint { txid, vout });
            }
        }
        Some(block)
    }
}
