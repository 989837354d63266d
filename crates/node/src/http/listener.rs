//! Accepts HTTP/1.1 connections, and ends those that stall or that the limiter evicts.

use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::pin::pin;

use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use p2p::connection_limiter::{ConnectionLimiter, Slot};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio_io_timeout::TimeoutWriter;
use tower_layer::Layer;

use super::limits::{MAX_HEAD_BYTES, SOCKET_BUFFER_BYTES};
use crate::timeouts;

const BACKLOG: u32 = 1024;

/// Opens an HTTP port. Its connections inherit the sizes of its buffers.
pub(crate) fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

pub(super) async fn accept(listener: TcpListener, router: Router, limiter: ConnectionLimiter) {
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
    let service = (Extension(client), Extension(slot.connection().clone())).layer(router);
    let mut http = http1::Builder::new();
    // With vectored writes hyper holds on to an answer's own bytes, and so to their charge, instead of copying them.
    http.timer(TokioTimer::new())
        .header_read_timeout(timeouts::HTTP_CLIENT)
        .max_buf_size(MAX_HEAD_BYTES)
        .writev(true);

    let abandoned = {
        let mut stream = TimeoutWriter::new(&mut socket);
        stream.set_timeout(Some(timeouts::HTTP_CLIENT));
        let stream = pin!(stream);
        tokio::select! {
            biased;
            _ = poll_fn(|context| slot.connection().poll_evicted(context)) => true,
            ended = http.serve_connection(TokioIo::new(stream), TowerToHyperService::new(service)) => {
                ended.is_err_and(|error| is_stalled_write(&error))
            }
            () = tokio::time::sleep(timeouts::HTTP_CONNECTION_LIFETIME) => false,
        }
    };
    if abandoned {
        // After an orderly close the kernel would go on holding what the client has not read.
        _ = socket.set_zero_linger();
    }
}

fn is_stalled_write(error: &hyper::Error) -> bool {
    let cause = std::error::Error::source(error).and_then(|cause| cause.downcast_ref::<io::Error>());
    cause.is_some_and(|cause| cause.kind() == io::ErrorKind::TimedOut)
}
