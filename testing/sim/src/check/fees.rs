//! The three guarantees on fees, which hold whatever the devices keep back or replay.
//!
//! A payout's outputs are the baton, the mark, the payments and then the fee outputs, which pay retired addresses.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, Transaction, Txid};
use chain::BURIED_DEPTH;
use vault::{Epoch, Sats};

use super::prices::Mark;
use super::{Checker, Violation, mined};
use crate::cluster::Signed;
use crate::{Cluster, HostId, Users};

/// The limit refills in this many Basalt blocks.
const BLOCKS_PER_DAY: i128 = 144;

/// What the vault has in one output.
#[derive(Clone, Copy)]
struct Coin {
    value: Sats,
    is_fee_output: bool,
}

/// The vault's money, as some transactions leave it. Its sums are signed, since they are wrong if a guarantee is broken.
struct Vaults<'a> {
    checker: &'a Checker,
    coins: BTreeMap<OutPoint, Coin>,
    /// Each baton, and the users' fees that its mark counts as earned.
    batons: BTreeMap<OutPoint, Sats>,
}

/// What one transaction does to the reserve and to the debt.
#[derive(Default)]
struct Effect {
    /// Its change in the vault's coins other than fee outputs.
    gained: i128,
    /// Its payments, and the users' fees that it earns.
    settled: i128,
    is_payout: bool,
}

fn signed(sats: impl Into<Sats>) -> i128 {
    sats.into().0.into()
}

impl<'a> Vaults<'a> {
    fn at_genesis(checker: &'a Checker, cluster: &Cluster) -> (Self, Effect) {
        let batons = [(cluster.genesis().basalt.baton, Sats::ZERO)].into();
        let mut vaults = Self { checker, coins: BTreeMap::new(), batons };
        let grant = cluster.ledger().block_at(0).and_then(|block| block.coinbase());
        let effect = grant.and_then(|grant| vaults.enter(grant.compute_txid(), grant).ok());
        (vaults, effect.unwrap_or_default())
    }

    /// Spent coins are remembered, so that rivals can be entered side by side.
    fn enter(&mut self, txid: Txid, tx: &Transaction) -> Result<Effect, Violation> {
        let earned_before =
            tx.input.first().and_then(|input| self.batons.get(&input.previous_output)).copied();
        let spent = tx.input.iter().filter_map(|input| self.coins.get(&input.previous_output).copied());
        let spent: Vec<Coin> = spent.collect();
        let carried: i128 =
            spent.iter().filter(|coin| !coin.is_fee_output).map(|coin| signed(coin.value)).sum();
        let mut effect = Effect { gained: -carried, settled: 0, is_payout: earned_before.is_some() };
        for (vout, output) in (0..).zip(&tx.output) {
            if self.checker.epoch_of(&output.script_pubkey).is_some() {
                let coin = Coin { value: output.value.into(), is_fee_output: effect.is_payout && vout > 0 };
                self.coins.insert(OutPoint { txid, vout }, coin);
                effect.gained += if coin.is_fee_output { 0 } else { signed(coin.value) };
            } else if effect.is_payout {
                effect.settled += signed(output.value);
            }
        }
        if let Some(before) = earned_before {
            let earned = Mark::of(tx).map_or(before, |mark| mark.fees);
            self.batons.insert(OutPoint::new(txid, 0), earned);
            effect.settled += signed(earned) - signed(before);
        } else if !spent.is_empty() && (effect.gained < 0 || tx.output.len() != 1) {
            return Err(Violation::SweepBurntCoins(txid));
        }
        Ok(effect)
    }
}

impl Checker {
    /// Every sweep that was ever signed burns nothing but fee outputs.
    pub(super) fn check_sweeps(
        &self,
        signed: &[Signed],
        cluster: &Cluster,
        users: &Users,
    ) -> Result<(), Violation> {
        let (mut vaults, _) = Vaults::at_genesis(self, cluster);
        let by_strangers = users.paid_to_the_vault.iter().map(|tx| (tx.compute_txid(), tx));
        let mut all = by_strangers.chain(signed.iter().map(|it| (it.txid, &*it.tx)));
        all.try_for_each(|(txid, tx)| vaults.enter(txid, tx).map(drop))
    }

