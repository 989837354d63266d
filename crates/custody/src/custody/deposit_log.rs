//! How deposits become known: from clients, from peers, and from the watches and sightings in blocks. None is taken on trust.

use bitcoin::{BlockHash, Transaction, Txid};
use books::coins::Address;
use chain::{Chain, Extension, Peg};
use cosign::protocol::context::{Action, Context};
use cosign::protocol::job::{Job, Task};
use deposits::records::Payment;
use deposits::status::deposits::forwards;
use policy::priority::Priority;
use policy::view::announcement::Announcement;
use primitives::{Key, Millis, Sender, Timer};
use vault::{AddressTerms, Vault};

use super::Custody;
use crate::timeouts;

impl Custody {
    /// Looks for payments to a deposit address of `vault` from the next Basalt block on. Returns false if this node watches too many.
    pub fn watch(&mut self, chain: &Chain, vault: &Vault, terms: AddressTerms) -> bool {
        let Some(books) = self.follower.books() else { return false };
        let address = Address(vault.deposit_addresses().output_key(terms));
        self.tracker.watchlist.add(address, vault.epoch(), terms, |epoch| forwards(chain, books, epoch))
    }

    /// Takes on a payment that was mined before its address was [watched](Self::watch). The caller has seen it unspent with this many
    /// `confirmations` while Basalt's tip was `tip`. Returns false if that is not this node's tip, and the caller should look again.
    pub fn track(
        &mut self,
        chain: &Chain,
        announcement: Announcement,
        confirmations: u32,
        tip: BlockHash,
    ) -> bool {
        let Some(books) = self.follower.books().filter(|books| books.block() == tip) else { return false };
        let Some(mined) = self.tracker.records.source_at_depth(books, confirmations) else { return false };
        let payment = Payment { announcement, mined, spent: None };
        self.tracker.track(books, payment);
        self.tracker.offer_sightings(chain);
        self.pool.add_own([announcement]);
        true
    }

    /// Takes a transaction from a peer, if it is [wanted](super::Deposits::wanted_transactions).
    pub fn add_undone_transaction(&mut self, tx: &Transaction) {
        self.tracker.undone.handle_transaction(tx, &self.tracker.records);
    }

    /// Notes that no peer has a wanted transaction. Returns whether the devices should be asked for its payments instead.
    pub fn do_without_transaction(&mut self, chain: &Chain, txid: Txid) -> bool {
        self.log.vouching.ask(txid, chain, &self.tracker.records)
    }

    /// The payments that this node knows `txid` to have made, on any branch.
    pub fn vouch_for(&self, txid: Txid) -> Vec<Announcement> {
        self.tracker.records.payments_of(txid).map(|it| it.announcement).collect()
    }

    /// Takes what a `device` [vouches for](Self::vouch_for).
    pub fn hear_vouching(&mut self, chain: &Chain, device: Key, payments: Vec<Announcement>) {
        let Some(books) = self.follower.books() else { return };
        for payment in payments.into_iter().filter_map(|it| self.log.vouching.hear(device, it, chain)) {
            if self.tracker.records.payment(payment.announcement.deposit.outpoint).is_none() {
                self.tracker.track(books, payment);
            }
        }
    }

    /// The free watches and the true sightings that this node would have the next block record.
    pub fn offer(&mut self, chain: &Chain) -> Extension {
        let basalt = self.follower.books().zip(self.follower.buried());
        basalt
            .map(|(books, buried)| self.log.offer(chain, books, buried, &mut self.tracker))
            .unwrap_or_default()
    }

    /// Takes a peer's [offer](Self::offer) in place of its last. This node makes it its own, as far as Basalt bears it out.
    ///
    /// The peer `is_known` if it is a device, or the operator has listed it.
    pub fn hear_offer(&mut self, chain: &Chain, from: Sender, is_known: bool, offer: Extension) {
        if let Some(buried) = self.follower.buried() {
            self.log.hear(from, is_known, offer, chain, buried);
        }
    }

    /// Drops the offer of a peer that has gone.
    pub fn forget_offer(&mut self, from: Sender) {
        self.log.forget(from);
    }

    /// Whether a large block, or a long queue of payments, has left work for the next tick.
    pub(super) fn has_more_to_read(&self, now: Millis) -> bool {
        (self.tracker.is_reading() && self.follower.books().is_some())
            || (self.tracker.is_review_due() && self.follower.current(now).is_some())
    }

    /// Does the next part of that. The log waits until all the block's payments are recorded.
    pub(super) fn read_on(&mut self, cx: &Context) {
        self.follower.books().into_iter().for_each(|books| self.tracker.read_on(books));
        if let Some(books) = self.follower.current(cx.now) {
            self.tracker.reached_tip(books, |epoch| forwards(cx.chain, books, epoch));
        }
        self.reading = Timer::started(cx.now, timeouts::BUSY_TICK);
    }

    /// Does a bounded part of [reading the log](super::Deposits::has_read_log).
    pub(super) fn read_deposit_log(&mut self, cx: &mut Context) {
        let Self { log, tracker, vaults, follower, .. } = self;
        log.follow_credits(cx.chain, tracker);
        let Some(books) = follower.books() else { return };
        log.follow(cx.chain, books, tracker);
        tracker.offer_undone_payments();
        tracker.spenders.end_doubts(cx.chain, books, &tracker.records);
        vaults.iter().for_each(|vault| tracker.sets.add(vault));
        if follower.current(cx.now).is_none() {
            return;
        }
        tracker.look_up_late_payments(books, &mut self.pool);
        let pages = tracker.watchlist.sealed.next_derivation(cx.chain, &mut tracker.sets);
        cx.actions.extend(log.rereads.step(cx.chain, books, tracker, cx.now).map(Action::Basalt));
        let mut set = None;
        if tracker.sets.is_wanting() {
            // The vaults in use are derived anyway, and the wanted one may be among them.
            if vaults.has_all(cx.chain, books) {
                set = tracker.sets.next_derivation(|epoch| cx.chain.sealed_set(epoch).cloned());
            } else {
                vaults.hurry();
            }
        }
        let tasks = pages.map(Task::DerivePages).into_iter().chain(set.map(Task::DeriveSighted));
        cx.actions.extend(tasks.map(|task| Action::Work(Job { priority: Priority::Address, task })));
        if std::mem::take(&mut tracker.has_news) {
            self.announcing.get_or_insert_default();
        }
    }
}
