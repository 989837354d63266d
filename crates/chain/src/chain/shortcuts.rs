//! Ways in that only tests have. Those that skip checks of signatures are for a long history whose writer has made them itself.

use super::Chain;
use crate::mempool::Submitted;
use crate::types::{CheckedRequest, RequestError, Rules, Seal};

impl Chain {
    /// Makes this an older build, which knows no rules after the `newest`.
    pub fn know_rules(&mut self, newest: Rules) {
        self.newest_rules = newest;
    }

    /// Panics if the mempool's bookkeeping differs from what a pass over all of its requests gives.
    pub fn audit_mempool(&self) {
        self.mempool.audit(self.admission());
    }

    /// Works out now which requests are held, and does not wait until that is asked.
    pub fn judge_all_requests(&mut self) {
        let (mempool, tip) = self.mempool_at_tip();
        mempool.mark_all(tip);
    }

    /// [`submit_checked`](Self::submit_checked) for a request that no block records.
    pub fn submit_new(&mut self, request: CheckedRequest) -> Result<Submitted, RequestError> {
        let (mempool, tip) = self.mempool_at_tip();
        mempool.submit(request, tip)
    }

    /// [`add_seal`](Self::add_seal) for a valid seal in which nobody takes office.
    pub fn add_seal_unchecked(&mut self, seal: Seal) {
        let block = seal.block();
        self.seals.insert(&*self.store, seal, None);
        self.finalize(block);
    }
}
