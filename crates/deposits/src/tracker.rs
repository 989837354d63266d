//! Finds the payments to the deposit addresses that this node watches, and announces each until it is forwarded.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Txid};
use books::basalt::{BasaltBlock, BasaltTx};
use books::ledger::{Books, Entries};
use policy::view::announcement::{Announcement, MAX_POOLED, by_priority};
use policy::view::chains::View;
use policy::view::pool::Pool;
use primitives::{BasaltHeight, Epoch, Key, Sats};
use store::SharedStore;

use crate::learnt_late::LearntLate;
use crate::pending;
use crate::records::{Payment, Reading, Records, Source, Spending};
use crate::released::sightings::Sightings;
use crate::released::undone::Undone;
use crate::sets::Sets;
use crate::spenders::Spenders;
use crate::spends::{self, Form};
use crate::unread::{self, Output, Unread};
use crate::waiting::Waiting;
use crate::watchlist::Watchlist;

/// Why a block is read.
#[derive(Clone, Copy)]
pub(crate) enum Occasion<'a> {
    /// The books have just connected it, and made these entries.
    Connected(&'a Entries),
    /// They never will, and the [search](crate::before_snapshot) has reached it.
    Unbooked,
    /// It pays addresses that were not watched when it was last read.
    NewAddresses,
    /// It may spend a payment that was [learnt of late](crate::learnt_late).
    MissingSpend,
}

pub struct Tracker {
    pub store: SharedStore,
    pub sets: Sets,
    pub watchlist: Watchlist,
    pub records: Records,
    pub(crate) sightings: Sightings,
    pub spenders: Spenders,
    pub undone: Undone,
    pub(crate) learnt_late: LearntLate,
    waiting: Waiting,
    unread: Unread,
    /// The payments that have changed since their [sightings were offered](Self::offer_sightings).
    pub(crate) recorded: Vec<Payment>,
    /// Whether it has taken on an unspent payment since its block, and nobody has seen to announcing that.
    pub has_news: bool,
}

impl Tracker {
    pub fn open(store: SharedStore) -> Self {
        let records = Records::new(store.clone());
        records.list_by_customer();
        Self {
            sets: Sets::new(store.clone()),
            recorded: Vec::new(),
            waiting: Waiting::open(store.clone(), &records),
            unread: Unread::open(store.clone()),
            watchlist: Watchlist::open(store.clone()),
            records,
            spenders: Spenders::open(store.clone()),
            sightings: Sightings::new(store.clone()),
            undone: Undone::open(store.clone()),
            learnt_late: LearntLate::open(store.clone()),
            has_news: false,
            store,
        }
    }

    /// Reads the block that `books` have just connected. If it has many payments, the caller must [read on](Self::read_on).
    pub fn block_connected(
        &mut self,
        books: &Books,
        block: &BasaltBlock,
        entries: &Entries,
        forwards: impl Fn(Epoch) -> bool,
    ) {
        let source = Source { height: books.height(), block: block.hash };
        self.record_unread(books, usize::MAX);
        // This block may replace a buried one. The payments that it had forwarded were closed, and must be announced again.
        for txid in self.records.changed_at(source.height) {
            self.records.payments_of(txid).for_each(|payment| self.waiting.add(payment));
        }
        let changed = self.read_block(books, block, source, Occasion::Connected(entries));
        self.records.add_block(source, changed);
        self.waiting.block_connected(books, &self.records, forwards);
    }

    /// Records the arrivals, the spends and the payments in a block of the best chain, and returns the transactions whose deposits it changes.
    pub(crate) fn read_block(
        &mut self,
        books: &Books,
        block: &BasaltBlock,
        mined: Source,
        occasion: Occasion,
    ) -> BTreeSet<Txid> {
        // This block may spend the payments of the last.
        self.record_unread(books, usize::MAX);
        let mut changed = BTreeSet::from_iter(match occasion {
            Occasion::Connected(entries) => self.records.add_arrivals(mined, block, entries),
            Occasion::Unbooked => self.records.add_inherited_arrivals(mined),
            Occasion::NewAddresses | Occasion::MissingSpend => Vec::new(),
        });
        let is_late = !matches!(occasion, Occasion::Connected(_));
        if matches!(occasion, Occasion::Connected(_) | Occasion::Unbooked)
            && block.transactions.iter().any(|tx| tx.may_reclaim)
        {
            self.spenders.add(mined);
        }
        if !is_late && self.watchlist.is_empty() && !self.records.has_payments() {
            return changed;
        }
        let outputs = match occasion {
            Occasion::MissingSpend => Vec::new(),
            _ => unread::outputs_of(block, mined, &self.watchlist),
        };
        let spent_at_once =
            BTreeSet::from_iter(outputs.iter().filter(|it| it.spent.is_some()).map(|it| it.outpoint));
        let is_unbooked = is_late && Some(mined.height) <= self.records.unbooked();
        for tx in &block.transactions {
            let is_old_forward = is_unbooked && spends::has_form_of_forward(tx, books);
            let mut payments = self.read_spends(tx, mined, is_old_forward, &spent_at_once);
            if is_late {
                payments.retain(|it| self.records.is_on_best_chain(books, it.mined));
                payments.into_iter().for_each(|payment| self.track(books, payment));
                continue;
            }
            // A payment that was announced need not be at a watched address.
            let announced = self.waiting.of_transaction(tx.txid);
            payments.extend(announced.map(|announcement| Payment { announcement, mined, spent: None }));
            for payment in payments {
                self.add(payment);
                changed.insert(payment.announcement.deposit.outpoint.txid);
            }
        }
        changed.extend(outputs.iter().map(|it| it.outpoint.txid));
        self.unread.begin(Reading { mined, is_late }, outputs);
        self.record_unread(books, unread::FIRST_PART);
        changed
    }

