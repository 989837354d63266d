//! The addresses of the sealed watches, which can be millions.
//!
//! They lie on disk in pages, and memory holds eight bytes for each: a part of the address, and the number of its page. A match in memory
//! proves nothing, because anyone can pay a key that only begins like a watched one. So the page has the last word.

use std::cell::RefCell;
use std::collections::BTreeMap;

use books::coins::Address;
use borsh::{BorshDeserialize, BorshSerialize};
use policy::view::pages::Page;
use primitives::Epoch;
use store::{SharedStore, Table};
use vault::AddressTerms;

use crate::coverage;

/// The most addresses on a page.
pub(super) const PAGE_ADDRESSES: u32 = 64;

const PAGES: Table<u64, Page> = Table::state("deposits/address-pages");
/// Each page's number, epoch and tags, which is all that a start reads.
const TAGS: Table<u64, (u32, Epoch, Vec<Tag>)> = Table::state("deposits/address-tags");

/// The first bytes of an address.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct Tag([u8; 6]);

impl Tag {
    pub(super) fn of(Address([a, b, c, d, e, f, ..]): Address) -> Self {
        Self([a, b, c, d, e, f])
    }

    /// One of 4,096 buckets, and the key within it.
    fn place(self) -> (u16, u32) {
        let [a, b, key @ ..] = self.0;
        (u16::from_be_bytes([a, b]) >> 4, u32::from_be_bytes(key))
    }
}

#[derive(Default)]
struct EpochPages {
    /// In rising order.
    numbers: Vec<u32>,
    addresses: usize,
}

pub(super) struct Index {
    store: SharedStore,
    /// Each holds keys with their pages, sorted.
    buckets: BTreeMap<u16, Vec<(u32, u32)>>,
    epochs: BTreeMap<Epoch, EpochPages>,
    /// The page that was read last, by its number. No number is used twice.
    at_hand: RefCell<Option<(u32, Page)>>,
}

impl Index {
    pub(super) fn open(store: SharedStore) -> Self {
        let (buckets, epochs, at_hand) = Default::default();
        let (mut index, mut next) = (Self { store, buckets, epochs, at_hand }, 0);
        while let rows @ [.., (last, ..)] = &TAGS.scan(&*index.store, &next, 1_024)[..] {
            next = u64::from(*last) + 1;
            for (number, epoch, tags) in rows {
                index.load(*number, *epoch, tags, |bucket, _| bucket.len());
            }
        }
        index.buckets.values_mut().for_each(|bucket| bucket.sort_unstable());
        index
    }

    /// `number` is above that of every earlier page.
    pub(super) fn add(&mut self, number: u32, epoch: Epoch, page: &Page) {
        let tags = Vec::from_iter(page.addresses.iter().copied().map(Tag::of));
        self.load(number, epoch, &tags, |bucket, entry| bucket.partition_point(|it| *it < entry));
        page.watches.iter().for_each(|watch| coverage::add(&*self.store, watch));
        PAGES.put(&*self.store, &number.into(), page);
        TAGS.put(&*self.store, &number.into(), &(number, epoch, tags));
    }

    fn load(
        &mut self,
        number: u32,
        epoch: Epoch,
        tags: &[Tag],
        place: impl Fn(&[(u32, u32)], (u32, u32)) -> usize,
    ) {
        for (bucket, key) in tags.iter().map(|tag| tag.place()) {
            let bucket = self.buckets.entry(bucket).or_default();
            // All buckets fill at the same pace, so doubling each would double the whole.
            if bucket.len() == bucket.capacity() {
                bucket.reserve_exact(bucket.len() / 8 + 4);
            }
            bucket.insert(place(bucket, (key, number)), (key, number));
        }
        let pages = self.epochs.entry(epoch).or_default();
        pages.numbers.push(number);
        pages.addresses += tags.len();
    }

