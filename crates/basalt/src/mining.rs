//! The order in which a miner takes transactions from the mempool, and the fee estimate that follows from it.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};

use bitcoin::Txid;

use crate::{Entry, Mempool, Rate, Rules};

/// Room for the header and the coinbase.
const BLOCK_OVERHEAD_VBYTES: u64 = 300;

/// The transactions of the next block, parents first. What does not fit is skipped, not waited for.
pub(crate) fn fill_block<'a>(mempool: &'a Mempool, market: Rate, rules: &Rules) -> Vec<&'a Entry> {
    let (mut vbytes_left, mut sigops_left) = (block_room(rules), rules.max_block_sigops());
    let mut auction = Auction::new(mempool, market);
    let mut chosen = Vec::new();
    while let Some(package) = auction.best() {
        let sigops: usize = package.entries.iter().map(|entry| entry.sigops_cost).sum();
        if package.vbytes <= vbytes_left && sigops <= sigops_left {
            vbytes_left -= package.vbytes;
            sigops_left -= sigops;
            auction.take(&package);
            chosen.extend(package.entries);
        }
    }
    chosen
}

/// The rate that gets a transaction into one of the next `blocks` blocks, if nothing else arrives.
pub(crate) fn estimate(mempool: &Mempool, market: Rate, rules: &Rules, blocks: u32) -> Rate {
    let floor = market.max(rules.min_relay_rate);
    let mut room = block_room(rules).saturating_mul(blocks.into());
    if mempool.vbytes() <= room {
        return floor;
    }
    let mut auction = Auction::new(mempool, market);
    while let Some(package) = auction.best() {
        if package.vbytes > room {
            return package.rate.just_above().max(floor);
        }
        room -= package.vbytes;
        auction.take(&package);
    }
    floor
}

fn block_room(rules: &Rules) -> u64 {
    rules.max_block_vbytes.saturating_sub(BLOCK_OVERHEAD_VBYTES)
}

/// A transaction with those of its ancestors that are not yet taken, parents first.
struct Package<'a> {
    entries: Vec<&'a Entry>,
    vbytes: u64,
    rate: Rate,
}

/// Offers packages from the highest rate down; among equals, the oldest first.
struct Auction<'a> {
    mempool: &'a Mempool,
    market: Rate,
    bids: BinaryHeap<(Rate, Reverse<u64>, Txid)>,
    taken: BTreeSet<Txid>,
}

impl<'a> Auction<'a> {
    fn new(mempool: &'a Mempool, market: Rate) -> Self {
        let mut auction = Self { mempool, market, bids: BinaryHeap::new(), taken: BTreeSet::new() };
        mempool.entries().for_each(|entry| auction.bid(entry));
        auction
    }

    fn bid(&mut self, entry: &Entry) {
        if let Some(package) = self.package(entry.txid) {
            self.bids.push((package.rate, Reverse(entry.arrival), entry.txid));
        }
    }

    fn package(&self, txid: Txid) -> Option<Package<'a>> {
        if self.taken.contains(&txid) {
            return None;
        }
        let entries = self.mempool.reach([txid], |entry| &self.mempool.parents(&entry.tx) - &self.taken);
        // The market rate binds every single transaction: a child cannot lift its parent over it.
        if entries.iter().any(|entry| entry.rate() < self.market) {
            return None;
        }
        let vbytes = entries.iter().map(|entry| entry.vbytes).sum();
        let rate = Rate::of(entries.iter().map(|entry| entry.fee).sum(), vbytes);
        Some(Package { entries, vbytes, rate })
    }

    fn best(&mut self) -> Option<Package<'a>> {
        loop {
            let (rate, _, txid) = self.bids.pop()?;
            // A bid is out of date once an ancestor has been taken; `take` has then placed a new one.
            if let Some(package) = self.package(txid).filter(|package| package.rate == rate) {
                return Some(package);
            }
        }
    }

    fn take(&mut self, package: &Package<'a>) {
        let (mempool, txids) = (self.mempool, package.entries.iter().map(|entry| entry.txid));
        self.taken.extend(txids.clone());
        for descendant in mempool.reach(txids, |entry| mempool.children(entry.txid)) {
            self.bid(descendant);
        }
    }
}
