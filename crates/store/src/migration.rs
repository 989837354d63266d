//! Changing whole tables, whose rows this build has no type for.

use crate::Store;
use crate::rows::rows_from;

/// Replaces the value of each row of `table` with what `change` makes of its key and value, or removes the row.
///
/// It does not sync, so that a whole migration reaches the disk in one step.
pub fn rewrite_table(
    store: &dyn Store,
    table: &'static str,
    mut change: impl FnMut(&[u8], Vec<u8>) -> Option<Vec<u8>>,
) {
    for (key, value) in rows_from(store, table, Vec::new()) {
        let value = change(&key, value);
        store.put(table, key, value);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rows::PAGE;
    use crate::{MemoryStore, Table};

    #[test]
    fn each_row_of_a_long_table_is_changed_or_removed_once_and_no_other_table_is_touched() {
        let (store, rows) = (MemoryStore::default(), 2 * PAGE as u64 + 1);
        let [ours, other] = ["a", "b"].map(Table::<u64, u8>::state);
        for key in 0..rows {
            [&ours, &other].iter().for_each(|table| table.put(&store, &key, &1));
        }

        rewrite_table(&store, "a", |key, value| (key[7] % 2 == 0).then(|| vec![value[0] + 1]));

        assert_eq!(ours.scan(&store, &0, usize::MAX), vec![2; PAGE + 1]);
        assert_eq!(other.scan(&store, &0, usize::MAX), vec![1; 2 * PAGE + 1]);
    }
}
