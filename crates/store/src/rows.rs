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
    group(store, table, from, 0)
}

/// The same for the keys that begin with `prefix`.
pub fn rows_under(
    store: &dyn Store,
    table: &'static str,
    prefix: Vec<u8>,
) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
    let shared = prefix.len();
    group(store, table, prefix, shared)
}

fn group(
    store: &dyn Store,
    table: &'static str,
    from: Vec<u8>,
    shared: usize,
) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
    let (mut next, mut limit) = (Some(from), 2);
    let pages = std::iter::from_fn(move || {
        let rows = store.scan_group(table, &next.take()?, shared, limit);
        next = rows.get(limit - 1).map(|(last, _)| [last, &[0][..]].concat());
        limit = PAGE.min(4 * limit);
        Some(rows)
    });
    pages.flatten()
}
