//! Decides when to poll Basalt's mempool: now and then, and whenever someone needs a fresher look.

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use books::basalt::Request;
use primitives::{Millis, Timer};

use crate::timeouts;

/// The sweeps are given up after this many polls for them have failed, while polls without them succeeded.
const TRIES_FOR_SWEEPS: u32 = 3;

/// Stands for "a poll that was begun after I asked".
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct PollId {
    number: u64,
    needs_sweeps: bool,
}

#[derive(Default)]
pub struct Poller {
    /// The newest poll begun, the newest one finished, and the newest one asked for.
    begun: u64,
    finished: u64,
    wanted: u64,
    /// The newest one finished that left out no coins.
    finished_whole: u64,
    /// Whether polls leave out the coins, since the last one with them failed. Payouts must not wait for what only sweeps need.
    leaves_out_coins: bool,
    /// How often in a row that has helped.
    tries: u32,
    /// The coins whose sweeps the next poll is to look for.
    coins_wanted: BTreeSet<OutPoint>,
    /// The coins of the poll that is outstanding, if one is.
    outstanding: Option<Vec<OutPoint>>,
    /// When the newest poll was begun, and the newest one that has finished.
    begun_at: Millis,
    seen_at: Millis,
    recent: Timer,
    retry: Timer,
}

impl Poller {
    /// Asks for a fresh poll.
    pub fn refresh(&mut self) -> PollId {
        self.wanted = self.begun + 1;
        PollId { number: self.wanted, needs_sweeps: false }
    }

    /// Asks for a fresh poll that also lists the sweeps of `coins`.
    pub fn refresh_with_sweeps(&mut self, coins: impl IntoIterator<Item = OutPoint>) -> PollId {
        self.coins_wanted.extend(coins);
        PollId { needs_sweeps: true, ..self.refresh() }
    }

    pub fn has(&self, poll: PollId) -> bool {
        poll.number <= if poll.needs_sweeps { self.finished_whole } else { self.finished }
    }

    /// Whether no poll that was asked for is still to come.
    pub fn is_current(&self) -> bool {
        self.finished >= self.wanted
    }

    /// The time up to which the mempool is known.
    pub fn seen_at(&self) -> Millis {
        self.seen_at
    }

    /// The next request, if a poll is wanted or the last one is older than `every`.
    pub fn ask(&mut self, now: Millis, every: impl FnOnce() -> Millis, baton: OutPoint) -> Option<Request> {
        let due = self.wanted > self.finished_whole || !self.recent.is_running(now);
        if !due || self.outstanding.is_some() || self.retry.is_running(now) {
            return None;
        }
        (self.begun, self.begun_at) = (self.begun + 1, now);
        self.recent.start(now, every());
        let coins = match self.leaves_out_coins {
            true => Vec::new(),
            false => Vec::from_iter(std::mem::take(&mut self.coins_wanted)),
        };
        self.outstanding = Some(coins.clone());
        Some(Request::Mempool { baton, coins })
    }

    /// What [`ask`](Self::ask) waits for.
    pub fn timers(&self) -> [Timer; 2] {
        [self.recent, self.retry]
    }

    /// The outstanding poll has arrived. Says whether it looked for sweeps.
    pub fn succeeded(&mut self) -> bool {
        (self.finished, self.seen_at) = (self.begun, self.begun_at);
        self.tries = if std::mem::take(&mut self.leaves_out_coins) { self.tries + 1 } else { 0 };
        // Coordinators then go by the last list. At worst they have a sweep signed that Basalt has already.
        if self.tries == TRIES_FOR_SWEEPS {
            (self.tries, self.coins_wanted) = (0, BTreeSet::new());
        }
        if self.tries == 0 {
            self.finished_whole = self.begun;
        }
        self.outstanding.take().is_some_and(|coins| !coins.is_empty())
    }

    pub fn failed(&mut self, now: Millis) {
        let coins = self.outstanding.take().unwrap_or_default();
        self.leaves_out_coins |= !coins.is_empty();
        self.coins_wanted.extend(coins);
        self.retry.start(now, timeouts::POLL_RETRY_AFTER);
    }
}
