//! Unconfirmed transactions, and who spends what.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::{Amount, OutPoint, Transaction, Txid, Wtxid};

use crate::Rate;

/// A transaction with what the mempool knows about it.
#[derive(Clone, Debug)]
pub struct Entry {
    /// The transaction.
    pub tx: Arc<Transaction>,
    /// Its id.
    pub txid: Txid,
    /// Its id with the witnesses.
    pub wtxid: Wtxid,
    /// Its inputs less its outputs.
    pub fee: Amount,
    /// Its size, or what its signature operations count for if that is more.
    pub vbytes: u64,
    /// The chain's height when it was admitted.
    pub height: u32,
    pub(crate) sigops_cost: usize,
    /// The order of admission, in which a parent always precedes its children.
    pub(crate) arrival: u64,
}

impl Entry {
    /// What it pays for its own size.
    pub fn rate(&self) -> Rate {
        Rate::of(self.fee, self.vbytes)
    }
}

/// The transactions that wait for a block. No two of them spend the same coin.
#[derive(Clone, Debug, Default)]
pub struct Mempool {
    entries: BTreeMap<Txid, Entry>,
    spenders: BTreeMap<OutPoint, Txid>,
    vbytes: u64,
    sigops_cost: usize,
    arrivals: u64,
}

impl Mempool {
    /// The entry with this id.
    pub fn get(&self, txid: &Txid) -> Option<&Entry> {
        self.entries.get(txid)
    }

    /// Every entry, by id.
    pub fn entries(&self) -> impl ExactSizeIterator<Item = &Entry> {
        self.entries.values()
    }

    /// The size of all entries.
    pub fn vbytes(&self) -> u64 {
        self.vbytes
    }

    pub(crate) fn sigops_cost(&self) -> usize {
        self.sigops_cost
    }

    /// The entry that spends `outpoint`.
    pub fn spender(&self, outpoint: &OutPoint) -> Option<&Entry> {
        self.get(self.spenders.get(outpoint)?)
    }

    /// The entries whose outputs `tx` spends.
    pub fn parents(&self, tx: &Transaction) -> BTreeSet<Txid> {
        let sources = tx.input.iter().map(|input| input.previous_output.txid);
        sources.filter(|txid| self.entries.contains_key(txid)).collect()
    }

    /// The entries that spend outputs of `txid`.
    pub fn children(&self, txid: Txid) -> BTreeSet<Txid> {
        let outputs = OutPoint::new(txid, 0)..=OutPoint::new(txid, u32::MAX);
        self.spenders.range(outputs).map(|(_, child)| *child).collect()
    }

    /// An entry and all that must be mined before it, parents first.
    pub fn with_ancestors(&self, txid: Txid) -> Vec<&Entry> {
        self.reach([txid], |entry| self.parents(&entry.tx))
    }

    /// An entry and all that would be evicted with it, parents first.
    pub fn with_descendants(&self, txid: Txid) -> Vec<&Entry> {
        self.reach([txid], |entry| self.children(entry.txid))
    }

    /// An entry and all that are connected to it by unconfirmed spends, parents first.
    pub fn cluster(&self, txid: Txid) -> Vec<&Entry> {
        self.reach([txid], |entry| self.neighbours(entry))
    }

    pub(crate) fn neighbours(&self, entry: &Entry) -> BTreeSet<Txid> {
        &self.parents(&entry.tx) | &self.children(entry.txid)
    }

    /// Every entry that can be reached from `start` by repeating `step`, parents first.
    pub(crate) fn reach(
        &self,
        start: impl IntoIterator<Item = Txid>,
        step: impl Fn(&Entry) -> BTreeSet<Txid>,
    ) -> Vec<&Entry> {
        let mut found = BTreeMap::new();
        let mut frontier: Vec<Txid> = start.into_iter().collect();
        while let Some(txid) = frontier.pop() {
            if let Some(entry) = self.get(&txid)
                && found.insert(entry.arrival, entry).is_none()
            {
                frontier.extend(step(entry));
            }
        }
        found.into_values().collect()
    }

    /// Adds an entry that conflicts with none.
    pub(crate) fn insert(&mut self, mut entry: Entry) {
        self.arrivals += 1;
        entry.arrival = self.arrivals;
        self.vbytes += entry.vbytes;
        self.sigops_cost += entry.sigops_cost;
        self.spenders.extend(entry.tx.input.iter().map(|input| (input.previous_output, entry.txid)));
        self.entries.insert(entry.txid, entry);
    }

    /// Removes one entry, and leaves its children.
    pub(crate) fn remove(&mut self, txid: &Txid) {
        let Some(entry) = self.entries.remove(txid) else { return };
        self.vbytes -= entry.vbytes;
        self.sigops_cost -= entry.sigops_cost;
        for input in &entry.tx.input {
            self.spenders.remove(&input.previous_output);
        }
    }

    /// Removes a transaction that was mined, and all that can no longer be mined because of it.
    pub(crate) fn confirm(&mut self, txid: &Txid, tx: &Transaction) {
        self.remove(txid);
        let rivals = tx.input.iter().filter_map(|input| self.spenders.get(&input.previous_output).copied());
        let losers: Vec<Txid> =
            self.reach(rivals, |entry| self.children(entry.txid)).iter().map(|entry| entry.txid).collect();
        for loser in &losers {
            self.remove(loser);
        }
    }

    /// Empties the mempool, and returns its transactions, parents first.
    pub(crate) fn drain(&mut self) -> Vec<Arc<Transaction>> {
        let mut entries: Vec<Entry> = std::mem::take(self).entries.into_values().collect();
        entries.sort_by_key(|entry| entry.arrival);
        entries.into_iter().map(|entry| entry.tx).collect()
    }
}
