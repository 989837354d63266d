//! The one way in which a node asks Basalt for anything but its next block, so that no failure goes unnoticed.
//!
//! A server's failure is logged, counts against it in the next survey, and sends the call on to the other servers. The status shows a
//! need that none of them meets, and the calls for it slow down. What a client or a peer can cause counts against no server.

use std::sync::atomic::Ordering;
use std::time::Instant;

use super::{Server, Servers, lock};
use crate::error::Error;
use crate::health::Need;
use crate::timeouts;

/// Fewer failures in a row can be chance, however far apart they are.
const FAILURES_THAT_COUNT: u32 = 5;

/// A run of calls for one need that have all failed.
pub(super) struct Unmet {
    first: Instant,
    last: Instant,
    calls: u32,
    error: String,
}

impl Unmet {
    /// Another node may have done the work, and then no call comes that could succeed.
    fn has_lapsed(&self) -> bool {
        self.last.elapsed() >= timeouts::BASALT_FAILURE_LAPSES
    }
}

impl Servers {
    /// Makes `call` at the server in use, and then at each other that may answer it. It fails with the first one's error, but a block
    /// is gone only if all of them lack it.
    pub(crate) async fn ask<'a, T, F: Future<Output = Result<T, Error>>>(
        &'a self,
        need: Need,
        call: impl Fn(&'a Server) -> F,
    ) -> Result<T, Error> {
        // A coordinator paces its own broadcasts, and several may be under way.
        let failures = lock(&self.unmet)
            .get(&need)
            .filter(|it| need != Need::Broadcasts && !it.has_lapsed())
            .map(|it| it.calls);
        back_off(failures.unwrap_or(0)).await;
        let in_use = self.in_use();
        let mut outcome = if in_use.is_foreign() { Err(Error::OtherChain) } else { call(in_use).await };
        in_use.note_outcome(need, outcome.as_ref().err());
        for other in self.all.iter().filter(|&it| !std::ptr::eq(it, in_use)) {
            if outcome.is_err() && self.may_stand_in(other, need).await {
                let answer = call(other).await;
                other.note_outcome(need, answer.as_ref().err());
                if answer.is_ok() || outcome.as_ref().is_err_and(Error::lacks_block) {
                    outcome = answer;
                }
            }
        }
        self.note_outcome(need, outcome.as_ref().err());
        outcome
    }

    /// Any sound server of this network can take a transaction, or give a block by its hash. Other answers must not come from the past.
    async fn may_stand_in(&self, server: &Server, need: Need) -> bool {
        if lock(&server.standing).is_none() || server.is_distrusted() {
            return false;
        }
        let newest = *lock(&self.newest);
        matches!(need, Need::OldBlocks | Need::Copies | Need::StaleBlocks | Need::Burials | Need::Broadcasts)
            || server.tip().await.is_ok_and(|tip| newest.is_none_or(|it| tip.has_reached(it)))
    }

    fn note_outcome(&self, need: Need, error: Option<&Error>) {
        let (mut unmet, now) = (lock(&self.unmet), Instant::now());
        let (first, calls) =
            unmet.remove(&need).filter(|it| !it.has_lapsed()).map_or((now, 0), |it| (it.first, it.calls));
        if let Some(error) = error.filter(|error| is_fault(need, error)) {
            unmet.insert(
                need,
                Unmet { first, last: now, calls: calls.saturating_add(1), error: error.to_string() },
            );
        }
    }

    /// An outage explains what has failed during it.
    pub(super) fn note_outage(&self, is_out: bool) {
        if is_out {
            self.outages.fetch_add(1, Ordering::Relaxed);
        } else if self.outages.swap(0, Ordering::Relaxed) > 0 {
            lock(&self.unmet).clear();
        }
    }

    /// A need that no server has met for some time. One call that failed is nothing for an operator to mend.
    pub(crate) fn lasting_failure(&self) -> Option<String> {
        let lasts = |it: &Unmet| {
            it.calls >= FAILURES_THAT_COUNT
                && it.last - it.first >= timeouts::BASALT_FAILURE_COUNTS
                && !it.has_lapsed()
        };
        let unmet = lock(&self.unmet);
        let (need, Unmet { error, .. }) = unmet.iter().find(|(_, it)| lasts(it))?;
        Some(format!("this node {}: {error}", need.words().0))
    }
}

impl Server {
    fn note_outcome(&self, need: Need, error: Option<&Error>) {
        match error {
            Some(error) if need == Need::Burials && !is_fault(need, error) => {}
            Some(error) if !is_fault(need, error) => self.health.note(need, Some(error)),
            _ => self.note(need, error),
        }
    }
}

/// A sound server may never have seen a stale block, and may have pruned one that a node would like to keep. A peer can name any
/// block in a burial, and a client can ask anything.
fn is_fault(need: Need, error: &Error) -> bool {
    match need {
        Need::Questions => false,
        Need::StaleBlocks | Need::Burials | Need::Copies => !error.lacks_block(),
        _ => true,
    }
}

/// Waits before the next call for something that has failed so many times in a row.
pub(super) async fn back_off(failures: u32) {
    if let Some(earlier) = failures.checked_sub(2) {
        tokio::time::sleep(timeouts::backed_off(timeouts::BASALT_FAILURE_RETRY, earlier)).await;
    }
}
