//! The rows that a merge keeps when the store prunes.

use store::{Sieve, StoreError};

use super::segment::Tables;
use super::walk::Walk;

/// It looks at the disk's room after so many rows. Full blocks take 50 MB by then.
const ROWS_PER_LOOK: usize = 64;

/// The `tables` without their old rows. They end in an error once the disk `is_cramped`.
pub(super) fn sifted<'a>(
    tables: Tables<'a>,
    sieve: &'a Sieve,
    is_cramped: &'a dyn Fn() -> bool,
) -> Tables<'a> {
    Box::new(tables.map(move |(table, rows)| {
        let is_old = sieve.test_of(table);
        let kept = rows.filter(move |row| match (row.as_ref().map(|it| it.entry()), &is_old) {
            (Ok((key, Some(value))), Some(is_old)) => !is_old(key, value),
            _ => true,
        });
        let kept = kept.enumerate().map(move |(count, row)| {
            if count.is_multiple_of(ROWS_PER_LOOK) && is_cramped() {
                return Err(StoreError::Disk("there is no room for a second copy of what is kept".into()));
            }
            row
        });
        (table, Box::new(kept) as Walk<'a>)
    }))
}
