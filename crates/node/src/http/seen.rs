//! Holds a call until the node has come as far as its client, and says with each answer how far that is.

use std::time::Duration;

use api::{ErrorCode, SEEN_HEADER, Seen};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tokio::sync::watch;
use tokio::time::timeout;

use super::failure::{Failure, Result};

/// A seal reaches a healthy node well within this. From any other, the client had better move on.
const PATIENCE: Duration = Duration::from_secs(1);

/// A node only moves forward, Basalt's reorgs aside. So the answer lies between what it had seen before and after.
pub(super) async fn keep_up(
    State(mut ours): State<watch::Receiver<Seen>>,
    request: Request,
    next: Next,
) -> Result<Response> {
    if let Some(theirs) = request.headers().get(SEEN_HEADER) {
        let theirs = theirs.to_str().unwrap_or_default().parse();
        let theirs = theirs.map_err(|why| Failure::new(ErrorCode::Malformed, why))?;
        if !matches!(timeout(PATIENCE, ours.wait_for(|ours| ours.covers(theirs))).await, Ok(Ok(_))) {
            return Err(Failure::new(ErrorCode::NotReady, "this node is behind an answer that you have had"));
        }
    }
    let response = next.run(request).await;
    let seen = ours.borrow().to_string();
    Ok(([(SEEN_HEADER, seen)], response).into_response())
}
