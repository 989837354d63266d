//! The mempool's rules for replacing transactions, chaining on them and evicting the cheapest.

use std::collections::BTreeSet;

use bitcoin::{Amount, Txid};

use crate::reject::require;
use crate::{Chunk, Entry, Mempool, Rate, Reject, Rules};

impl Mempool {
    /// Decides whether `new` may enter, and returns what it would evict.
    pub(crate) fn make_room(&self, new: &Entry, rules: &Rules) -> Result<BTreeSet<Txid>, Reject> {
        let rivals: BTreeSet<Txid> = new
            .tx
            .input
            .iter()
            .filter_map(|input| Some(self.spender(&input.previous_output)?.txid))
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
        if self.vbytes() - freed + new.vbytes <= rules.max_mempool_vbytes {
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
        let beyond = if self.vbytes() > may_stay { self.chunks_beyond(may_stay) } else { Vec::new() };
        beyond.first().map_or(rules.min_relay_rate, |chunk| chunk.rate().just_above())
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
