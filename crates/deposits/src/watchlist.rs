//! The deposit addresses that this node looks for in every Basalt block: those of the sealed watches, and its *own*, which it has given
//! out and which no sealed watch covers yet. It offers each of its own as a free watch.

use bitcoin::OutPoint;
use books::basalt::BasaltTx;
use books::coins::Address;
use borsh::{BorshDeserialize, BorshSerialize};
use chain::{MAX_BLOCK_WATCHES, Watch};
use itertools::Itertools;
use policy::tx::deposit::Deposit;
use policy::view::announcement::Announcement;
use primitives::{Epoch, Key, Sats};
use store::{SharedStore, Store, Table};
use vault::AddressTerms;

use super::index::Tag;
use super::unsealed_blocks::UnsealedBlocks;
use super::watches::SealedWatches;

/// How many addresses of its own a node keeps. They take about 100 MB of disk.
const MAX_OWN: u64 = 500_000;
/// Each row that is read from the end of the queue takes a seek. This many get past all that are recorded, unless seals have stopped.
const MOST_READ_BACKWARDS: usize = 16 * MAX_BLOCK_WATCHES;

pub const OWN: Table<[u8; 32], Watched> = Table::state("deposits/watched");
/// The same in the order in which they wait: the newest epoch first, and then by place.
const QUEUE: Table<(Epoch, u64), Queued> = Table::state("deposits/unsealed-watches");
const COUNTS: Table<(), Counts> = Table::state("deposits/unsealed-watch-counts");

/// The places from here on hold what release 0.1.0 watched. Most of that may be a stranger's, so it takes no client's room or turn.
const INHERITED: u64 = 1 << 63;

/// What a deposit address was derived from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Watched {
    /// The set that can forward from it.
    pub epoch: Epoch,
    /// Whose it is.
    pub account: Key,
    /// The most that a payment to it may be charged.
    pub max_fee: Sats,
    /// Its customer number, unless it is plain.
    pub customer: Option<u32>,
}

impl Watched {
    fn new(epoch: Epoch, AddressTerms { account, max_fee, customer }: AddressTerms) -> Self {
        Self { epoch, account, max_fee, customer }
    }

