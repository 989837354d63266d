//! The deposits of an account, a customer or an address, in pages.
//!
//! If a reorg has replaced the block at which a cursor stands, deposits may have moved past the reader. The list then starts over.
//! A forward moves its payments up too. A reader whom that can have passed gets them at their old places as well.

use policy::view::announcement::Announcement;
use primitives::{BasaltHeight, Digest, Key};

use super::deposits::{DepositPage, DepositState, DepositStatus, Reader, forwards};
use super::deposits_cursor::{Cursors, MAY_MOVE, candidates};
use super::doubt::{Doubt, UNSEARCHED};
use crate::pending;
use crate::records::{List, ORDER_BITS, Payment, position};
use crate::watchlist::Watched;

/// So many of an account's deposits without a credit are looked at for each page. If it has more, one of them may well be forwarded.
const MOST_PENDING: usize = 256;

/// No deposit has this position, since Basalt's first block pays nobody.
const END: u64 = 0;

/// Whose deposits are listed.
#[derive(Clone, Copy, Debug)]
pub enum Payee {
    /// All of an account's.
    Account(Key),
    /// Those to any address of this customer of it.
    Customer(Key, u32),
    /// Those to one address.
    Address(Watched),
}

impl Payee {
    pub fn account(self) -> Key {
        match self {
            Self::Account(account) | Self::Customer(account, _) | Self::Address(Watched { account, .. }) => {
                account
            }
        }
    }

    fn list(self) -> List {
        match self {
            Self::Account(account) => List::of_account(account),
            Self::Customer(account, customer) => List::of_customer(account, Some(customer)),
            Self::Address(address) => List::of_customer(address.account, address.customer),
        }
    }

    fn has(self, paid: Option<Announcement>) -> bool {
        match self {
            Self::Account(_) => true,
            Self::Customer(_, customer) => paid.is_some_and(|it| it.deposit.customer == Some(customer)),
            Self::Address(address) => {
                paid.is_some_and(|it| (it.epoch, it.deposit.terms()) == (address.epoch, address.terms()))
            }
        }
    }
}

