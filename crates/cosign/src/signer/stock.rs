//! Nonces that a slow device makes while its key is idle. A sweep or a large payout then takes one operation for each input, and not two.
//!
//! They are only ever in memory, and nobody sees one before it leaves the stock for an order. None comes back.

use policy::view::chains::View;
use signer::{NonceWork, SpareNonce};

/// Enough for the payouts of a vault with few UTXOs.
const LEAST: usize = 64;
/// These take about 10 MB, and an hour at 100 ms each.
const MOST: usize = 32_768;

#[derive(Default)]
pub(super) struct Stock(Vec<SpareNonce>);

impl Stock {
    /// Whether it could sweep the whole vault, with an eighth to spare for payouts and spoiled sessions.
    pub(super) fn is_full(&self, view: &View) -> bool {
        let addresses = view.retired().chain(view.home());
        let coins: usize = addresses.map(|it| view.books.at(it.into()).largest_first().len()).sum();
        self.0.len() >= MOST.min(LEAST + coins + coins / 8)
    }

    pub(super) fn add(&mut self, nonce: Option<SpareNonce>) {
        self.0.extend(nonce);
    }

    pub(super) fn supply(&mut self, work: &mut NonceWork) {
        work.take_from(&mut self.0);
    }
}
