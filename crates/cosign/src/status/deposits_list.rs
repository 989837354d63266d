//! An account's deposits in pages, each deposit once, although a reorg may move them between two pages.

use bitcoin::OutPoint;
use primitives::{BasaltHeight, Digest, Key};

use super::deposits::{DepositPage, DepositState, DepositStatus, Reader};
use super::deposits_cursor::Cursors;
use crate::deposits::records::Source;

/// A cursor from which this node can go on.
pub struct ListPlace {
    cursor: u64,
    position: u64,
    /// The blocks of its branch that have left the best chain, highest first.
    undone: Vec<Source>,
}

impl Reader<'_> {
    pub(crate) fn list(&self, account: Key, from: Option<&ListPlace>, limit: usize) -> DepositPage {
        let (position, undone) = from.map_or((u64::MAX, &[][..]), |it| (it.position, &it.undone));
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
        (page, next.map(|next| self.cursors(undone).after(from.map(|it| it.cursor), next)))
    }

    pub(crate) fn place_of(&self, cursor: u64) -> Option<ListPlace> {
        let (records, best) = (&self.tracker.records, self.cursors(&[]));
        if let Some(position) = best.decode(cursor) {
            return Some(ListPlace { cursor, position, undone: Vec::new() });
        }
        records.rivals_at(best.height_of(cursor)?).into_iter().find_map(|top| {
            let undone = records.undone_up_to(self.books, top)?;
            let position = self.cursors(&undone).decode(cursor)?;
            Some(ListPlace { cursor, position, undone })
        })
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
