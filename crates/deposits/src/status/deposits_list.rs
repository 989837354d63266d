//! The deposits of an account, a customer or an address, in pages.
//!
//! If a reorg has replaced the block at which a cursor stands, deposits may have moved past the reader. The list then starts over.

use policy::view::announcement::Announcement;
use primitives::{BasaltHeight, Digest, Key};

use super::deposits::{DepositPage, DepositState, DepositStatus, Reader};
use super::deposits_cursor::{Cursors, candidates};
use super::doubt::Doubt;
use crate::records::{List, ORDER_BITS};
use crate::watchlist::Watched;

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
    /// At a node that has pruned, the list never ends. Its last page leads to one that [it refuses](Self::check_page).
    pub fn list(&self, payee: Payee, from: Option<u64>, limit: usize) -> DepositPage {
        let (position, pruned) = (self.start_of(payee, from), self.chain.pruned_basalt_height());
        let counts = |it: &DepositStatus, height| {
            payee.has(it.announcement) && self.listed_at(payee, it) == Some(height)
        };
        let rows =
            self.tracker.records.rows(payee.list(), position).take_while(|it| Some(it.height()) > pruned);
        let (page, next) = self.page(payee.account(), rows, limit, counts);
        let older = pruned.map(|height| (u64::from(height.plus(1).0) << ORDER_BITS) - 1);
        (page, next.map(|next| self.cursors().at(next)).or(older))
    }

    /// Whether it keeps the deposits at which that page starts.
    pub fn check_page(&self, payee: Payee, from: Option<u64>) -> Result<(), Doubt> {
        let height = u32::try_from(self.start_of(payee, from) >> ORDER_BITS);
        self.check_since(BasaltHeight(height.unwrap_or(u32::MAX)))
    }

    fn start_of(&self, payee: Payee, from: Option<u64>) -> u64 {
        from.and_then(|cursor| self.position_of(payee.list(), cursor)).unwrap_or(u64::MAX)
    }

    /// A page of those that were paid, announced or spent at the height `since` or later. One that is unspent or stolen may come twice.
    pub fn changed(&self, account: Key, since: BasaltHeight, from: Option<u64>, limit: usize) -> DepositPage {
        let rows = self.tracker.records.rows(List::of_account(account), from.unwrap_or(u64::MAX));
        // In any other state, every node has read the change in its block. In these, it may have been found later.
        let counts = |it: &DepositStatus, height| {
            height == it.changed_at
                || matches!(
                    it.state,
                    DepositState::AwaitingForward { .. }
                        | DepositState::NotForwarded { .. }
                        | DepositState::Stolen { .. }
                )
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
