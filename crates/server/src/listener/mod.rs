//! Accepts HTTP/1.1 connections, and ends those that stall or that the limiter evicts.

mod unreadable;

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::{Arc, Mutex, PoisonError};
use std::task::Poll;

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::http::{Request, Version};
use axum::response::Response;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use p2p::connection_limiter::{Connection, ConnectionLimiter, Slot};
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio_io_timeout::TimeoutWriter;

use self::unreadable::{Muting, Phase, Turn};
use super::limits::{MAX_HEAD_BYTES, SEGMENT_BYTES, SOCKET_BUFFER_BYTES, STREAM_SOCKET_BUFFER_BYTES};
use super::stream_writer;
use crate::timeouts;

const BACKLOG: u32 = 1024;

/// Opens an HTTP port. Its connections inherit the sizes of its buffers and segments.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    // Some systems allow this only on a connected socket.
    _ = SockRef::from(&socket).set_tcp_mss(SEGMENT_BYTES);
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

pub(crate) async fn accept(listener: TcpListener, router: Router, limiter: ConnectionLimiter) {
    let mut connections = JoinSet::new();
    loop {
        let Ok((socket, client)) = listener.accept().await else {
            tokio::time::sleep(timeouts::HTTP_ACCEPT_RETRY).await;
            continue;
        };
        while connections.try_join_next().is_some() {}
        connections.spawn(serve(socket, client, limiter.admit(client), router.clone()));
    }
}

async fn serve(mut socket: TcpStream, client: SocketAddr, slot: Slot, router: Router) {
    _ = socket.set_nodelay(true);
    let serving = serve_to_the_end(&mut socket, client, Arc::new(slot), router);
    if let Ok(Err(Abandoned)) = tokio::time::timeout(timeouts::HTTP_CONNECTION_LIFETIME, serving).await {
        // After an orderly close the kernel would go on holding what the client has not read.
        _ = socket.set_zero_linger();
    }
}

/// The connection was evicted, or its client has stopped reading.
struct Abandoned;

async fn serve_to_the_end(
    socket: &mut TcpStream,
    client: SocketAddr,
    mut slot: Arc<Slot>,
    router: Router,
) -> Result<(), Abandoned> {
    // It is boxed so that a stream's task does not keep its memory.
    let calls = Box::pin(answer_calls(socket, client, slot.connection(), router));
    let Some((version, mut stream)) = unless_evicted(&slot, calls).await?? else { return Ok(()) };
    // A stream for a single account brings a place of its own.
    if let Some(own) = stream.extensions_mut().remove() {
        slot = own;
        _ = SockRef::from(&*socket).set_send_buffer_size(STREAM_SOCKET_BUFFER_BYTES);
        _ = SockRef::from(&*socket).set_recv_buffer_size(0);
    }
    unless_evicted(&slot, stream_writer::write(socket, version, stream)).await?.or(Err(Abandoned))
}

async fn unless_evicted<T>(slot: &Slot, task: impl Future<Output = T>) -> Result<T, Abandoned> {
    tokio::select! {
        biased;
        _ = poll_fn(|context| slot.connection().poll_evicted(context)) => Err(Abandoned),
        outcome = task => Ok(outcome),
    }
}

/// Goes on until the connection ends, or until an answer is an event stream or refuses a call that hyper cannot parse.
/// It then returns that, unsent.
async fn answer_calls(
    socket: &mut TcpStream,
    client: SocketAddr,
    connection: &Connection,
    router: Router,
) -> Result<Option<(Version, Response)>, Abandoned> {
    let (router, found) = (TowerToHyperService::new(router), &Mutex::new(None));
    let turn = &Turn::default();
    let route = |mut request: Request<Body>| {
        request.extensions_mut().insert(client);
        request.extensions_mut().insert(connection.clone());
        router.call(request)
    };
    let service = service_fn(|request: Request<Incoming>| {
        turn.enter(Phase::Called);
        let (version, answer) = (request.version(), route(request.map(Body::new)));
        async move {
            let answer = answer.await?;
            if answer.body().size_hint().exact().is_some() {
                turn.enter(Phase::Answered);
                return Ok::<_, Infallible>(answer);
            }
            *found.lock().unwrap_or_else(PoisonError::into_inner) = Some((version, answer));
            std::future::pending().await
        }
    });
    let mut http = http1::Builder::new();
    // With vectored writes hyper holds on to an answer's own bytes, and so to their charge, instead of copying them.
    http.timer(TokioTimer::new())
        .header_read_timeout(timeouts::HTTP_CLIENT)
        .max_buf_size(MAX_HEAD_BYTES)
        .writev(true);
    let mut stream = TimeoutWriter::new(Muting { socket, turn });
    stream.set_timeout(Some(timeouts::HTTP_CLIENT));
    let stream = pin!(stream);
    let mut calls = pin!(http.serve_connection(TokioIo::new(stream), service));
    let ending = poll_fn(|context| match calls.as_mut().poll(context) {
        Poll::Ready(outcome) => Poll::Ready(outcome.map(|()| None)),
        Poll::Pending => {
            let stream = found.lock().unwrap_or_else(PoisonError::into_inner).take();
            if stream.is_some() { Poll::Ready(Ok(stream)) } else { Poll::Pending }
        }
    });
    match ending.await {
        Ok(stream) => Ok(stream),
        Err(error) if is_stalled_write(&error) => Err(Abandoned),
        // It goes through the router, which counts it against the client's rate and adds the usual headers.
        Err(error) if turn.phase() == Phase::Muted => {
            let mut stand_in = Request::new(Body::empty());
            stand_in.extensions_mut().insert(unreadable::refusal(&error));
            let Ok(answer) = route(stand_in).await;
            Ok(Some((Version::HTTP_11, answer)))
        }
        Err(_) => Ok(None),
    }
}

fn is_stalled_write(error: &hyper::Error) -> bool {
    let cause = std::error::Error::source(error).and_then(|cause| cause.downcast_ref::<io::Error>());
    cause.is_some_and(|cause| cause.kind() == io::ErrorKind::TimedOut)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_smallest_send_buffer_holds_several_segments_even_for_a_local_client() {
        let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
        let _client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (accepted, _) = listener.accept().await.unwrap();
        let accepted = SockRef::from(&accepted);
        accepted.set_send_buffer_size(STREAM_SOCKET_BUFFER_BYTES).unwrap();

        assert!(accepted.send_buffer_size().unwrap() >= 4 * accepted.tcp_mss().unwrap() as usize);
    }
}
