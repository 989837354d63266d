//! How a device tells which blocks are younger than its process.
//!
//! One that starts with an old disk may be any distance behind on both chains, and what it reads next may be as old. Its clock could be
//! behind as well. So it has a block record a *stamp*, which is a request with a number that it drew at its start. That block and
//! those that build on it cannot be older, whatever any clock, server or peer says.

use chain::{Request, RequestStatus};
use primitives::{Millis, Now, RequestId};

use crate::context::Context;
use crate::timeouts::STAMP_INTERVAL;

#[derive(Default)]
pub(crate) struct Stamp {
    /// The last one that this process has signed.
    signed: Option<RequestId>,
    sign_at: Millis,
}

impl Stamp {
    /// Tells custody which block records the stamp. While none does, returns one to submit now and then.
    ///
    /// It is signed anew each time, since the stamp of an earlier start may have taken its nonce.
    pub(crate) fn step(&mut self, cx: &mut Context, now: Now) -> Option<Request> {
        if cx.custody.is_young(cx.chain.sealed(), &cx.chain) {
            return None;
        }
        if let Some(RequestStatus::Recorded { block, .. }) =
            self.signed.and_then(|id| cx.chain.request_status(id))
        {
            cx.custody.note_stamp(block);
            return None;
        }
        let stamp = (self.sign_at <= now.steady).then(|| cx.keys.signer.stamp(&cx.chain, cx.run))??;
        (self.signed, self.sign_at) = (Some(stamp.id()), now.steady + STAMP_INTERVAL);
        Some(stamp)
    }
}
