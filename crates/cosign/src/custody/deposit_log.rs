//! This node's part in getting watches and sightings into blocks, and in reading them back. It takes none of them on trust.

use bitcoin::Txid;
use chain::{Chain, Extension, Peg, Watch};
use ledger::priority::Priority;
use ledger::sender::Sender;
use primitives::Key;

use super::Custody;
use crate::protocol::context::{Action, Context};
use crate::protocol::job::{Job, Task};

impl Custody {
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
        self.log.judge.hearsay.forget(from);
    }

    /// Whether sealed watches name all the addresses of `watch`, and this node has derived them. They then outlast every disk.
    pub fn is_covered(&self, watch: &Watch) -> bool {
        self.tracker.watchlist.sealed.covers(watch)
    }

    /// How many of this node's watches and sightings no sealed block holds yet. They may be lost with its disk.
    pub fn unsealed(&self) -> usize {
        self.tracker.unsealed() as usize
    }

    /// Whether it has judged every sealed sighting that names `account`. Until then it may lack a payment that others call binding.
    pub fn has_judged_account(&self, chain: &Chain, account: Key) -> bool {
        self.log.has_judged(account.0, chain, &self.tracker)
    }

    /// The same for the outputs of a transaction.
    pub fn has_judged_transaction(&self, chain: &Chain, txid: Txid) -> bool {
        self.log.has_judged(*txid.as_ref(), chain, &self.tracker)
    }

    /// Whether it has judged all sealed sightings, derived all sealed watches, and looked for their payments in the last week's blocks.
    pub fn has_read_deposit_log(&self, chain: &Chain) -> bool {
        self.log.is_done(chain, &self.tracker)
    }

    /// Does a bounded part of that work.
    pub(super) fn read_deposit_log(&mut self, cx: &mut Context) {
        let Self { log, tracker, vaults, follower, .. } = self;
        log.feed.follow(cx.chain, &tracker.records);
        let Some(books) = follower.books() else { return };
        log.follow(cx.chain, books, tracker);
        vaults.iter().for_each(|vault| log.judge.sets.add(vault));
        if follower.current(cx.now).is_none() {
            return;
        }
        let pages = tracker.watchlist.sealed.next_derivation(cx.chain, &mut log.judge.sets);
        cx.actions.extend(log.judge.step(books, tracker, cx.now).map(Action::Basalt));
        let mut set = None;
        if log.judge.sets.is_wanting() {
            // The vaults in use are derived anyway, and the wanted one may be among them.
            if vaults.has_all(cx.chain, books) {
                set = log.judge.sets.next_derivation(|epoch| cx.chain.sealed_set(epoch).cloned());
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
