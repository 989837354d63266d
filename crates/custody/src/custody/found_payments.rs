//! Lends signing what the search for deposits has found, so that neither imports the other.

use bitcoin::{OutPoint, Txid};
use books::ledger::Books;
use chain::Chain;
use cosign::protocol::deposits::FoundPayments;
use deposits::tracker::Tracker;
use policy::tx::forward::ForwardTerms;
use primitives::Key;

pub(super) struct Tracked<'a>(pub(super) &'a Tracker, pub(super) &'a Chain);

impl FoundPayments for Tracked<'_> {
    fn contains(&self, books: &Books, payment: OutPoint) -> bool {
        self.0.payment(books, payment).is_some()
    }

    fn signs(&self, books: &Books, coordinator: Key, forward: Txid, terms: &ForwardTerms) -> bool {
        deposits::released::is_released(self.1, terms.from)
            && self.0.signs(books, coordinator, forward, terms)
    }
}
