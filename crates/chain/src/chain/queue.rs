//! The head of the queue, decoded once. Every plan and every proposal of a payout reads the same thousands of withdrawals.

use std::sync::{Arc, Mutex, PoisonError};

use primitives::{BlockId, Seq};

use super::Chain;
use super::Lookup::Found;
use crate::types::Withdrawal;

/// The withdrawals that were read last. A block records them all, so they hold for as long as it is on the best chain.
#[derive(Default)]
pub(super) struct QueueHead(Mutex<Option<(BlockId, Arc<Vec<Withdrawal>>)>>);

/// Consecutive withdrawals, from [`Chain::queue`].
pub struct Queue {
    decoded: Arc<Vec<Withdrawal>>,
    len: usize,
}

impl std::ops::Deref for Queue {
    type Target = [Withdrawal];

    fn deref(&self) -> &[Withdrawal] {
        self.decoded.get(..self.len).unwrap_or(&self.decoded)
    }
}

impl Chain {
    /// Up to `limit` of the withdrawals from `from` on that are recorded up to `block`. `None` if that is not on the best chain.
    pub fn queue(&self, from: Seq, block: BlockId, limit: usize) -> Option<Queue> {
        let Found(recorded) = self.recorded_at(block) else { return None };
        let len = recorded.since(from).min(limit as u64) as usize;
        let mut head = self.queue_head.0.lock().unwrap_or_else(PoisonError::into_inner);
        // Funds are lost if a payout has the withdrawals of another branch, or others than those from `from` on.
        head.take_if(|(read_at, decoded)| {
            !matches!(self.on_best_chain(*read_at), Found(()))
                || decoded.first().is_none_or(|first| first.seq != from)
        });
        let (read_at, decoded) = head.get_or_insert_with(|| (block, Arc::default()));
        if decoded.len() < len {
            let more = self.withdrawals(from.plus(decoded.len() as u64), len - decoded.len());
            Arc::make_mut(decoded).extend(more);
            *read_at = block;
        }
        Some(Queue { decoded: decoded.clone(), len })
    }
}
