//! Finds the payments to the deposit addresses that this node watches. It announces each until it is forwarded, and offers a sighting of
//! it until one is sealed.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Txid};
use books::basalt::{BasaltBlock, BasaltTx};
use books::ledger::{Books, Entries};
use chain::{Chain, MAX_BLOCK_SIGHTINGS, Sighted, Sighting};
use policy::tx::forward::ForwardTerms;
use policy::view::announcement::{Announcement, MAX_POOLED, by_priority};
use policy::view::chains::View;
use policy::view::pool::Pool;
use primitives::{BasaltHeight, Epoch, Height, Key, Sats};
use store::SharedStore;

use super::evidence::Fact;
use super::learnt_late::LearntLate;
use super::records::{Payment, Records, Source, Spending};
use super::sightings::Sightings;
use super::spenders::{Spenders, ends_sightings};
use super::undone::Undone;
use super::unsealed_blocks::UnsealedBlocks;
use super::waiting::Waiting;
use super::watchlist::Watchlist;
use super::{signed, unsighted};

pub struct Tracker {
    store: SharedStore,
    pub watchlist: Watchlist,
    pub records: Records,
    pub(crate) sightings: Sightings,
    pub spenders: Spenders,
    pub undone: Undone,
    pub(crate) learnt_late: LearntLate,
    waiting: Waiting,
    /// Whether it has taken on an unspent payment since its block, and nobody has seen to announcing that.
    pub has_news: bool,
}

