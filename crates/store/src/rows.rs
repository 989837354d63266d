//! Reading a table without knowing how many of its rows will be needed.

use crate::Store;

/// The most rows that are read at a time.
pub(crate) const PAGE: usize = 1_024;

/// The keys and values of `table`, from `from` upwards. Most callers want only a few, so it reads a few before it reads many.
pub fn rows_from(
    store: &dyn Store,
    table: &'static str,
    from: Vec<u8>,
) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
    let (mut next, mut limit) = (from, 2);
    let pages = std::iter::from_fn(move || {
        let rows = store.scan(table, &next, limit);
        (next, limit) = ([&rows.last()?.0, &[0][..]].concat(), PAGE.min(4 * limit));
        Some(rows)
    });
    pages.flatten()
}
