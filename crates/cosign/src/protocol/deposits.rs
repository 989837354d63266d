//! All that signing needs to know of deposits.

use bitcoin::{OutPoint, Txid};
use books::ledger::Books;
use policy::tx::forward::ForwardTerms;
use policy::view::chains::View;
use policy::view::pool::Pool;
use primitives::Key;

/// The payments to deposit addresses that a node has found in Basalt's blocks.
pub trait FoundPayments {
    fn contains(&self, books: &Books, payment: OutPoint) -> bool;

    /// Keeps what the `terms` of a forward say of payments that were not found. Returns whether it has written anything.
    fn signs(&self, books: &Books, coordinator: Key, forward: Txid, terms: &ForwardTerms) -> bool;
}

/// The deposits that a node has heard of, and those that it has found in blocks.
#[derive(Clone, Copy)]
pub struct KnownDeposits<'a> {
    pub pool: &'a Pool,
    pub found: &'a dyn FoundPayments,
}

impl KnownDeposits<'_> {
    pub(crate) fn is_mined(self, view: &View, deposit: OutPoint) -> bool {
        self.pool.confirmations(&deposit) > 0 || self.found.contains(view.books, deposit)
    }
}
