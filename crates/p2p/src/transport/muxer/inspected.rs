//! Reads the header of each of Yamux's frames before Yamux does, to refuse those that it mishandles and to charge for
//! those that it keeps.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};

use futures::{AsyncRead, AsyncWrite};

use super::{MAX_STREAMS, lock};
use crate::connection_limiter::Charge;

/// A header is a version, a type, two bytes of flags, four of the stream's id and four of length.
const HEADER_BYTES: usize = 12;
const DATA: u8 = 0;
const WINDOW_UPDATE: u8 = 1;
const SYN: u8 = 1;

/// Yamux sends at most 16 KiB in a frame, but would allocate 1 MiB for one, even on a stream that does not exist.
const MAX_DATA_BYTES: u32 = 64 << 10;

/// Each frame is an allocation of its own, so a window's worth of one-byte frames takes up many times the window.
const BYTES_PER_FRAME: usize = 32;

/// Each also takes a place in a list that never shrinks. An honest peer's lists stay within the free places.
const BYTES_PER_PLACE: usize = 40;
const FREE_PLACES: usize = 2048;

/// A connection that fails on a frame which no honest Yamux would send.
pub(super) struct Inspected<C> {
    socket: C,
    header: Vec<u8>,
    body_left: usize,
    streams_opened: usize,
    unread: Arc<Mutex<Unread>>,
}

/// The frames that wait inside Yamux until their streams are read.
pub(super) struct Unread {
    streams: BTreeMap<u32, UnreadFrames>,
    charge: Charge,
}

#[derive(Default)]
struct UnreadFrames {
    lengths: VecDeque<u32>,
    bytes: usize,
}

impl<C> Inspected<C> {
    pub(super) fn new(socket: C, unread: Arc<Mutex<Unread>>) -> Self {
        Self { socket, header: Vec::new(), body_left: 0, streams_opened: 0, unread }
    }

    fn inspect(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let of_body = self.body_left.min(bytes.len());
            self.body_left -= of_body;
            bytes = &bytes[of_body..];
            let (of_header, rest) = bytes.split_at(bytes.len().min(HEADER_BYTES - self.header.len()));
            self.header.extend_from_slice(of_header);
            bytes = rest;
            if let Ok(header) = self.header[..].try_into() {
                self.header.clear();
                self.inspect_header(header).map_err(|why| io::Error::new(io::ErrorKind::InvalidData, why))?;
            }
        }
        Ok(())
    }

    fn inspect_header(&mut self, header: [u8; HEADER_BYTES]) -> Result<(), &'static str> {
        let [_, kind, _, flags, a, b, c, d, length @ ..] = header;
        let (id, length) = (u32::from_be_bytes([a, b, c, d]), u32::from_be_bytes(length));
        if matches!(kind, DATA | WINDOW_UPDATE) && flags & SYN != 0 {
            self.streams_opened += 1;
            if self.streams_opened > MAX_STREAMS {
                return Err("too many streams");
            }
            // Yamux adds these two without a check, and would panic.
            length.checked_add(yamux::DEFAULT_CREDIT).ok_or("too large a window")?;
            lock(&self.unread).open(id);
        }
        if kind == DATA {
            if length > MAX_DATA_BYTES {
                return Err("too long a frame");
            }
            self.body_left = length as usize;
            lock(&self.unread).add(id, length);
        }
        Ok(())
    }
}

impl Unread {
    pub(super) fn new(charge: Charge) -> Self {
        Self { streams: BTreeMap::new(), charge }
    }

    pub(super) fn open(&mut self, id: u32) {
        self.streams.entry(id).or_default();
    }

    pub(super) fn close(&mut self, id: u32) {
        self.streams.remove(&id);
        self.recharge();
    }

    /// Yamux keeps no frame that is empty or whose stream is not open.
    fn add(&mut self, id: u32, length: u32) {
        if let Some(frames) = self.streams.get_mut(&id).filter(|_| length > 0) {
            frames.lengths.push_back(length);
            frames.bytes += length as usize;
            self.recharge();
        }
    }

    /// Records that this many bytes of a stream have been read.
    pub(super) fn take(&mut self, id: u32, mut bytes: usize) {
        let Some(frames) = self.streams.get_mut(&id) else { return };
        while let Some(first) = frames.lengths.front_mut().filter(|_| bytes > 0) {
            let taken = bytes.min(*first as usize);
            (bytes, frames.bytes, *first) = (bytes - taken, frames.bytes - taken, *first - taken as u32);
            frames.lengths.pop_front_if(|first| *first == 0);
        }
        self.recharge();
    }

    fn recharge(&mut self) {
        let frames: usize =
            self.streams.values().map(|it| it.bytes + it.lengths.len() * BYTES_PER_FRAME).sum();
        let places: usize = self.streams.values().map(|it| it.lengths.capacity()).sum();
        self.charge.set(frames + places.saturating_sub(FREE_PLACES) * BYTES_PER_PLACE);
    }
}

impl<C: AsyncRead + Unpin> AsyncRead for Inspected<C> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        let read = ready!(Pin::new(&mut self.socket).poll_read(cx, buffer))?;
        Poll::Ready(self.inspect(&buffer[..read]).map(|()| read))
    }
}

impl<C: AsyncWrite + Unpin> AsyncWrite for Inspected<C> {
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
