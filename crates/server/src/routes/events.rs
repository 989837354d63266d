//! The event stream.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;

use api::{ErrorCode, Event};
use axum::Extension;
use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::http::{HeaderMap, HeaderName};
use axum::response::IntoResponse;
use p2p::connection_limiter::Connection;
use primitives::{BasaltHeight, Bech32Key};
use serde::Deserialize;
use utoipa::IntoParams;

use crate::App;
use crate::deposit_feed::DepositFeed;
use crate::error::{HttpError, Result};
use crate::limits::ClientQuota;
use crate::subscriber::{Subscriber, Topics};

/// Without the last, nginx holds events back until its buffer is full.
pub(super) const STREAM_HEADERS: [(HeaderName, &str); 3] = [
    (CONTENT_TYPE, "text/event-stream"),
    (CACHE_CONTROL, "no-cache"),
    (HeaderName::from_static("x-accel-buffering"), "no"),
];

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Start {
    /// The `id` of the last event that was handled, from this node or any other. `0-0-0` is the beginning of time,
    /// and the default is now. A cursor of two numbers gets no `confirmed` events. The `Last-Event-ID` header takes its place.
    cursor: Option<String>,
    /// Leaves out the withdrawals of all other accounts. A node holds far more of these streams than of others.
    #[param(value_type = Option<String>)]
    account: Option<Bech32Key>,
    /// An account whose deposits to follow. The stream starts with the present states of all of them, whatever the cursor.
    #[param(value_type = Option<String>)]
    deposits: Option<Bech32Key>,
    /// Leaves out the deposits that were last paid, spent or swept below this Basalt height.
    deposits_since: Option<u32>,
}

/// Follow the queue, and one account's deposits, as server-sent events.
#[utoipa::path(get, path = "/events", tag = "requests", params(Start), responses((status = OK, body = Event, content_type = "text/event-stream")))]
pub(super) async fn events(
    State(app): State<App>,
    Extension(quota): Extension<ClientQuota>,
    Extension(connection): Extension<Connection>,
    Extension(client): Extension<SocketAddr>,
    Query(start): Query<Start>,
    headers: HeaderMap,
) -> Result<impl IntoResponse> {
    let asked =
        headers.get("last-event-id").map(|id| id.to_str().unwrap_or_default()).or(start.cursor.as_deref());
    let asked = asked.map(str::parse).transpose().map_err(|why| HttpError::new(ErrorCode::Malformed, why))?;
    let first = BasaltHeight(start.deposits_since.unwrap_or(0));
    let topics = Topics {
        account: start.account.map(|account| account.0),
        deposits: start.deposits.map(|account| DepositFeed::new(account.0, first)),
    };
    // It takes little memory, so it has a place among many more than other connections do.
    let slot = app.streams.as_ref().filter(|_| topics.account.is_some()).map(|it| Arc::new(it.admit(client)));
    let charge = slot.as_ref().map_or(&connection, |slot| slot.connection()).charge(0);
    let subscriber = Subscriber::new(app, quota, charge, asked, topics).await?;
    let events = futures::stream::unfold(Box::new(subscriber), async |mut it| {
        Some((Ok::<_, Infallible>(it.next().await?), it))
    });
    Ok((STREAM_HEADERS, slot.map(Extension), Body::from_stream(events)))
}
