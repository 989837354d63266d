//! The routes that answer even when the node is not ready, because they report that state or do not depend on it.

use std::time::Duration;

use api::{ErrorCode, HistoryQuery, Sample, Status, StatusQuery};
use axum::Json;
use axum::extract::{Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use replica::{Needs, Report, Unready};
use tokio::time::{Instant, timeout};

use crate::App;
use crate::error::{HttpError, Result};
use crate::timeouts;
use crate::view::need::NOTHING;
use crate::view::with_doubt_of_the_office;

/// Where this node stands.
///
/// It answers even when it is not ready, and can wait for a new tip.
#[utoipa::path(get, path = "/status", tag = "node", params(StatusQuery), responses((status = OK, body = Status)))]
pub(super) async fn status(State(app): State<App>, Query(query): Query<StatusQuery>) -> Result<Json<Status>> {
    let began = Instant::now();
    let wait =
        query.wait.map_or(timeouts::DEFAULT_LONG_POLL, Duration::from_millis).min(timeouts::MAX_LONG_POLL);
    let mut reports = app.node.subscribe();
    while let Some(old) = query.after_tip
        && began.elapsed() < wait
        && app.status().await?.tip.hash == old
    {
        let new_tip = async { while !matches!(reports.recv().await, Ok(Report::Tip { .. }) | Err(_)) {} };
        _ = timeout(wait.saturating_sub(began.elapsed()), new_tip).await;
    }
    app.current_status().await.map(with_doubt_of_the_office).map(Json)
}

/// The queue and the wait over this node's recent past.
#[utoipa::path(get, path = "/history", tag = "node", params(HistoryQuery), responses((status = OK, body = Vec<Sample>)))]
pub(super) async fn history(
    State(app): State<App>,
    Query(query): Query<HistoryQuery>,
) -> Result<Json<Vec<Sample>>> {
    let samples = app.monitor.samples_after(query.after_ms.unwrap_or_default());
    // Samples are taken without waiting for the disk, so that a node which nobody asks never has to.
    app.read(NOTHING, |_| ()).await?;
    Ok(Json(samples))
}

/// The network's genesis file.
#[utoipa::path(get, path = "/genesis", tag = "node", responses((status = OK, body = Object)))]
pub(super) async fn genesis(State(app): State<App>) -> impl IntoResponse {
    let write = || serde_json::to_vec(app.node.genesis()).expect("genesis has a JSON form").into();
    ([(CONTENT_TYPE, "application/json")], app.genesis_json.get_or_init(write).clone())
}

/// Succeeds if the replica's thread is running and its disk works.
pub(super) async fn health(State(app): State<App>) -> Result<&'static str> {
    app.read(NOTHING, |_| "ok\n").await
}

/// Succeeds if the node is up to date, holds the seat that its settings call for, and has all that it needs to stand in for another.
pub(super) async fn readiness(State(app): State<App>) -> Result<&'static str> {
    let status = app.current_status().await?;
    match why_not_ready(&app, &status).await? {
        Some(reason) => Err(HttpError::new(ErrorCode::NotReady, reason)),
        None => Ok("ready\n"),
    }
}

/// Why `/readyz` fails and `larkspur_ready` is 0, if they do.
pub(super) async fn why_not_ready(app: &App, status: &Status) -> Result<Option<String>> {
    if let Some(reason) = status.why_not_ready() {
        return Ok(Some(reason.into()));
    }
    // An operator who restarts or wipes one node after another must not go on while this one cannot vouch for the next, or lacks its addresses.
    // Nor while it lacks old blocks that it is meant to keep, since the next may hold the last copy.
    let own = app.node.call(|replica, now| match replica.signers().absence() {
        Some(why) => Err(Unready::Absent(why.to_string())),
        None if replica.chain().prunes() => replica.standing(now).check(Needs::NOTHING.and_deposits()),
        None => replica.standing(now).check(Needs::NOTHING.and_deposits().and_history()),
    });
    let own = own.await?.err().map(|it| it.to_string());
    Ok(app.node.gateway.as_ref().and_then(|it| it.bulletin()?.absence.clone()).or(own))
}