    /// After each mined transaction the vault covers its debts without its fee outputs, and no run of blocks has taken more
    /// from the reserve than `daily_limit` allows. Returns the largest share of the limit that was ever in use.
    ///
    /// `claims` has what each deposit is worth to its account.
    pub(super) fn check_reserve(
        &self,
        cluster: &Cluster,
        claims: &BTreeMap<Txid, Sats>,
        daily_limit: Sats,
    ) -> Result<f64, Violation> {
        let (mut vaults, opening) = Vaults::at_genesis(self, cluster);
        let (mut held, mut owed) = (opening.gained, signed(cluster.genesis().supply()));
        let mut spending = BTreeMap::<u32, i128>::new();
        for (height, tx) in mined(cluster) {
            let txid = tx.compute_txid();
            let Effect { gained, settled, is_payout } = vaults.enter(txid, tx)?;
            (held, owed) = (held + gained, owed - settled + claims.get(&txid).copied().map_or(0, signed));
            if held < owed {
                let [held, owed] = [held, owed].map(|sum| Sats(sum.try_into().unwrap_or(0)));
                return Err(Violation::Insolvent { held, owed });
            }
            let is_sweep =
                !is_payout && tx.input.iter().any(|it| vaults.coins.contains_key(&it.previous_output));
            *spending.entry(height).or_default() += if is_payout { -gained - settled } else { 0 };
            // What a sweep did not need of its fee outputs is back in the reserve once it is buried.
            *spending.entry(height + BURIED_DEPTH - 1).or_default() -= if is_sweep { gained } else { 0 };
        }

        // The most by which any run that ends here has outspent its refill, times the blocks in a day.
        let (limit, mut excess, mut most) = (signed(daily_limit), 0, 0);
        for (height, spent) in spending {
            excess = excess.max(0) + spent * BLOCKS_PER_DAY - limit;
            if excess > limit * BLOCKS_PER_DAY {
                return Err(Violation::OverTheLimit(height));
            }
            most = most.max(excess);
        }
        Ok(most as f64 / (limit * BLOCKS_PER_DAY) as f64)
    }

    /// Notes the addresses that a host calls safe to forget. Nothing that was signed by then may ever move coins there.
    pub(super) fn hear_forgettable(&mut self, cluster: &Cluster, host: HostId) -> Result<(), Violation> {
        // A host that is behind does not know of the newest late deposits.
        let is_current = |replica: &&replica::Replica| {
            replica.custody().basalt_height().map(|height| height.0) == Some(cluster.ledger().height())
        };
        let replica = cluster.replica(host).filter(is_current);
        let Some(safe) = replica.and_then(|it| it.custody().safe_to_forget(it.chain())) else {
            return Ok(());
        };
        for epoch in Vec::from_iter(self.offices.keys().copied().filter(|&epoch| safe.contains(epoch))) {
            if self.vault_coins(cluster).any(|(address, _)| address == epoch) {
                return Err(Violation::ForgottenWithCoins(epoch));
            }
            self.forgotten.insert(epoch, cluster.signed().len());
        }
        self.check_forgotten(cluster)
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

    /// Only a baton or a sweep's output holds users' money. A payout that was kept back can still waste a fee output.
    fn moves_coins_to(&self, tx: &Transaction, epoch: Epoch) -> bool {
        tx.output.first().is_some_and(|output| self.epoch_of(&output.script_pubkey) == Some(epoch))
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::Amount;
    use chain::Millis;

    use super::*;
    use crate::{Blueprint, Trial};

    /// A healthy run with deposits and a recycle.
    fn finished() -> Trial {
        let mut trial = Trial::new(Blueprint::default(), 0);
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
            Some(source.output[coin.vout as usize].value).filter(|_| Mark::of(source).is_none())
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
        let (mut claims, limit) =
            (checker.credits_due(&cluster, &users), cluster.genesis().params.daily_fee_limit);
        let in_use = checker.check_reserve(&cluster, &claims, limit).unwrap();
        assert!(in_use < 1.0);

        let over = checker.check_reserve(&cluster, &claims, Sats(1_000));
        assert!(matches!(over, Err(Violation::OverTheLimit(_))), "{over:?}");

        *claims.values_mut().next().unwrap() += cluster.genesis().params.reserve_target.saturating_mul(2);
        let short = checker.check_reserve(&cluster, &claims, limit);
        assert!(matches!(short, Err(Violation::Insolvent { .. })), "{short:?}");
    }

    #[test]
    fn a_depositor_who_paid_one_satoshi_more_than_the_posted_fee_is_caught() {
        let Trial { cluster, users, mut checker, .. } = finished();
        let credit = checker.blocks.iter_mut().find_map(|block| block.body.credits.first_mut()).unwrap();
        credit.amount = credit.amount.saturating_sub(Sats(1));
        let deposit = credit.deposit;

        assert_eq!(checker.audit(&cluster, &users), Err(Violation::WrongCredit(deposit)));
    }

    #[test]
    fn a_kept_back_transaction_that_pays_a_forgotten_address_is_caught_until_a_rival_is_mined() {
        let mut trial = Trial::new(Blueprint { epoch_blocks: 1_000, ..Blueprint::default() }, 0);
        trial.cluster.keep_back(1.0);
        trial.work_for(Millis(8_000)).unwrap();
        let (first, count) = (trial.cluster.signed()[0].txid, trial.cluster.signed().len());

        trial.checker.forgotten.insert(Epoch::ZERO, count);
        let verdict = trial.checker.check_forgotten(&trial.cluster);
        assert_eq!(verdict, Err(Violation::PaysForgotten(first, Epoch::ZERO)));

        trial.cluster.replay_all();
        assert_eq!(trial.checker.check_forgotten(&trial.cluster), Ok(()));
    }
}
