//! Answers to "where is my deposit?".

use std::collections::BTreeSet;

use bitcoin::{OutPoint, Transaction, Txid};
use books::basalt::BasaltTx;
use books::coins::Address;
use books::follower::Follower;
use chain::{Chain, Watch};
use deposits::log::DepositLog;
use deposits::released::undone::UndoneDeposits;
use deposits::status::deposits::{self as status, DepositPage, DepositStatus, Reader, forwards};
use deposits::status::deposits_list::Payee;
use deposits::status::feed::{FeedPart, FeedPlace};
use deposits::tracker::Tracker;
use deposits::watchlist::Watched;
use policy::view::vaults::Vaults;
use primitives::{BasaltHeight, Epoch, Key};
use vault::Vault;

use super::Custody;

/// What this node knows of deposits and their addresses.
#[derive(Clone, Copy)]
pub struct Deposits<'a> {
    follower: &'a Follower,
    vaults: &'a Vaults,
    tracker: &'a Tracker,
    log: &'a DepositLog,
    store: &'a dyn store::Store,
}

impl Custody {
    /// What this node knows of deposits and their addresses.
    pub fn deposits(&self) -> Deposits<'_> {
        Deposits {
            follower: &self.follower,
            vaults: &self.vaults,
            tracker: &self.tracker,
            log: &self.log,
            store: &*self.store,
        }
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

    /// Whether a memo for one account credits whatever is paid from now on, short of a deep reorg.
    pub fn takes_any_amount(self) -> bool {
        let rules_after = |buried: BasaltHeight| books::stored::deposit_rules_at(self.store, buried.plus(1));
        chain::Peg::buried(self.follower).is_some_and(|it| rules_after(it).credits_whole_memo())
    }

    /// What one mined output has paid `account`.
    pub fn of_output(self, chain: &Chain, outpoint: OutPoint, account: Key) -> Option<DepositStatus> {
        self.reader(chain)?.of_output(outpoint, account)
    }

    /// The deposits that a transaction in the mempool would make: to the addresses that this node watches, and to the vault.
    pub fn unconfirmed(self, chain: &Chain, tx: &BasaltTx) -> Vec<DepositStatus> {
        let Some(books) = self.follower.books() else { return Vec::new() };
        let watched = self.tracker.watchlist.payments(tx);
        status::unconfirmed(books, tx, watched.map(|it| (it, forwards(chain, books, it.epoch))))
    }

    /// A page of an account's deposits, newest first.
    pub fn of_account(self, chain: &Chain, account: Key, from: Option<u64>, limit: usize) -> DepositPage {
        self.reader(chain).map(|reader| reader.list(Payee::Account(account), from, limit)).unwrap_or_default()
    }

    /// See [`Reader::changed`].
    pub fn changed(
        self,
        chain: &Chain,
        account: Key,
        since: BasaltHeight,
        from: Option<u64>,
        limit: usize,
    ) -> DepositPage {
        self.reader(chain).map(|reader| reader.changed(account, since, from, limit)).unwrap_or_default()
    }

    /// Up to `limit` of an account's saved deposits. They are the same at every node that [may list them](Reader::check_account).
    pub fn feed(self, chain: &Chain, account: Key, from: FeedPlace, limit: usize) -> FeedPart {
        let unread = FeedPart { items: Vec::new(), next: from, has_more: true, is_waiting: true };
        self.reader(chain).map_or(unread, |reader| reader.feed(account, from, limit))
    }

    /// Up to `limit` of its mined deposits that may yet enter the feed, and the output at which the others start.
    pub fn pending(
        self,
        chain: &Chain,
        account: Key,
        from: Option<OutPoint>,
        limit: usize,
    ) -> (Vec<DepositStatus>, Option<OutPoint>) {
        self.reader(chain).map(|reader| reader.pending(account, from, limit)).unwrap_or_default()
    }

    /// Whether it has judged every sealed sighting that names `account`. Until then it may lack a payment that others call binding.
    pub fn has_judged_account(self, chain: &Chain, account: Key) -> bool {
        self.log.has_judged(account.0, chain, self.tracker)
    }

    /// The same for the outputs of a transaction.
    pub fn has_judged_transaction(self, chain: &Chain, txid: Txid) -> bool {
        self.log.has_judged(*txid.as_ref(), chain, self.tracker)
    }

    /// Whether it has judged all sealed sightings, derived all sealed watches, and looked for their payments in the last week's blocks.
    pub fn has_read_log(self, chain: &Chain) -> bool {
        self.log.is_done(chain, self.tracker)
    }

    /// Whether this node knows the deposits that stay saved although a deep reorg has removed them.
    pub fn undone(self) -> UndoneDeposits {
        self.tracker.undone.state(&self.tracker.records)
    }

    /// The transactions of undone credits, and of their payments, that this node has yet to find.
    pub fn wanted_transactions(self) -> BTreeSet<Txid> {
        self.tracker.undone.wanted()
    }

    /// See [`Tracker::has_read_reclaims`].
    pub fn has_read_reclaims(self) -> bool {
        self.follower.books().is_none_or(|books| self.tracker.has_read_reclaims(books))
    }

    /// See [`Tracker::lacks_one_of`].
    pub fn lacks_one_of(self, account: Key) -> bool {
        self.tracker.lacks_one_of(account)
    }

    /// The transaction of an undone credit or of one of its payments, without its witnesses.
    pub fn undone_transaction(self, txid: Txid) -> Option<Transaction> {
        self.tracker.undone.transaction(txid)
    }

    /// What gives the answers above, and says when they may be shown. There is none while a deep reorg has the books read anew.
    pub fn reader(self, chain: &'a Chain) -> Option<Reader<'a>> {
        let Self { tracker, log, follower, .. } = self;
        Some(Reader { tracker, log, follower, books: follower.books()?, chain })
    }
}
