//! One large value, kept as many small ones.
//!
//! In one piece it would be copied whole several times on its way to the disk, each time into a block of memory of
//! the next power of two.

use std::io;
use std::marker::PhantomData;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Store, StoreError, TableKey};

/// With its key, a page just fits a database's block of 64 KiB.
const PAGE_BYTES: usize = 65_000;

/// A large value's name and type.
pub struct Paged<V> {
    name: &'static str,
    value: PhantomData<fn() -> V>,
}

/// Passes through a value's pages, to read them or to write them.
struct Pages<'a> {
    store: &'a dyn Store,
    name: &'static str,
    next: u64,
    page: io::Cursor<Vec<u8>>,
}

impl<V: BorshSerialize + BorshDeserialize> Paged<V> {
    /// It is always [state](crate::Kind::State). The name is that of a table, and part of the format on disk.
    pub const fn state(name: &'static str) -> Self {
        Self { name, value: PhantomData }
    }

    /// The value, if there is one.
    pub fn get(&self, store: &dyn Store) -> Option<V> {
        let mut pages = self.pages(store);
        pages.next_page()?;
        let fail = |error| store.fail(StoreError::Unreadable(format!("the value in {}: {error}", self.name)));
        borsh::from_reader(&mut pages).map_err(fail).ok()
    }

    /// Sets the value.
    pub fn put(&self, store: &dyn Store, value: &V) {
        let mut pages = self.pages(store);
        match value.serialize(&mut pages) {
            Ok(()) => pages.save(),
            Err(error) => store.fail(StoreError::Disk(format!("the value for {}: {error}", self.name))),
        }
        pages.remove_the_rest();
    }

    /// Removes the value.
    pub fn remove(&self, store: &dyn Store) {
        self.pages(store).remove_the_rest();
    }

    fn pages<'a>(&self, store: &'a dyn Store) -> Pages<'a> {
        Pages { store, name: self.name, next: 0, page: io::Cursor::default() }
    }
}

impl Pages<'_> {
    /// Loads the next page, and returns its key.
    fn next_page(&mut self) -> Option<Vec<u8>> {
        let key = self.next.to_key_bytes();
        self.page = io::Cursor::new(self.store.get(self.name, &key)?);
        self.next += 1;
        Some(key)
    }

    fn save(&mut self) {
        self.store.put(self.name, self.next.to_key_bytes(), Some(std::mem::take(self.page.get_mut())));
        self.next += 1;
    }

    fn remove_the_rest(mut self) {
        while let Some(key) = self.next_page() {
            self.store.put(self.name, key, None);
        }
    }
}

impl io::Read for Pages<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.page.read(buffer)? {
            0 if !buffer.is_empty() && self.next_page().is_some() => self.page.read(buffer),
            read => Ok(read),
        }
    }
}

impl io::Write for Pages<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.page.get_ref().len() == PAGE_BYTES {
            self.save();
        }
        let page = self.page.get_mut();
        let room = PAGE_BYTES - page.len();
        page.reserve_exact(room);
        page.write(bytes.get(..room).unwrap_or(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryStore;

    const VALUE: Paged<Vec<u8>> = Paged::state("value");

    #[test]
    fn a_value_of_any_length_replaces_a_longer_one_and_leaves_nothing_behind() {
        let store = MemoryStore::default();
        for length in [3 * PAGE_BYTES, 2 * PAGE_BYTES - 4, PAGE_BYTES - 3, 0] {
            let value: Vec<u8> = (0..length).map(|at| (at % 251) as u8).collect();
            VALUE.put(&store, &value);
            assert_eq!(VALUE.get(&store), Some(value));
        }
        VALUE.remove(&store);
        assert_eq!((VALUE.get(&store), store.scan("value", &[], 9), store.health()), (None, vec![], Ok(())));
    }

    #[test]
    fn a_lost_page_stops_the_store() {
        let store = MemoryStore::default();
        VALUE.put(&store, &vec![7; 3 * PAGE_BYTES]);
        store.put("value", 1u64.to_key_bytes(), None);

        assert_eq!(VALUE.get(&store), None);
        assert!(matches!(store.health(), Err(StoreError::Unreadable(_))));
    }
}
