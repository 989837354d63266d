//! The gossip that a peer has yet to read.
//!
//! Gossipsub's own queue for a peer counts messages and not bytes, holds 20,000 GRAFTs and PRUNEs besides, and cannot be
//! seen from outside. So its stream never blocks, which keeps that queue empty, and the frames wait here, where they are
//! bounded and charged for.
//!
//! Gossipsub first encodes each frame in a buffer of the stream's, which never shrinks. That is charged for here too.

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Poll};

use futures::AsyncWrite;

use crate::connection_limiter::{Charge, Connection};
use crate::protocols::gossip_frame::without_extensions;

/// A frame is dropped if this much is waiting already. Gossip may be lost, and the replica makes up for it.
pub(super) const MAX_BYTES: usize = 4 << 20;

/// What a write takes up besides its bytes.
const OVERHEAD: usize = 96;

/// The buffer for frames up to this long is not charged. It holds every message but a crowded block, so that an honest
/// peer is seldom charged while nothing waits for it.
pub(super) const FREE_FRAME_BYTES: usize = 32 << 10;

/// The buffer is reused only once its spent part is as long as the frame so far. It can therefore be nearly two frames
/// long when it doubles, and later frames move through all of it.
const FRAMES_PER_BUFFER: usize = 4;

pub(super) struct Backlog {
    writes: VecDeque<Vec<u8>>,
    /// How much of the first write is gone.
    sent: usize,
    bytes: usize,
    /// Gossipsub writes its whole buffer at once.
    longest_write: usize,
    /// Whether the frame that is being written is kept. Gossipsub flushes after each frame.
    keeps_frame: Option<bool>,
    charge: Charge,
    buffer_charge: Charge,
}

impl Backlog {
    pub(super) fn new(connection: &Connection) -> Self {
        let (charge, buffer_charge) = (connection.charge(0), connection.lasting_charge());
        Self {
            writes: VecDeque::new(),
            sent: 0,
            bytes: 0,
            longest_write: 0,
            keeps_frame: None,
            charge,
            buffer_charge,
        }
    }

    pub(super) fn write(&mut self, bytes: &[u8]) {
        self.longest_write = self.longest_write.max(bytes.len());
        let bytes = without_extensions(bytes);
        if !bytes.is_empty() && *self.keeps_frame.get_or_insert(self.bytes < MAX_BYTES) {
            self.bytes += bytes.len() + OVERHEAD;
            self.writes.push_back(bytes.to_vec());
        }
    }

    pub(super) fn end_frame(&mut self) {
        self.keeps_frame = None;
    }

    /// Writes as much as the stream takes. If the peer has closed the stream, it gets no more gossip.
    pub(super) fn send(&mut self, stream: &mut (impl AsyncWrite + Unpin), cx: &mut Context) {
        while let Some(first) = self.writes.front() {
            let rest = &first[self.sent..];
            let Poll::Ready(sent) = Pin::new(&mut *stream).poll_write(cx, rest) else { break };
            self.sent += sent.unwrap_or(rest.len());
            if self.sent == first.len() {
                (self.bytes, self.sent) = (self.bytes - first.len() - OVERHEAD, 0);
                self.writes.pop_front();
            }
        }
        if self.writes.is_empty() {
            self.writes.shrink_to(16);
        }
        self.charge.set(self.bytes);
        self.buffer_charge.set(FRAMES_PER_BUFFER * self.longest_write.saturating_sub(FREE_FRAME_BYTES));
    }
}
