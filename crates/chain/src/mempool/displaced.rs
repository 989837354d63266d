//! The requests that cancellations have lately pushed out of the mempool.
//!
//! No block holds a cancelled request, and its id does not reveal its account, nonce or reference. Without this list a
//! node could not tell such an id from one that it has never seen.

use imbl::Vector;
use primitives::RequestId;

use crate::types::Claim;

const CAPACITY: usize = 10_000;

#[derive(Clone, Default)]
pub(super) struct Displaced(Vector<(RequestId, (RequestId, Claim))>);

impl Displaced {
    pub(super) fn push(&mut self, id: RequestId, cancellation: (RequestId, Claim)) {
        if self.0.len() == CAPACITY {
            self.0.pop_back();
        }
        self.0.push_front((id, cancellation));
    }

    pub(super) fn cancellation_of(&self, id: RequestId) -> Option<(RequestId, Claim)> {
        self.0.iter().find(|entry| entry.0 == id).map(|entry| entry.1)
    }
}
