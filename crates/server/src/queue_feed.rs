//! The next events of the queue for one stream. It keeps no log: each is read from a snapshot, at the stream's own cursor.

use std::ops::Range;

use api::{Cursor, Event, RequestStatus};
use primitives::{Key, Seq};

use super::error::Result;
use super::owners::{Found, Owners};
use super::stream_position::{self, StreamPosition};
use super::view::Snapshot;

/// The most events of each kind in a page.
const LENGTH: usize = 200;
/// Looking through this many withdrawals costs a client as much as being sent one.
const ROWS_PER_ITEM: usize = 5;

pub(crate) struct Page {
    pub(crate) events: Vec<Event>,
    /// The cursor once they are all sent. It is past the withdrawals that were left out.
    pub(crate) end: Cursor,
    pub(crate) has_more: bool,
    /// How many items it counts as in the client's rate limit.
    pub(crate) cost: usize,
}

/// With an `account`, it leaves out the withdrawals of others. It fails while the node lacks the old blocks that the cursor is in.
pub(crate) fn page(
    view: &Snapshot,
    position: &mut StreamPosition,
    account: Option<Key>,
    owners: &Owners,
) -> Result<Page> {
    let queue = view.queue();
    let end = stream_position::end(queue.counts);
    position.rewind_after_reorg(end, view.status.basalt_height, |seq| queue.mined_payout(seq));

    let (mut events, mut has_more, mut rows) = (Vec::new(), false, 0_usize);
    let mut read = |seqs: Range<u64>, event: fn(RequestStatus) -> Event| {
        let reached = if let Some(account) = account {
            let accounts =
                |seqs| Vec::from_iter(view.accounts_of(seqs).inspect(|_| rows = rows.saturating_add(1)));
            let Found { seqs, end } = owners.find(account, seqs.clone(), LENGTH, accounts);
            let found = seqs.into_iter().flat_map(|seq| queue.withdrawals(Seq(seq), 1));
            let is_own = |it: &RequestStatus| it.withdrawal.as_ref().is_some_and(|it| it.account == account);
            events.extend(found.filter(is_own).map(event));
            end
        } else {
            let found = queue.withdrawals(Seq(seqs.start), seqs.clone().take(LENGTH).count());
            let end = seqs.start.saturating_add(found.len() as u64);
            events.extend(found.into_iter().map(event));
            end
        };
        has_more |= reached < seqs.end;
        reached
    };
    let cursor = position.id().cursor;
    check_cursor(view, cursor, account)?;
    let saved = read(cursor.saved..end.saved, Event::Saved);
    let paid = read(cursor.paid..end.paid.min(saved), Event::Paid);
    let confirmed =
        cursor.confirmed.zip(end.confirmed).map(|(next, end)| read(next..end.min(paid), Event::Confirmed));
    Ok(Page {
        cost: events.len().saturating_add(rows / ROWS_PER_ITEM),
        events,
        end: Cursor { saved, paid, confirmed },
        has_more,
    })
}

/// Fails if the node lacks a withdrawal that a stream reads from `cursor` on.
pub(crate) fn check_cursor(view: &Snapshot, cursor: Cursor, account: Option<Key>) -> Result<()> {
    let oldest = [cursor.saved, cursor.paid].into_iter().chain(cursor.confirmed).min().unwrap_or(0);
    // The owners are read once, so a node must wait for those that it is still fetching.
    let reads_earlier = account.is_some() && !view.prunes();
    view.check_queue_from(Seq(if reads_earlier { Owners::first_read_for(oldest) } else { oldest }))
}
