//! The money adds up, and no deposit was credited while a retired committee could still take it back.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use vault::{Epoch, Sats};

use super::{Checker, Violation, mined};
use crate::{Cluster, Users};

impl Checker {
    /// The mined, unspent coins at every address that clients were shown.
    pub(super) fn vault_coins(&self, cluster: &Cluster) -> impl Iterator<Item = (Epoch, Sats)> {
        let coins = cluster.ledger().coins().into_iter().map(|(_, coin)| &coin.output);
        coins.filter_map(|output| Some((self.epoch_of(&output.script_pubkey)?, output.value.into())))
    }

    pub(super) fn check_books(&self, cluster: &Cluster, users: &Users) -> Result<(), Violation> {
        let balances: Vec<_> = users.balances(cluster.genesis().params.deposit_fee).collect();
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