    /// Stores what the spends in `tx` were, and returns the known payments that it spends. `new` are those of its own block.
    ///
    /// If it `is_old_forward`, of an unbooked block, every input after the connector gets a row, since a later watch may lead to any.
    fn read_spends(
        &self,
        tx: &BasaltTx,
        mined: Source,
        is_old_forward: bool,
        new: &BTreeSet<OutPoint>,
    ) -> Vec<Payment> {
        let (spending, mut spent) = (Spending { by: tx.txid, mined }, Vec::new());
        for (place, &input) in tx.inputs.iter().enumerate() {
            let known = self.records.payment(input);
            let has_no_arrival = match known {
                Some(payment) => !self.records.is_forward(&payment, spending),
                None => new.contains(&input),
            };
            if is_old_forward && place > 0 {
                self.records.add_spend(input, spending, Form::Forward);
            } else if has_no_arrival {
                self.records.add_spend(input, spending, Form::Other);
            }
            spent.extend(known.map(|payment| Payment { spent: Some(spending), ..payment }));
        }
        spent
    }

    /// Whether it has yet to decide which payments wait after the newest block.
    pub fn is_review_due(&self) -> bool {
        self.is_reading() || self.waiting.is_review_due()
    }

    /// Call it whenever the books are at Basalt's tip, and again while [a review is due](Self::is_review_due).
    pub fn reached_tip(&mut self, books: &Books, forwards: impl Fn(Epoch) -> bool) {
        if !self.is_reading() {
            self.waiting.review(books, &self.records, forwards);
        }
    }

