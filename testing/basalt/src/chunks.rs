//! Cuts each cluster of the mempool into chunks, the units in which it is mined, as Bitcoin Core's cluster mempool does.
//!
//! A cluster's chunks come in falling order of fee rate. That is what bounds a pin: if a transaction's chunk pays less
//! than some rate, so do the chunks of all its descendants, and evicting them costs less than that rate times the
//! cluster limit. Mining by ancestor fee rate alone gives no such bound.
//!
//! Core searches for the best order of a cluster. This takes the best ancestor set again and again, which can give a
//! worse order but the same bound.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{Amount, Txid};

use crate::{Entry, Mempool, Rate};

/// Transactions that are mined together or not at all.
#[derive(Clone, Debug)]
pub struct Chunk<'a> {
    /// The transactions, parents first.
    pub entries: Vec<&'a Entry>,
    /// Their fees.
    pub fee: Amount,
    /// Their size.
    pub vbytes: u64,
    pub(crate) sigops_cost: usize,
}

impl<'a> Chunk<'a> {
    fn new(entries: Vec<&'a Entry>) -> Self {
        Self {
            fee: entries.iter().map(|entry| entry.fee).sum(),
            vbytes: entries.iter().map(|entry| entry.vbytes).sum(),
            sigops_cost: entries.iter().map(|entry| entry.sigops_cost).sum(),
            entries,
        }
    }

    /// What they pay together.
    pub fn rate(&self) -> Rate {
        Rate::of(self.fee, self.vbytes)
    }
}

impl Mempool {
    /// The chunks of the cluster of `txid`, in the order in which they would be mined.
    pub fn chunks(&self, txid: Txid) -> Vec<Chunk<'_>> {
        let cluster = self.cluster(txid);
        let mut ancestors: BTreeMap<u64, Vec<&Entry>> =
            cluster.iter().map(|entry| (entry.arrival, self.with_ancestors(entry.txid))).collect();
        let mut chunks: Vec<Chunk> = Vec::new();
        while let Some(mut best) =
            ancestors.values().map(|set| Chunk::new(set.clone())).min_by_key(|set| Reverse(set.rate()))
        {
            let taken: BTreeSet<u64> = best.entries.iter().map(|entry| entry.arrival).collect();
            ancestors.retain(|arrival, _| !taken.contains(arrival));
            ancestors.values_mut().for_each(|set| set.retain(|entry| !taken.contains(&entry.arrival)));
            while let Some(earlier) = chunks.pop_if(|earlier| earlier.rate() < best.rate()) {
                best = Chunk::new([earlier.entries, best.entries].concat());
            }
            chunks.push(best);
        }
        chunks
    }

    /// The chunk that `txid` would be mined in.
    pub fn chunk_of(&self, txid: Txid) -> Option<Chunk<'_>> {
        self.chunks(txid).into_iter().find(|chunk| chunk.entries.iter().any(|entry| entry.txid == txid))
    }

    /// Every chunk that pays `least` or more, from the highest rate down, with a number for its cluster. Among equals
    /// the oldest cluster comes first.
    pub(crate) fn best_chunks(&self, least: Rate) -> Vec<(u64, Chunk<'_>)> {
        let mut oldest_first: Vec<&Entry> = self.entries().collect();
        oldest_first.sort_by_key(|entry| entry.arrival);
        let (mut seen, mut best) = (BTreeSet::new(), Vec::new());
        for oldest in oldest_first {
            if !seen.contains(&oldest.arrival) {
                let chunks = self.chunks(oldest.txid);
                seen.extend(chunks.iter().flat_map(|chunk| &chunk.entries).map(|entry| entry.arrival));
                best.extend(
                    chunks.into_iter().filter(|it| it.rate() >= least).map(|it| (oldest.arrival, it)),
                );
            }
        }
        // The sort is stable, so a cluster's chunks stay in their order.
        best.sort_by_key(|(_, chunk)| Reverse(chunk.rate()));
        best
    }
}