    /// What the address commits to.
    pub fn terms(&self) -> AddressTerms {
        AddressTerms { account: self.account, max_fee: self.max_fee, customer: self.customer }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Queued {
    place: u64,
    address: Address,
    watch: Watch,
}

impl Queued {
    fn key(&self) -> (Epoch, u64) {
        (newest_first(self.watch.epoch), self.place)
    }
}

fn newest_first(epoch: Epoch) -> Epoch {
    Epoch(u32::MAX - epoch.0)
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Counts {
    given_out: u64,
    inherited: u64,
    ever_queued: u64,
}

impl Counts {
    fn at(&mut self, place: u64) -> &mut u64 {
        if place < INHERITED { &mut self.given_out } else { &mut self.inherited }
    }

    fn enqueue(&mut self, store: &dyn Store, first_place: u64, address: Address, watched: Watched) {
        let watch = Watch::of(watched.epoch, watched.terms());
        let queued = Queued { place: first_place + self.ever_queued, address, watch };
        *self.at(queued.place) += 1;
        self.ever_queued += 1;
        QUEUE.put(store, &queued.key(), &queued);
        COUNTS.put(store, &(), self);
    }
}

/// Has an address that release 0.1.0 stored offered.
pub fn inherit(store: &dyn Store, address: Address, watched: Watched) {
    COUNTS.get(store, &()).unwrap_or_default().enqueue(store, INHERITED, address, watched);
}

pub struct Watchlist {
    store: SharedStore,
    counts: Counts,
    pub sealed: SealedWatches,
}

impl Watchlist {
    pub(super) fn open(store: SharedStore) -> Self {
        let counts = COUNTS.get(&*store, &()).unwrap_or_default();
        Self { sealed: SealedWatches::open(store.clone()), counts, store }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.own() == 0 && self.sealed.pages() == 0
    }

    pub fn own(&self) -> u64 {
        self.counts.given_out + self.counts.inherited
    }

    pub fn get(&self, address: Address) -> Option<Watched> {
        let sealed = self.sealed.index.get(address).map(|(epoch, terms)| Watched::new(epoch, terms));
        sealed.or_else(|| (self.own() > 0).then(|| OWN.get(&*self.store, &address.0))?)
    }

    /// The outputs of `tx` that pay a watched address.
    pub fn payments(&self, tx: &BasaltTx) -> impl Iterator<Item = Announcement> {
        (0..).zip(&tx.outputs).filter_map(|(vout, output)| {
            self.payment(
                OutPoint::new(tx.txid, vout),
                output.value.into(),
                Address::of(&output.script_pubkey)?,
            )
        })
    }

    pub(crate) fn payment(&self, outpoint: OutPoint, amount: Sats, address: Address) -> Option<Announcement> {
        let watched = self.get(address)?;
        Some(Announcement { epoch: watched.epoch, deposit: Deposit::new(outpoint, amount, watched.terms()) })
    }

    /// `None` if `address` is not watched. Otherwise it may be, and [`get`](Self::get) will read this page of the index, if any.
    pub(crate) fn likely_page(&self, address: Address) -> Option<Option<u32>> {
        let page = self.sealed.index.pages_with(Tag::of(address)).next();
        let is_own = || self.own() > 0 && OWN.get(&*self.store, &address.0).is_some();
        (page.is_some() || is_own()).then_some(page)
    }

    /// Returns false if the list is full. It forgets only addresses of sets that have stopped forwarding, so a stranger who fills it
    /// cannot make it break its word.
    pub fn add(
        &mut self,
        address: Address,
        epoch: Epoch,
        terms: AddressTerms,
        forwards: impl Fn(Epoch) -> bool,
    ) -> bool {
        if self.get(address).is_some() {
            return true;
        }
        if self.counts.given_out >= MAX_OWN {
            match QUEUE.floor(&*self.store, &(Epoch(u32::MAX), u64::MAX)) {
                Some(oldest) if !forwards(oldest.watch.epoch) => self.remove(&oldest),
                _ => return false,
            }
        }
        let watched = Watched::new(epoch, terms);
        OWN.put(&*self.store, &address.0, &watched);
        self.counts.enqueue(&*self.store, 0, address, watched);
        true
    }

    /// A block's worth of its own that the best chain lacks.
    ///
    /// If more wait, the oldest and the newest take turns. A flood that is over then holds up no later client, and one that goes on
    /// leaves every second turn to those that came before it.
    pub(super) fn offers(&mut self, recorded: &UnsealedBlocks) -> Vec<Watch> {
        if self.own() == 0 {
            return Vec::new();
        }
        let store = self.store.clone();
        let front = QUEUE.scan(&*store, &Default::default(), recorded.watches.len() + 8 * MAX_BLOCK_WATCHES);
        let oldest = self.unrecorded(front, recorded);
        if oldest.len() < MAX_BLOCK_WATCHES {
            return oldest;
        }
        let before = |(epoch, place): (Epoch, u64)| QUEUE.floor(&*store, &(epoch, place.checked_sub(1)?));
        let last = before((newest_first(oldest[0].epoch), INHERITED));
        let back = std::iter::successors(last, |it| before(it.key())).take(MOST_READ_BACKWARDS);
        let newest = self.unrecorded(back, recorded);
        let in_turn = oldest.iter().interleave(newest.iter().filter(|it| !oldest.contains(it)));
        in_turn.copied().take(MAX_BLOCK_WATCHES).collect()
    }

    /// The first block's worth of `queue` that the best chain lacks. It drops those that it finds sealed.
    fn unrecorded(
        &mut self,
        queue: impl IntoIterator<Item = Queued>,
        recorded: &UnsealedBlocks,
    ) -> Vec<Watch> {
        let mut offers = Vec::new();
        for queued in queue {
            match queued.watch {
                _ if offers.len() == MAX_BLOCK_WATCHES => break,
                watch if recorded.watches.contains_key(&watch) => {}
                watch if self.sealed.lacks(&watch) => offers.push(watch),
                _ => self.remove(&queued),
            }
        }
        offers
    }

    /// A page of the watches that it has yet to get sealed for its own clients, and where the next page starts.
    pub fn given_out(&self, from: (Epoch, u64), limit: usize) -> (Vec<Watch>, Option<(Epoch, u64)>) {
        let page = QUEUE.scan(&*self.store, &from, limit);
        let next = page.last().filter(|_| page.len() == limit).map(|last| match last.key() {
            (epoch, INHERITED..) => (epoch, u64::MAX),
            (epoch, place) => (epoch, place + 1),
        });
        (page.iter().filter(|it| it.place < INHERITED).map(|it| it.watch).collect(), next)
    }

    fn remove(&mut self, queued: &Queued) {
        let count = self.counts.at(queued.place);
        *count = count.saturating_sub(1);
        OWN.remove(&*self.store, &queued.address.0);
        QUEUE.remove(&*self.store, &queued.key());
        COUNTS.put(&*self.store, &(), &self.counts);
    }
}
