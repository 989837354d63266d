//! The guarantees on fees that concern transactions which the devices keep back or replay.
//!
//! A payout's outputs are the baton, the commitment, the payments and then the fee outputs, which pay retired addresses or the baton's.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{Amount, OutPoint, Transaction};
use oracle::{CONNECTOR, CONNECTORS};
use primitives::{Epoch, Sats};

use super::{Checker, Violation};
use crate::cluster::{Signed, is_forward};
use crate::{Cluster, HostId, Users};

impl Checker {
    /// Every sweep that was ever signed burns nothing but fee outputs.
    pub(super) fn check_sweeps(
        &self,
        signed: &[Signed],
        cluster: &Cluster,
        users: &Users,
    ) -> Result<(), Violation> {
        let grant = cluster.ledger().block_at(0).and_then(|block| block.coinbase());
        let by_strangers =
            grant.into_iter().chain(&users.paid_to_the_vault).map(|tx| (tx.compute_txid(), tx));
        let mut batons = BTreeSet::from([cluster.genesis().basalt.baton]);
        // What a sweep must deliver of each vault output, which is nothing for a fee output. Spent outputs are kept, so that
        // conflicting transactions can all be checked.
        let mut due = BTreeMap::<OutPoint, Amount>::new();
        // A fee output at its own baton's address must arrive whole too, unless it is the first input of a sweep that stays there.
        let mut for_consolidations = BTreeMap::new();
        for (txid, tx) in by_strangers.chain(signed.iter().map(|it| (it.txid, &*it.tx))) {
            let is_payout = tx.input.first().is_some_and(|input| batons.contains(&input.previous_output));
            let mut spent: Vec<Amount> =
                tx.input.iter().filter_map(|it| due.get(&it.previous_output).copied()).collect();
            let to = tx.output.first().map(|output| &output.script_pubkey);
            let paid_for = tx.input.first().and_then(|it| for_consolidations.get(&it.previous_output));
            if paid_for == Some(&to) {
                spent.remove(0);
            }
            let mut delivered = Amount::ZERO;
            for (vout, output) in
                (0..).zip(&tx.output).filter(|(_, it)| self.epoch_of(&it.script_pubkey).is_some())
            {
                let (coin, is_beside_baton) = (OutPoint { txid, vout }, is_payout && vout > 0);
                let stays = to == Some(&output.script_pubkey) && output.value != CONNECTOR.into();
                for_consolidations.extend((is_beside_baton && stays).then_some((coin, to)));
                due.insert(coin, if is_beside_baton && !stays { Amount::ZERO } else { output.value });
                delivered += output.value;
            }
            if is_payout {
                batons.insert(OutPoint::new(txid, 0));
            } else if !spent.is_empty()
                && !is_forward(tx)
                && (delivered < spent.into_iter().sum() || tx.output.len() != 1)
            {
                return Err(Violation::SweepBurntCoins(txid));
            }
        }
        Ok(())
    }

    /// Notes the addresses that a host calls out of use. Nothing that was signed by then may ever move coins there.
    ///
    /// They are safe to forget two weeks later, which no run lasts, so they are held to that promise from now on.
    pub(super) fn observe_forgettable(&mut self, cluster: &Cluster, host: HostId) -> Result<(), Violation> {
        // A host that is behind does not know of the newest late deposits.
        let is_current = |replica: &&replica::Replica| {
            replica.custody().basalt().height().map(|height| height.0) == Some(cluster.ledger().height())
        };
        let replica = cluster.replica(host).filter(is_current);
        let Some(safe) = replica.and_then(|it| it.custody().addresses().safe_to_forget(it.chain())) else {
            return Ok(());
        };
        for epoch in Vec::from_iter(self.offices.keys().copied().filter(|&epoch| safe.is_out_of_use(epoch))) {
            if self.vault_coins(cluster).any(|(address, _)| address == epoch) {
                return Err(Violation::ForgottenWithCoins(epoch));
            }
            self.forgotten.insert(epoch, cluster.signed().len());
        }
        self.check_at_risk(cluster, &safe.except)?;
        self.check_forgotten(cluster)
    }

    /// Few runs last until a set loses its connectors. So a set that is said to have nothing else at risk is held to that.
    fn check_at_risk(&self, cluster: &Cluster, at_risk: &[(Epoch, Sats)]) -> Result<(), Violation> {
        let in_connectors = CONNECTOR.saturating_mul(CONNECTORS as u64);
        let idle = BTreeMap::from_iter(at_risk.iter().copied().filter(|&(_, value)| value <= in_connectors));
        if idle.is_empty() || cluster.has_undone_buried_blocks() {
            return Ok(());
        }
        let (coins, replayable) = (Vec::from_iter(self.vault_coins(cluster)), cluster.replayable(usize::MAX));
        for (epoch, said) in idle {
            let held: Sats = coins.iter().filter(|it| it.0 == epoch).map(|it| it.1).sum();
            let may_get_more = |it: &&Signed| !is_forward(&it.tx) && self.moves_coins_to(&it.tx, epoch);
            if held > said || replayable.iter().any(may_get_more) {
                return Err(Violation::UnderstatedRisk(epoch));
            }
        }
        Ok(())
    }

