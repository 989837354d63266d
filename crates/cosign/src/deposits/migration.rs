//! The rows about deposits that release 0.1.0 stored. All its addresses were plain, and its rows have no place for a customer number.

use store::{Store, rewrite_table};

/// An announcement's epoch, output, amount, account and fee limit.
const ANNOUNCEMENT_BYTES: usize = 4 + 36 + 8 + 32 + 8;

/// Each table that names an address, and where its fee limit ends in a row.
const WITH_ADDRESSES: [(&str, usize); 4] = [
    ("deposits/watched", 4 + 32 + 8),
    ("deposits/payments", ANNOUNCEMENT_BYTES),
    ("deposits/open", ANNOUNCEMENT_BYTES),
    ("deposits/sightings", 8 + ANNOUNCEMENT_BYTES),
];

/// How `None` is encoded.
const NO_CUSTOMER: u8 = 0;

/// Changes the rows that this build would misread.
pub fn migrate(store: &dyn Store) {
    for (table, after_limit) in WITH_ADDRESSES {
        rewrite_table(store, table, |_, mut row| {
            row.insert(after_limit.min(row.len()), NO_CUSTOMER);
            Some(row)
        });
    }
}
