//! The feed of an account's deposits, as a page and as a stream of pages.

use std::sync::Arc;

use api::{Deposit, ErrorCode, FeedPage, FeedQuery, SEEN_HEADER, Seen};
use axum::extract::{Path, Query, State};
use axum::http::HeaderMap;
use axum::response::IntoResponse;
use axum::response::sse::{self, KeepAlive, Sse};
use axum::{Extension, Json};
use bitcoin::OutPoint;
use p2p::connection_limiter::{Charge, Connection};
use primitives::{Bech32Key, Key};
use tokio::sync::watch;

use super::events::STREAM_HEADERS;
use crate::App;
use crate::error::{HttpError, Result};
use crate::limits::ClientQuota;
use crate::monitor::StatusEvent;
use crate::timeouts;

/// What an entry or a pending deposit takes while it is sent, as a value and as JSON, rounded up.
const ITEM_BYTES: usize = 1_536;

/// An account's saved deposits since a cursor, each with its customer, and those that are pending or stuck.
#[utoipa::path(get, path = "/accounts/{key}/deposit-feed", tag = "deposits", params(("key" = String, Path), FeedQuery), responses((status = OK, body = FeedPage)))]
pub(super) async fn deposit_feed(
    State(app): State<App>,
    Extension(quota): Extension<ClientQuota>,
    Path(Bech32Key(account)): Path<Bech32Key>,
    Query(query): Query<FeedQuery>,
) -> Result<Json<FeedPage>> {
    let page = read(&app, account, query).await?;
    quota.owe_for(size(&page, query));
    Ok(Json(page))
}

/// The same pages as server-sent events: one at once, and one whenever there are new entries or a pending deposit has changed.
///
/// If a page has a `pending_next`, the next page goes on with that list. Such a long list is sent again at each new seal or Basalt block.
///
/// An event's `id` is its page's cursor, and the `Last-Event-ID` header takes the place of `cursor`. An event of the type `paused` holds an
/// error, and says that the node cannot answer for now. The next page ends that.
#[utoipa::path(get, path = "/accounts/{key}/deposit-feed/stream", tag = "deposits", params(("key" = String, Path), FeedQuery), responses((status = OK, body = FeedPage, content_type = "text/event-stream")))]
pub(super) async fn deposit_feed_stream(
    State(app): State<App>,
    Extension(quota): Extension<ClientQuota>,
    Extension(connection): Extension<Connection>,
    Path(Bech32Key(account)): Path<Bech32Key>,
    Query(mut query): Query<FeedQuery>,
    headers: HeaderMap,
) -> Result<impl IntoResponse> {
    if let Some(id) = headers.get("last-event-id") {
        let cursor = id.to_str().unwrap_or_default().parse();
        query.cursor = Some(cursor.map_err(|why| HttpError::new(ErrorCode::Malformed, why))?);
    }
    // A node that cannot answer says so in the usual way.
    read(&app, account, FeedQuery { limit: Some(1), ..query }).await?;
    let (statuses, charge) = (app.monitor.subscribe(), connection.charge(0));
    let reader = Subscriber {
        app,
        quota,
        statuses,
        account,
        query,
        sent: Sent::Nothing,
        has_more: true,
        rest: None,
        charge,
    };
    let stream = futures::stream::unfold(reader, async |mut reader| Some((reader.next().await?, reader)));
    Ok((STREAM_HEADERS, Sse::new(stream).keep_alive(KeepAlive::default())))
}

async fn read(app: &App, account: Key, query: FeedQuery) -> Result<FeedPage> {
    app.read_deposits(move |view| view.feed(account, query)).await
}

/// A list that the node has cut short of its limit has cost as much as the longest, however little it holds.
fn size(page: &FeedPage, query: FeedQuery) -> usize {
    let of_list = |length, has_more| if has_more && length < query.length() { api::MAX_PAGE } else { length };
    of_list(page.items.len(), page.more)
        .saturating_add(of_list(page.pending.len(), page.pending_next.is_some()))
}

struct Subscriber {
    app: App,
    quota: ClientQuota,
    statuses: watch::Receiver<Option<Arc<StatusEvent>>>,
    account: Key,
    query: FeedQuery,
    sent: Sent,
    has_more: bool,
    /// Where the list of pending deposits goes on, while it is being sent.
    rest: Option<OutPoint>,
    charge: Charge,
}

/// What the reader was last told.
#[derive(PartialEq)]
enum Sent {
    Nothing,
    Paused,
    /// The first page of them and, if there were more, how far the chains had come.
    Pending(Vec<Deposit>, Option<Seen>),
}

impl Subscriber {
    async fn next(&mut self) -> Option<std::result::Result<sse::Event, axum::Error>> {
        loop {
            if self.sent == Sent::Paused {
                tokio::time::sleep(timeouts::EVENT_STREAM_RETRY).await;
            } else if !self.has_more && self.rest.is_none() {
                self.statuses.changed().await.ok()?;
            }
            let (account, rest) = (self.account, self.rest.take());
            let query = FeedQuery { pending_from: rest.or(self.query.pending_from), ..self.query };
            let (page, permit) = match self.app.read_stream_page(move |view| view.feed(account, query)).await
            {
                Ok(read) => read,
                Err(_) if self.sent == Sent::Paused => continue,
                Err(error) => {
                    self.sent = Sent::Paused;
                    return Some(sse::Event::default().event("paused").json_data(error.0));
                }
            };
            self.charge.set(page.items.len().saturating_add(page.pending.len()).saturating_mul(ITEM_BYTES));
            drop(permit);
            self.quota.pay_for(size(&page, self.query)).await;
            (self.query.cursor, self.has_more) = (Some(page.cursor), page.more);
            let (seen, mut is_news) = (*self.app.node.seen.borrow(), true);
            if rest.is_none() {
                let first = Sent::Pending(page.pending.clone(), page.pending_next.map(|_| seen));
                is_news = std::mem::replace(&mut self.sent, first) != self.sent || !page.items.is_empty();
            }
            if is_news {
                self.rest = page.pending_next;
                let event = sse::Event::default().comment(format!("{SEEN_HEADER} {seen}"));
                return Some(event.id(page.cursor.to_string()).json_data(page));
            }
        }
    }
}
