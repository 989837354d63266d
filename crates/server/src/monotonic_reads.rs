//! Gives clients monotonic reads across nodes. A call waits until this node has reached the heights that its client has
//! already seen, and every response states the node's own heights.

use api::{ErrorCode, SEEN_HEADER, Seen};
use axum::extract::Request;
use axum::response::{IntoResponse, Response};
use tokio::sync::watch;
use tokio::time::timeout;

use super::error::{HttpError, Result};
use crate::timeouts;

/// A node only moves forward, apart from Basalt's reorgs, so the answer reflects a state between the heights before the
/// call and those after it.
pub(crate) async fn enforce<F: Future<Output = Response>>(
    ours: &watch::Sender<Seen>,
    request: Request,
    next: impl FnOnce(Request) -> F,
) -> Result<Response> {
    if let Some(theirs) = asked_for(&request)?
        && !matches!(
            timeout(timeouts::MONOTONIC_READ, ours.subscribe().wait_for(|ours| ours.covers(theirs))).await,
            Ok(Ok(_))
        )
    {
        return Err(behind());
    }
    Ok(next(request).await)
}

/// The heights that the client of `request` has seen, if it says.
pub(crate) fn asked_for(request: &Request) -> Result<Option<Seen>> {
    let theirs = request.headers().get(SEEN_HEADER).map(|it| it.to_str().unwrap_or_default().parse());
    theirs.transpose().map_err(|why| HttpError::new(ErrorCode::Malformed, why))
}

pub(crate) fn behind() -> HttpError {
    HttpError::new(ErrorCode::NotReady, "this node is behind an answer that you have had")
}

/// It comes last, so that a refusal has the header too.
pub(crate) fn show(ours: Seen, response: Response) -> Response {
    ([(SEEN_HEADER, ours.to_string())], response).into_response()
}
