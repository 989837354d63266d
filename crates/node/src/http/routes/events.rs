//! The event stream. It keeps no log: each event is read from the queue at the reader's own cursor.

use std::collections::VecDeque;
use std::time::Duration;

use api::{Counts, Cursor, ErrorCode, Event, RequestStatus, Standing, Status};
use axum::Extension;
use axum::extract::{Query, State};
use axum::http::HeaderMap;
use axum::response::IntoResponse;
use axum::response::sse::{self, KeepAlive, Sse};
use chain::Seq;
use serde::Deserialize;
use tokio::sync::watch;
use utoipa::IntoParams;

use crate::http::App;
use crate::http::failure::{Failure, Result};
use crate::http::limits::Allowance;
use crate::http::view::View;

const PAGE: usize = 200;
const BACK_OFF: Duration = Duration::from_millis(250);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Start {
    /// The `id` of the last event that was handled, from this node or any other. `0-0` is the beginning of time,
    /// and the default is now. The `Last-Event-ID` header takes its place.
    cursor: Option<String>,
}

/// Follow the queue, as server-sent events.
#[utoipa::path(get, path = "/events", tag = "requests", params(Start), responses((status = OK, body = Event, content_type = "text/event-stream")))]
pub(super) async fn events(
    State(app): State<App>,
    Extension(allowance): Extension<Allowance>,
    Query(start): Query<Start>,
    headers: HeaderMap,
) -> Result<impl IntoResponse> {
    let asked =
        headers.get("last-event-id").map(|id| id.to_str().unwrap_or_default()).or(start.cursor.as_deref());
    let asked = asked.map(str::parse).transpose().map_err(|why| Failure::new(ErrorCode::Malformed, why))?;
    let now = app.read(|view| end(view.counts())).await?;

    let mut statuses = app.monitor.subscribe();
    statuses.mark_changed();
    let cursor = asked.unwrap_or(now);
    let reader = Reader { app, allowance, statuses, cursor, end: now, unsent: VecDeque::new() };
    let stream = futures::stream::unfold(reader, async |mut reader| Some((reader.next().await?, reader)));
    Ok(Sse::new(stream).keep_alive(KeepAlive::default()))
}

struct Reader {
    app: App,
    allowance: Allowance,
    statuses: watch::Receiver<Option<Status>>,
    /// After the last event that was sent.
    cursor: Cursor,
    /// How far there is to read.
    end: Cursor,
    unsent: VecDeque<Event>,
}

impl Reader {
    async fn next(&mut self) -> Option<std::result::Result<sse::Event, axum::Error>> {
        while self.unsent.is_empty() {
            self.refill().await?;
        }
        let event = self.unsent.pop_front()?;
        match event {
            Event::Saved(_) => self.cursor.saved += 1,
            Event::Paid(_) => self.cursor.paid += 1,
            Event::Status(_) => {}
        }
        Some(sse::Event::default().id(self.cursor.to_string()).json_data(event))
    }

    async fn refill(&mut self) -> Option<()> {
        let cursor = self.cursor;
        if cursor.saved >= self.end.saved && cursor.paid >= self.end.paid {
            self.statuses.changed().await.ok()?;
            let status = self.statuses.borrow_and_update().clone();
            status.into_iter().for_each(|status| self.note(status));
        } else if let Ok((end, events)) = self.app.read(move |view| page(view, cursor)).await {
            while self.allowance.spend_on(events.len()).is_err() {
                tokio::time::sleep(BACK_OFF).await;
            }
            self.unsent = events.into();
            self.move_end(end);
        } else {
            // Wait for a status that says the node is ready again.
            self.end = cursor;
            tokio::time::sleep(BACK_OFF).await;
            self.statuses.mark_changed();
        }
        Some(())
    }

    fn note(&mut self, status: Status) {
        if status.standing == Standing::Ready {
            self.move_end(end(status.withdrawals));
        }
        self.unsent.push_back(Event::Status(status));
    }

    /// The end moves back only in a Basalt reorg. Those payments are told again once they are mined again.
    fn move_end(&mut self, end: Cursor) {
        if end.paid < self.end.paid {
            self.cursor.paid = self.cursor.paid.min(end.paid);
        }
        self.end = end;
    }
}

/// In an emergency a payout is mined before it makes its withdrawals saved. A reader still hears `saved` first.
fn end(counts: Counts) -> Cursor {
    Cursor { saved: counts.saved, paid: counts.paid.min(counts.saved) }
}

fn page(view: &View, cursor: Cursor) -> (Cursor, Vec<Event>) {
    let queue = view.queue();
    let end = end(queue.counts);
    let read = |from: u64, end: u64, event: fn(RequestStatus) -> Event| {
        let length = end.saturating_sub(from).min(PAGE as u64) as usize;
        queue.withdrawals(Seq(from), length).into_iter().map(event).collect::<Vec<_>>()
    };
    let mut events = read(cursor.saved, end.saved, Event::Saved);
    let told_saved = cursor.saved.saturating_add(events.len() as u64);
    events.extend(read(cursor.paid, end.paid.min(told_saved), Event::Paid));
    (end, events)
}
