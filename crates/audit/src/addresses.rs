//! The deposit addresses that Larkspur's blocks name. Each is derived once and kept in the audit's store, behind a filter of bounded size.

use std::collections::BTreeMap;

use bitcoin::Script;
use books::coins::Address;
use books::rescan::first_payable;
use chain::{Genesis, Watch};
use fastbloom::BloomFilter;
use itertools::Itertools;
use primitives::{BasaltHeight, Epoch, Key, Sats};
use rayon::prelude::*;
use store::{SharedStore, Store, Table, TableKey};
use vault::{AddressTerms, DepositAddresses, Vault};

/// The watches whose addresses have yet to be derived from a final election.
const WATCHES: Table<WatchKey, Watch> = Table::state("audit/watches");
/// By output key: the signer set, the account, the fee limit and the customer.
const TERMS: Table<[u8; 32], (Epoch, Key, Sats, Option<u32>)> = Table::state("audit/addresses");
/// The starts of those keys, from which the filter is quickly built. Each page is under the number of those before it.
const PREFIXES: Table<u64, (u64, Vec<u64>)> = Table::state("audit/address-prefixes");
/// Basalt's blocks below this height have been searched for every address that is here.
pub(crate) const SEARCHED: Table<(), BasaltHeight> = Table::state("audit/searched");

/// So many addresses are derived at once, and make a page.
const BATCH: usize = 8_192;
/// One output in two thousand then costs a read of the disk.
const FILTER_BITS_EACH: usize = 16;
/// It takes 128 MiB. Beyond 67 million addresses, more outputs cost a read.
const MAX_FILTER_BITS: usize = 1 << 30;

struct WatchKey(Watch);

impl TableKey for WatchKey {
    fn to_key_bytes(&self) -> Vec<u8> {
        borsh::to_vec(&self.0).expect("a watch is bounded")
    }
}

/// Has the addresses of `watch` derived once its set is known.
pub(crate) fn note(store: &dyn Store, watch: &Watch) {
    WATCHES.put(store, &WatchKey(*watch), watch);
}

/// Every address that has been derived.
pub(crate) struct Addresses {
    store: SharedStore,
    filter: BloomFilter,
}

fn prefix(key: &[u8; 32]) -> u64 {
    u64::from_le_bytes(key.as_chunks().0[0])
}

fn count(store: &dyn Store) -> u64 {
    PREFIXES.floor(store, &u64::MAX).map_or(0, |(before, page)| before + page.len() as u64)
}

impl Addresses {
    /// Derives those of the noted watches whose sets are among `elected`, which are final, or among `incoming`, which may not be.
    pub(crate) fn derive(
        store: SharedStore,
        genesis: &Genesis,
        elected: &[Vault],
        incoming: &[Vault],
        progress: impl Fn(u64),
    ) -> Self {
        let sets = elected.iter().chain(incoming).map(|it| (it.epoch(), (it, it.deposit_addresses())));
        let sets = BTreeMap::from_iter(sets);
        let watches = || WATCHES.under(&*store, ());
        let named = watches().filter_map(|watch| Some((watch, sets.get(&watch.epoch)?)));
        let addresses = named.flat_map(|(watch, set)| watch.terms().map(move |terms| (terms, set)));
        for batch in &addresses.chunks(BATCH) {
            add(&*store, genesis, Vec::from_iter(batch));
            crate::relieve(&*store);
            progress(count(&*store));
        }
        for watch in watches().filter(|it| Some(it.epoch) <= elected.last().map(Vault::epoch)) {
            WATCHES.remove(&*store, &WatchKey(watch));
            crate::relieve(&*store);
        }
        Self::open(store)
    }

    fn open(store: SharedStore) -> Self {
        let count = (count(&*store) as usize).max(1);
        let bits = count.saturating_mul(FILTER_BITS_EACH).min(MAX_FILTER_BITS);
        let mut filter = BloomFilter::with_num_bits(bits).expected_items(count);
        let pages = std::iter::successors(PREFIXES.get(&*store, &0), |(before, page)| {
            PREFIXES.get(&*store, &(before + page.len() as u64))
        });
        pages.flat_map(|(_, page)| page).for_each(|prefix| _ = filter.insert_hash(prefix));
        Self { store, filter }
    }