    /// Whether it has yet to record some payments of a block.
    pub fn is_reading(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Records the next part of those.
    pub fn read_on(&mut self, books: &Books) {
        self.record_unread(books, unread::PART);
    }

    fn record_unread(&mut self, books: &Books, most: usize) {
        let Some((Reading { mined, is_late }, outputs)) = self.unread.take(most) else { return };
        for Output { outpoint, amount, address, spent } in outputs {
            let Some(announcement) = self.watchlist.payment(outpoint, amount, address) else { continue };
            if !is_late {
                self.add(Payment { announcement, mined, spent });
            } else if self.records.is_on_best_chain(books, mined) {
                self.track(books, Payment { announcement, mined, spent: None });
            }
        }
    }

    fn add(&mut self, payment: Payment) {
        self.record(&payment);
        self.waiting.add(payment);
    }

    /// Takes on a payment of the best chain whose block has been read already.
    pub fn track(&mut self, books: &Books, payment: Payment) {
        let deposit = payment.announcement.deposit;
        let known = self.records.payment(deposit.outpoint).filter(|it| it.mined == payment.mined);
        let payment = known.unwrap_or(payment);
        let payment = Payment { spent: self.spending(books, &payment), ..payment };
        if payment.spent.is_some_and(|it| self.is_forward_without_arrival(&payment, it)) {
            // Its credit says all that there is to say. If it has a row, this node had taken it for unspent or stolen.
            if known.is_some() {
                self.records.put_payment(&payment);
                pending::remove(&*self.store, deposit.account, deposit.outpoint);
                self.waiting.close(deposit.outpoint);
            }
            return;
        }
        if known == Some(payment) && payment.spent.is_some() {
            return;
        }
        if known != Some(payment) {
            self.record(&payment);
            if payment.spent.is_none() {
                self.has_news = true;
                self.learnt_late.add(&payment);
            }
            // A stream looks only at the newest blocks for deposits that it has yet to report.
            if payment.spent.is_none_or(|it| !self.records.is_forward(&payment, it)) {
                self.records.add_to_account(deposit.account, books.height(), deposit.outpoint);
            }
        }
        self.waiting.add_late(payment, books, &self.records);
    }

    /// Has the `pool` look up the payments that it has [learnt of late](super::learnt_late), and takes the answers.
    pub fn look_up_late_payments(&mut self, books: &Books, pool: &mut Pool) {
        pool.take_answers().into_iter().for_each(|(outpoint, it)| self.learnt_late.answer(outpoint, it));
        for outpoint in self.learnt_late.ask() {
            if self.seems_unspent(books, outpoint) && pool.confirmations(&outpoint) == 0 {
                pool.look_up(outpoint);
            } else {
                self.learnt_late.close(outpoint);
            }
        }
    }

    /// The next block that may hold the theft of such a payment.
    pub(crate) fn next_to_search(&mut self, books: &Books) -> Option<BasaltHeight> {
        for (outpoint, next) in Vec::from_iter(self.learnt_late.missing()) {
            if next > books.height() || !self.seems_unspent(books, outpoint) {
                self.learnt_late.close(outpoint);
            }
        }
        self.learnt_late.missing().map(|(_, next)| next).min()
    }

    fn seems_unspent(&self, books: &Books, outpoint: OutPoint) -> bool {
        self.payment(books, outpoint).is_some_and(|it| self.spending(books, &it).is_none())
    }

    /// Takes on a spend that a sighting has shown.
    pub(crate) fn learn_spend(&mut self, books: &Books, outpoint: OutPoint, spending: Spending) {
        self.spenders.add_sighted(outpoint, spending);
        if let Some(payment) = self.payment(books, outpoint) {
            self.track(books, payment);
        }
    }

    fn record(&mut self, payment: &Payment) {
        self.records.add_payment(payment);
        self.recorded.push(*payment);
    }

    /// It counts only on the best chain.
    pub fn payment(&self, books: &Books, outpoint: OutPoint) -> Option<Payment> {
        self.records.payment(outpoint).filter(|it| self.records.is_on_best_chain(books, it.mined))
    }

    /// The forward of the best chain that has brought `outpoint` to the vault for `account`.
    pub fn forward_of(&self, books: &Books, outpoint: OutPoint, account: Key) -> Option<Spending> {
        let arrivals = self.records.arrivals(outpoint, account);
        let arrival = arrivals.iter().find(|it| self.records.is_on_best_chain(books, it.mined))?;
        Some(Spending { by: arrival.output.txid, mined: arrival.mined })
    }

    /// How the best chain has spent `payment`, even if that was before this node knew of it.
    pub(crate) fn spending(&self, books: &Books, payment: &Payment) -> Option<Spending> {
        let deposit = payment.announcement.deposit;
        let counts = |it: &Spending| self.records.is_on_best_chain(books, it.mined);
        payment
            .spent
            .filter(counts)
            .or_else(|| self.forward_of(books, deposit.outpoint, deposit.account))
            .or_else(|| self.records.spend_of(deposit.outpoint).map(|(it, _)| it).filter(counts))
            .or_else(|| self.spenders.of(deposit.outpoint).find(counts))
    }

    /// The unspent, mature payments that can pay `least_fee` and whose sets still forward, each with the blocks that it has waited.
    pub fn forwardable(&self, view: &View, least_fee: Sats) -> impl Iterator<Item = (Announcement, u32)> {
        // Thousands of them share a few blocks and sets, so each of those is looked up once.
        let (mut stands, mut sets) = (self.records.best_chain(view.books), BTreeMap::new());
        let is_waiting =
            move |&&Payment { announcement: Announcement { epoch, deposit }, mined, spent }: &&Payment| {
                deposit.affordable_fee() >= least_fee
                    && view.books.is_mature(&deposit.outpoint)
                    && stands(mined)
                    && spent.is_none_or(|it| !stands(it.mined))
                    && *sets
                        .entry(epoch)
                        .or_insert_with(|| view.vault_of(epoch).is_some_and(|it| view.forwards(it)))
            };
        self.waiting.iter().filter(is_waiting).map(|&Payment { announcement, mined, .. }| {
            (announcement, view.books.spendable_for(&announcement.deposit.outpoint, mined.height))
        })
    }

    /// As many of those as a pool holds.
    pub fn announcements(&self, view: &View, least_fee: Sats) -> Vec<Announcement> {
        let mut waiting =
            by_priority(self.forwardable(view, least_fee).map(|(announcement, _)| announcement));
        waiting.truncate(MAX_POOLED);
        waiting
    }
}
