//! Exactly once and in order, over every transaction that was ever fully signed.
//!
//! The signed payouts form a tree, in which each spends the first output of its parent. Basalt can mine one path
//! from the root and no more. So no set of them can pay a withdrawal twice if nothing outside the tree pays at all,
//! and no path pays anyone twice.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Transaction, TxOut, absolute};
use primitives::RequestId;

use super::{Checker, Violation};
use crate::cluster::Signed;
use crate::{Cluster, Users};

/// How many payments Basalt has mined to the users' recipients.
pub(super) fn count_mined(cluster: &Cluster, users: &Users) -> usize {
    let asked: BTreeSet<&TxOut> = users.withdrawals.iter().map(|withdrawal| &withdrawal.payment).collect();
    let ledger = cluster.ledger();
    let mined =
        (1..=ledger.height()).filter_map(|height| ledger.block_at(height)).flat_map(|block| &block.txdata);
    mined.flat_map(|tx| &tx.output).filter(|output| asked.contains(output)).count()
}

impl Checker {
    pub(crate) fn check_payments(
        &self,
        signed: &[Signed],
        cluster: &Cluster,
        users: &Users,
    ) -> Result<(), Violation> {
        let asked: BTreeMap<&TxOut, RequestId> =
            users.withdrawals.iter().map(|it| (&it.payment, it.id(&self.saved))).collect();
        // For each baton, all that is paid on the way to it.
        let mut paths = BTreeMap::from([(cluster.genesis().basalt.baton, Vec::new())]);
        for &Signed { txid, ref tx, saved } in signed {
            let payments =
                self.leaving(tx).map(|output| asked.get(output).copied().ok_or(Violation::Theft(txid)));
            let payments: Vec<RequestId> = payments.collect::<Result<_, _>>()?;
            let Some(before) = tx.input.iter().find_map(|input| paths.get(&input.previous_output)) else {
                if payments.is_empty() {
                    continue;
                }
                return Err(Violation::NoBaton(txid));
            };
            if tx.output.first().is_none_or(|baton| self.epoch_of(&baton.script_pubkey).is_none()) {
                return Err(Violation::NoBaton(txid));
            }
            let path = [before.as_slice(), &payments].concat();
            if path.iter().collect::<BTreeSet<_>>().len() < path.len() {
                return Err(Violation::PaidTwice(txid));
            }
            // An emergency payout is signed without a seal. Its chain counts only if Basalt keeps it.
            let is_normal = tx.lock_time == absolute::LockTime::ZERO;
            let binds = is_normal || cluster.ledger().locate(&txid).is_some();
            if binds && !self.queue.starts_with(&path) {
                return Err(Violation::OutOfOrder(txid));
            }
            if is_normal && path.len() as u64 > saved.0 {
                return Err(Violation::PaidUnsaved(txid));
            }
            paths.insert(OutPoint::new(txid, 0), path);
        }
        Ok(())
    }

    /// The outputs that take money out of the vault.
    fn leaving<'a>(&'a self, tx: &'a Transaction) -> impl Iterator<Item = &'a TxOut> {
        let is_mark = |output: &TxOut| output.script_pubkey.is_op_return() && output.value.to_sat() == 0;
        tx.output
            .iter()
            .filter(move |output| !is_mark(output) && self.epoch_of(&output.script_pubkey).is_none())
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::{Amount, Txid};
    use primitives::Millis;

    use super::*;
    use crate::{Topology, Trial};

    /// The verdict on a healthy run in which one more payout was signed: a real one, changed by `plant`.
    fn verdict(plant: impl FnOnce(&mut Transaction)) -> (Result<(), Violation>, Txid) {
        let mut trial = Trial::new(Topology::default(), 0);
        trial.work_for(Millis(8_000)).unwrap();
        trial.finish().unwrap();
        let mut signed = trial.cluster.signed().to_vec();
        let real = signed.iter().find(|it| it.tx.output.len() >= 4).unwrap().clone();
        let mut planted = Transaction::clone(&real.tx);
        plant(&mut planted);
        let txid = planted.compute_txid();
        signed.push(Signed { txid, tx: planted.into(), ..real });
        (trial.checker.check_payments(&signed, &trial.cluster, &trial.users), txid)
    }

    #[test]
    fn a_child_that_repeats_its_parents_payments_is_caught_though_it_was_never_mined() {
        let (verdict, txid) = verdict(|tx| tx.input[0].previous_output = OutPoint::new(tx.compute_txid(), 0));
        assert_eq!(verdict, Err(Violation::PaidTwice(txid)));
    }

    #[test]
    fn a_payout_funded_without_the_baton_is_caught() {
        let (verdict, txid) = verdict(|tx| tx.input[0].previous_output = OutPoint::null());
        assert_eq!(verdict, Err(Violation::NoBaton(txid)));
    }

    #[test]
    fn a_swapped_pair_and_a_dropped_payment_are_caught() {
        let (swapped, txid) = verdict(|tx| tx.output.swap(2, 3));
        assert_eq!(swapped, Err(Violation::OutOfOrder(txid)));
        let (dropped, txid) = verdict(|tx| _ = tx.output.remove(2));
        assert_eq!(dropped, Err(Violation::OutOfOrder(txid)));
    }

    #[test]
    fn one_satoshi_too_many_is_caught() {
        let (verdict, txid) = verdict(|tx| tx.output[2].value += Amount::ONE_SAT);
        assert_eq!(verdict, Err(Violation::Theft(txid)));
    }
}
