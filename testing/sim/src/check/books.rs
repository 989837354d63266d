//! The money adds up, and no deposit was credited while a retired committee could still take it back.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{Amount, OutPoint, Transaction, TxOut, Txid};
use vault::{Epoch, Sats};

use super::{Checker, Violation, mined};
use crate::users::Deposit;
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

    /// How many coins lie at addresses before `epoch`. A fee output that cannot pay for its own sweep waits for a lower market.
    pub(super) fn stranded_coins(&self, cluster: &Cluster, epoch: Epoch) -> usize {
        let ledger = cluster.ledger();
        let is_too_small = |outpoint: &OutPoint, output: &TxOut| {
            let is_fee_output =
                outpoint.vout > 1 && cluster.signed().iter().any(|it| it.txid == outpoint.txid);
            is_fee_output && output.value < ledger.market_rate().fee(LONE_SWEEP_VBYTES) + SMALLEST_COIN
        };
        let is_stranded = |(outpoint, coin): &(OutPoint, &basalt::Coin)| {
            self.epoch_of(&coin.output.script_pubkey).is_some_and(|address| address < epoch)
                && !is_too_small(outpoint, &coin.output)
        };
        ledger.coins().into_iter().filter(is_stranded).count()
    }

    pub(super) fn check_books(&self, cluster: &Cluster, users: &Users) -> Result<(), Violation> {
        let fees = self.check_fees(cluster)?;
        let after_fees = |(account, sats): (_, Sats)| {
            (account, sats.saturating_sub(fees.get(&account).copied().unwrap_or_default()))
        };
        let mut balances: Vec<_> = users.balances().map(after_fees).collect();
        let due = self.credits_due(cluster, users);
        for deposit in users.mined_deposits(cluster) {
            balances.push((deposit.account, self.check_credit(deposit, due[&deposit.coin.txid])?));
        }
        let owed: Sats = balances.iter().map(|(_, balance)| balance).sum();
        let held: Sats = self.vault_coins(cluster).map(|(_, amount)| amount).sum();
        if held < owed {
            return Err(Violation::Insolvent { held, owed });
        }
        for (host, replica) in cluster.honest_hosts().filter_map(|host| Some((host, cluster.replica(host)?)))
        {
            for &(account, due) in &balances {
                let found = replica.chain().account(account).balance;
                if found != due {
                    return Err(Violation::WrongBalance { account, found, due });
                }
            }
            let is_current =
                replica.custody().basalt_height().map(|height| height.0) == Some(cluster.ledger().height());
            let books = replica.custody().balance().map(|books| (books.held, books.owed));
            if is_current && books != Some((held, owed)) {
                return Err(Violation::WrongBooks(host));
            }
        }
        Ok(())
    }

    /// What each mined deposit is worth to its account: its amount less the posted fee, however late it was.
    pub(super) fn credits_due(&self, cluster: &Cluster, users: &Users) -> BTreeMap<Txid, Sats> {
        let marks = self.marks(cluster);
        let worth =
            |it: &Deposit| (it.coin.txid, it.amount.saturating_sub(self.deposit_fee(cluster, &marks, it)));
        users.mined_deposits(cluster).map(worth).collect()
    }

    /// The first output of `tx` that pays the vault. In the simulation, no deposit or sweep has a second.
    pub(super) fn vault_output<'a>(&self, tx: &'a Transaction) -> Option<(OutPoint, &'a TxOut, Epoch)> {
        (0..).zip(&tx.output).find_map(|(vout, output)| {
            let epoch = self.epoch_of(&output.script_pubkey)?;
            Some((OutPoint::new(tx.compute_txid(), vout), output, epoch))
        })
    }

    /// A deposit is credited once, and to the satoshi.
    fn check_credit(&self, deposit: &Deposit, due: Sats) -> Result<Sats, Violation> {
        let credits = self.blocks.iter().flat_map(|block| &block.body.credits);
        let amounts = credits.filter(|credit| credit.account == deposit.account).map(|credit| credit.amount);
        amounts.eq([due]).then_some(due).ok_or(Violation::WrongCredit(deposit.coin))
    }

    pub(super) fn check_late_deposits(&self, cluster: &Cluster) -> Result<(), Violation> {
        let (mut baton, mut home) = (cluster.genesis().basalt.baton, Epoch::ZERO);
        let (mut late, mut spent_at) = (BTreeSet::new(), BTreeMap::new());
        for (height, tx) in mined(cluster) {
            spent_at.extend(tx.input.iter().map(|input| (input.previous_output, height)));
            let Some((coin, _, epoch)) = self.vault_output(tx) else { continue };
            if tx.input.iter().any(|input| input.previous_output == baton) {
                (baton, home) = (coin, epoch);
            } else if epoch < home {
                late.insert(coin);
            }
        }
        for block in &self.blocks {
            for coin in
                block.body.credits.iter().map(|credit| credit.deposit).filter(|coin| late.contains(coin))
            {
                // A block's Basalt height is buried.
                if spent_at.get(&coin).is_none_or(|&swept| swept > block.header.basalt_height.0) {
                    return Err(Violation::CreditedTooSoon(coin));
                }
            }
        }
        Ok(())
    }
}
