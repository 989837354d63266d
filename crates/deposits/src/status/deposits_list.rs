//! An account's deposits in pages, each deposit once, although a reorg may move them between two pages.
//!
//! A node that does not know a cursor's branch cannot tell which deposits the reader has. It starts over, and so skips none.

use bitcoin::OutPoint;
use policy::view::announcement::Announcement;
use primitives::{BasaltHeight, Digest, Key};

use super::deposits::{DepositPage, DepositState, DepositStatus, Reader};
use super::deposits_cursor::{Cursors, candidates, height_of};
use crate::records::{List, Source};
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

/// Where a cursor leads.
struct Place {
    position: u64,
    /// The blocks of its branch that have left the best chain, highest first.
    undone: Vec<Source>,
}

impl Reader<'_> {
    pub fn list(&self, payee: Payee, from: Option<u64>, limit: usize) -> DepositPage {
        let place = from.and_then(|cursor| self.place_of(payee.list(), cursor));
        let (position, undone) = place.as_ref().map_or((u64::MAX, &[][..]), |it| (it.position, &it.undone));
        let counts = |it: &DepositStatus, height| {
            payee.has(it.announcement) && self.listed_at(payee, it, undone) == Some(height)
        };
        let (page, next) =
            self.page(payee.account(), self.tracker.records.rows(payee.list(), position), limit, counts);
        (page, next.map(|next| self.cursors(undone).at(next)))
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

    /// The height at which a deposit is listed on the branch that has these `undone` blocks.
    ///
    /// One that is in the vault has the height at which it got there, which is all that its credit says. So every node lists it in the same
    /// place. Any other has that of its payment, and so does a released one, whose sighting tells every node.
    fn listed_at(&self, payee: Payee, status: &DepositStatus, undone: &[Source]) -> Option<BasaltHeight> {
        let stands = |height: &BasaltHeight| undone.last().is_none_or(|first| *height < first.height);
        let heights = || self.heights_in(undone, status.outpoint, payee.account());
        match (&status.state, payee) {
            (DepositState::Saved { .. }, _) | (DepositState::Kept { .. }, Payee::Account(_)) => {
                Some(status.changed_at)
            }
            (DepositState::Kept { .. }, _) => {
                Some(self.tracker.records.payment(status.outpoint)?.mined.height)
            }
            _ if status.is_released => {
                status.mined_at.or(Some(status.changed_at)).filter(stands).or_else(|| heights().pop())
            }
            (DepositState::Arrived { height, .. }, _) if stands(height) => Some(*height),
            _ => heights().first().copied().or(status.mined_at.or(Some(status.changed_at)).filter(stands)),
        }
    }

    fn place_of(&self, list: List, cursor: u64) -> Option<Place> {
        let Some(positions) = candidates(cursor, self.books.height()) else {
            return Some(Place { position: cursor, undone: Vec::new() });
        };
        // Among many heights a short hash would match by chance. But every cursor was made from a row, which another node may lack.
        let mut positions = positions.peekable();
        let highest = positions.peek().copied();
        let rows = positions.map_while(|it| Some((it, self.tracker.records.rows(list, it).next()?)));
        let with_a_row =
            rows.filter(|(position, row)| row.position == *position).map(|(position, _)| position);
        with_a_row
            .chain(highest)
            .find_map(|position| Some(Place { position, undone: self.branch_of(cursor, position)? }))
    }

    /// The undone blocks of the branch on which `cursor` stands for `position`, if this node knows one.
    fn branch_of(&self, cursor: u64, position: u64) -> Option<Vec<Source>> {
        let records = &self.tracker.records;
        let rivals = records.rivals_at(height_of(position)).into_iter();
        let undone = rivals.filter_map(|top| records.undone_up_to(self.books, top));
        std::iter::once(Vec::new()).chain(undone).find(|it| self.cursors(it).leads_to(cursor, position))
    }

    /// The heights of those `undone` blocks that paid, forwarded or reclaimed a deposit, highest first.
    fn heights_in(&self, undone: &[Source], deposit: OutPoint, account: Key) -> Vec<BasaltHeight> {
        if undone.is_empty() {
            return Vec::new();
        }
        let records = &self.tracker.records;
        let mut named = Vec::from_iter(records.arrivals(deposit, account).iter().map(|it| it.mined));
        named.extend(records.payment(deposit).map(|it| it.mined));
        named.extend(self.tracker.spenders.reclaim(deposit).map(|it| it.spent.mined));
        undone
            .iter()
            .filter(|&&it| named.contains(&it) || records.has_moved(deposit, it))
            .map(|it| it.height)
            .collect()
    }

    /// The cursors of the branch that has these `undone` blocks in place of the best chain's.
    fn cursors(&self, undone: &[Source]) -> Cursors<impl Fn(BasaltHeight) -> Digest> {
        // A rewind moves a deposit to its credit's height, even if the block of its payment stands.
        let rewound = self.chain.all_undone_credits().count() as u64;
        let digest_at = move |height| {
            let stale = undone.iter().copied().find(|it| it.height == height);
            let block = stale.or_else(|| self.tracker.records.source_at(self.books, height));
            Digest::of("deposits-cursor", &(block, rewound))
        };
        Cursors { tip: undone.first().map_or(self.books.height(), |it| it.height), digest_at }
    }
}
