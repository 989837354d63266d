//! Typed tables over a store's bytes.

use std::marker::PhantomData;

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{
    BlockHash, BlockId, Epoch, GenesisHash, Height, RequestId, SealNumber, Seq, Slot, StatementId,
};

use crate::{Store, StoreError};

/// A key whose bytes sort as the key does.
pub trait TableKey {
    /// The key as it is stored.
    fn to_key_bytes(&self) -> Vec<u8>;
}

/// The key of a table that holds one value.
impl TableKey for () {
    fn to_key_bytes(&self) -> Vec<u8> {
        Vec::new()
    }
}

impl TableKey for u64 {
    fn to_key_bytes(&self) -> Vec<u8> {
        self.to_be_bytes().to_vec()
    }
}

impl TableKey for Epoch {
    fn to_key_bytes(&self) -> Vec<u8> {
        self.0.to_be_bytes().to_vec()
    }
}

impl<const N: usize> TableKey for [u8; N] {
    fn to_key_bytes(&self) -> Vec<u8> {
        self.to_vec()
    }
}

impl<A: TableKey, B: TableKey> TableKey for (A, B) {
    fn to_key_bytes(&self) -> Vec<u8> {
        [self.0.to_key_bytes(), self.1.to_key_bytes()].concat()
    }
}

macro_rules! keyed_by_inner_value {
    ($($name:ident),*) => {$(
        impl TableKey for $name {
            fn to_key_bytes(&self) -> Vec<u8> {
                self.0.to_key_bytes()
            }
        }
    )*};
}

keyed_by_inner_value!(Height, Slot, SealNumber, Seq, GenesisHash, BlockHash, RequestId, StatementId);

impl TableKey for BlockId {
    fn to_key_bytes(&self) -> Vec<u8> {
        (self.height, self.hash).to_key_bytes()
    }
}

/// Why a node has a table, which decides whether it may delete old rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The node needs it to validate or to sign, or could not get it again. It is never pruned, so its size must not follow the traffic.
    State,
    /// What the two chains have recorded. Only clients and peers need its old rows.
    History,
    /// It finds things in the history for clients, and follows from that.
    Index,
}

/// A table's name, kind and types. Declare each one as a constant beside the code that owns it.
///
/// The name is part of the format on disk.
pub struct Table<K, V> {
    name: &'static str,
    kind: Kind,
    types: PhantomData<fn(K) -> V>,
}

impl<K: TableKey, V: BorshSerialize + BorshDeserialize> Table<K, V> {
    /// A table of [state](Kind::State).
    pub const fn state(name: &'static str) -> Self {
        Self { name, kind: Kind::State, types: PhantomData }
    }

    /// A table of [history](Kind::History).
    pub const fn history(name: &'static str) -> Self {
        Self { name, kind: Kind::History, types: PhantomData }
    }

    /// An [index](Kind::Index).
    pub const fn index(name: &'static str) -> Self {
        Self { name, kind: Kind::Index, types: PhantomData }
    }

    /// Which of the three it is.
    pub const fn kind(&self) -> Kind {
        self.kind
    }

    /// The name, under which the store holds the table's bytes.
    pub const fn name(&self) -> &'static str {
        self.name
    }

    /// The value under `key`.
    pub fn get(&self, store: &dyn Store, key: &K) -> Option<V> {
        self.decode(store, &store.get(self.name, &key.to_key_bytes())?)
    }

    /// Up to `limit` values in the order of their keys, starting at `from`.
    pub fn scan(&self, store: &dyn Store, from: &K, limit: usize) -> Vec<V> {
        let entries = store.scan(self.name, &from.to_key_bytes(), limit);
        entries.iter().map_while(|(_, bytes)| self.decode(store, bytes)).collect()
    }

    /// The values whose keys begin with `prefix`, in the order of those keys.
    pub fn under(&self, store: &dyn Store, prefix: impl TableKey) -> impl Iterator<Item = V> {
        crate::rows_under(store, self.name, prefix.to_key_bytes())
            .map_while(move |(_, bytes)| self.decode(store, &bytes))
    }

    /// The values from the key `from` upwards, read as they are needed.
    pub fn from<'a>(&'a self, store: &'a dyn Store, from: &K) -> impl Iterator<Item = V> + use<'a, K, V> {
        crate::rows_from(store, self.name, from.to_key_bytes())
            .map_while(move |(_, bytes)| self.decode(store, &bytes))
    }

    /// The value with the greatest key that is not above `key`.
    pub fn floor(&self, store: &dyn Store, key: &K) -> Option<V> {
        self.decode(store, &store.floor(self.name, &key.to_key_bytes())?.1)
    }

    /// Sets the value under `key`.
    pub fn put(&self, store: &dyn Store, key: &K, value: &V) {
        match borsh::to_vec(value) {
            Ok(bytes) => store.put(self.name, key.to_key_bytes(), Some(bytes)),
            Err(error) => store.fail(StoreError::Disk(format!("a value for {}: {error}", self.name))),
        }
    }

    /// Removes the value under `key`.
    pub fn remove(&self, store: &dyn Store, key: &K) {
        store.put(self.name, key.to_key_bytes(), None);
    }

    fn decode(&self, store: &dyn Store, bytes: &[u8]) -> Option<V> {
        let fail = |error| store.fail(StoreError::Unreadable(format!("a value in {}: {error}", self.name)));
        borsh::from_slice(bytes).map_err(fail).ok()
    }
}
