//! When a node must not answer, because it could leave out something that another has called final.
//!
//! Its own view is never a reason. So unless a [released](crate::released) deposit may be concerned, it needs only the sealed blocks.

use bitcoin::Txid;
use primitives::{Height, Key};

use super::deposits::{DepositStatus, Reader};

/// What it lacks, in words for a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Doubt {
    pub message: &'static str,
    /// What to do, if waiting may not help.
    pub what_to_do: Option<&'static str>,
}

impl Doubt {
    pub(crate) const fn passing(message: &'static str) -> Self {
        Self { message, what_to_do: None }
    }
}

const NEW_BLOCKS: Doubt = Doubt::passing("this node has yet to read the credits of its newest sealed blocks");
/// Only a node that has started from a snapshot has this one.
pub const OLD_BLOCKS: Doubt = Doubt {
    message: "this node has started from a snapshot, and has yet to read the credits of the blocks before it",
    what_to_do: Some("Try again later, or ask a node that has all blocks."),
};

impl Reader<'_> {
    /// Whether it may list the deposits of `account`.
    pub fn check_account(&self, account: Key) -> Result<(), Doubt> {
        if self.log.credits.unread(self.chain).is_some() {
            return Err(OLD_BLOCKS);
        }
        self.check_released_account(account)
    }

    /// Whether it may give the feed of `account` from the block `from` on.
    pub fn check_feed(&self, account: Key, from: Height) -> Result<(), Doubt> {
        if self.log.credits.unread(self.chain).is_some_and(|unread| from <= unread) {
            return Err(OLD_BLOCKS);
        }
        self.check_released_feed(account, from)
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
            let buried = self
                .chain
                .header_at(unread)
                .or_else(|| self.chain.header_at(unread.next()))
                .map(|it| it.basalt_height);
            let mined = self.tracker.records.payments_of(txid).map(|it| it.mined.height).min();
            let unconfirmed = deposits.iter().find(|it| it.is_unconfirmed()).map(|it| it.changed_at);
            if mined.or(unconfirmed).zip(buried).is_none_or(|(mined, buried)| mined <= buried) {
                return Err(OLD_BLOCKS);
            }
        }
        self.check_entries(deposits)?;
        self.check_released_transaction(txid, deposits)
    }
}
