//! The payments that may still have to be announced. All are on disk, and those that can pay most are in memory too.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Txid};
use books::ledger::Books;
use chain::BURIED_DEPTH;
use policy::view::announcement::{Announcement, MAX_POOLED, by_priority};
use policy::view::pool::AGED_AFTER_BLOCKS;
use primitives::{BasaltHeight, Epoch};
use store::{SharedStore, Store, Table};

use super::records::{self, OutputKey, Payment, Records, Source, output_key};

/// The most that stay in memory after a [review](Waiting::review). The last [`by_priority`] wait on disk, and return in turn.
///
/// Between reviews there can be twice as many, so that they need not be sorted for each one that is added.
const MAX_LOADED: usize = 16_384;

/// A review stops loading at so many. That is room for those of the forwards that are not buried yet.
const MOST_IN_A_REVIEW: usize = MAX_LOADED + (1 + BURIED_DEPTH as usize) * MAX_POOLED;

/// So many return from disk in one step of a review.
const LOADED_AT_ONCE: usize = 256;

const OPEN: Table<OutputKey, Announcement> = Table::state("deposits/open");

pub(super) struct Waiting {
    store: SharedStore,
    loaded: BTreeMap<OutPoint, Payment>,
    /// Whose turn it is to return, once some have been left on disk.
    next_to_load: Option<OutputKey>,
    /// The height at which this node first saw that each set of its payments had stopped forwarding. A reorg can undo that.
    stopped: BTreeMap<Epoch, BasaltHeight>,
    /// It lasts from a new block until its review has ended.
    review: Option<Review>,
}

/// How many payments may still return from disk, and where that began.
#[derive(Clone, Copy)]
struct Review {
    /// Only unspent ones count, since six blocks' forwards can lie between those of a burst.
    room: usize,
    began_at: Option<OutputKey>,
    has_wrapped: bool,
}

/// Earlier releases closed every aged payment. Those whose sets have stopped forwarding are soon closed again.
pub fn reopen_unspent(store: &dyn Store) {
    for Payment { announcement, .. } in records::unspent_payments(store) {
        OPEN.put(store, &output_key(announcement.deposit.outpoint), &announcement);
    }
}

impl Waiting {
    pub(super) fn open(store: SharedStore, records: &Records) -> Self {
        let mut waiting = Self {
            store,
            loaded: BTreeMap::new(),
            next_to_load: None,
            stopped: BTreeMap::new(),
            review: None,
        };
        waiting.next_to_load = waiting.load(OutputKey::default(), MAX_LOADED, records).1;
        waiting
    }