    pub(super) fn remove(&mut self, epoch: Epoch) {
        let numbers = self.epochs.remove(&epoch).unwrap_or_default().numbers;
        let is_gone = |page| Some(&page) <= numbers.last() && numbers.binary_search(&page).is_ok();
        self.buckets.values_mut().for_each(|bucket| bucket.retain(|&(_, page)| !is_gone(page)));
        for &number in &numbers {
            let watches = PAGES.get(&*self.store, &number.into()).map(|page| page.watches);
            watches.iter().flatten().for_each(|watch| coverage::remove(&*self.store, watch));
            PAGES.remove(&*self.store, &number.into());
            TAGS.remove(&*self.store, &number.into());
        }
    }

    /// How many addresses each epoch has, oldest first.
    pub(super) fn sizes(&self) -> impl Iterator<Item = (Epoch, usize)> {
        self.epochs.iter().map(|(&epoch, pages)| (epoch, pages.addresses))
    }

    /// The pages that may hold an address with this tag.
    pub(super) fn pages_with(&self, tag: Tag) -> impl Iterator<Item = u32> {
        let (bucket, key) = tag.place();
        let bucket = self.buckets.get(&bucket).map_or(&[][..], Vec::as_slice);
        let from_key = bucket.iter().skip(bucket.partition_point(|it| it.0 < key));
        from_key.take_while(move |it| it.0 == key).map(|it| it.1)
    }

    pub(super) fn get(&self, address: Address) -> Option<(Epoch, AddressTerms)> {
        self.pages_with(Tag::of(address)).find_map(|number| {
            let mut at_hand = self.at_hand.borrow_mut();
            if at_hand.as_ref().is_none_or(|it| it.0 != number) {
                *at_hand = Some((number, PAGES.get(&*self.store, &number.into())?));
            }
            let (_, Page { watches, addresses }) = at_hand.as_ref()?;
            let mut all = watches.iter().flat_map(|watch| watch.terms().map(move |it| (watch.epoch, it)));
            all.nth(addresses.iter().position(|it| *it == address)?)
        })
    }
}

#[cfg(test)]
mod tests {
    use primitives::{Digest, Key, Sats};
    use store::MemoryStore;

    use chain::Watch;

    use super::*;

    fn address(customer: u32) -> Address {
        Address(Digest::of("test address", &customer).0)
    }

    /// The pages alternate between two epochs.
    fn with_pages(store: SharedStore, pages: u32) -> Index {
        let mut index = Index::open(store);
        for number in 0..pages {
            let (epoch, customers) =
                (Epoch(number % 2), number * PAGE_ADDRESSES..=(number + 1) * PAGE_ADDRESSES - 1);
            let watch = Watch {
                epoch,
                account: Key([1; 32]),
                max_fee: Sats(1),
                customers: Some(customers.clone().into()),
            };
            index.add(
                number,
                epoch,
                &Page { watches: vec![watch], addresses: customers.map(address).collect() },
            );
        }
        index
    }

    #[test]
    fn a_million_addresses_take_under_ten_megabytes_and_are_found_after_a_restart() {
        let store = MemoryStore::shared();
        for index in [with_pages(store.clone(), 1_000_000 / PAGE_ADDRESSES), Index::open(store)] {
            let entries: usize = index.buckets.values().map(Vec::capacity).sum();
            assert!(entries * size_of::<(u32, u32)>() < 10_000_000);
            for customer in (0..1_000_000).step_by(997).chain([999_999]) {
                assert_eq!(index.get(address(customer)).unwrap().1.customer, Some(customer));
            }
            assert_eq!(index.get(address(1_000_000)), None);
        }
    }

    #[test]
    fn an_epoch_that_is_given_up_leaves_memory_and_disk_and_takes_no_other_with_it() {
        let store = MemoryStore::shared();
        let mut index = with_pages(store.clone(), 4);
        index.remove(Epoch(0));

        // Each page that stays has its addresses, its tags and its range.
        assert_eq!(store.rows().len(), 6);
        for index in [index, Index::open(store)] {
            let is_kept = |page| index.pages_with(Tag::of(address(page * PAGE_ADDRESSES))).eq([page]);
            assert_eq!([0, 1, 2, 3].map(is_kept), [false, true, false, true]);
            assert!(index.sizes().eq([(Epoch(1), 128)]));
        }
    }
}
