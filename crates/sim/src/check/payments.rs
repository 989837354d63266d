//! Exactly once and in order, over every transaction that was ever fully signed.
//!
//! The signed payouts form a tree, in which each spends the first output of its parent. Basalt can mine one path
//! from the root and no more. So no set of them can pay a withdrawal twice if nothing outside the tree pays at all,
//! and no path pays anyone twice.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Transaction, TxOut, absolute};
use chain::RequestId;

use super::{Checker, Violation, mined};
use crate::{Cluster, Users};

/// How many payments Basalt has mined to the users' recipients.
pub(super) fn count_mined(cluster: &Cluster, users: &Users) -> usize {
    let asked: BTreeSet<&TxOut> = users.withdrawals.iter().map(|withdrawal| &withdrawal.payment).collect();
    mined(cluster).flat_map(|(_, tx)| &tx.output).filter(|output| asked.contains(output)).count()
}

impl Checker {
    pub(crate) fn check_payments(&self, cluster: &Cluster, users: &Users) -> Result<(), Violation> {
        let asked: BTreeMap<&TxOut, RequestId> =
            users.withdrawals.iter().map(|it| (&it.payment, it.request.id())).collect();
        // For each baton, all that is paid on the way to it.
        let mut paths = BTreeMap::from([(cluster.genesis().basalt.baton, Vec::new())]);
        for tx in cluster.signed() {
            let txid = tx.compute_txid();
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
            let binds = tx.lock_time == absolute::LockTime::ZERO || cluster.ledger().locate(&txid).is_some();
            if binds && !self.queue.starts_with(&path) {
                return Err(Violation::OutOfOrder(txid));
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
