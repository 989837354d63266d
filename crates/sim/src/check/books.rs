//! The money adds up, and no deposit was credited while a retired committee could still take it back.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use vault::{Epoch, Sats};

use super::{Checker, Violation, mined};
use crate::users::Deposit;
use crate::{Cluster, Users};

impl Checker {
    /// The mined, unspent coins at every address that clients were shown.
    pub(super) fn vault_coins(&self, cluster: &Cluster) -> impl Iterator<Item = (Epoch, Sats)> {
        let coins = cluster.ledger().coins().into_iter().map(|(_, coin)| &coin.output);
        coins.filter_map(|output| Some((self.epoch_of(&output.script_pubkey)?, output.value.into())))
    }

    pub(super) fn check_books(&self, cluster: &Cluster, users: &Users) -> Result<(), Violation> {
        let mut balances: Vec<_> = users.balances().collect();
        for deposit in &users.deposits {
            balances.push((deposit.account, self.check_credit(cluster, deposit)?));
        }
        let owed: Sats = balances.iter().map(|(_, balance)| balance).sum();
        let held: Sats = self.vault_coins(cluster).map(|(_, amount)| amount).sum();
        if held < owed {
            return Err(Violation::Insolvent { held, owed });
        }
        for (host, replica) in cluster.hosts().filter_map(|host| Some((host, cluster.replica(host)?))) {
            for &(account, due) in &balances {
                let found = replica.chain().account(account).balance;
                if found != due {
                    return Err(Violation::WrongBalance { account, found, due });
                }
            }
            let is_current =
                replica.custody().basalt_height().map(|height| height.0) == Some(cluster.ledger().height());
            let books = replica.custody().balance(replica.chain()).map(|books| (books.held, books.owed));
            if is_current && books != Some((held, owed)) {
                return Err(Violation::WrongBooks(host));
            }
        }
        Ok(())
    }

    /// A deposit is credited once, less the deposit fee. A late one may also lose its share of its sweeps' fees.
    fn check_credit(&self, cluster: &Cluster, deposit: &Deposit) -> Result<Sats, Violation> {
        let credits = self.blocks.iter().flat_map(|block| &block.body.credits);
        let credits: Vec<_> = credits.filter(|credit| credit.account == deposit.account).collect();
        let [credit] = credits[..] else { return Err(Violation::WrongCredit(deposit.coin)) };
        let most = deposit.amount.saturating_sub(cluster.genesis().params.deposit_fee);
        let (mut coin, mut least) = (deposit.coin, u128::from(most.0));
        for (_, tx) in mined(cluster).take_while(|&(height, _)| height <= credit.basalt_height.0) {
            if let ([output], true) =
                (&tx.output[..], tx.input.iter().any(|input| input.previous_output == coin))
            {
                let spent: u128 = tx.input.iter().map(|input| value_of(cluster, input.previous_output)).sum();
                least = least * u128::from(output.value.to_sat()) / spent;
                coin = OutPoint::new(tx.compute_txid(), 0);
            }
        }
        let is_fair = (least..=most.0.into()).contains(&credit.amount.0.into());
        is_fair.then_some(credit.amount).ok_or(Violation::WrongCredit(deposit.coin))
    }

    pub(super) fn check_late_deposits(&self, cluster: &Cluster) -> Result<(), Violation> {
        let (mut baton, mut home) = (cluster.genesis().basalt.baton, Epoch::ZERO);
        let (mut late, mut spent_at) = (BTreeSet::new(), BTreeMap::new());
        for (height, tx) in mined(cluster) {
            let txid = tx.compute_txid();
            spent_at.extend(tx.input.iter().map(|input| (input.previous_output, height)));
            let Some(epoch) = tx.output.first().and_then(|output| self.epoch_of(&output.script_pubkey))
            else {
                continue;
            };
            if tx.input.iter().any(|input| input.previous_output == baton) {
                (baton, home) = (OutPoint::new(txid, 0), epoch);
            } else if epoch < home {
                late.insert(OutPoint::new(txid, 0));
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

fn value_of(cluster: &Cluster, coin: OutPoint) -> u128 {
    let output = cluster.ledger().transaction(&coin.txid).and_then(|tx| tx.output.get(coin.vout as usize));
    output.map_or(0, |output| output.value.to_sat().into())
}
