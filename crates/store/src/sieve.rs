//! Which rows a store may drop when it [prunes](crate::Store::prune).

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Kind, Table, TableKey};

type Test = Box<dyn Fn(&[u8], &[u8]) -> bool + Send + Sync>;

/// A test of age for each of some tables. Another thread runs them later, so none may read the live store.
#[derive(Default)]
pub struct Sieve(BTreeMap<&'static str, Test>);

impl Sieve {
    /// Drops the rows whose keys sort below `first_kept`. It decodes no value.
    pub fn below<K: TableKey, V: BorshSerialize + BorshDeserialize>(
        &mut self,
        table: &Table<K, V>,
        first_kept: &K,
    ) {
        let first_kept = first_kept.to_key_bytes();
        self.add(table, Box::new(move |key, _| *key < *first_kept));
    }

    /// Drops the rows of whose values `is_old` holds. One that does not decode stays.
    pub fn by_value<K: TableKey, V: BorshSerialize + BorshDeserialize>(
        &mut self,
        table: &Table<K, V>,
        is_old: impl Fn(V) -> bool + Send + Sync + 'static,
    ) {
        self.add(table, Box::new(move |_, value| borsh::from_slice(value).is_ok_and(&is_old)));
    }

    fn add<K: TableKey, V: BorshSerialize + BorshDeserialize>(&mut self, table: &Table<K, V>, test: Test) {
        assert_ne!(table.kind(), Kind::State, "{} must not be pruned", table.name());
        self.0.insert(table.name(), test);
    }

    /// The names of its tables.
    pub fn tables(&self) -> impl Iterator<Item = &'static str> {
        self.0.keys().copied()
    }

    /// The test for a key and a value of `table`, unless all its rows stay.
    pub fn test_of(&self, table: &str) -> Option<impl Fn(&[u8], &[u8]) -> bool + use<'_>> {
        self.0.get(table)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "accounts must not be pruned")]
    fn no_sieve_takes_a_table_of_state() {
        Sieve::default().below(&Table::<u64, u8>::state("accounts"), &1);
    }
}
