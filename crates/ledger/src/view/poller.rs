//! Decides when to poll Basalt's mempool: now and then, and whenever someone needs a fresher look.

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use primitives::Millis;

use crate::basalt::Request;
use crate::timeouts;
use crate::timer::Timer;

/// Stands for "a poll that was begun after I asked".
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct PollId(u64);

#[derive(Default)]
pub struct Poller {
    /// The newest poll begun, the newest one finished, and the newest one asked for.
    begun: PollId,
    finished: PollId,
    wanted: PollId,
    /// The coins whose sweeps the next poll is to look for.
    coins_wanted: BTreeSet<OutPoint>,
    /// The coins of the poll that is outstanding, if one is.
    outstanding: Option<Vec<OutPoint>>,
    recent: Timer,
    retry: Timer,
}

impl Poller {
    /// Asks for a fresh poll.
    pub fn refresh(&mut self) -> PollId {
        self.wanted = PollId(self.begun.0 + 1);
        self.wanted
    }

    /// Asks for a fresh poll that also lists the sweeps of `coins`.
    pub fn refresh_with_sweeps(&mut self, coins: impl IntoIterator<Item = OutPoint>) -> PollId {
        self.coins_wanted.extend(coins);
        self.refresh()
    }

    pub fn has(&self, poll: PollId) -> bool {
        self.finished >= poll
    }

    /// Whether no poll that was asked for is still to come.
    pub fn is_current(&self) -> bool {
        self.has(self.wanted)
    }

    /// The next request, if a poll is wanted or the last one is older than `every`.
    pub fn ask(&mut self, now: Millis, every: impl FnOnce() -> Millis, baton: OutPoint) -> Option<Request> {
        let due = self.wanted > self.finished || !self.recent.is_running(now);
        if !due || self.outstanding.is_some() || self.retry.is_running(now) {
            return None;
        }
        self.begun.0 += 1;
        self.recent.start(now, every());
        let coins = Vec::from_iter(std::mem::take(&mut self.coins_wanted));
        self.outstanding = Some(coins.clone());
        Some(Request::Mempool { baton, coins })
    }

    /// What [`ask`](Self::ask) waits for.
    pub fn timers(&self) -> [Timer; 2] {
        [self.recent, self.retry]
    }

    /// The outstanding poll has arrived. Says whether it looked for sweeps.
    pub fn succeeded(&mut self) -> bool {
        self.finished = self.begun;
        self.outstanding.take().is_some_and(|coins| !coins.is_empty())
    }

    pub fn failed(&mut self, now: Millis) {
        self.coins_wanted.extend(self.outstanding.take().unwrap_or_default());
        self.retry.start(now, timeouts::POLL_RETRY_AFTER);
    }
}
