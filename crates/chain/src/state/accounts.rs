//! The accounts at one block. There are too many to hold in memory, so the sealed ones stay on disk.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use ::snapshot::Rows;
use borsh::{BorshDeserialize, BorshSerialize};
use imbl::OrdMap;
use primitives::{Key, Sats};
use serde::{Deserialize, Serialize};
use store::{SharedStore, Store, StoreError, Table};

use crate::types::Genesis;

/// The accounts in a snapshot. Each row is a key and its [`Account`].
pub const ACCOUNT_ROWS: Rows = Rows { part: "accounts", row_bytes: 48 };

/// Each account that a sealed block has changed.
pub(super) const ACCOUNTS: Table<[u8; 32], (Key, Account)> = Table::state("chain/accounts");

/// The mempool looks at the senders and payees of its requests at every block. This many cover a full one, in 3.6 MiB.
const CACHED_ACCOUNTS: usize = 57_000;
/// They are spread over this many caches, so that threads seldom wait for each other and few accounts are forgotten at once.
const CACHES: usize = 32;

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

#[cfg(feature = "testing")]
impl Account {
    /// Makes it a sealed account of a store that has no chain yet, as if blocks had.
    pub fn plant(self, store: &dyn store::Store, key: Key) {
        ACCOUNTS.put(store, &key.0, &(key, self));
    }
}

/// How the accounts at one block differ from the sealed ones, and a way to read those. A clone shares all its memory.
///
/// **A value is right only while it is told of each change that is [sealed](Self::seal).** Balances would otherwise be wrong.
#[derive(Clone)]
pub(crate) struct Accounts {
    sealed: Arc<Sealed>,
    /// With `None` for an account that does not exist here.
    different: OrdMap<Words, Option<Account>>,
}

/// A key in a form that compares without a call into the C library.
type Words = [u64; 4];

fn words(key: &Key) -> Words {
    std::array::from_fn(|word| u64::from_le_bytes(key.0.as_chunks().0[word]))
}

fn cache_of(key: &Key) -> usize {
    usize::from(key.0[0]) % CACHES
}

struct Sealed {
    store: SharedStore,
    genesis: Arc<Genesis>,
    /// The places of its accounts, in the order of their keys.
    opening: Arc<[usize]>,
    /// A snapshot has none, since many threads read it.
    caches: Option<Box<[Mutex<Cache>; CACHES]>>,
}

/// It has each of its accounts that was sealed since it was last emptied.
#[derive(Default)]
struct Cache {
    accounts: HashMap<Key, Option<Account>>,
    times_emptied: u64,
}

impl Accounts {
    /// Those at the sealed block.
    pub(crate) fn sealed_in(store: SharedStore, genesis: &Arc<Genesis>) -> Self {
        let mut opening = Vec::from_iter(0..genesis.accounts.len());
        opening.sort_unstable_by_key(|&place| words(&genesis.accounts[place].0));
        let sealed =
            Sealed { store, genesis: genesis.clone(), opening: opening.into(), caches: Some(Box::default()) };
        Self { sealed: sealed.into(), different: OrdMap::new() }
    }

    /// The same accounts on a snapshot of the store as it is now, which no later seal changes.
    pub(crate) fn frozen_in(&self, store: SharedStore) -> Self {
        let sealed = Sealed {
            store,
            genesis: self.sealed.genesis.clone(),
            opening: self.sealed.opening.clone(),
            caches: None,
        };
        Self { sealed: sealed.into(), different: self.different.clone() }
    }

    /// A function with which other threads bring an account into the cache, before a block needs it.
    pub(crate) fn preloader(&self) -> impl Fn(Key) + Send + Sync + use<> {
        let sealed = self.sealed.clone();
        let began: [_; CACHES] = std::array::from_fn(|it| sealed.cache(it).map(|cache| cache.times_emptied));
        let snapshot = self.frozen_in(sealed.store.snapshot()).sealed;
        move |key| {
            // An account that was sealed after the snapshot is in the cache, and stays as it is there.
            let cache = || {
                sealed
                    .cache(cache_of(&key))
                    .filter(|cache| Some(cache.times_emptied) == began[cache_of(&key)])
            };
            if cache().is_some_and(|cache| !cache.accounts.contains_key(&key)) {
                let account = snapshot.read(&key);
                cache().into_iter().for_each(|mut cache| _ = cache.accounts.entry(key).or_insert(account));
            }
        }
    }

    pub(crate) fn get(&self, key: &Key) -> Option<Account> {
        self.different.get(&words(key)).copied().unwrap_or_else(|| self.sealed.get(key))
    }

    /// The sum of their balances. It reads every sealed account.
    pub(crate) fn total(&self) -> Sats {
        let (store, mut total) =
            (&*self.sealed.store, self.different.values().flatten().map(|it| it.balance).sum());
        visit_sealed(store, &self.sealed.genesis, |row| match borsh::from_slice::<(Key, Account)>(row) {
            Ok((key, _)) if self.different.contains_key(&words(&key)) => {}
            Ok((_, account)) => total = [total, account.balance].into_iter().sum(),
            Err(error) => store.fail(StoreError::Unreadable(format!("an account: {error}"))),
        });
        total
    }

