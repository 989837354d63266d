//! Writes an event stream straight to its socket. Hyper would keep 16 KiB of buffers for each, which is more than all the rest takes.

use std::io::{self, Write};

use axum::body::{HttpBody, to_bytes};
use axum::http::Version;
use axum::response::Response;
use bytes::Buf;
use futures::StreamExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::limits::MAX_BODY_BYTES;
use crate::timeouts;

/// An empty comment, which keeps a proxy from closing a quiet stream.
const KEEP_ALIVE: &[u8] = b":\n\n";

/// Returns when the stream ends, or when the client hangs up or sends anything more.
pub(crate) async fn write(socket: &mut TcpStream, version: Version, stream: Response) -> io::Result<()> {
    if stream.body().size_hint().exact().is_some() {
        return Box::pin(write_last(socket, stream)).await;
    }
    let is_chunked = version != Version::HTTP_10;
    send(socket, &*head(&stream, is_chunked)?).await?;
    let (mut events, mut input) = (stream.into_body().into_data_stream(), [0]);
    loop {
        let next = tokio::select! {
            next = timeout(timeouts::EVENT_STREAM_KEEP_ALIVE, events.next()) => next,
            _ = socket.read(&mut input) => return Ok(()),
        };
        let Some(Ok(bytes)) = next.unwrap_or(Some(Ok(KEEP_ALIVE.into()))) else { return Ok(()) };
        if is_chunked {
            let length = format!("{:X}\r\n", bytes.len());
            send(socket, Buf::chain(length.as_bytes(), bytes).chain(&b"\r\n"[..])).await?;
        } else {
            send(socket, bytes).await?;
        }
    }
}

/// Ends the connection with an ordinary answer. Closing it with input unread would reset it, and the client could lose the answer.
async fn write_last(socket: &mut TcpStream, answer: Response) -> io::Result<()> {
    let head = head(&answer, false)?;
    let body = to_bytes(answer.into_body(), usize::MAX).await.map_err(io::Error::other)?;
    send(socket, Buf::chain(&*head, body)).await?;
    socket.shutdown().await?;
    let mut rest = socket.take(MAX_BODY_BYTES as u64);
    timeout(timeouts::HTTP_CLIENT, tokio::io::copy(&mut rest, &mut tokio::io::sink())).await?.map(drop)
}

fn head(stream: &Response, is_chunked: bool) -> io::Result<Vec<u8>> {
    let mut head = format!("HTTP/1.1 {}\r\nconnection: close\r\n", stream.status()).into_bytes();
    for (name, value) in stream.headers() {
        head.extend([name.as_ref(), &b": "[..], value.as_bytes(), b"\r\n"].concat());
    }
    write!(head, "{}\r\n", if is_chunked { "transfer-encoding: chunked\r\n" } else { "" })?;
    Ok(head)
}

async fn send(socket: &mut TcpStream, mut bytes: impl Buf) -> io::Result<()> {
    timeout(timeouts::HTTP_CLIENT, socket.write_all_buf(&mut bytes)).await?
}
