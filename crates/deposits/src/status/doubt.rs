//! When a node must not answer, because it could leave out something that another has called final.
//!
//! Unless a [released](crate::released) deposit may be concerned, it needs only the sealed blocks for that. Its own view is a reason only
//! while it searches the blocks before its snapshot, since an owner must find every payment that can be reclaimed.

use bitcoin::Txid;
use primitives::{BasaltHeight, Height, Key};

use super::deposits::{DepositStatus, Reader};
use crate::before_snapshot::Progress;

/// What it lacks, in words for a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Doubt {
    pub message: &'static str,
    /// What to do, if waiting may not help.
    pub what_to_do: Option<&'static str>,
    /// Whether this node will never be able to tell.
    pub is_for_good: bool,
}

impl Doubt {
    pub(crate) const fn passing(message: &'static str) -> Self {
        Self { message, what_to_do: None, is_for_good: false }
    }
}

const NEW_BLOCKS: Doubt = Doubt::passing("this node has yet to read the credits of its newest sealed blocks");
/// Only a node that has started from a snapshot has this one.
pub const OLD_BLOCKS: Doubt = Doubt {
    message: "this node has started from a snapshot, and has yet to read the credits of the blocks before it",
    what_to_do: Some("Try again later, or ask a node that has all blocks."),
    is_for_good: false,
};
/// Only a node that prunes has this one.
pub const PRUNED: Doubt = Doubt {
    message: "this node keeps only recent blocks, and older ones may have credited deposits that belong in this answer",
    what_to_do: Some(
        "Ask a node that keeps all blocks. If the account can have had no earlier deposit, start above the `pruned` heights in /v1/status.",
    ),
    is_for_good: true,
};

const SEARCHING: Doubt = Doubt {
    message: "this node has started from a snapshot, and is still searching the Basalt blocks before it for payments",
    what_to_do: Some("Try again later, or ask another node."),
    is_for_good: false,
};
/// It ends a list, and follows every deposit that the node does know.
pub(crate) const UNSEARCHED: Doubt = Doubt {
    message: "this node's Basalt server lacks old blocks, which may hold payments that were never forwarded",
    what_to_do: Some("Ask another node, or give this one a Basalt server that has those blocks."),
    is_for_good: true,
};

impl Reader<'_> {
    /// How far the [search before the snapshot](crate::before_snapshot) has come, while its finds could belong in an answer.
    pub(crate) fn search(&self) -> Option<Progress> {
        let progress = self.log.rereads.before_snapshot.progress(self.chain, self.books);
        progress.filter(|it| self.check_since(it.next).is_ok())
    }

    fn check_search(&self) -> Result<(), Doubt> {
        if self.search().is_some_and(|it| !it.is_stuck) { Err(SEARCHING) } else { Ok(()) }
    }

    /// Whether it may list the deposits of `account`, [as far back as it keeps them](Self::check_since).
    pub fn check_account(&self, account: Key) -> Result<(), Doubt> {
        if self.log.credits.unread(self.chain) > self.chain.pruned_height() {
            return Err(OLD_BLOCKS);
        }
        self.check_released_account(account)?;
        self.check_search()
    }

    /// Whether it keeps the deposits that have changed at this height.
    pub fn check_since(&self, height: BasaltHeight) -> Result<(), Doubt> {
        if Some(height) <= self.chain.pruned_basalt_height() { Err(PRUNED) } else { Ok(()) }
    }

    /// The doubt of an answer that needs the unread block at `height`.
    fn lack_of(&self, height: Height) -> Doubt {
        if Some(height) <= self.chain.pruned_height() { PRUNED } else { OLD_BLOCKS }
    }

    /// Whether it may give the feed of `account` from the block `from` on.
    pub fn check_feed(&self, account: Key, from: Height) -> Result<(), Doubt> {
        self.check_log(from)?;
        self.check_released_feed(account, from)
    }

    /// Whether it has the credits that name their payments from the block `from` on.
    pub fn check_log(&self, from: Height) -> Result<(), Doubt> {
        let lacks_it = self.log.credits.unread(self.chain).is_some_and(|unread| from <= unread);
        if lacks_it { Err(self.lack_of(from)) } else { Ok(()) }
    }

    /// Whether it may show these `deposits`. One whose credit it has not read would seem not to be saved.
    pub fn check_entries(&self, deposits: &[DepositStatus]) -> Result<(), Doubt> {
        if self.log.credits.last() < self.chain.sealed().height {
            return Err(NEW_BLOCKS);
        }
        self.check_released_entries(deposits)
    }

    /// Whether it may say that a transaction has just these `deposits`.
    pub fn check_transaction(&self, txid: Txid, deposits: &[DepositStatus]) -> Result<(), Doubt> {
        if let Some(unread) = self.log.credits.unread(self.chain) {
            // No block credits a payment that was mined above its own Basalt height.
            let buried = self.chain.basalt_height_by(unread);
            let records = &self.tracker.records;
            let direct = records.arrivals_of(txid).filter(|it| it.deposit == it.output).map(|it| it.mined);
            let mined = records.payments_of(txid).map(|it| it.mined).chain(direct).map(|it| it.height).min();
            let unconfirmed = deposits.iter().find(|it| it.is_unconfirmed()).map(|it| it.changed_at);
            if mined.or(unconfirmed).is_none_or(|mined| mined <= buried) {
                return Err(self.lack_of(unread));
            }
        }
        self.check_entries(deposits)?;
        self.check_released_transaction(txid, deposits)?;
        if deposits.is_empty() { self.check_search() } else { Ok(()) }
    }
}
