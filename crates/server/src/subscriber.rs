//! One client's event stream: what to read next, and when to send it.

use std::collections::VecDeque;
use std::sync::Arc;

use api::{Cursor, Deposit, ErrorCode, Event, EventId, MAX_PAGE, Status, SyncState};
use p2p::connection_limiter::Charge;
use primitives::{Height, Key};
use tokio::sync::watch;

use super::app::App;
use super::deposit_feed::{self, DepositFeed};
use super::error::{HttpError, Result};
use super::event_text::EventText;
use super::limits::ClientQuota;
use super::monitor::StatusEvent;
use super::queue_feed::{self, Page, Rest};
use super::shared_events::QueueEvent;
use super::stream_position::{self, StreamPosition};
use crate::timeouts;
use crate::view::need::BOTH_CHAINS;

/// The size of a deposit with its messages, rounded up.
const DEPOSIT_BYTES: usize = size_of::<Deposit>() + 256;
/// The JSON of a deposit that has no problem, rounded up.
const DEPOSIT_JSON_BYTES: usize = 640;
/// The most that is written at once. A write costs as much as copying ten kilobytes.
const WRITE_BYTES: usize = 32 << 10;

pub(crate) struct Topics {
    /// Whose withdrawals are wanted, unless all are.
    pub(crate) account: Option<Key>,
    pub(crate) deposits: Option<DepositFeed>,
}

pub(crate) struct Subscriber {
    app: App,
    quota: ClientQuota,
    topics: Topics,
    statuses: watch::Receiver<Option<Arc<StatusEvent>>>,
    /// What was sealed when the stream opened. The status that all streams share may be older than that, and is then not sent.
    sealed: Height,
    position: StreamPosition,
    /// Whether the queue may hold something that has not been read.
    must_read: bool,
    unsent: VecDeque<Arc<QueueEvent>>,
    /// The cursor after those.
    page_end: Option<Cursor>,
    rest: Option<Arc<Rest>>,
    unsent_deposits: VecDeque<Deposit>,
    /// It follows them, and all other events that it counts.
    unsent_status: Option<Arc<StatusEvent>>,
    /// The memory of the last page, which is held until all of it is sent.
    page_bytes: usize,
    /// For that and the text that is being written. They take at most a quarter and a half of the connection's fair share, so that no number
    /// of streams that follow the queue gets one evicted.
    charge: Charge,
}

impl Subscriber {
    /// It begins `after` an event, or else now.
    pub(crate) async fn new(
        app: App,
        quota: ClientQuota,
        charge: Charge,
        after: Option<EventId>,
        topics: Topics,
    ) -> Result<Self> {
        let present = app.look(BOTH_CHAINS, |view| {
            let queue = view.queue();
            let now = stream_position::end(queue.counts);
            // A reader that begins now has heard of no undone payout.
            let (id, has_past) = after
                .map_or((now.into(), false), |id| (stream_position::without_doubtful_payments(id), true));
            let undone = || if has_past { view.undone_payouts() } else { Vec::new() };
            let position = StreamPosition::resume(id, now, |seq| queue.mined_payout(seq), undone);
            if view.prunes() {
                queue_feed::check_cursor(&view, position.id().cursor, topics.account)?;
                topics.deposits.iter().try_for_each(|it| view.check_deposits_since(it.first))?;
            }
            Ok::<_, HttpError>((position, view.sealed()))
        });
        let (position, sealed) = present.await??;
        if let Some(&DepositFeed { account, .. }) = topics.deposits.as_ref() {
            let doubt = app.read(BOTH_CHAINS, move |view| view.deposits_of(account).err()).await?;
            doubt.filter(|it| it.0.code == ErrorCode::Pruned).map_or(Ok(()), Err)?;
        }
        let mut statuses = app.monitor.subscribe();
        statuses.mark_changed();
        let (unsent, page_end, rest, unsent_deposits, unsent_status, page_bytes) = Default::default();
        Ok(Self {
            app,
            quota,
            topics,
            statuses,
            sealed,
            position,
            must_read: true,
            unsent,
            page_end,
            rest,
            unsent_deposits,
            unsent_status,
            page_bytes,
            charge,
        })
    }

    /// The text of at least one event.
    pub(crate) async fn next(&mut self) -> Option<String> {
        while !self.has_events() && (self.unsent_status.is_none() || self.must_read) {
            self.end_page();
            if self.must_read {
                self.read().await?;
            } else if let Some((account, query)) =
                self.topics.deposits.as_ref().and_then(|it| Some((it.account, it.query()?)))
            {
                // It is boxed because most streams would otherwise hold its memory and never use it.
                Box::pin(self.read_deposits(account, query)).await?;
            } else {
                self.await_status().await?;
            }
        }
        if !self.has_events() {
            self.end_page();
            let json = &self.unsent_status.take()?.json;
            let mut text = self.text_for([json.len()].into_iter());
            text.push(self.position.id(), json);
            return Some(text.finish());
        }
        let text = if self.unsent.is_empty() { self.text_of_deposits()? } else { self.text_of_withdrawals() };
        self.charge_with(text.capacity());
        Some(text)
    }

    fn has_events(&self) -> bool {
        !self.unsent.is_empty() || !self.unsent_deposits.is_empty()
    }

    fn end_page(&mut self) {
        self.page_end.take().into_iter().for_each(|end| self.position.skip_to(end));
        (self.unsent, self.unsent_deposits) = Default::default();
        self.hold_page(0);
    }

    fn text_of_withdrawals(&mut self) -> String {
        let mut text = self.text_for(self.unsent.iter().map(|it| it.json.len()));
        while let Some(event) = self.unsent.pop_front_if(|it| text.has_room_for(it.json.len())) {
            self.position.advance(event.step);
            text.push(self.position.id(), &event.json);
        }
        text.finish()
    }

