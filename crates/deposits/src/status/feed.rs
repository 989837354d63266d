//! An account's saved deposits in the order of the sealed chain. It is the log of its credits and of their rewinds, and so the same at every node.

use bitcoin::OutPoint;
use chain::BURIED_DEPTH;
use primitives::{Height, Key, Sats};

use super::deposits::{DepositState, DepositStatus, Reader};
use crate::credits::Saved;
use crate::pending;

/// Bounds the work of one page, however many of its rows give no entry. Signing waits while they are read.
pub(crate) const MOST_READS: usize = 2_000;

/// A place in the feed, which is the same at every node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FeedPlace {
    /// The sealed block.
    pub height: Height,
    /// The place among its credits, then its sightings, and then the credits that it has undone.
    pub record: u32,
    /// The place among the deposits that share one released credit.
    pub share: u32,
}

/// A saved deposit, or what a deep reorg has done to one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FeedItem {
    /// The place just after it.
    pub next: FeedPlace,
    /// The output that the depositor made.
    pub outpoint: OutPoint,
    /// Whether it says which address was paid. A released deposit that does not is listed again once the chain does.
    pub is_attributed: bool,
    /// Whether an earlier credit for it was undone. It then names no customer.
    pub is_repeated: bool,
    /// The credit that it takes back, if it stands for a rewind. Its own amounts are then zero.
    pub undone: Option<Undone>,
    /// The customer number of that address.
    pub customer: Option<u32>,
    /// What the depositor paid.
    pub paid: Option<Sats>,
    /// What the account got.
    pub amount: Sats,
    /// The part of that which repaid an advance.
    pub repaid: Sats,
    /// The block that credited it, or undid that.
    pub credited_in: Height,
    /// The output that brought it to the vault.
    pub vault_output: OutPoint,
}

/// A credit that a deep reorg has undone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Undone {
    /// The customer number of the address that was paid.
    pub customer: Option<u32>,
    /// What the account had got.
    pub amount: Sats,
}

impl From<Saved> for FeedItem {
    fn from(saved @ Saved { height, record, payment, is_repeat, amount, repaid, output, .. }: Saved) -> Self {
        let customer = payment.address.and_then(|it| it.customer);
        let undone = saved.is_undoing().then_some(Undone { customer, amount });
        // A client that overlooks the kind must still credit nobody twice.
        let is_first = !is_repeat && undone.is_none();
        Self {
            next: FeedPlace { height, record, share: 1 },
            outpoint: payment.outpoint,
            is_attributed: is_first,
            is_repeated: is_repeat,
            undone,
            customer: customer.filter(|_| is_first),
            paid: is_first.then_some(payment.paid),
            amount: if undone.is_some() { Sats::ZERO } else { amount },
            repaid,
            credited_in: height,
            vault_output: output,
        }
    }
}

/// A part of an account's feed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedPart {
    /// Oldest first.
    pub items: Vec<FeedItem>,
    /// Where the next part starts.
    pub next: FeedPlace,
    /// Whether it ends below the sealed block.
    pub has_more: bool,
    /// Whether it ends where this node cannot go on just now.
    pub is_waiting: bool,
}

impl Reader<'_> {
    pub fn feed(&self, account: Key, from: FeedPlace, limit: usize) -> FeedPart {
        let credits = &self.log.credits;
        if credits.unread(self.chain).is_some_and(|unread| from.height <= unread) {
            return FeedPart { items: Vec::new(), next: from, has_more: true, is_waiting: true };
        }
        let end = FeedPlace { height: credits.last().next(), ..FeedPlace::default() };
        let is_waiting = credits.last() < self.chain.sealed().height;
        let mut part = FeedPart { items: Vec::new(), next: from.max(end), has_more: is_waiting, is_waiting };

        if credits.may_feed_released(self.chain, account, from.height) {
            let until = credits.released_until(self.chain, Some(account));
            let released = self.released_feed(account, from, until, limit);
            if released.has_more && released.next <= part.next {
                part = released;
            } else {
                part.items = released.items;
            }
        }
        let record = from.record.saturating_add(u32::from(from.share > 0));
        let saved = credits.of_account(account, from.height, record, limit.saturating_add(1));
        let undone = credits.undone_of(account, from.height, record, limit.saturating_add(1));
        part.items.extend(saved.into_iter().chain(undone).map(FeedItem::from));
        part.items.retain(|it| it.next <= part.next);
        part.items.sort_by_key(|it| it.next);
        if part.items.len() > limit {
            part.items.truncate(limit);
            (part.next, part.has_more, part.is_waiting) =
                (part.items.last().map_or(from, |it| it.next), true, false);
        }
        part
    }

    /// Some of the account's mined deposits that may yet enter its feed, and the output at which the others start.
    pub fn pending(
        &self,
        account: Key,
        from: Option<OutPoint>,
        limit: usize,
    ) -> (Vec<DepositStatus>, Option<OutPoint>) {
        let may_enter = |it: &DepositStatus| match it.state {
            DepositState::Saved { .. } | DepositState::Kept { .. } => false,
            // After a deep reorg the books may have read a deposit again whose credit lies in a deleted block.
            DepositState::Arrived { credit: Some(ref credit), .. }
                if self.check_since(credit.basalt_height).is_err() =>
            {
                self.chain.last_sealed_credit().is_none_or(|last| last.number < credit.number)
            }
            DepositState::Reclaimed { .. } | DepositState::Stolen { .. } | DepositState::Uncredited(_) => {
                self.books.confirmations(it.changed_at) < BURIED_DEPTH
            }
            _ => true,
        };
        let records = &self.tracker.records;
        let mut rows = pending::of(&*records.store, account, from);
        let read = rows.by_ref().take(MOST_READS).filter(|&it| records.credited_in(account, it).is_none());
        let read = read.filter_map(|it| self.of_output(it, account));
        (read.filter(may_enter).take(limit).collect(), rows.next())
    }
}
