//! A test's regions: what a peer in another region sends arrives half a round trip late.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, Read};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::{AsyncRead, AsyncWrite};
use libp2p::PeerId;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, Sleep, sleep};

use crate::peer_address::Identity;

/// The most bytes that are on their way in one direction. Linux lets a socket's send buffer grow to this.
const WINDOW_BYTES: usize = 4 << 20;
const CHUNK_BYTES: usize = 4_096;

/// The region of a node in a test.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Region {
    /// The peers that are in it too.
    pub peers: BTreeSet<Identity>,
    /// How far away every other peer is.
    pub round_trip_ms: u32,
}

/// A socket that holds back what it reads. The node at its other end does the same.
pub(crate) struct DistantSocket<S> {
    socket: S,
    delay: Duration,
    /// What has been read, each with the time at which it arrives.
    on_the_way: VecDeque<(Instant, VecDeque<u8>)>,
    bytes_on_the_way: usize,
    /// When the end of the stream arrives, and the error if it was one.
    end: Option<(Instant, Option<io::ErrorKind>)>,
    timer: Pin<Box<Sleep>>,
}

impl Region {
    /// Only the handshake shows who is at the other end, so this waits afterwards for the two round trips of TCP and Noise.
    pub(crate) async fn wrap<S>(&self, peer: PeerId, socket: S) -> DistantSocket<S> {
        let is_far =
            self.round_trip_ms > 0 && Identity::from_libp2p(&peer).is_none_or(|it| !self.peers.contains(&it));
        let round_trip = Duration::from_millis(if is_far { self.round_trip_ms.into() } else { 0 });
        let mut timer = Box::pin(sleep(2 * round_trip));
        if is_far {
            timer.as_mut().await;
        }
        let (delay, on_the_way) = (round_trip / 2, VecDeque::new());
        DistantSocket { socket, delay, on_the_way, bytes_on_the_way: 0, end: None, timer }
    }
}

impl<S: AsyncRead + Unpin> DistantSocket<S> {
    fn read_ahead(&mut self, cx: &mut Context) {
        let (arrival, mut chunk) = (Instant::now() + self.delay, [0; CHUNK_BYTES]);
        while self.end.is_none() && self.bytes_on_the_way < WINDOW_BYTES {
            match Pin::new(&mut self.socket).poll_read(cx, &mut chunk) {
                Poll::Pending => return,
                Poll::Ready(Ok(length @ 1..)) => {
                    self.bytes_on_the_way += length;
                    self.on_the_way.push_back((arrival, chunk.iter().take(length).copied().collect()));
                }
                Poll::Ready(end) => self.end = Some((arrival, end.err().map(|error| error.kind()))),
            }
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for DistantSocket<S> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        if this.delay.is_zero() {
            return Pin::new(&mut this.socket).poll_read(cx, buffer);
        }
        this.read_ahead(cx);
        let next = this.on_the_way.front().map(|&(arrival, _)| arrival);
        let Some(arrival) = next.or(this.end.map(|(arrival, _)| arrival)) else { return Poll::Pending };
        if arrival > Instant::now() {
            this.timer.as_mut().reset(arrival);
            ready!(this.timer.as_mut().poll(cx));
        }
        let Some((_, bytes)) = this.on_the_way.front_mut() else {
            return Poll::Ready(this.end.and_then(|(_, error)| error).map_or(Ok(0), |kind| Err(kind.into())));
        };
        let length = bytes.read(buffer)?;
        this.bytes_on_the_way -= length;
        this.on_the_way.pop_front_if(|(_, bytes)| bytes.is_empty());
        Poll::Ready(Ok(length))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for DistantSocket<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, buffer)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_close(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_close(cx)
    }
}

#[cfg(test)]
mod tests {
    use futures::AsyncReadExt;
    use futures::io::Cursor;
    use primitives::SecretKey;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn bytes_from_another_region_arrive_whole_and_each_window_half_a_round_trip_late() {
        let near = Identity::of(&SecretKey::from_seed(b"near"));
        let region = Region { peers: [near].into(), round_trip_ms: 300 };
        let far = PeerId::random();
        for (peer, length, millis) in
            [(near.to_libp2p().unwrap(), 99_999, 0), (far, 99_999, 150), (far, WINDOW_BYTES + 1, 300)]
        {
            let sent = Vec::from_iter((0..length).map(|place| (place % 251) as u8));
            let mut socket = region.wrap(peer, Cursor::new(&sent)).await;
            let (began, mut received) = (Instant::now(), Vec::new());
            socket.read_to_end(&mut received).await.unwrap();
            assert!(received == sent);
            assert_eq!(began.elapsed().as_millis(), millis);
        }
    }
}
