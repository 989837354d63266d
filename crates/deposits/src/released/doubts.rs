//! What a node must have read of Basalt before it answers about released deposits.

use std::collections::BTreeSet;

use bitcoin::Txid;
use books::ledger::Books;
use chain::{BURIED_DEPTH, Chain, Sighting};
use primitives::{Height, Key};

use super::sightings::{self, Subject};
use super::undone::UndoneDeposits;
use super::{has_sets, is_released};
use crate::log::DepositLog;
use crate::status::deposits::{DepositState, DepositStatus, Reader};
use crate::status::doubt::Doubt;
use crate::tracker::Tracker;

/// A node that has more sealed blocks than this to take in does not search them for an answer's subject.
const MAX_SEARCHED: usize = 8;

const CREDITS: Doubt = Doubt::passing(
    "this node has not seen all of Larkspur's credits on Basalt, or a rewind of them awaits its seal",
);
const READING: Doubt = Doubt::passing("this node is still reading reclaimed or undone deposits from Basalt");
const SIGHTINGS: Doubt =
    Doubt::passing("this node has yet to check some sealed sightings of payments against Basalt");
const UPGRADED: Doubt =
    Doubt::passing("since its upgrade this node is reading Basalt again, to learn what became of a deposit");
const SPENT: Doubt = Doubt::passing(
    "a payment has left its deposit address, and this node is looking for the transaction that spent it",
);
const UNDONE: Doubt = Doubt {
    message: "this node cannot tell, because a deep reorg has removed saved deposits, and neither its Basalt server nor a peer has sent their transactions",
    what_to_do: Some(
        "Try again, or ask a node that has kept its disk since that reorg, or whose Basalt server has. Balances are right at every node.",
    ),
    is_for_good: false,
};
const SNAPSHOT: Doubt = Doubt {
    message: "this node has started from a snapshot or has pruned, so it cannot tell what signer sets from before version 3 of the rules were paid",
    what_to_do: Some("Ask a node that has read both chains from genesis, and keeps all blocks."),
    is_for_good: true,
};

impl Reader<'_> {
    pub(crate) fn check_released_account(&self, account: Key) -> Result<(), Doubt> {
        let is_concerned = !self.chain.rules_at(self.chain.sealed().height).names_payments()
            || self.log.credits.released_until(self.chain, Some(account))
                > self.chain.pruned_height().unwrap_or_default();
        if is_concerned { self.check_all_released_of(account) } else { Ok(()) }
    }

    pub(crate) fn check_released_feed(&self, account: Key, from: Height) -> Result<(), Doubt> {
        let is_concerned = !self.chain.rules_at(self.chain.sealed().height).names_payments()
            || self.log.credits.may_feed_released(self.chain, account, from);
        if is_concerned { self.check_all_released_of(account) } else { Ok(()) }
    }

    fn check_all_released_of(&self, account: Key) -> Result<(), Doubt> {
        self.check_basalt()?;
        if !self.log.has_judged(account.0, self.chain, self.tracker) {
            return Err(SIGHTINGS);
        }
        if self.tracker.lacks_one_of(account) { Err(UNDONE) } else { Ok(()) }
    }

    pub(crate) fn check_released_entries(&self, deposits: &[DepositStatus]) -> Result<(), Doubt> {
        if deposits.iter().any(|it| it.is_released) {
            self.check_credits()?;
        }
        match deposits.iter().find(|it| it.is_unsure).map(|it| &it.state) {
            None => Ok(()),
            Some(DepositState::Arrived { .. }) => Err(UPGRADED),
            Some(DepositState::AwaitingForward { .. } | DepositState::NotForwarded { .. }) => Err(SPENT),
            Some(_) => Err(UNDONE),
        }
    }

    pub(crate) fn check_released_transaction(
        &self,
        txid: Txid,
        deposits: &[DepositStatus],
    ) -> Result<(), Doubt> {
        if !has_sets(self.chain) {
            return Ok(());
        }
        // In the mempool, it may be a saved one that a deep reorg has put back.
        let may_be_released = |it: &&DepositStatus| {
            it.is_released
                || (it.is_unconfirmed() && it.announcement.is_none_or(|it| is_released(self.chain, it.epoch)))
        };
        let released = Vec::from_iter(deposits.iter().filter(may_be_released));
        if deposits.is_empty() || !released.is_empty() {
            self.check_basalt()?;
        }
        if deposits.is_empty() && self.tracker.undone.state(&self.tracker.records) != UndoneDeposits::Known {
            return Err(UNDONE);
        }
        // Basalt shows some of its deposits to every node, but only their sightings show the rest.
        if !self.log.has_judged(*txid.as_ref(), self.chain, self.tracker) {
            return Err(SIGHTINGS);
        }
        let unsure = released.iter().filter(|it| !matches!(it.state, DepositState::Kept { .. }));
        let accounts = BTreeSet::from_iter(unsure.filter_map(|it| it.account));
        if accounts.into_iter().any(|it| self.tracker.lacks_one_of(it)) { Err(UNDONE) } else { Ok(()) }
    }

    /// A credit's number shows that it is recorded only while both chains have the same log of credits.
    fn check_credits(&self) -> Result<(), Doubt> {
        let agrees = self.follower.backs(self.chain) && self.follower.holds(self.chain.last_sealed_credit());
        if agrees { Ok(()) } else { Err(CREDITS) }
    }

    fn check_basalt(&self) -> Result<(), Doubt> {
        let (records, first) = (&self.tracker.records, self.chain.genesis().basalt.height.plus(1));
        let lacks_basalt = first <= self.books.height() && records.source_at(self.books, first).is_none();
        // A deep reorg can have the books read all of Basalt, but nothing has the log read the old sightings.
        if lacks_basalt || self.log.rereads.before_snapshot.has_begun() {
            return Err(SNAPSHOT);
        }
        self.check_credits()?;
        if !self.tracker.has_read_reclaims(self.books)
            || self.tracker.undone.state(records) == UndoneDeposits::Reading
        {
            return Err(READING);
        }
        Ok(())
    }
}

impl Tracker {
    /// Whether it has found every reclaim that is buried. Until then it would deny some that it has called final.
    pub fn has_read_reclaims(&self, books: &Books) -> bool {
        self.spenders.oldest_unread().is_none_or(|height| books.confirmations(height) < BURIED_DEPTH)
    }

    /// Whether `account` has a saved deposit that it cannot find. That could be any of its payments, whatever Basalt shows now.
    pub fn lacks_one_of(&self, account: Key) -> bool {
        self.undone.wanted_credits().any(|it| it.account == account && !self.records.has_read(it))
    }
}

impl DepositLog {
    /// Whether every sealed sighting that names `subject` has been judged.
    pub fn has_judged(&self, subject: Subject, chain: &Chain, tracker: &Tracker) -> bool {
        let unread = (self.read < chain.sealed().height).then(|| chain.address_records(self.read));
        let unread = unread.into_iter().flatten().take_while(|it| it.height <= chain.sealed().height);
        let names_it = |it: &Sighting| sightings::subjects(it).contains(&subject);
        unread.enumerate().all(|(count, block)| count < MAX_SEARCHED && !block.sightings.iter().any(names_it))
            && (self.rereads.judge.has_judged_all() || !tracker.sightings.has_unjudged(subject))
    }
}