impl Reader<'_> {
    /// At a node that has pruned, or cannot search the blocks before its snapshot, the list never ends. Its last page leads to one that
    /// [it refuses](Self::check_page).
    pub fn list(&self, payee: Payee, from: Option<u64>, limit: usize) -> DepositPage {
        let (start, pruned) = (self.start_of(payee, from), self.chain.pruned_basalt_height());
        let may_have_moved = from.is_some_and(|it| it & MAY_MOVE != 0);
        let has_moved_from = |it: &DepositStatus, listed_at, height| {
            position(listed_at, it.outpoint) > start
                && self.tracker.payment(self.books, it.outpoint).is_some_and(|it| it.mined.height == height)
        };
        let counts = |it: &DepositStatus, height| {
            let is_here = |at| at == height || (may_have_moved && has_moved_from(it, at, height));
            payee.has(it.announcement) && self.listed_at(payee, it).is_some_and(is_here)
        };
        let rows = self.tracker.records.rows(payee.list(), start).take_while(|it| Some(it.height()) > pruned);
        let (page, next) = self.page(payee.account(), rows, limit, counts);
        let cursor = |next| {
            let may_move = may_have_moved || self.may_move_from(payee, next);
            self.cursors().at(next) | if may_move { MAY_MOVE } else { 0 }
        };
        let older = pruned.map(|height| (u64::from(height.plus(1).0) << ORDER_BITS) - 1);
        (page, next.map(cursor).or(older).or_else(|| self.search().map(|_| END)))
    }

    /// Whether a payment that is listed at the position `next` or below may yet be forwarded.
    fn may_move_from(&self, payee: Payee, next: u64) -> bool {
        let may_move = |payment @ Payment { announcement, mined, .. }: Payment| {
            position(mined.height, announcement.deposit.outpoint) <= next
                && payee.has(Some(announcement))
                && forwards(self.chain, self.books, announcement.epoch)
                && !crate::released::is_released(self.chain, announcement.epoch)
                && self.tracker.spending(self.books, &payment).is_none()
        };
        let mut uncredited = pending::of(&*self.tracker.store, payee.account(), None).enumerate();
        uncredited.any(|(count, it)| {
            count >= MOST_PENDING || self.tracker.payment(self.books, it).is_some_and(may_move)
        })
    }

    /// Whether it keeps the deposits at which that page starts.
    pub fn check_page(&self, payee: Payee, from: Option<u64>) -> Result<(), Doubt> {
        let height = u32::try_from(self.start_of(payee, from) >> ORDER_BITS);
        self.check_since(BasaltHeight(height.unwrap_or(u32::MAX)))?;
        if from == Some(END) && self.search().is_some() { Err(UNSEARCHED) } else { Ok(()) }
    }

    fn start_of(&self, payee: Payee, from: Option<u64>) -> u64 {
        from.and_then(|cursor| self.position_of(payee.list(), cursor & !MAY_MOVE)).unwrap_or(u64::MAX)
    }

    /// A page of those that were paid, announced or spent at the height `since` or later. One that is unspent or stolen may come twice.
    ///
    /// It leaves out those that a sealed credit names. A stream has them from [the log](Self::saved_since) alone.
    pub fn changed(&self, account: Key, since: BasaltHeight, from: Option<u64>, limit: usize) -> DepositPage {
        let rows = self.tracker.records.rows(List::of_account(account), from.unwrap_or(u64::MAX));
        // In any other state, every node has read the change in its block. In these, it may have been found later.
        let counts = |it: &DepositStatus, height| match it.state {
            DepositState::AwaitingForward { .. }
            | DepositState::NotForwarded { .. }
            | DepositState::Stolen { .. } => true,
            DepositState::Saved { .. } => false,
            _ => height == it.changed_at,
        };
        self.page(account, rows.take_while(|row| row.height() >= since), limit, counts)
    }

    /// One that is in the vault is listed at the height at which it got there, which is all that its credit says. So every node has it in
    /// the same place. Any other has the height of its payment, and so does a released one, whose sighting tells every node.
    fn listed_at(&self, payee: Payee, status: &DepositStatus) -> Option<BasaltHeight> {
        match (&status.state, payee) {
            (DepositState::Kept { .. }, Payee::Account(_)) => Some(status.changed_at),
            (DepositState::Kept { .. }, _) => {
                Some(self.tracker.records.payment(status.outpoint)?.mined.height)
            }
            (DepositState::Arrived { height, .. }, _) if !status.is_released => Some(*height),
            _ => status.mined_at.or(Some(status.changed_at)),
        }
    }

    /// Where a cursor leads, unless its block has left the best chain.
    fn position_of(&self, list: List, cursor: u64) -> Option<u64> {
        let Some(positions) = candidates(cursor, self.books.height()) else { return Some(cursor) };
        // Among many heights a short hash would match by chance. But every cursor was made from a row, which another node may lack.
        let mut positions = positions.peekable();
        let highest = positions.peek().copied();
        let rows = positions.map_while(|it| Some((it, self.tracker.records.rows(list, it).next()?)));
        let with_a_row =
            rows.filter(|(position, row)| row.position == *position).map(|(position, _)| position);
        let cursors = self.cursors();
        with_a_row.chain(highest).find(|&position| cursors.leads_to(cursor, position))
    }

    fn cursors(&self) -> Cursors<impl Fn(BasaltHeight) -> Digest> {
        // A rewind moves a released deposit to its credit's height, even if the block of its payment stands.
        let rewound = self.chain.all_undone_credits().count() as u64;
        let digest_at = move |height| {
            Digest::of("deposits-cursor", &(self.tracker.records.source_at(self.books, height), rewound))
        };
        Cursors { tip: self.books.height(), digest_at }
    }
}
