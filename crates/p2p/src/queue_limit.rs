//! A bound on how much one sender may have waiting in a queue.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Limits both the bytes and the number of messages in a queue, by giving each message a minimum cost.
#[derive(Clone)]
pub struct QueueLimit {
    left: Arc<Semaphore>,
    total: u32,
    min_cost: u32,
}

/// The size of a [`QueueLimit`].
#[derive(Clone, Copy)]
pub struct Capacity {
    /// The most bytes that may wait.
    pub bytes: u32,
    /// The most messages that may wait. It must not be zero.
    pub messages: u32,
}

/// Is kept with a queued message, and frees that message's share of the limit when it is dropped.
pub type Permit = OwnedSemaphorePermit;

impl QueueLimit {
    /// Creates a limit of which nothing is used yet.
    pub fn new(Capacity { bytes, messages }: Capacity) -> Self {
        Self { left: Arc::new(Semaphore::new(bytes as usize)), total: bytes, min_cost: bytes / messages }
    }

    /// Waits until there is room for a message of this length.
    pub async fn acquire(&self, length: usize) -> Permit {
        self.left.clone().acquire_many_owned(self.cost(length)).await.expect("the semaphore is never closed")
    }

    /// Reserves room for a message of this length, if there is any.
    pub fn try_acquire(&self, length: usize) -> Option<Permit> {
        self.left.clone().try_acquire_many_owned(self.cost(length)).ok()
    }

    /// A message that is larger than the whole limit costs exactly the limit, so it can still pass when the queue is
    /// empty.
    fn cost(&self, length: usize) -> u32 {
        u32::try_from(length).unwrap_or(u32::MAX).clamp(self.min_cost, self.total)
    }
}
