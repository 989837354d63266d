//! An account's deposits in pages, each deposit once, although a reorg may move them between two pages.
//!
//! A node that does not know a cursor's branch cannot tell which deposits the reader has. It starts over, and so skips none.

use bitcoin::OutPoint;
use primitives::{BasaltHeight, Digest, Key};

use super::deposits::{DepositPage, DepositState, DepositStatus, Reader};
use super::deposits_cursor::{Cursors, candidates, height_of};
use crate::records::Source;

/// Where a cursor leads.
struct Place {
    position: u64,
    /// The blocks of its branch that have left the best chain, highest first.
    undone: Vec<Source>,
}

impl Reader<'_> {
    pub fn list(&self, account: Key, from: Option<u64>, limit: usize) -> DepositPage {
        let place = from.and_then(|cursor| self.place_of(account, cursor));
        let (position, undone) = place.as_ref().map_or((u64::MAX, &[][..]), |it| (it.position, &it.undone));
        let counts = |it: &DepositStatus, height| {
            let listed_at = it.mined_at.unwrap_or(it.changed_at);
            match it.state {
                DepositState::Kept { .. } => height == it.changed_at,
                _ if undone.last().is_none_or(|first| listed_at < first.height) => height == listed_at,
                _ => self.height_in(undone, it.outpoint, account) == Some(height),
            }
        };
        let (page, next) =
            self.page(account, self.tracker.records.of_account(account, position), limit, counts);
        (page, next.map(|next| self.cursors(undone).at(next)))
    }

    fn place_of(&self, account: Key, cursor: u64) -> Option<Place> {
        let Some(positions) = candidates(cursor, self.books.height()) else {
            return Some(Place { position: cursor, undone: Vec::new() });
        };
        // Among many heights a short hash would match by chance. But every cursor was made from a row, which another node may lack.
        let mut positions = positions.peekable();
        let highest = positions.peek().copied();
        let rows = positions.map_while(|it| Some((it, self.tracker.records.of_account(account, it).next()?)));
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

    /// The height of the lowest of the `undone` blocks that paid, forwarded or reclaimed a deposit.
    fn height_in(&self, undone: &[Source], deposit: OutPoint, account: Key) -> Option<BasaltHeight> {
        let records = &self.tracker.records;
        let mut named = Vec::from_iter(records.arrivals(deposit, account).iter().map(|it| it.mined));
        named.extend(records.payment(deposit).map(|it| it.mined));
        named.extend(self.tracker.spenders.reclaim(deposit).map(|it| it.spent.mined));
        undone.iter().rfind(|&&it| named.contains(&it) || records.has_moved(deposit, it)).map(|it| it.height)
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
