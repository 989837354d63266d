//! Offering a sighting of each payment until one is sealed.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Txid};
use books::ledger::Books;
use chain::{Chain, MAX_BLOCK_SIGHTINGS, Sighted, Sighting};
use policy::tx::deposit::Deposit;
use policy::tx::forward::ForwardTerms;
use policy::view::announcement::Announcement;
use primitives::{Height, Key};

use super::evidence::Fact;
use super::reclaims::ends_sightings;
use super::{is_released, signed, unsighted};
use crate::records::{Payment, Spending};
use crate::tracker::Tracker;
use crate::unsealed_blocks::UnsealedBlocks;

impl Payment {
    /// The sighting of its being paid.
    pub fn sighting(&self) -> Sighting {
        let Announcement { epoch, deposit: Deposit { outpoint, amount, account, max_fee, customer } } =
            self.announcement;
        let (height, event) = (self.mined.height, Sighted::Paid);
        Sighting { height, event, outpoint, amount, epoch, account, max_fee, customer }
    }

    pub fn sighting_of(&self, spending: Spending) -> Sighting {
        Sighting { height: spending.mined.height, event: Sighted::Spent, ..self.sighting() }
    }
}

impl Tracker {
    /// Queues the sightings of the payments that it has recorded since. Call it before the store is next written out.
    pub fn offer_sightings(&mut self, chain: &Chain) {
        for payment in std::mem::take(&mut self.recorded) {
            if is_released(chain, payment.announcement.epoch) {
                self.offer(&payment);
            }
        }
    }

    /// How many watches and sightings it has that no sealed block holds.
    pub fn unsealed(&self) -> u64 {
        self.watchlist.own() + unsighted::len(&*self.store)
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
            self.recorded.extend(self.records.payments_of(txid));
        }
    }

    fn offer(&self, payment: &Payment) {
        let spent = payment.spent.filter(|&it| !self.records.is_forward(payment, it));
        for sighting in [payment.sighting()].into_iter().chain(spent.map(|it| payment.sighting_of(it))) {
            if self.sightings.sealed_in(&sighting).is_none() {
                unsighted::add(&*self.store, &sighting, false);
            }
        }
    }

    /// Whether the records show `sighting` to be true.
    pub(crate) fn bears_out(&self, books: &Books, sighting: &Sighting) -> bool {
        let shown = self.payment(books, sighting.outpoint).and_then(|payment| match sighting.event {
            Sighted::Paid => Some(payment.sighting()),
            Sighted::Spent => Some(payment.sighting_of(self.spending(books, &payment)?)),
        });
        shown == Some(*sighting)
    }

    /// Notes that the sealed `block` holds a true sighting.
    pub(crate) fn sealed(&self, sighting: &Sighting, block: Height) {
        self.sightings.add_true(sighting, block);
        unsighted::remove(&*self.store, sighting);
    }

    /// The first true sightings that the best chain lacks. It drops those that have turned out needless.
    pub(crate) fn unsighted(
        &self,
        chain: &Chain,
        books: &Books,
        recorded: &UnsealedBlocks,
    ) -> impl Iterator<Item = Sighting> {
        let first = unsighted::first(&*self.store, recorded.sightings.len() + 2 * MAX_BLOCK_SIGHTINGS);
        let is_open = |it: &Sighting| it.height <= books.height() && !recorded.sightings.contains_key(it);
        let needed = first.into_iter().filter(is_open).filter(|sighting| {
            // A node that is behind cannot tell under which rules a set was elected.
            let is_needed = if is_released(chain, sighting.epoch) {
                self.is_needed(books, sighting)
            } else {
                Some(false)
            };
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

    /// Takes on what a true sighting of `outpoint` shows. A theft may be judged before its payment.
    pub(crate) fn learn(&mut self, books: &Books, outpoint: OutPoint, fact: &Fact) {
        match *fact {
            Fact::Paid(payment) => self.track(books, payment),
            Fact::Spent(spending) => self.learn_spend(books, outpoint, spending),
        }
    }
}
