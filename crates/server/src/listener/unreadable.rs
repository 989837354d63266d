//! Refuses a call that hyper cannot parse in the API's error format.
//!
//! Hyper answers such a call by itself, with no body, and has no setting for that. It writes nothing else between two
//! calls, so whatever it writes then is dropped, and the node sends its own answer afterwards.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Mutex, PoisonError};
use std::task::{Context, Poll};

use api::ErrorCode;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::error::HttpError;

/// Where a connection is in its round of calls and answers.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Phase {
    #[default]
    BetweenCalls,
    Called,
    /// Hyper buffers all of an answer before it next flushes, since every body is in memory.
    Answered,
    /// Hyper's own answer was dropped.
    Muted,
}

#[derive(Default)]
pub(super) struct Turn(Mutex<Phase>);

impl Turn {
    pub(super) fn phase(&self) -> Phase {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn enter(&self, phase: Phase) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = phase;
    }
}

/// A socket that passes on only the router's answers.
pub(super) struct Muting<'a> {
    pub(super) socket: &'a mut TcpStream,
    pub(super) turn: &'a Turn,
}

impl AsyncRead for Muting<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Muting<'_> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if matches!(self.turn.phase(), Phase::BetweenCalls | Phase::Muted) {
            self.turn.enter(Phase::Muted);
            return Poll::Ready(Ok(parts.iter().map(|it| it.len()).sum()));
        }
        Pin::new(&mut self.socket).poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// Hyper flushes the socket only once it has written all that it had buffered.
    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.turn.phase() == Phase::Answered {
            self.turn.enter(Phase::BetweenCalls);
        }
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.turn.phase() == Phase::Muted {
            return Poll::Ready(Ok(()));
        }
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

pub(super) fn refusal(error: &hyper::Error) -> api::Error {
    if error.is_parse_too_large() {
        let advice = "Send at most 100 headers, in at most 16 KiB with the URL.";
        HttpError::advise(ErrorCode::TooLarge, "the headers or the URL are too large", advice).0
    } else {
        api::Error::new(ErrorCode::Malformed, error)
    }
}