impl Tracker {
    pub fn open(store: SharedStore) -> Self {
        let records = Records::new(store.clone());
        Self {
            waiting: Waiting::open(store.clone(), &records),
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

    /// Reads the block that `books` have just connected.
    ///
    /// Every node records every deposit, from genesis on. One that began later would deny, after the loss of its disk, what it had
    /// called saved.
    pub fn block_connected(
        &mut self,
        books: &Books,
        block: &BasaltBlock,
        entries: &Entries,
        forwards: impl Fn(Epoch) -> bool,
    ) {
        let source = Source { height: books.height(), block: block.hash };
        self.records.begin_block(source, block.parent);
        // This block may replace a buried one. The payments that it had forwarded were closed, and must be announced again.
        for txid in self.records.changed_at(source.height) {
            self.records.payments_of(txid).for_each(|payment| self.waiting.add(payment));
        }
        let mut changed = BTreeSet::from_iter(self.records.add_arrivals(source, block, entries));
        if !self.watchlist.is_empty() || self.records.has_payments() {
            block.transactions.iter().for_each(|tx| self.read(source, tx, &mut changed));
        }
        self.records.add_block(source, changed);
        if block.transactions.iter().any(|tx| tx.may_reclaim) {
            self.spenders.add(source);
        }
        self.waiting.block_connected(books, &self.records, forwards);
    }

    /// Call it whenever the books are at Basalt's tip.
    pub fn reached_tip(&mut self, books: &Books, forwards: impl Fn(Epoch) -> bool) {
        self.waiting.review(books, &self.records, forwards);
    }

    fn read(&mut self, mined: Source, tx: &BasaltTx, changed: &mut BTreeSet<Txid>) {
        let spent = tx.inputs.iter().filter_map(|&input| self.records.payment(input));
        let spent = spent.map(|payment| Payment { spent: Some(Spending { by: tx.txid, mined }), ..payment });
        // A payment that was announced need not be at a watched address.
        let paid =
            BTreeSet::from_iter(self.watchlist.payments(tx).chain(self.waiting.of_transaction(tx.txid)));
        let paid = paid.into_iter().map(|announcement| Payment { announcement, mined, spent: None });
        for payment in Vec::from_iter(spent.chain(paid)) {
            self.record(&payment);
            self.waiting.add(payment);
            changed.insert(payment.announcement.deposit.outpoint.txid);
        }
    }

    /// Takes on a payment of the best chain whose block has been read already.
    pub fn track(&mut self, books: &Books, payment: Payment) {
        let deposit = payment.announcement.deposit;
        let known = self.records.payment(deposit.outpoint).filter(|it| it.mined == payment.mined);
        let payment = known.unwrap_or(payment);
        let payment = Payment { spent: self.spending(books, &payment), ..payment };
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
    pub(super) fn next_to_search(&mut self, books: &Books) -> Option<BasaltHeight> {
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

    /// Takes on what a true sighting of `outpoint` shows. A theft may be judged before its payment.
    pub(super) fn learn(&mut self, books: &Books, outpoint: OutPoint, fact: &Fact) {
        let payment = match *fact {
            Fact::Paid(payment) => Some(payment),
            Fact::Spent(spending) => {
                self.spenders.add_sighted(outpoint, spending);
                self.payment(books, outpoint)
            }
        };
        payment.into_iter().for_each(|payment| self.track(books, payment));
    }

    /// Keeps what the `terms` of a forward say of payments that it does not know. Returns whether it has written anything.
    pub fn signs(&self, books: &Books, coordinator: Key, forward: Txid, terms: &ForwardTerms) -> bool {
        let unknown = terms.deposits.iter().filter(|it| self.payment(books, it.outpoint).is_none());
        let payments = unknown.map(|&deposit| Announcement { epoch: terms.from, deposit });
        signed::add(&*self.store, coordinator, forward, payments.collect())
    }

    /// A deep reorg has had the sightings of its payments dropped. Those of saved deposits are still owed, and every node can now check them.
    pub fn offer_undone_payments(&mut self) {
        for txid in self.undone.take_new_payers() {
            self.records.payments_of(txid).for_each(|payment| self.offer(&payment));
        }
    }

    fn record(&self, payment: &Payment) {
        self.records.add_payment(payment);
        self.offer(payment);
    }

    fn offer(&self, payment: &Payment) {
        let spent = payment.spent.filter(|&it| !self.records.is_forward(payment, it));
        for sighting in [payment.sighting()].into_iter().chain(spent.map(|it| payment.sighting_of(it))) {
            if self.sightings.sealed_in(&sighting).is_none() {
                unsighted::add(&*self.store, &sighting, false);
            }
        }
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
            .or_else(|| self.spenders.of(deposit.outpoint).find(counts))
    }

    /// Whether the records show `sighting` to be true.
    pub(super) fn bears_out(&self, books: &Books, sighting: &Sighting) -> bool {
        let shown = self.payment(books, sighting.outpoint).and_then(|payment| match sighting.event {
            Sighted::Paid => Some(payment.sighting()),
            Sighted::Spent => Some(payment.sighting_of(self.spending(books, &payment)?)),
        });
        shown == Some(*sighting)
    }

    /// Notes that the sealed `block` holds a true sighting.
    pub(super) fn sealed(&self, sighting: &Sighting, block: Height) {
        self.sightings.add_true(sighting, block);
        unsighted::remove(&*self.store, sighting);
    }

    /// How many watches and sightings it has that no sealed block holds.
    pub fn unsealed(&self) -> u64 {
        self.watchlist.own() + unsighted::len(&*self.store)
    }

    /// The first true sightings that the best chain lacks. It drops those that have turned out needless.
    pub(super) fn unsighted(
        &self,
        chain: &Chain,
        books: &Books,
        recorded: &UnsealedBlocks,
    ) -> impl Iterator<Item = Sighting> {
        let first = unsighted::first(&*self.store, recorded.sightings.len() + 2 * MAX_BLOCK_SIGHTINGS);
        let is_open = |it: &Sighting| it.height <= books.height() && !recorded.sightings.contains_key(it);
        let needed = first.into_iter().filter(is_open).filter(|sighting| {
            let is_needed = self.is_needed(books, sighting);
            let would_change = |block| self.would_change_a_final_reclaim(chain, books, block, sighting);
            if is_needed == Some(false) || would_change(chain.sealed().height) {
                unsighted::remove(&*self.store, sighting);
            }
            is_needed == Some(true) && !would_change(chain.tip().height)
        });
        // A peer takes no word of a theft before it knows the payment, which may lie far behind the theft in the queue.
        let payment_first = |sighting: Sighting| {
            if sighting.event == Sighted::Paid {
                return sighting;
            }
            let paid = self.payment(books, sighting.outpoint).map(|it| it.sighting());
            let is_lacking = |it: &Sighting| {
                !recorded.sightings.contains_key(it) && self.sightings.sealed_in(it).is_none()
            };
            paid.filter(is_lacking).unwrap_or(sighting)
        };
        let mut offered = BTreeSet::new();
        needed.map(payment_first).filter(move |&it| offered.insert(it))
    }

    /// `None` while it is too early to tell.
    fn is_needed(&self, books: &Books, sighting: &Sighting) -> Option<bool> {
        let is_true = self.bears_out(books, sighting);
        if sighting.event == Sighted::Paid {
            let is_owed = || {
                self.undone.has_payer(sighting.outpoint.txid)
                    && self.records.claims().first_like(sighting).is_none()
            };
            return Some(is_true || is_owed());
        }
        if !is_true {
            return Some(false);
        }
        let spending = self.spending(books, &self.payment(books, sighting.outpoint)?)?;
        Some(!self.spenders.is_reclaim(sighting.outpoint, spending)?)
    }

    /// Under the first rules every sealed sighting counts, so one that would follow `block` too late must not be offered.
    /// The feed still needs that of a payment whose forward was undone.
    fn would_change_a_final_reclaim(
        &self,
        chain: &Chain,
        books: &Books,
        block: Height,
        sighting: &Sighting,
    ) -> bool {
        self.spenders.reclaim(sighting.outpoint).is_some_and(|it| {
            !chain.rules_at(block.plus(1)).settles_unsighted_reclaims()
                && self.records.is_on_best_chain(books, it.spent.mined)
                && ends_sightings(chain, block, it.spent.mined.height)
                && !self.undone.has_payer(sighting.outpoint.txid)
        })
    }

    /// The unspent, mature payments that can pay `least_fee` and whose sets still forward, each with the blocks that it has waited.
    pub fn forwardable(&self, view: &View, least_fee: Sats) -> impl Iterator<Item = (Announcement, u32)> {
        let is_waiting = move |payment: &&Payment| {
            payment.announcement.deposit.affordable_fee() >= least_fee
                && view.books.is_mature(&payment.announcement.deposit.outpoint)
                && self.records.is_on_best_chain(view.books, payment.mined)
                && payment.spent.is_none_or(|it| !self.records.is_on_best_chain(view.books, it.mined))
                && view.vault_of(payment.announcement.epoch).is_some_and(|vault| view.forwards(vault))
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
