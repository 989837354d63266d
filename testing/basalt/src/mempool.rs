//! Unconfirmed transactions: who spends what, and the rules for replacing them and chaining on them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::{Amount, OutPoint, Transaction, Txid, Wtxid};

use crate::reject::require;
use crate::{Chunk, Rate, Reject, Rules};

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

    fn neighbours(&self, entry: &Entry) -> BTreeSet<Txid> {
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

    /// Decides whether `new` may enter, and returns what it would evict.
    pub(crate) fn make_room(&self, new: &Entry, rules: &Rules) -> Result<BTreeSet<Txid>, Reject> {
        let rivals: BTreeSet<Txid> = new
            .tx
            .input
            .iter()
            .filter_map(|input| self.spenders.get(&input.previous_output).copied())
            .collect();
        let evicted = self.reach(rivals.iter().copied(), |entry| self.children(entry.txid));
        if !rivals.is_empty() {
            let conflicts: Vec<Chunk> = rivals.iter().filter_map(|rival| self.chunk_of(*rival)).collect();
            check_bid(new, &conflicts, &evicted, rules)?;
        }
        let freed: u64 = evicted.iter().map(|entry| entry.vbytes).sum();
        let evicted: BTreeSet<Txid> = evicted.iter().map(|entry| entry.txid).collect();

        let parents = self.parents(&new.tx);
        require(parents.is_disjoint(&evicted), Reject::Invalid("bad-txns-spends-conflicting-tx"))?;

        // The limits apply to the cluster as it will be, or a full cluster could never be replaced.
        let others = self.reach(parents, |entry| &self.neighbours(entry) - &evicted);
        let vbytes = new.vbytes + others.iter().map(|entry| entry.vbytes).sum::<u64>();
        require(others.len() < rules.max_cluster_transactions, Reject::ClusterTooLarge)?;
        require(vbytes <= rules.max_cluster_vbytes, Reject::ClusterTooLarge)?;
        if self.vbytes - freed + new.vbytes <= rules.max_mempool_vbytes {
            return Ok(evicted);
        }

        let mut overfull = self.clone();
        evicted.iter().for_each(|txid| overfull.remove(txid));
        overfull.insert(new.clone());
        let cheapest = overfull.chunks_beyond(rules.max_mempool_vbytes);
        let trimmed: BTreeSet<Txid> = cheapest.iter().flat_map(|it| &it.entries).map(|it| it.txid).collect();
        require(!trimmed.contains(&new.txid), Reject::MempoolFull)?;
        Ok(&evicted | &trimmed)
    }

    /// The cheapest chunks, which must go if only `vbytes` may stay. The best of them comes first. A chunk's descendants
    /// are never mined before it, so they go with it.
    fn chunks_beyond(&self, mut vbytes: u64) -> Vec<Chunk<'_>> {
        let chunks = self.best_chunks(Rate::from_sat_per_kvb(0)).into_iter().map(|(_, chunk)| chunk);
        chunks
            .skip_while(|chunk| vbytes.checked_sub(chunk.vbytes).map(|left| vbytes = left).is_some())
            .collect()
    }

    /// The rate at which a transaction of any size gets in: the relay minimum, or just above all that it might have to evict.
    pub fn entry_rate(&self, rules: &Rules) -> Rate {
        let may_stay = rules.max_mempool_vbytes.saturating_sub(rules.max_tx_vbytes);
        let beyond = if self.vbytes > may_stay { self.chunks_beyond(may_stay) } else { Vec::new() };
        beyond.first().map_or(rules.min_relay_rate, |chunk| chunk.rate().just_above())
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

/// A replacement pays a higher rate than the chunk of each transaction that it conflicts with, the fees of all it evicts,
/// and its own relay. Core compares whole fee rate diagrams, which accepts no less from a transaction whose parents are mined.
fn check_bid(new: &Entry, conflicts: &[Chunk], evicted: &[&Entry], rules: &Rules) -> Result<(), Reject> {
    let refuse = |why| Reject::InsufficientFee(format!("rejecting replacement {}; {why}", new.txid));
    let is_outbid = |chunk: &Chunk| {
        u128::from(new.fee.to_sat()) * u128::from(chunk.vbytes)
            > u128::from(chunk.fee.to_sat()) * u128::from(new.vbytes)
    };
    if let Some(rival) = conflicts.iter().find(|chunk| !is_outbid(chunk)) {
        return Err(refuse(format!("new feerate {} <= old feerate {}", new.rate(), rival.rate())));
    }
    let needed = evicted.iter().map(|e| e.fee).sum::<Amount>() + rules.incremental_rate.fee(new.vbytes);
    if new.fee < needed {
        let (paid, needed) = (new.fee.to_sat(), needed.to_sat());
        return Err(refuse(format!("not enough additional fees to relay; {paid} < {needed}")));
    }
    Ok(())
}
