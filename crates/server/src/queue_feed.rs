//! The next events of the queue for one stream. It keeps no log: each is read from a snapshot, at the stream's own cursor, unless another
//! stream has just read it.

use std::ops::Range;
use std::sync::Arc;

use api::Cursor;
use primitives::{Key, Seq};

use super::error::Result;
use super::limits::SHARED_EVENT_BYTES;
use super::owners::{Found, Owners};
use super::shared_events::{QueueEvent, SharedEvents};
use super::stream_position::{self, Stage, StreamPosition};
use super::view::{Basis, Snapshot};

/// The most events of each kind in a page.
const LENGTH: usize = 200;
/// Looking through this many withdrawals costs a client as much as being sent one.
const ROWS_PER_ITEM: usize = 5;

/// What all streams have read of the queue.
pub(crate) struct QueueFeed {
    owners: Owners,
    events: SharedEvents<Basis>,
}

#[derive(Default)]
pub(crate) struct Page {
    pub(crate) events: Vec<Arc<QueueEvent>>,
    /// The memory that it shares with no other stream.
    pub(crate) bytes: usize,
    /// The cursor once they are all sent. It is past the withdrawals that were left out.
    pub(crate) end: Cursor,
    /// It is there if the snapshot had more for this stream.
    pub(crate) rest: Option<Arc<Rest>>,
    /// How many withdrawals it has looked through for their accounts.
    rows: usize,
}

/// What a page knew of its snapshot. To keep the snapshot itself would let a slow reader hold on to an old state of the store.
pub(crate) struct Rest {
    basis: Basis,
    end: Cursor,
}

/// A page that is being read.
struct Reading<'a> {
    feed: &'a QueueFeed,
    /// Without one, it takes only what other streams have read.
    view: Option<&'a Snapshot>,
    rest: Arc<Rest>,
    account: Option<Key>,
    most_bytes: usize,
    page: Page,
}

impl Default for QueueFeed {
    fn default() -> Self {
        Self { owners: Owners::default(), events: SharedEvents::new(SHARED_EVENT_BYTES) }
    }
}

impl QueueFeed {
    /// With an `account`, it leaves out the withdrawals of others. It fails while the node lacks the old blocks that the cursor is in.
    ///
    /// The page ends with the event that takes its own memory to `most_bytes`.
    pub(crate) fn page(
        &self,
        view: &Snapshot,
        position: &mut StreamPosition,
        account: Option<Key>,
        most_bytes: usize,
    ) -> Result<Page> {
        let queue = view.queue();
        let end = stream_position::end(queue.counts);
        position.rewind_after_reorg(end, view.status.basalt_height, |seq| queue.mined_payout(seq));
        let cursor = position.id().cursor;
        check_cursor(view, cursor, account)?;

        let (rest, page) = (Arc::new(Rest { basis: queue.basis(), end }), Page::default());
        Ok(Reading { feed: self, view: Some(view), rest, account, most_bytes, page }.page_from(cursor))
    }

    /// The page after one that had this `rest`, if other streams have read it. It needs no roll call, since it holds only what a longer
    /// page would have held.
    pub(crate) fn next_page(
        &self,
        rest: Arc<Rest>,
        cursor: Cursor,
        account: Option<Key>,
        most_bytes: usize,
    ) -> Option<Page> {
        let reading = Reading { feed: self, view: None, rest, account, most_bytes, page: Page::default() };
        Some(reading.page_from(cursor)).filter(|it| it.end != cursor)
    }
}

impl Page {
    /// How many items it counts as in the client's rate limit.
    pub(crate) fn cost(&self) -> usize {
        self.events.len().saturating_add(self.rows / ROWS_PER_ITEM)
    }

    fn push(&mut self, event: Arc<QueueEvent>) {
        self.bytes = self.bytes.saturating_add(event.unshared_bytes()).saturating_add(size_of_val(&event));
        self.events.push(event);
    }
}

impl Reading<'_> {
    fn page_from(mut self, cursor: Cursor) -> Page {
        let end = self.rest.end;
        let saved = self.read(Stage::Saved, cursor.saved..end.saved);
        let paid = self.read(Stage::Paid, cursor.paid..end.paid.min(saved));
        let confirmed = cursor.confirmed.zip(end.confirmed);
        let confirmed = confirmed.map(|(next, end)| self.read(Stage::Confirmed, next..end.min(paid)));
        self.page.events.shrink_to_fit();
        Page { end: Cursor { saved, paid, confirmed }, ..self.page }
    }

    /// Adds events from the beginning of `range`, and returns how far it has come.
    fn read(&mut self, stage: Stage, range: Range<u64>) -> u64 {
        if range.is_empty() {
            return range.start;
        }
        let Found { seqs, end } = self.wanted(range.clone());
        let reached = self.add(stage, &seqs).unwrap_or(end);
        if reached < range.end {
            self.page.rest = Some(self.rest.clone());
        }
        reached
    }

    fn wanted(&mut self, range: Range<u64>) -> Found {
        let Some(account) = self.account else {
            let end = range.end.min(range.start.saturating_add(LENGTH as u64));
            return Found { seqs: (range.start..end).collect(), end };
        };
        let (view, rows) = (self.view, &mut self.page.rows);
        let accounts =
            |seqs| Some(Vec::from_iter(view?.accounts_of(seqs).inspect(|_| *rows = rows.saturating_add(1))));
        self.feed.owners.find(account, range, LENGTH, accounts)
    }

    /// Returns the one of `seqs` before which it had to stop, if any.
    fn add(&mut self, stage: Stage, seqs: &[u64]) -> Option<u64> {
        let (queue, basis, shared) = (self.view.map(Snapshot::queue), &self.rest.basis, &self.feed.events);
        for (&seq, known) in seqs.iter().zip(shared.find(basis, stage, seqs)) {
            if self.page.bytes >= self.most_bytes.max(1) {
                return Some(seq);
            }
            let described = || QueueEvent::new(stage, queue.as_ref()?.withdrawals(Seq(seq), 1).pop()?);
            match known.or_else(|| Some(shared.share(basis, described()?))) {
                Some(event) if self.account.is_none_or(|it| it == event.account) => self.page.push(event),
                Some(_) => {}
                // The next snapshot has it, or says why not.
                None => return Some(seq),
            }
        }
        None
    }
}

/// Fails if the node lacks a withdrawal that a stream reads from `cursor` on.
pub(crate) fn check_cursor(view: &Snapshot, cursor: Cursor, account: Option<Key>) -> Result<()> {
    let oldest = [cursor.saved, cursor.paid].into_iter().chain(cursor.confirmed).min().unwrap_or(0);
    // The owners are read once, so a node must wait for those that it is still fetching.
    let reads_earlier = account.is_some() && !view.prunes();
    view.check_queue_from(Seq(if reads_earlier { Owners::first_read_for(oldest) } else { oldest }))
}