    /// Returns how many of those that it has loaded were never spent, and the key after them, if there is one.
    fn load(&mut self, from: OutputKey, count: usize, records: &Records) -> (usize, Option<OutputKey>) {
        let mut outpoints =
            OPEN.scan(&*self.store, &from, count + 1).into_iter().map(|it| it.deposit.outpoint);
        let mut unspent = 0;
        for payment in outpoints.by_ref().take(count).filter_map(|it| records.payment(it)) {
            unspent += usize::from(payment.spent.is_none());
            self.loaded.insert(payment.announcement.deposit.outpoint, payment);
        }
        (unspent, outpoints.next().map(output_key))
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &Payment> {
        self.loaded.values()
    }

    pub(super) fn of_transaction(&self, txid: Txid) -> impl Iterator<Item = Announcement> {
        self.loaded
            .range(OutPoint::new(txid, 0)..=OutPoint::new(txid, u32::MAX))
            .map(|(_, it)| it.announcement)
    }

    pub(super) fn add(&mut self, payment: Payment) {
        let outpoint = payment.announcement.deposit.outpoint;
        OPEN.put(&*self.store, &output_key(outpoint), &payment.announcement);
        self.loaded.insert(outpoint, payment);
    }

    /// The same between blocks.
    pub(super) fn add_late(&mut self, payment: Payment, books: &Books, records: &Records) {
        if is_done(&payment, books, &mut records.best_chain(books), &self.stopped) {
            return self.close(payment.announcement.deposit.outpoint);
        }
        self.add(payment);
        if self.loaded.len() >= 2 * MAX_LOADED {
            self.trim(books, records, |_| true);
        }
    }

    pub(super) fn close(&mut self, outpoint: OutPoint) {
        let key = output_key(outpoint);
        if self.loaded.remove(&outpoint).is_some() || OPEN.get(&*self.store, &key).is_some() {
            OPEN.remove(&*self.store, &key);
        }
    }

    pub(super) fn block_connected(
        &mut self,
        books: &Books,
        records: &Records,
        forwards: impl Fn(Epoch) -> bool,
    ) {
        self.review = Some(Review { room: MAX_POOLED, began_at: self.next_to_load, has_wrapped: false });
        while self.is_review_due() && self.loaded.len() >= 2 * MAX_LOADED {
            self.review(books, records, &forwards);
        }
    }

    pub(super) fn is_review_due(&self) -> bool {
        self.review.is_some()
    }

    /// Closes the payments that are done, and gives others their turn in memory, if a block has come since it last did.
    ///
    /// That takes time for each payment, however small. So a node that catches up leaves it until the tip, unless its memory is full.
    /// If many wait on disk, it takes several calls.
    pub(super) fn review(&mut self, books: &Books, records: &Records, forwards: impl Fn(Epoch) -> bool) {
        let Some(Review { room, began_at, has_wrapped }) = self.review.take() else { return };
        let has_room = room > 0 && self.loaded.len() < MOST_IN_A_REVIEW;
        if let Some(from) = self.next_to_load.filter(|&it| has_room && (!has_wrapped || Some(it) < began_at))
        {
            let (unspent, next) = self.load(from, LOADED_AT_ONCE, records);
            self.next_to_load = Some(next.unwrap_or_default());
            if next.is_some() || !has_wrapped {
                let (room, has_wrapped) = (room.saturating_sub(unspent), has_wrapped || next.is_none());
                self.review = Some(Review { room, began_at, has_wrapped });
                return;
            }
        }
        let sets = BTreeSet::from_iter(self.iter().map(|it| it.announcement.epoch));
        for epoch in sets {
            self.stopped.entry(epoch).or_insert(books.height());
        }
        self.stopped.retain(|&epoch, _| !forwards(epoch));
        let mut stands = records.best_chain(books);
        for (outpoint, _) in
            self.loaded.extract_if(.., |_, it| is_done(it, books, &mut stands, &self.stopped))
        {
            OPEN.remove(&*self.store, &output_key(outpoint));
        }
        if self.loaded.len() > MAX_LOADED {
            self.trim(books, records, forwards);
        }
    }

    /// A set that has stopped forwarding keeps its payments in memory only while there is room for all. Spent ones come last, or six
    /// blocks' forwards would crowd out the rest of a burst.
    fn trim(&mut self, books: &Books, records: &Records, forwards: impl Fn(Epoch) -> bool) {
        let mut sets = BTreeSet::from_iter(self.iter().map(|it| it.announcement.epoch));
        sets.retain(|&epoch| forwards(epoch));
        let mut stands = records.best_chain(books);
        let (spent, unspent): (Vec<&Payment>, Vec<_>) = self
            .iter()
            .filter(|it| sets.contains(&it.announcement.epoch))
            .partition(|it| it.spent.is_some_and(|it| stands(it.mined)));
        let ranked = [unspent, spent].map(|them| by_priority(them.into_iter().map(|it| it.announcement)));
        let kept =
            BTreeSet::from_iter(ranked.iter().flatten().take(MAX_LOADED).map(|it| it.deposit.outpoint));
        self.loaded.retain(|outpoint, _| kept.contains(outpoint));
        self.next_to_load.get_or_insert_default();
    }
}

/// One that is not on the best chain is not done. It may be mined again, or lie in a block that a restarted node has yet to reach.
fn is_done(
    payment: &Payment,
    books: &Books,
    stands: &mut impl FnMut(Source) -> bool,
    stopped: &BTreeMap<Epoch, BasaltHeight>,
) -> bool {
    let spent = payment.spent.filter(|it| stands(it.mined));
    let is_buried = |height| books.confirmations(height) >= BURIED_DEPTH;
    let is_aged = books.confirmations(payment.mined.height) > AGED_AFTER_BLOCKS;
    spent.is_some_and(|it| is_buried(it.mined.height))
        || (is_aged && stopped.get(&payment.announcement.epoch).copied().is_some_and(is_buried))
}