    pub(crate) fn set(&mut self, key: Key, account: Option<Account>) {
        self.different.insert(words(&key), account);
    }

    /// Like [`set`](Self::set), for a block that is undone. No seal will come to free the memory of its changes.
    pub(crate) fn restore(&mut self, key: Key, account: Option<Account>) {
        self.set_over(self.sealed.get(&key), key, account);
    }

    /// Changes a sealed account on disk. `all` are all the values that read it, and each goes on saying what it said.
    pub(crate) fn seal(all: &mut [&mut Self], key: Key, before: Option<Account>, after: Option<Account>) {
        for accounts in &mut *all {
            accounts.set_over(after, key, accounts.different.get(&words(&key)).copied().unwrap_or(before));
        }
        if let Some(any) = all.first() {
            any.sealed.put(key, after);
        }
    }

    fn set_over(&mut self, sealed: Option<Account>, key: Key, account: Option<Account>) {
        if account == sealed { _ = self.different.remove(&words(&key)) } else { self.set(key, account) }
    }
}

/// Shows `visit` the row of every account at the sealed block of `store`, in the order of their keys. There are millions, so none is decoded.
pub(super) fn visit_sealed(store: &dyn Store, genesis: &Genesis, mut visit: impl FnMut(&[u8])) {
    let mut opening = Vec::from_iter(&genesis.accounts);
    opening.sort_unstable_by_key(|(key, _)| key.0);
    let mut opening = opening.into_iter().peekable();
    let untouched = |&(key, balance): &(Key, Sats)| {
        borsh::to_vec(&(key, Account { balance, nonce: 0 })).expect("an account has a fixed size")
    };
    store.visit_values(ACCOUNTS.name(), &mut |row| {
        while let Some(account) = opening.next_if(|(key, _)| key.0[..] <= *row) {
            if !row.starts_with(&account.0.0) {
                visit(&untouched(account));
            }
        }
        visit(row);
    });
    opening.for_each(|account| visit(&untouched(account)));
}

impl Sealed {
    fn cache(&self, number: usize) -> Option<MutexGuard<'_, Cache>> {
        let mut cache = self.caches.as_ref()?[number].lock().unwrap_or_else(PoisonError::into_inner);
        if cache.accounts.len() > CACHED_ACCOUNTS / CACHES {
            cache.accounts.clear();
            cache.times_emptied += 1;
        }
        Some(cache)
    }

    fn get(&self, key: &Key) -> Option<Account> {
        let Some(mut cache) = self.cache(cache_of(key)) else { return self.read(key) };
        *cache.accounts.entry(*key).or_insert_with(|| self.read(key))
    }

    fn read(&self, key: &Key) -> Option<Account> {
        ACCOUNTS.get(&*self.store, &key.0).map(|(_, account)| account).or_else(|| {
            let opening = &self.genesis.accounts;
            let rank =
                self.opening.binary_search_by_key(&words(key), |&place| words(&opening[place].0)).ok()?;
            Some(Account { balance: opening[self.opening[rank]].1, nonce: 0 })
        })
    }

    fn put(&self, key: Key, account: Option<Account>) {
        match account {
            Some(account) => ACCOUNTS.put(&*self.store, &key.0, &(key, account)),
            None => ACCOUNTS.remove(&*self.store, &key.0),
        }
        if let Some(mut cache) = self.cache(cache_of(&key)) {
            cache.accounts.insert(key, account);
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
        let genesis = Arc::new(Setup::default().genesis());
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

    #[test]
    fn a_preload_spares_the_read_and_never_brings_back_an_account_that_was_sealed_since() {
        let with = |sats| Some(Account { balance: Sats(sats), nonce: 0 });
        let (genesis, key, other) = (Arc::new(Setup::default().genesis()), Key([7; 32]), Key([8; 32]));
        for others_read in [0, 2 * CACHED_ACCOUNTS] {
            let store = MemoryStore::shared();
            for key in [key, other] {
                Accounts::seal(&mut [&mut Accounts::sealed_in(store.clone(), &genesis)], key, None, with(1));
            }
            let mut accounts = Accounts::sealed_in(store.clone(), &genesis);
            let preload = accounts.preloader();
            accounts.set(key, with(2));
            Accounts::seal(&mut [&mut accounts], key, with(1), with(2));
            (0..others_read as u64)
                .for_each(|it| _ = accounts.get(&Key(primitives::Digest::of("key", &it).0)));

            [key, other].into_iter().for_each(preload);

            assert_eq!([accounts.get(&key), accounts.get(&other)], [with(2), with(1)]);
            assert_eq!(store.bytes_got() == 0, others_read == 0);
        }
    }
}
