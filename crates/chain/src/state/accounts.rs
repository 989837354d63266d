//! The accounts at one block. There are too many to hold in memory, so the sealed ones stay on disk.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::OrdMap;
use primitives::{Key, Sats};
use serde::{Deserialize, Serialize};
use store::{SharedStore, Table};

use crate::types::Genesis;

/// Each account that a sealed block has changed.
const ACCOUNTS: Table<[u8; 32], (Key, Account)> = Table::new("chain/accounts");

/// The mempool looks at the senders and payees of its requests at every block. This many cover a full one, in about 3 MiB.
const CACHED_ACCOUNTS: usize = 32_768;

/// A key's money on Larkspur. A key that was never used has the default.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Account {
    /// What it can spend.
    pub balance: Sats,
    /// How many of its requests are recorded, and so the nonce of the next.
    pub nonce: u64,
}

/// How the accounts at one block differ from the sealed ones, and a way to read those. A clone shares all its memory.
///
/// **A value is right only while it is told of each change that is [sealed](Self::seal).** Balances would otherwise be wrong.
#[derive(Clone)]
pub(crate) struct Accounts {
    sealed: Arc<Sealed>,
    /// With `None` for an account that does not exist here.
    different: OrdMap<Key, Option<Account>>,
}

struct Sealed {
    store: SharedStore,
    /// The balances at genesis, in the order of their keys.
    opening: Arc<[(Key, Sats)]>,
    /// A snapshot has none, since many threads read it.
    cache: Option<Mutex<BTreeMap<Key, Option<Account>>>>,
}

impl Accounts {
    /// Those at the sealed block.
    pub(crate) fn sealed_in(store: SharedStore, genesis: &Genesis) -> Self {
        let mut opening = genesis.accounts.clone();
        opening.sort_unstable();
        let sealed = Sealed { store, opening: opening.into(), cache: Some(Mutex::default()) };
        Self { sealed: sealed.into(), different: OrdMap::new() }
    }

    /// The same accounts on a snapshot of the store as it is now, which no later seal changes.
    pub(crate) fn frozen_in(&self, store: SharedStore) -> Self {
        let sealed = Sealed { store, opening: self.sealed.opening.clone(), cache: None };
        Self { sealed: sealed.into(), different: self.different.clone() }
    }

    pub(crate) fn get(&self, key: &Key) -> Option<Account> {
        self.different.get(key).copied().unwrap_or_else(|| self.sealed.get(key))
    }

    pub(crate) fn set(&mut self, key: Key, account: Option<Account>) {
        self.different.insert(key, account);
    }

    /// Like [`set`](Self::set), for a block that is undone. No seal will come to free the memory of its changes.
    pub(crate) fn restore(&mut self, key: Key, account: Option<Account>) {
        self.set_over(self.sealed.get(&key), key, account);
    }

    /// Changes a sealed account on disk. `all` are all the values that read it, and each goes on saying what it said.
    pub(crate) fn seal(all: &mut [&mut Self], key: Key, before: Option<Account>, after: Option<Account>) {
        for accounts in &mut *all {
            accounts.set_over(after, key, accounts.different.get(&key).copied().unwrap_or(before));
        }
        if let Some(any) = all.first() {
            any.sealed.put(key, after);
        }
    }

    fn set_over(&mut self, sealed: Option<Account>, key: Key, account: Option<Account>) {
        if account == sealed { _ = self.different.remove(&key) } else { self.set(key, account) }
    }
}

impl Sealed {
    fn get(&self, key: &Key) -> Option<Account> {
        let Some(cache) = &self.cache else { return self.read(key) };
        let mut cache = cache.lock().unwrap_or_else(PoisonError::into_inner);
        if cache.len() > CACHED_ACCOUNTS {
            cache.clear();
        }
        *cache.entry(*key).or_insert_with(|| self.read(key))
    }

    fn read(&self, key: &Key) -> Option<Account> {
        ACCOUNTS.get(&*self.store, &key.0).map(|(_, account)| account).or_else(|| {
            let place = self.opening.binary_search_by_key(key, |&(key, _)| key).ok()?;
            Some(Account { balance: self.opening[place].1, nonce: 0 })
        })
    }

    fn put(&self, key: Key, account: Option<Account>) {
        match account {
            Some(account) => ACCOUNTS.put(&*self.store, &key.0, &(key, account)),
            None => ACCOUNTS.remove(&*self.store, &key.0),
        }
        if let Some(cache) = &self.cache {
            cache.lock().unwrap_or_else(PoisonError::into_inner).entry(key).and_modify(|it| *it = account);
        }
    }
}

#[cfg(test)]
mod tests {
    use store::{MemoryStore, Store};

    use super::*;
    use crate::testing::Setup;

    /// The sealed value passes through each other one and away again, as a balance does when a credit is undone.
    #[test]
    fn no_seal_changes_what_another_block_or_a_snapshot_says_and_only_differences_take_memory() {
        let genesis = Setup::default().genesis();
        let with = |sats| Some(Account { balance: Sats(sats), nonce: 0 });
        let (founder, opening) = genesis.accounts[0];
        for (key, first) in [(founder, with(opening.0)), (Key([7; 32]), None)] {
            let store = MemoryStore::shared();
            let mut old = Accounts::sealed_in(store.clone(), &genesis);
            let (mut tip, mut rival, frozen) = (old.clone(), old.clone(), old.frozen_in(store.snapshot()));
            tip.set(key, with(1));
            rival.set(key, with(2));
            assert_eq!(old.get(&key), first);

            for change in [first, with(1), with(2), with(1)].windows(2) {
                Accounts::seal(&mut [&mut old, &mut tip, &mut rival], key, change[0], change[1]);

                let said = [&old, &frozen, &tip, &rival].map(|it| it.get(&key));
                assert_eq!(said, [first, first, with(1), with(2)]);
                assert_eq!(Accounts::sealed_in(store.clone(), &genesis).get(&key), change[1]);
            }
            rival.restore(key, with(1));
            assert!(tip.different.is_empty() && rival.different.is_empty());
        }
    }
}