    fn text_of_deposits(&mut self) -> Option<String> {
        let mut text = self.text_for(self.unsent_deposits.iter().map(|_| DEPOSIT_JSON_BYTES));
        while text.has_room_for(DEPOSIT_JSON_BYTES)
            && let Some(deposit) = self.unsent_deposits.pop_front()
        {
            text.push(self.position.id(), &serde_json::to_string(&Event::Deposit(deposit)).ok()?);
        }
        Some(text.finish())
    }

    fn text_for(&self, lengths: impl Iterator<Item = usize>) -> EventText {
        let seen = *self.app.node.seen.borrow();
        EventText::new(seen, lengths, WRITE_BYTES.min(self.charge.fair_share() / 2))
    }

    /// A status can be older than the last read, so it only triggers a read and never moves the position.
    async fn await_status(&mut self) -> Option<()> {
        self.statuses.changed().await.ok()?;
        let event = self.statuses.borrow_and_update().clone();
        if let Some(event) = event.filter(|it| it.status.sealed.height >= self.sealed) {
            let status = &event.status;
            self.must_read = status.sync_state == SyncState::Ready && !self.position.is_up_to_date(status);
            self.topics.deposits.iter_mut().for_each(|feed| feed.handle_status(status));
            self.unsent_status = Some(event);
        }
        Some(())
    }

    async fn read(&mut self) -> Option<()> {
        let Self { app, position, topics: Topics { account, .. }, .. } = self;
        let (feed, most_bytes) = (&app.queue_feed, self.charge.fair_share() / 4);
        let next_page = |rest| feed.next_page(rest, position.id().cursor, *account, most_bytes);
        if let Some(page) = self.rest.take().and_then(next_page) {
            self.begin_page(page).await;
            // Nothing else makes a stream give way while it passes over other accounts' withdrawals.
            tokio::task::consume_budget().await;
            return Some(());
        }
        let page = app.look(BOTH_CHAINS, |it| feed.page(&it, position, *account, most_bytes));
        let Ok(page) = page.await else {
            // A newer status says whether to read again. The last one is then dropped, since it may still say `ready`.
            tokio::time::sleep(timeouts::EVENT_STREAM_RETRY).await;
            if !matches!(self.statuses.has_changed(), Ok(false)) {
                (self.must_read, self.unsent_status) = (false, None);
            }
            return Some(());
        };
        let page = match page {
            Ok(page) => page,
            Err(refusal) => {
                Box::pin(self.report_refusal(refusal.0)).await?;
                self.must_read = false;
                return Some(());
            }
        };
        self.begin_page(page).await;
        Some(())
    }

    async fn begin_page(&mut self, page: Page) {
        self.hold_page(page.bytes);
        self.quota.pay_for(page.cost()).await;
        (self.page_end, self.must_read) = (Some(page.end), page.rest.is_some());
        (self.unsent, self.rest) = (page.events.into(), page.rest);
    }

    async fn read_deposits(&mut self, account: Key, query: deposit_feed::Query) -> Option<()> {
        // Only the replica's thread can describe a deposit, and nearly all accounts have none under way.
        let feed = self.topics.deposits.as_mut()?;
        if let Some((mark, from)) = feed.quiet_since()
            && let Ok(true) = self.app.look(BOTH_CHAINS, |it| it.is_quiet_since(account, mark, from)).await
        {
            feed.skip_round();
            return Some(());
        }
        let (app, opened_at, asked) = (self.app.clone(), self.sealed, query.clone());
        let page = app.read_stream_page(move |view| {
            view.deposits_of(account).and_then(|it| it.for_feed(account, opened_at, asked))
        });
        let (answer, permit) = match page.await {
            Ok(page) => page,
            Err(refusal) => return self.report_refusal(refusal.0).await,
        };
        // A page that is cut short has cost as much as a full one.
        let changes = if answer.next.is_some() { MAX_PAGE } else { answer.deposits.len() };
        let read = changes.max(answer.saved.len());
        self.unsent_deposits = feed.update(query, answer).into();
        self.hold_page(self.unsent_deposits.capacity().saturating_mul(DEPOSIT_BYTES));
        drop(permit);
        self.quota.pay_for(read).await;
        // A long round must not hold up the withdrawals' events.
        if self.statuses.has_changed().ok()? { self.await_status().await } else { Some(()) }
    }

    /// Tells the reader why its events wait. A ready node can lack old blocks or be unsure of one account's deposits, and that stream must not pass for complete.
    ///
    /// If the node has pruned what the stream needs next, that ends. Its reader gets the error when it resumes.
    async fn report_refusal(&mut self, api::Error { code, message: reason, .. }: api::Error) -> Option<()> {
        if code == ErrorCode::Pruned {
            return None;
        }
        tokio::time::sleep(timeouts::EVENT_STREAM_RETRY).await;
        self.statuses.mark_changed();
        self.await_status().await?;
        if let Some(event) = &mut self.unsent_status
            && event.status.sync_state == SyncState::Ready
        {
            let sync_state = SyncState::CatchingUp;
            *event = StatusEvent::of(Status { sync_state, reason: Some(reason), ..event.status.clone() });
            // The node's own status follows the next page that can be read.
            self.statuses.mark_changed();
        }
        Some(())
    }

    fn hold_page(&mut self, bytes: usize) {
        self.page_bytes = bytes;
        self.charge_with(0);
    }

    fn charge_with(&mut self, text_bytes: usize) {
        let followed = self.topics.deposits.as_ref().map_or(0, DepositFeed::bytes);
        self.charge.set(self.page_bytes.saturating_add(text_bytes).saturating_add(followed));
    }
}
