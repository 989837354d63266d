//! Yamux, with a bound on a peer's streams and on their windows, and a charge for all that it buffers.
//!
//! libp2p's own wrapper lets one connection's windows grow to 1 GiB, as fast as a peer that delays its pongs likes, and
//! each of its settings silently selects an older Yamux.

mod backlog;
mod inspected;

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::task::{Context, Poll, Waker, ready};

use futures::{AsyncRead, AsyncWrite};
use libp2p::core::Endpoint;
use libp2p::core::muxing::{StreamMuxer, StreamMuxerEvent};
use yamux::Mode;

use self::backlog::Backlog;
use self::inspected::{Inspected, Unread};
use crate::connection_limiter::Connection;

/// The name under which a connection negotiates it.
pub(crate) const PROTOCOL: &str = "/yamux/1.0.0";

/// Yamux lets a peer send 256 KiB on each new stream before anyone reads it. An honest peer opens two streams for
/// frames and one for gossip, which gossipsub may try five times.
pub(crate) const MAX_STREAMS: usize = 8;

/// The windows of all of a connection's streams together. Yamux sets aside 256 KiB for each stream that either side may
/// open, which leaves 2 MiB by which the busy ones can grow.
const MAX_WINDOW_BYTES: usize = 6 << 20;

/// The first bytes on a stream name its protocol, and every version of gossipsub has this in its name.
const GOSSIPSUB: &[u8] = b"/meshsub/";

/// A multiplexer that fails once the peer has opened more than [`MAX_STREAMS`], and closes without waiting for the peer.
pub(crate) struct LimitedMuxer<C> {
    yamux: yamux::Connection<Inspected<C>>,
    limiter_entry: Connection,
    unread: Arc<Mutex<Unread>>,
    /// The streams that we opened, whose backlogs we have to move along.
    opened: Vec<Weak<Mutex<StreamState>>>,
    /// Streams that arrived while nobody asked for one, and whom to tell of them.
    unclaimed: VecDeque<Substream>,
    claimant: Option<Waker>,
}

/// One stream of a [`LimitedMuxer`].
pub(crate) struct Substream {
    id: u32,
    state: Arc<Mutex<StreamState>>,
    unread: Arc<Mutex<Unread>>,
    /// Is there until the first write on a stream that we opened, which shows whether it needs a backlog.
    limiter_entry: Option<Connection>,
}

struct StreamState {
    stream: yamux::Stream,
    backlog: Option<Backlog>,
}

impl<C: AsyncRead + AsyncWrite + Unpin> LimitedMuxer<C> {
    pub(crate) fn new(socket: C, role: Endpoint, limiter_entry: Connection) -> Self {
        let mut config = yamux::Config::default();
        config.set_read_after_close(false);
        config.set_max_num_streams(2 * MAX_STREAMS).set_max_connection_receive_window(Some(MAX_WINDOW_BYTES));
        let unread = Arc::new(Mutex::new(Unread::new(limiter_entry.charge(0))));
        let mode = if role.is_dialer() { Mode::Client } else { Mode::Server };
        Self {
            yamux: yamux::Connection::new(Inspected::new(socket, unread.clone()), config, mode),
            limiter_entry,
            unread,
            opened: Vec::new(),
            unclaimed: VecDeque::new(),
            claimant: None,
        }
    }

    fn wrap(&self, stream: yamux::Stream, limiter_entry: Option<Connection>) -> Substream {
        let id = stream.id().val();
        lock(&self.unread).open(id);
        let state = Arc::new(Mutex::new(StreamState { stream, backlog: None }));
        Substream { id, state, unread: self.unread.clone(), limiter_entry }
    }

    fn poll_next(&mut self, cx: &mut Context) -> Poll<io::Result<Substream>> {
        let stream = ready!(self.yamux.poll_next_inbound(cx)).ok_or(io::ErrorKind::BrokenPipe)?;
        Poll::Ready(Ok(self.wrap(stream.map_err(io::Error::other)?, None)))
    }
}

impl<C: AsyncRead + AsyncWrite + Unpin> StreamMuxer for LimitedMuxer<C> {
    type Substream = Substream;
    type Error = io::Error;

    fn poll_inbound(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<Substream>> {
        if let Some(stream) = self.unclaimed.pop_front() {
            return Poll::Ready(Ok(stream));
        }
        self.claimant = Some(cx.waker().clone());
        self.poll_next(cx)
    }

    fn poll_outbound(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<Substream>> {
        let stream = ready!(self.yamux.poll_new_outbound(cx)).map_err(io::Error::other)?;
        let stream = self.wrap(stream, Some(self.limiter_entry.clone()));
        self.opened.retain(|it| it.strong_count() > 0);
        self.opened.push(Arc::downgrade(&stream.state));
        Poll::Ready(Ok(stream))
    }

    /// Sends what the socket takes at once, and no more. To wait for the rest would let a dead or hostile peer keep
    /// the socket open, and while it is open that peer cannot connect again.
    fn poll_close(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        drop(self.yamux.poll_close(cx));
        Poll::Ready(Ok(()))
    }

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<StreamMuxerEvent>> {
        for state in self.opened.iter().filter_map(Weak::upgrade) {
            if let StreamState { stream, backlog: Some(backlog) } = &mut *lock(&state) {
                backlog.send(stream, cx);
            }
        }
        loop {
            let stream = ready!(self.poll_next(cx))?;
            self.unclaimed.push_back(stream);
            self.claimant.take().into_iter().for_each(Waker::wake);
        }
    }
}

impl AsyncRead for Substream {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        let read = ready!(Pin::new(&mut lock(&self.state).stream).poll_read(cx, buffer))?;
        lock(&self.unread).take(self.id, read);
        Poll::Ready(Ok(read))
    }
}

impl AsyncWrite for Substream {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &[u8]) -> Poll<io::Result<usize>> {
        if let Some(limiter_entry) = self.limiter_entry.take()
            && buffer.windows(GOSSIPSUB.len()).any(|it| it == GOSSIPSUB)
        {
            lock(&self.state).backlog = Some(Backlog::new(&limiter_entry));
        }
        let StreamState { stream, backlog } = &mut *lock(&self.state);
        let Some(backlog) = backlog else { return Pin::new(stream).poll_write(cx, buffer) };
        backlog.write(buffer);
        Poll::Ready(Ok(buffer.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let StreamState { stream, backlog } = &mut *lock(&self.state);
        let Some(backlog) = backlog else { return Pin::new(stream).poll_flush(cx) };
        backlog.end_frame();
        backlog.send(stream, cx);
        Poll::Ready(Ok(()))
    }

    fn poll_close(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut lock(&self.state).stream).poll_close(cx)
    }
}

impl Drop for Substream {
    fn drop(&mut self) {
        lock(&self.unread).close(self.id);
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests;
