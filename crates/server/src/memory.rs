//! Charges a connection for its request's body and for its answer, as long as the node holds them.

use std::cell::Cell;
use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use api::ErrorCode;
use axum::body::{Body, Bytes, HttpBody, to_bytes};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use futures::{StreamExt, stream};
use p2p::connection_limiter::{Charge, Connection};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use super::error::{HttpError, Result};
use super::limits::MAX_BODY_BYTES;
use crate::timeouts;

/// A chunk's place in the list and the allocator's header, which matter if a body comes a byte at a time.
const CHUNK_OVERHEAD_BYTES: usize = 80;

/// A connection holds one answer at a time, so one this short counts among its fixed buffers. Most calls then take the limiter's lock only once.
const UNCHARGED_ANSWER_BYTES: u64 = 2 << 10;

/// A response body that stays charged to its connection until its last byte has been written to the socket.
struct Charged {
    bytes: Bytes,
    _charge: Charge,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Reads the whole body before any route sees it, so that no route can be kept waiting by its client.
pub(crate) async fn charge<F: Future<Output = Result<Response>>>(
    request: Request,
    next: impl FnOnce(Request) -> F,
) -> Result<Response> {
    let connection: Connection =
        request.extensions().get().cloned().expect("the listener names the connection");
    connection.touch();
    // It stands in for a call that the listener could not parse.
    if let Some(refusal) = request.extensions().get::<api::Error>() {
        return Err(refusal.clone().into());
    }
    let (head, mut body) = request.into_parts();
    let mut charge = connection.upload_charge();
    if !body.is_end_stream() {
        body = read(body, &connection, &mut charge).await?;
    }

    let (head, answer) = next(Request::from_parts(head, body)).await?.into_parts();
    drop(charge);
    // The event stream has no length. It charges for each page that it reads.
    if answer.size_hint().exact().is_none_or(|length| length <= UNCHARGED_ANSWER_BYTES) {
        return Ok(Response::from_parts(head, answer));
    }
    let bytes = to_bytes(answer, usize::MAX).await.map_err(|why| HttpError::new(ErrorCode::Other, why))?;
    let answer = Charged { _charge: connection.charge(bytes.len()), bytes };
    Ok(Response::from_parts(head, Bytes::from_owner(answer).into()))
}

/// Memory is charged as the bytes arrive, so a declared length alone takes nothing from other clients. The chunks are
/// kept separate, because a growing buffer would fragment the heap with memory that no limit accounts for.
async fn read(body: Body, connection: &Connection, charge: &mut Charge) -> Result<Body> {
    let (mut arriving, mut chunks, mut length) = (body.into_data_stream(), Vec::new(), 0);
    // Only a silence is held against the client. The time for the whole body also depends on how busy the node is.
    let stalled = |_| HttpError::new(ErrorCode::Busy, "the body took too long to arrive");
    while let Some(chunk) = timeout(timeouts::HTTP_CLIENT, arriving.next()).await.map_err(stalled)? {
        let chunk = chunk.map_err(|why| HttpError::new(ErrorCode::Malformed, why))?;
        length = chunk.len().saturating_add(length);
        if length > MAX_BODY_BYTES {
            return Err(HttpError::new(ErrorCode::TooLarge, "the body is too large"));
        }
        // Without the copy, a chunk of one byte would keep hyper's whole buffer alive.
        chunks.push(chunk.to_vec());
        charge.set(chunks.len().saturating_mul(CHUNK_OVERHEAD_BYTES).saturating_add(length));
        poll_fn(|context| connection.poll_room(context)).await;
    }
    // JSON starts with ASCII, unless it is a file with a byte order mark. Only such a body needs to be copied.
    if chunks.iter().flatten().next().is_some_and(|first| !first.is_ascii()) {
        let text = primitives::text::decode(&chunks.concat()).map(|text| text.as_bytes().to_vec());
        chunks = vec![text.map_err(|why| HttpError::new(ErrorCode::Malformed, why))?];
        charge.set(chunks.iter().map(Vec::len).sum());
    }
    Ok(Body::from_stream(stream::iter(chunks).map(Ok::<_, Infallible>)))
}

tokio::task_local! {
    /// What [`limit_concurrency`] has given to the call that this task serves.
    static PERMIT: Cell<Option<OwnedSemaphorePermit>>;
}

/// A response can be charged only once it exists, so the routes with long responses may build only a few at once. A
/// permit is never held while waiting for the client, or in a [`pause`].
pub(crate) async fn limit_concurrency(
    State(permits): State<Arc<Semaphore>>,
    request: Request,
    next: Next,
) -> Response {
    PERMIT.scope(Cell::new(permits.acquire_owned().await.ok()), next.run(request)).await
}

/// Sleeps, and lets another call build its response meanwhile.
pub(crate) async fn pause(length: Duration) {
    let permits = PERMIT.try_with(Cell::take).ok().flatten().map(|permit| permit.semaphore().clone());
    tokio::time::sleep(length).await;
    if let Some(permits) = permits {
        let permit = permits.acquire_owned().await.ok();
        PERMIT.with(|it| it.set(permit));
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use hyper::service::Service;
    use hyper_util::service::TowerToHyperService;

    use super::*;

    #[tokio::test]
    async fn a_call_that_pauses_keeps_no_other_from_its_answer() {
        let pausing = Arc::new(tokio::sync::Notify::new());
        let tell = pausing.clone();
        let wait = move || async move {
            tell.notify_one();
            pause(Duration::from_secs(3_600)).await;
        };
        let limit = axum::middleware::from_fn_with_state(Arc::new(Semaphore::new(1)), limit_concurrency);
        let router = axum::Router::new().route("/wait", get(wait)).route("/", get(async || ())).layer(limit);
        let service = TowerToHyperService::new(router);
        let call = |path| service.call(Request::get(path).body(Body::empty()).unwrap());
        tokio::time::pause();

        let other = async {
            pausing.notified().await;
            call("/").await
        };
        tokio::select! {
            biased;
            _ = call("/wait") => panic!("the other call has waited for it"),
            answer = other => assert!(answer.unwrap().status().is_success()),
        }
    }
}
