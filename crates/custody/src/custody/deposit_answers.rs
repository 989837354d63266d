//! Answers to "where is my deposit?".

use std::collections::BTreeSet;

use bitcoin::{Transaction, Txid};
use books::basalt::BasaltTx;
use books::coins::Address;
use books::follower::Follower;
use chain::{Chain, Watch};
use deposits::log::DepositLog;
use deposits::status::deposits::{self as status, DepositStatus, Reader, forwards};
use deposits::tracker::Tracker;
use deposits::watchlist::Watched;
use policy::view::vaults::Vaults;
use primitives::Epoch;
use vault::Vault;

use super::Custody;

/// What this node knows of deposits and their addresses.
#[derive(Clone, Copy)]
pub struct Deposits<'a> {
    pub(crate) follower: &'a Follower,
    vaults: &'a Vaults,
    pub(crate) tracker: &'a Tracker,
    pub(crate) log: &'a DepositLog,
}

impl Custody {
    /// What this node knows of deposits and their addresses.
    pub fn deposits(&self) -> Deposits<'_> {
        Deposits { follower: &self.follower, vaults: &self.vaults, tracker: &self.tracker, log: &self.log }
    }
}

impl<'a> Deposits<'a> {
    /// The vaults of the offices whose deposit addresses are forwarded, oldest first, as far as this node has derived them.
    pub fn forwarding(self, chain: &Chain) -> impl Iterator<Item = &'a Vault> {
        let offices = self.vaults.iter().filter(|vault| chain.office_of(vault.epoch()).is_some());
        offices.filter_map(move |vault| self.forwarding_set(vault.epoch()))
    }

    /// The vault of `epoch` if its deposit addresses are forwarded. Its winners may never have taken office, so give out no address of it.
    pub fn forwarding_set(self, epoch: Epoch) -> Option<&'a Vault> {
        let books = self.follower.books()?;
        self.vaults.of(epoch).filter(|&vault| books.forwards(vault.into()))
    }

    /// The vaults whose deposit addresses are forwarded, or will be once the baton reaches or passes them, oldest first.
    ///
    /// A reorg of one block can undo the handover to a set whose addresses have been given out.
    pub fn payable(self, chain: &Chain) -> impl Iterator<Item = &'a Vault> {
        let books = self.follower.books();
        self.vaults.iter().filter(move |it| books.is_some_and(|books| forwards(chain, books, it.epoch())))
    }

    /// What a deposit address was derived from, if this node watches it.
    pub fn watched(self, address: Address) -> Option<Watched> {
        self.tracker.watchlist.get(address)
    }

    /// Whether sealed watches name all the addresses of `watch`, and this node has derived them. They then outlast every disk.
    pub fn is_covered(self, watch: &Watch) -> bool {
        self.tracker.watchlist.sealed.covers(watch)
    }

    /// The same for a client. `None` while a sealed watch that this node has yet to derive may name some, since another node may have said yes.
    pub fn known_coverage(self, chain: &Chain, watch: &Watch) -> Option<bool> {
        if self.is_covered(watch) {
            return Some(true);
        }
        let is_sure = self.log.has_taken_in(chain) && !self.log.may_await(watch, self.tracker);
        is_sure.then_some(false)
    }

    /// Whether it has derived the addresses of every sealed watch. Until then it may not know one that another node has called copied.
    pub fn has_read_watches(self, chain: &Chain) -> bool {
        self.log.has_indexed(chain, self.tracker)
    }

    /// Whether this node has started from a snapshot that may have left out the watches of retired sets.
    pub fn may_lack_retired_watches(self) -> bool {
        self.log.has_joined_or_pruned() && self.follower.books().is_none_or(|it| it.oldest_guarded() > 0)
    }

    /// How many of this node's watches and sightings no sealed block holds yet. They may be lost with its disk.
    pub fn unsealed(self) -> usize {
        self.tracker.unsealed() as usize
    }

    /// A page of the addresses that this node has given out and still offers as free watches, and where the next page starts.
    pub fn given_out(self, from: (Epoch, u64), limit: usize) -> (Vec<Watch>, Option<(Epoch, u64)>) {
        self.tracker.watchlist.given_out(from, limit)
    }

    /// Whether it watches addresses that no sealed block names yet.
    pub fn has_own_addresses(self) -> bool {
        self.tracker.watchlist.own() > 0
    }

    /// The deposits that a mined transaction makes, as far as this node has recorded them.
    pub fn of_transaction(self, chain: &Chain, txid: Txid) -> Vec<DepositStatus> {
        let mut all = self.reader(chain).map(|reader| reader.of_transaction(txid)).unwrap_or_default();
        // A saved deposit stays its account's, even if it is mined again under rules that read no memo for it.
        let owned = BTreeSet::from_iter(all.iter().filter(|it| it.account.is_some()).map(|it| it.outpoint));
        all.retain(|it| it.account.is_some() || !owned.contains(&it.outpoint));
        all
    }

    /// The deposits that a transaction in the mempool would make: to the addresses that this node watches, and to the vault.
    pub fn unconfirmed(self, chain: &Chain, tx: &BasaltTx) -> Vec<DepositStatus> {
        let Some(books) = self.follower.books() else { return Vec::new() };
        let watched = self.tracker.watchlist.payments(tx);
        status::unconfirmed(books, tx, watched.map(|it| (it, forwards(chain, books, it.epoch))))
    }

    /// Whether it has judged all sealed sightings, derived all sealed watches, and looked for their payments in the last week's blocks.
    pub fn has_read_log(self, chain: &Chain) -> bool {
        self.log.is_done(chain, self.tracker)
    }

    /// The transactions of undone credits, and of their payments, that this node has yet to find.
    pub fn wanted_transactions(self) -> BTreeSet<Txid> {
        self.tracker.undone.wanted()
    }

    /// The transaction of an undone credit or of one of its payments, without its witnesses.
    pub fn undone_transaction(self, txid: Txid) -> Option<Transaction> {
        self.tracker.undone.transaction(txid)
    }

    /// What gives the answers above, and says when they may be shown. There is none while a deep reorg has the books read anew,
    /// or while the payments of a large block are being recorded.
    pub fn reader(self, chain: &'a Chain) -> Option<Reader<'a>> {
        let Self { tracker, log, follower, .. } = self;
        let books = follower.books().filter(|_| !tracker.is_reading())?;
        Some(Reader { tracker, log, follower, books, chain })
    }
}