    /// The set and the terms of the address that `script` pays, if it is one of these.
    pub(crate) fn terms_of(&self, script: &Script) -> Option<(Epoch, AddressTerms)> {
        let Address(key) = Address::of(script).filter(|it| self.filter.contains_hash(prefix(&it.0)))?;
        let (epoch, account, max_fee, customer) = TERMS.get(&*self.store, &key)?;
        Some((epoch, AddressTerms { account, max_fee, customer }))
    }
}

/// An address can be paid before a block names it, so a new one takes the search back to its set's election.
fn add(store: &dyn Store, genesis: &Genesis, batch: Vec<(AddressTerms, &(&Vault, DepositAddresses))>) {
    let derived =
        batch.into_par_iter().map(|(terms, (vault, addresses))| (addresses.output_key(terms), terms, vault));
    let new: Vec<_> = derived.filter(|(key, ..)| TERMS.get(store, key).is_none()).collect();
    let Some(first) = new.iter().map(|(.., vault)| first_payable(genesis, vault)).min() else { return };
    if SEARCHED.get(store, &()).is_some_and(|searched| first < searched) {
        SEARCHED.put(store, &(), &first);
    }
    for (key, terms, vault) in &new {
        TERMS.put(store, key, &(vault.epoch(), terms.account, terms.max_fee, terms.customer));
    }
    let before = count(store);
    PREFIXES.put(store, &before, &(before, new.iter().map(|(key, ..)| prefix(key)).collect()));
}

#[cfg(test)]
mod tests {
    use chain::testing::{Setup, account};
    use store::MemoryStore;

    use super::*;

    fn set() -> (Genesis, Vault) {
        let genesis = Setup::default().genesis();
        let vault = vault::testing::derived(&genesis.first_signers().unwrap());
        (genesis, vault)
    }

    fn plain() -> Watch {
        Watch::of(Epoch::ZERO, AddressTerms::plain(account(0).key(), Sats(256)))
    }

    fn derive(store: &std::sync::Arc<MemoryStore>, watches: &[Watch]) -> Addresses {
        let (genesis, vault) = set();
        watches.iter().for_each(|watch| note(&**store, watch));
        Addresses::derive(store.clone(), &genesis, &[vault], &[], drop)
    }

    #[test]
    fn each_watched_address_is_known_to_this_audit_and_the_next() {
        let numbered = Watch { customers: Some((0..=BATCH as u32).into()), ..plain() };
        let (store, set) = (MemoryStore::shared(), set().1.deposit_addresses());

        for addresses in [derive(&store, &[plain(), numbered]), derive(&store, &[])] {
            for terms in plain().terms().chain(numbered.terms()) {
                assert_eq!(addresses.terms_of(&set.script_of(terms)), Some((Epoch::ZERO, terms)));
            }
        }
    }

    #[test]
    fn a_key_that_only_starts_like_a_watched_one_is_nobodys() {
        let addresses = derive(&MemoryStore::shared(), &[plain()]);
        let mut key = set().1.deposit_addresses().output_key(plain().terms().next().unwrap());
        assert!(addresses.terms_of(&Address(key).script_pubkey()).is_some());

        key[31] ^= 1;

        assert_eq!(addresses.terms_of(&Address(key).script_pubkey()), None);
    }

    #[test]
    fn only_a_watch_whose_election_is_not_final_waits_for_a_later_audit() {
        let (store, ahead) = (MemoryStore::shared(), Watch { epoch: Epoch(1), ..plain() });

        derive(&store, &[plain(), ahead]);

        assert_eq!(Vec::from_iter(WATCHES.under(&*store, ())), [ahead]);
    }

    #[test]
    fn a_new_address_takes_the_search_back_and_a_known_one_does_not() {
        let (store, today) = (MemoryStore::shared(), BasaltHeight(500));
        derive(&store, &[plain()]);
        SEARCHED.put(&*store, &(), &today);

        derive(&store, &[plain()]);
        assert_eq!(SEARCHED.get(&*store, &()), Some(today));
        derive(&store, &[Watch { max_fee: Sats(512), ..plain() }]);
        assert_eq!(SEARCHED.get(&*store, &()), Some(set().0.basalt.height));
    }
}
