//! A bound on how much one sender may have waiting in a queue.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Limits both the bytes and the number of messages in flight, by giving each message a least cost.
#[derive(Clone)]
pub(crate) struct Budget {
    left: Arc<Semaphore>,
    total: u32,
    least_cost: u32,
}

/// The size of a [`Budget`].
#[derive(Clone, Copy)]
pub(crate) struct Room {
    pub(crate) bytes: u32,
    pub(crate) messages: u32,
}

/// Travels with a message, and gives its cost back when it is dropped.
pub(crate) type Charge = OwnedSemaphorePermit;

impl Budget {
    pub(crate) fn new(Room { bytes, messages }: Room) -> Self {
        Self { left: Arc::new(Semaphore::new(bytes as usize)), total: bytes, least_cost: bytes / messages }
    }

    /// Waits until there is room for a message of this length.
    pub(crate) async fn charge(&self, length: usize) -> Charge {
        self.left.clone().acquire_many_owned(self.cost(length)).await.expect("a budget is never closed")
    }

    /// Makes room for a message of this length, if there is any.
    pub(crate) fn try_charge(&self, length: usize) -> Option<Charge> {
        self.left.clone().try_acquire_many_owned(self.cost(length)).ok()
    }

    /// A message larger than the whole budget travels alone, rather than never.
    fn cost(&self, length: usize) -> u32 {
        u32::try_from(length).unwrap_or(u32::MAX).clamp(self.least_cost, self.total)
    }
}
