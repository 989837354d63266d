//! Tells a silent peer from one whose link is slow.
//!
//! A connection's streams share one socket, so a keep-alive can wait behind a long message. Any byte is therefore a sign of life.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex, PoisonError};
use std::task::{Context, Poll, ready};

use futures::AsyncRead;
use tokio::time::{Instant, sleep_until};

use crate::timeouts;

/// When a byte last came on either stream of one peer. Clones share the time.
#[derive(Clone)]
pub(crate) struct Activity(Arc<Mutex<Instant>>);

/// A stream whose bytes count as activity.
pub(crate) struct Watched<R> {
    reader: R,
    activity: Activity,
}

impl Activity {
    pub(crate) fn new() -> Self {
        Self(Arc::new(Mutex::new(Instant::now())))
    }

    pub(crate) fn watch<R>(&self, reader: R) -> Watched<R> {
        Watched { reader, activity: self.clone() }
    }

    /// Ends once no byte has come for [`timeouts::INACTIVITY`]. The time before this call does not count, since nobody may have been reading.
    pub(crate) async fn silence(&self) {
        let mut since = Instant::now();
        loop {
            sleep_until(since + timeouts::INACTIVITY).await;
            let last = *self.0.lock().unwrap_or_else(PoisonError::into_inner);
            if last <= since {
                return;
            }
            since = last;
        }
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for Watched<R> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        let read = ready!(Pin::new(&mut self.reader).poll_read(cx, buffer));
        *self.activity.0.lock().unwrap_or_else(PoisonError::into_inner) = Instant::now();
        Poll::Ready(read)
    }
}
