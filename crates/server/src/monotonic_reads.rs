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
    if let Some(theirs) = request.headers().get(SEEN_HEADER) {
        let theirs = theirs.to_str().unwrap_or_default().parse();
        let theirs = theirs.map_err(|why| HttpError::new(ErrorCode::Malformed, why))?;
        if !matches!(
            timeout(timeouts::MONOTONIC_READ, ours.subscribe().wait_for(|ours| ours.covers(theirs))).await,
            Ok(Ok(_))
        ) {
            return Err(HttpError::new(
                ErrorCode::NotReady,
                "this node is behind an answer that you have had",
            ));
        }
    }
    Ok(next(request).await)
}

/// It comes last, so that a refusal has the header too.
pub(crate) fn show(ours: &watch::Sender<Seen>, response: Response) -> Response {
    let seen = ours.borrow().to_string();
    ([(SEEN_HEADER, seen)], response).into_response()
}
