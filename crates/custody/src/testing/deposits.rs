//! Short ways for tests to ask about deposits. The API asks a [`Reader`] instead, which also says when an answer may be shown.

use bitcoin::{OutPoint, Txid};
use chain::Chain;
use deposits::released::undone::UndoneDeposits;
use deposits::status::deposits::{DepositPage, DepositStatus};
use deposits::status::deposits_list::Payee;
use deposits::status::feed::{FeedPart, FeedPlace};
#[cfg(doc)]
use deposits::{status::deposits::Reader, tracker::Tracker};
use primitives::{BasaltHeight, Key};

use crate::Deposits;

impl Deposits<'_> {
    /// Whether a memo for one account credits whatever is paid from now on, short of a deep reorg.
    pub fn takes_any_amount(self) -> bool {
        let rules_after =
            |buried: BasaltHeight| books::stored::deposit_rules_at(&*self.tracker.store, buried.plus(1));
        chain::Peg::buried(self.follower).is_some_and(|it| rules_after(it).credits_whole_memo())
    }

    /// A page of an account's deposits, newest first.
    pub fn of_account(self, chain: &Chain, account: Key, from: Option<u64>, limit: usize) -> DepositPage {
        self.reader(chain).map(|reader| reader.list(Payee::Account(account), from, limit)).unwrap_or_default()
    }

    /// Up to `limit` of an account's saved deposits. They are the same at every node that [may list them](Reader::check_feed).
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

    /// See [`Tracker::has_read_reclaims`].
    pub fn has_read_reclaims(self) -> bool {
        self.follower.books().is_none_or(|books| self.tracker.has_read_reclaims(books))
    }

    /// Whether this node knows the deposits that stay saved although a deep reorg has removed them.
    pub fn undone(self) -> UndoneDeposits {
        self.tracker.undone.state(&self.tracker.records)
    }

    /// See [`Tracker::lacks_one_of`].
    pub fn lacks_one_of(self, account: Key) -> bool {
        self.tracker.lacks_one_of(account)
    }

    /// What one mined output has paid `account`.
    pub fn of_output(self, chain: &Chain, outpoint: OutPoint, account: Key) -> Option<DepositStatus> {
        self.reader(chain)?.of_output(outpoint, account)
    }
}
