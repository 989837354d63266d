//! What nodes tell each other of the payments that Basalt's best chain does not explain. A node takes none of it on trust.

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Transaction, Txid};
use chain::{Chain, Credit};
use ledger::books::ledger::Books;
use primitives::{BasaltHeight, Epoch, Key};

use super::Custody;
use crate::deposits::hearsay::Hearsay;
use crate::deposits::records::{Payment, Records, Source};
use crate::deposits::sightings::{Sighting, Tree};
use crate::deposits::tracker::Tracker;
use crate::status::deposits::forwards;

impl Custody {
    /// The payments that lie at their addresses or were stolen from them, among the next `limit` places of this node's list from
    /// `from` on. They come with the place after those, and whether that is the end. Call it only while the node follows Basalt.
    pub fn sightings(&self, from: u64, limit: usize) -> (Vec<Sighting>, u64, bool) {
        self.follower.books().map_or((Vec::new(), from, false), |it| self.tracker.sightings(it, from, limit))
    }

    /// The place of `outpoint` in that list, if it is such a payment.
    pub fn sighting_place(&self, outpoint: OutPoint) -> Option<u64> {
        self.tracker.sighting_place(self.follower.books()?, outpoint)
    }

    /// How long that list is.
    pub fn sightings_len(&self) -> u64 {
        self.tracker.sightings.len()
    }

    /// The place after its last. It moves whenever a payment is added or changes.
    pub fn sightings_end(&self) -> u64 {
        self.tracker.sightings.end()
    }

    /// The height at which this node has the payment `outpoint` on its best chain, or else the forward or reclaim that names its account.
    pub fn paid_at(&self, outpoint: OutPoint) -> Option<BasaltHeight> {
        let (books, Tracker { records, spenders, .. }) = (self.follower.books()?, &self.tracker);
        let height = |source: Source| records.is_on_best_chain(books, source).then_some(source.height);
        let paid = records.payment(outpoint).and_then(|it| height(it.mined));
        paid.or_else(|| records.arrivals_of(outpoint).iter().find_map(|it| height(it.mined)))
            .or_else(|| height(spenders.reclaim(outpoint)?.spent.mined))
    }

    /// Whether this node has a payment on its best chain. It then sees for itself what becomes of it.
    pub fn has_seen(&self, sighting: &Sighting) -> bool {
        let records = &self.tracker.records;
        let known = records.payment(sighting.announcement.deposit.outpoint).zip(self.follower.books());
        known.is_some_and(|(payment, books)| records.is_on_best_chain(books, payment.mined))
    }

    /// Looks for a peer's sightings on Basalt, and takes on those that are true. It does nothing while it [is busy](Self::is_checking).
    pub fn check(&mut self, chain: &Chain, sightings: &[Sighting]) {
        let is_news =
            |it: &Sighting| !self.has_seen(it) && self.is_tree_of(chain, it.announcement.epoch, it.tree);
        if !self.is_checking() {
            self.hearsay = Hearsay::of(sightings.iter().copied().filter(is_news));
        }
    }

    /// Whether the last [`check`](Self::check) still waits for Basalt.
    pub fn is_checking(&self) -> bool {
        !self.hearsay.is_done()
    }

    /// Whether it waits because Basalt has failed a call. The peers' other payments wait behind it.
    pub fn is_check_held_up(&self) -> bool {
        self.hearsay.is_held_up()
    }

    /// A payment to another network's address, or to another set's, would be a deposit that nobody can forward.
    fn is_tree_of(&self, chain: &Chain, epoch: Epoch, tree: Tree) -> bool {
        if let Some(vault) = self.vaults.of(epoch) {
            return tree == vault.into();
        }
        let named = chain.elected_before(epoch).zip(tree.address()).zip(self.follower.books());
        named.is_some_and(|((place, address), books)| books.has_at(place, address))
    }

    /// Takes on the payments that an answer of Basalt's `bears_out`.
    pub(super) fn take_on(
        &mut self,
        chain: &Chain,
        bears_out: impl FnOnce(&mut Hearsay, &Records, &Books) -> Vec<(Sighting, Payment)>,
    ) {
        let Some(books) = self.follower.books() else { return self.hearsay = Hearsay::default() };
        for (sighting, payment) in bears_out(&mut self.hearsay, &self.tracker.records, books) {
            self.tracker.sightings.add_tree(payment.announcement.epoch, sighting.tree);
            self.tracker.track(books, payment, |epoch| forwards(chain, books, epoch));
            self.announcing.get_or_insert_default();
        }
    }

    /// The transactions of undone credits that this node has yet to find.
    pub fn wanted_transactions(&self) -> BTreeSet<Txid> {
        self.tracker.undone.wanted().map(|credit| credit.deposit.txid).collect()
    }

    /// Whether `account` has a saved deposit that this node cannot find. It could then be any of its payments, whatever Basalt shows now.
    pub fn lacks_a_deposit_of(&self, account: Key) -> bool {
        let is_lacking = |it: &Credit| it.account == account && !self.tracker.records.has_read(it);
        self.tracker.undone.wanted().any(is_lacking)
    }

    /// The transaction of an undone credit, without its witnesses.
    pub fn undone_transaction(&self, txid: Txid) -> Option<Transaction> {
        self.tracker.undone.transaction(txid)
    }

    /// Takes a transaction from a peer, if it is [wanted](Self::wanted_transactions).
    pub fn add_undone_transaction(&mut self, tx: &Transaction) {
        self.tracker.undone.handle_transaction(tx, &self.tracker.records);
    }
}
