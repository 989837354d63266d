//! Every deposit is credited in full, and no UTXO stays at a retired address.

use bitcoin::{Amount, OutPoint, TxOut};
use oracle::Audit;
use primitives::{Epoch, Sats};

use super::{Checker, NotDue, Violation};
use crate::{Cluster, Users};

/// A sweep of one input by a two-key leaf, with room for an estimate that is too high.
const LONE_SWEEP_VBYTES: u64 = 250;
const SMALLEST_COIN: Amount = Amount::from_sat(330);

impl Checker {
    /// The mined, unspent coins at every address that clients were shown.
    pub(super) fn vault_coins(&self, cluster: &Cluster) -> impl Iterator<Item = (Epoch, Sats)> {
        let coins = cluster.ledger().coins().into_iter().map(|(_, coin)| &coin.output);
        coins.filter_map(|output| Some((self.epoch_of(&output.script_pubkey)?, output.value.into())))
    }

    /// How many coins lie at addresses before `epoch`. A connector stays, and a fee output that cannot pay for its own sweep waits for a lower market.
    pub(super) fn stranded_coins(&self, cluster: &Cluster, epoch: Epoch, not_due: &NotDue) -> usize {
        let ledger = cluster.ledger();
        let is_too_small = |outpoint: &OutPoint, output: &TxOut| {
            let is_fee_output =
                outpoint.vout > 0 && cluster.signed().iter().any(|it| it.txid == outpoint.txid);
            (is_fee_output || not_due.dust)
                && output.value < ledger.market_rate().fee(LONE_SWEEP_VBYTES) + SMALLEST_COIN
        };
        let is_stranded = |(outpoint, coin): &(OutPoint, &basalt::Coin)| {
            self.epoch_of(&coin.output.script_pubkey).is_some_and(|address| address < epoch)
                && !is_too_small(outpoint, &coin.output)
                && !not_due.forwards.contains_key(&outpoint.txid)
        };
        ledger.coins().into_iter().filter(is_stranded).count()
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
    fn dust_is_swept_by_the_handover_that_follows_the_operators_vote() {
        let mut trial = left_with_dust();

        assert!(trial.finish().unwrap().recycles > 1);
        assert!(trial.checker.vault_coins(&trial.cluster).all(|(_, amount)| amount != DUST));
    }

    #[test]
    fn a_calm_in_which_dust_gets_no_handover_does_not_finish() {
        let mut trial = left_with_dust();
        for host in trial.cluster.producers() {
            trial.cluster.steer(host, Some(Hashrate::from_share(0.0)), None);
        }
        let Err(Violation::Unfinished(left)) = trial.finish() else { panic!("it must not finish") };

        assert!(left.contains("no handover"), "{left}");
    }
}
