//! The rows of release 0.1.0.
//!
//! None of its blocks has the extension. All its addresses were plain, so its rows have no place for a customer number. No block holds its addresses or payments, so each is
//! queued to be offered.

use books::coins::Address;
use deposits::records::{self, PAYMENTS, Payment};
use deposits::released::{arrivals, unsighted};
use deposits::watchlist;
use store::{Store, rewrite_table};

/// An address's epoch, account and fee limit.
const WATCHED_BYTES: usize = 4 + 32 + 8;
/// An announcement has an output and an amount too.
const ANNOUNCEMENT_BYTES: usize = WATCHED_BYTES + 36 + 8;

/// The lists from which that release sent addresses and payments to its peers.
const DROPPED: [&str; 5] = [
    "deposits/sightings",
    "deposits/sighting-places",
    "deposits/watched-order",
    "deposits/watched-on",
    "deposits/watched-count",
];

/// How `None` is encoded.
const NONE: u8 = 0;

/// Brings them to the format of release 0.2.0.
pub fn migrate(store: &dyn Store) {
    rewrite_table(store, "chain/deltas", |_, delta| Some([&delta[..], &[NONE]].concat()));
    rewrite_table(store, watchlist::OWN.name(), |key, row| {
        let row = with_no_customer(row, WATCHED_BYTES);
        if let (Ok(address), Ok(watched)) = (key.try_into(), borsh::from_slice(&row)) {
            watchlist::inherit(store, Address(address), watched);
        }
        Some(row)
    });
    rewrite_table(store, PAYMENTS.name(), |_, row| {
        let row = with_no_customer(row, ANNOUNCEMENT_BYTES);
        borsh::from_slice(&row).iter().for_each(|payment| inherit(store, payment));
        Some(row)
    });
    rewrite_table(store, "deposits/open", |_, row| Some(with_no_customer(row, ANNOUNCEMENT_BYTES)));
    arrivals::note_all_shares(store);
    DROPPED.into_iter().for_each(|table| rewrite_table(store, table, |_, _| None));
}

fn with_no_customer(mut row: Vec<u8>, after_limit: usize) -> Vec<u8> {
    row.insert(after_limit.min(row.len()), NONE);
    row
}

/// No node denies a payment that was forwarded, so those can wait.
fn inherit(store: &dyn Store, payment: &Payment) {
    let is_forwarded = payment.spent.is_some_and(|it| records::is_forward(store, payment, it));
    unsighted::add(store, &payment.sighting(), is_forwarded);
    if let Some(spending) = payment.spent.filter(|_| !is_forwarded) {
        unsighted::add(store, &payment.sighting_of(spending), false);
    }
}
