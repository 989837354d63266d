//! The transactions of undone credits, which are on neither chain. Nodes get them from each other.

use std::collections::BTreeSet;

use bitcoin::{Transaction, Txid};
use chain::Credit;
use primitives::Key;

use super::Custody;

impl Custody {
    /// The transactions of undone credits that this node has yet to find.
    pub fn wanted_transactions(&self) -> BTreeSet<Txid> {
        self.tracker.undone.wanted().map(|credit| credit.deposit.txid).collect()
    }

    /// Whether `account` has a saved deposit that this node cannot find. It could then be any of its payments, whatever Basalt shows now.
    pub fn lacks_a_deposit_of(&self, account: Key) -> bool {
        let is_lacking = |it: &Credit| it.account == account && !self.tracker.records.has_read(it);
        self.tracker.undone.wanted().any(is_lacking)
    }

    /// The transaction of an undone credit, without its witnesses.
    pub fn undone_transaction(&self, txid: Txid) -> Option<Transaction> {
        self.tracker.undone.transaction(txid)
    }

    /// Takes a transaction from a peer, if it is [wanted](Self::wanted_transactions).
    pub fn add_undone_transaction(&mut self, tx: &Transaction) {
        self.tracker.undone.handle_transaction(tx, &self.tracker.records);
    }
}
