//! Every deposit is credited in full, and no UTXO stays at a retired address.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Txid};
use books::coins::FORWARDING_SETS;
use oracle::{Audit, CONNECTOR, Commitment, connectors_under};
use primitives::{Epoch, Sats};

use super::forwards::mined;
use super::{Checker, Violation};
use crate::{Cluster, Users};

impl Checker {
    /// The mined, unspent coins at every address that clients were shown.
    pub(super) fn vault_coins(&self, cluster: &Cluster) -> impl Iterator<Item = (Epoch, Sats)> {
        let coins = cluster.ledger().coins().into_iter().map(|(_, coin)| &coin.output);
        coins.filter_map(|output| Some((self.epoch_of(&output.script_pubkey)?, output.value.into())))
    }

    /// How many coins lie at addresses before `epoch`, however small, apart from the outputs of the forwards that are `not_due`.
    ///
    /// The sets that still forward keep their connectors. So does the one that the last handover stopped, or with short epochs there
    /// would never be a moment without one.
    pub(super) fn stranded_coins(
        &self,
        cluster: &Cluster,
        epoch: Epoch,
        not_due: &BTreeMap<Txid, usize>,
    ) -> usize {
        let payouts = mined(cluster).filter(|(_, tx)| Commitment::of(tx).is_some());
        let connectors = payouts.flat_map(|(_, tx)| &tx.output).filter(|it| it.value == CONNECTOR.into());
        let holders = BTreeSet::from_iter(connectors.filter_map(|it| self.epoch_of(&it.script_pubkey)));
        let holders = holders.into_iter().rev().take(FORWARDING_SETS + 1);
        let posted = mined(cluster).filter_map(|(_, tx)| Commitment::of(tx)?.rules);
        let rules = posted.fold(cluster.genesis().first_rules().version(), u32::max);
        let is_cramped = cluster.genesis().params.max_tx_size.0 < 6_880;
        let each = connectors_under(if is_cramped { rules.min(3) } else { rules });
        let mut may_stay =
            BTreeSet::from_iter(holders.flat_map(|it| (0..each).map(move |number| (it, number))));
        let is_stranded = |(outpoint, coin): &(OutPoint, &basalt::Coin)| {
            let Some(address) = self.epoch_of(&coin.output.script_pubkey) else { return false };
            let is_connector = coin.output.value == CONNECTOR.into()
                && outpoint.vout > 0
                && cluster.signed().iter().any(|it| it.txid == outpoint.txid)
                && (0..each).any(|number| may_stay.remove(&(address, number)));
            address < epoch && !is_connector && !not_due.contains_key(&outpoint.txid)
        };
        cluster.ledger().coins().into_iter().filter(is_stranded).count()
    }

    /// Each deposit, as its sender knows it, is credited once and to the satoshi. Each has an account of its own.
    pub(super) fn check_credits(
        &self,
        Audit { history, credits, .. }: &Audit,
        cluster: &Cluster,
        users: &Users,
    ) -> Result<(), Violation> {
        for deposit in users.mined_deposits(cluster) {
            let fee = history
                .coins
                .get(&deposit.coin)
                .map(|coin| history.deposit_fee(coin, &cluster.genesis().params));
            let credits = credits.standing.iter().map(|(_, credit)| credit);
            let amounts =
                credits.filter(|credit| credit.account == deposit.account).map(|credit| credit.amount);
            if !fee.is_some_and(|fee| amounts.eq([deposit.amount.saturating_sub(fee)])) {
                return Err(Violation::WrongCredit(deposit.coin));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use chain::Hashrate;
    use primitives::Millis;

    use super::*;
    use crate::{Topology, Trial};

    const DUST: Sats = Sats(370);

    /// A run in which dust reaches the first address after its handover, and most of the hashrate has left for good.
    fn left_with_dust() -> Trial {
        let mut trial = Trial::new(Topology { epoch_blocks: 100, ..Topology::default() }, 0);
        while trial.finish().unwrap().recycles == 0 {
            trial.watch_for(Millis(1_000)).unwrap();
        }
        trial.finish().unwrap();
        for host in trial.cluster.producers() {
            trial.cluster.steer(host, Some(Hashrate::from_share(0.06)), None);
        }
        let first = trial.checker.offices().next().unwrap();
        trial.users.top_up(&mut trial.cluster, first, DUST);
        trial.watch_for(Millis(10_000)).unwrap();
        trial
    }

    #[test]
    fn a_calm_waits_for_the_recycle_of_an_office_that_nobody_had_asked_about() {
        let mut trial = Trial::new(Topology { epoch_blocks: 100, ..Topology::default() }, 0);
        trial.finish().unwrap();
        let office = |trial: &Trial, host| trial.cluster.replica(host).unwrap().chain().office().epoch();
        while trial.cluster.hosts().any(|host| office(&trial, host) == Epoch::ZERO) {
            trial.cluster.run_for(Millis(10));
        }

        trial.finish().unwrap();
        assert_eq!(trial.checker.stranded_coins(&trial.cluster, Epoch(1), &BTreeMap::new()), 0);
    }

    #[test]
    fn dust_is_swept_in_a_calm_in_which_no_handover_comes() {
        let mut trial = left_with_dust();
        for host in trial.cluster.producers() {
            trial.cluster.steer(host, Some(Hashrate::from_share(0.0)), None);
        }
        let (offices, epoch) =
            (trial.checker.offices().count(), trial.checker.offices().last().unwrap().epoch());
        assert_eq!(trial.checker.stranded_coins(&trial.cluster, epoch, &BTreeMap::new()), 1);

        assert_eq!(trial.finish().unwrap().recycles + 1, offices);
        assert!(trial.checker.vault_coins(&trial.cluster).all(|(_, amount)| amount != DUST));
    }
}