    /// What is buried is promised only against shallow reorgs.
    pub(super) fn check_forgotten(&self, cluster: &Cluster) -> Result<(), Violation> {
        for (&epoch, &count) in self.forgotten.iter().filter(|_| !cluster.has_undone_buried_blocks()) {
            if let Some(signed) =
                cluster.replayable(count).into_iter().find(|it| self.moves_coins_to(&it.tx, epoch))
            {
                return Err(Violation::PaysForgotten(signed.txid, epoch));
            }
        }
        Ok(())
    }

    /// Only a baton, a sweep's output or a forward's holds users' money. A payout that was kept back can still waste a fee output.
    fn moves_coins_to(&self, tx: &Transaction, epoch: Epoch) -> bool {
        tx.output.first().is_some_and(|output| self.epoch_of(&output.script_pubkey) == Some(epoch))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use oracle::{Commitment, promises};
    use primitives::Millis;

    use super::*;
    use crate::check::records::audit_of;
    use crate::{Topology, Trial};

    /// A healthy run with deposits and a recycle.
    fn finished() -> Trial {
        let mut trial = Trial::new(Topology::default(), 0);
        trial.work_for(Millis(25_000)).unwrap();
        assert!(trial.finish().unwrap().recycles > 0);
        trial
    }

    #[test]
    fn a_sweep_may_burn_all_of_its_fee_outputs_and_not_one_satoshi_more_even_if_it_is_never_mined() {
        let Trial { cluster, users, checker, .. } = finished();
        let sweep =
            cluster.signed().iter().find(|it| it.tx.output.len() == 1 && it.tx.input.len() > 1).unwrap();
        let carried = sweep.tx.input.iter().map(|input| input.previous_output).filter_map(|coin| {
            let source = cluster.ledger().transaction(&coin.txid).unwrap();
            Some(source.output[coin.vout as usize].value).filter(|_| Commitment::of(source).is_none())
        });
        let carried: Amount = carried.sum();
        let verdict = |value| {
            let mut planted = Transaction::clone(&sweep.tx);
            planted.output[0].value = value;
            let signed = [cluster.signed(), &[Signed { tx: planted.into(), ..sweep.clone() }]].concat();
            checker.check_sweeps(&signed, &cluster, &users)
        };

        assert_eq!(verdict(carried), Ok(()));
        assert_eq!(verdict(carried - Amount::ONE_SAT), Err(Violation::SweepBurntCoins(sweep.txid)));
    }

    #[test]
    fn a_run_that_passes_a_lower_limit_or_owes_more_than_it_holds_is_caught() {
        let Trial { cluster, users, checker, .. } = finished();
        assert!(checker.check_fee_guarantees(&cluster, &users).unwrap() < 1.0);
        let breaches = |plant: fn(&mut chain::Genesis)| {
            let mut records = checker.records(&cluster, &users);
            plant(Arc::make_mut(&mut records.genesis));
            promises::from_the_reserve(&audit_of(&records), &records).breaches.join("\n")
        };

        let over = breaches(|genesis| genesis.params.daily_fee_limit = Sats(1_000));
        assert!(over.contains("above the limit"), "{over}");

        let short =
            breaches(|genesis| genesis.accounts[0].1 += genesis.params.reserve_target.saturating_mul(2));
        assert!(short.contains("sat short"), "{short}");
    }

    #[test]
    fn a_depositor_who_paid_one_satoshi_more_than_the_posted_fee_is_caught() {
        let Trial { cluster, users, mut checker, .. } = finished();
        let credit = checker.blocks.iter_mut().find_map(|block| block.credited.first_mut()).unwrap();
        credit.amount = credit.amount.saturating_sub(Sats(1));
        let deposit = credit.deposit;

        assert_eq!(checker.audit(&cluster, &users), Err(Violation::WrongCredit(deposit)));
    }

    #[test]
    fn a_kept_back_transaction_that_pays_a_forgotten_address_is_caught_until_a_rival_is_mined() {
        let mut trial = Trial::new(Topology { epoch_blocks: 1_000, ..Topology::default() }, 0);
        trial.cluster.keep_back(1.0);
        trial.work_for(Millis(8_000)).unwrap();
        let (first, count) = (trial.cluster.signed()[0].txid, trial.cluster.signed().len());

        let verdict = trial.checker.check_at_risk(&trial.cluster, &[(Epoch::ZERO, CONNECTOR)]);
        assert_eq!(verdict, Err(Violation::UnderstatedRisk(Epoch::ZERO)));
        trial.checker.forgotten.insert(Epoch::ZERO, count);
        let verdict = trial.checker.check_forgotten(&trial.cluster);
        assert_eq!(verdict, Err(Violation::PaysForgotten(first, Epoch::ZERO)));

        trial.cluster.replay_all();
        assert_eq!(trial.checker.check_forgotten(&trial.cluster), Ok(()));
    }
}
