//! What only the node's operator may do. Every path under `/operator/` needs the node's cookie.

use api::{AcceptPace, ErrorCode, Pace};
use axum::Json;
use axum::extract::State;

use crate::http::App;
use crate::http::failure::{Failure, Result};
use crate::pace;

/// Accept a slower pace of blocks.
///
/// This node's members then seat the winners of elections at that pace. Do it only when the missing hashrate is known
/// to be gone: if its producers are being silenced, whoever silences them gains weight in the committee. The call needs
/// `Authorization: Bearer` with the contents of the file `cookie` in the node's data directory. The answer comes once
/// the number is on disk.
#[utoipa::path(post, path = "/operator/pace", tag = "operator", request_body = AcceptPace, responses((status = OK, body = Pace)))]
pub(super) async fn accept_pace(
    State(app): State<App>,
    Json(AcceptPace { block_seconds }): Json<AcceptPace>,
) -> Result<Json<Pace>> {
    let most = app.node.genesis().params.block_seconds.saturating_mul(AcceptPace::MAX_SLOWDOWN);
    if !(1..=most).contains(&block_seconds.into()) {
        return Err(Failure::new(ErrorCode::Malformed, format!("`block_seconds` must be from 1 to {most}")));
    }
    // A node that is behind refuses, since the old elections that it has yet to read would undo the operator's word.
    let accepted = app.act(move |replica, _| {
        replica.accept_pace(block_seconds);
        pace::of(replica.chain())
    });
    let pace = accepted.await?;
    tracing::warn!(block_seconds, "the operator accepted another pace of blocks");
    Ok(Json(pace))
}
