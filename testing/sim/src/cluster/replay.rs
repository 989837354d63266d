//! All the devices together keep back what was signed, and publish it when they like. A signature never expires.
//!
//! They need break no rule of signing for this, so it is within what the promises assume even if every device takes part.

use std::collections::BTreeSet;

use bitcoin::{Transaction, Txid};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::{Cluster, Signed, is_forward};

impl Cluster {
    /// From now on this share of the fully signed transactions never reaches Basalt. Their coordinators think that they did.
    pub fn keep_back(&mut self, share: f64) {
        self.kept_back_share = share;
    }

    /// From now on no forward reaches Basalt, or else as many as of the other transactions.
    pub fn keep_back_forwards(&mut self, all: bool) {
        self.keeps_back_forwards = all;
    }

    pub(super) fn is_kept_back(&mut self, tx: &Transaction) -> bool {
        self.keeps_back_forwards && is_forward(tx)
            || self.kept_back_share > 0.0 && self.rng.random_bool(self.kept_back_share)
    }

    /// Those of the first `count` signed transactions that Basalt has not mined and still could, parents first.
    pub(crate) fn replayable(&self, count: usize) -> Vec<&Signed> {
        let (ledger, mut found) = (self.ledger(), BTreeSet::<Txid>::new());
        let signed = self.signed.iter().take(count).filter(|Signed { txid, tx, .. }| {
            let has_inputs = tx.input.iter().map(|input| input.previous_output).all(|coin| {
                ledger.coin(&coin).is_some()
                    || ledger.mempool().get(&coin.txid).is_some()
                    || found.contains(&coin.txid)
            });
            has_inputs && found.insert(*txid)
        });
        signed.collect()
    }

    /// Publishes one old transaction. Half the time a miner helps, so that it need not outbid what has replaced it.
    pub fn replay_one(&mut self) {
        let mut old: Vec<_> = self.replayable(usize::MAX).into_iter().cloned().collect();
        old.retain(|signed| self.ledger().mempool().get(&signed.txid).is_none());
        let Some(Signed { txid, tx, .. }) = old.into_iter().choose(&mut self.rng) else { return };
        let with_miner = self.rng.random();
        tracing::info!(at = self.now.0, %txid, with_miner, "replay");
        if with_miner {
            self.mine_privately([Transaction::clone(&tx)]);
        } else {
            _ = self.broadcast(Transaction::clone(&tx));
        }
    }

    /// A miner makes a block of all the old transactions that fit together, and of rivals it takes the one that pays most.
    pub fn replay_all(&mut self) {
        let old = self.replayable(usize::MAX).into_iter().map(|signed| Transaction::clone(&signed.tx));
        self.mine_privately(old.collect::<Vec<_>>());
    }
}
