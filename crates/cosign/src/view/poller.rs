//! Decides when to survey Basalt's mempool: now and then, and whenever someone needs a fresher look.

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use chain::Millis;

use crate::basalt::Request;
use crate::timer::Timer;

/// How long to wait after a survey that failed.
const RETRY_AFTER: Millis = Millis(50);

/// Stands for "a survey that was begun after I asked".
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket(u64);

#[derive(Default)]
pub(crate) struct Surveyor {
    /// The newest survey begun, the newest one finished, and the newest one asked for.
    begun: Ticket,
    finished: Ticket,
    wanted: Ticket,
    /// The coins whose sweeps the next survey is to look for.
    coins_wanted: BTreeSet<OutPoint>,
    /// The coins of the survey that is outstanding, if one is.
    outstanding: Option<Vec<OutPoint>>,
    recent: Timer,
    retry: Timer,
}

impl Surveyor {
    /// Asks for a fresh survey.
    pub(crate) fn refresh(&mut self) -> Ticket {
        self.wanted = Ticket(self.begun.0 + 1);
        self.wanted
    }

    /// Asks for a fresh survey that also lists the sweeps of `coins`.
    pub(crate) fn refresh_with_sweeps(&mut self, coins: impl IntoIterator<Item = OutPoint>) -> Ticket {
        self.coins_wanted.extend(coins);
        self.refresh()
    }

    pub(crate) fn has(&self, ticket: Ticket) -> bool {
        self.finished >= ticket
    }

    /// The next request, if a survey is wanted or the last one is older than `every`.
    pub(crate) fn ask(
        &mut self,
        now: Millis,
        every: impl FnOnce() -> Millis,
        baton: OutPoint,
    ) -> Option<Request> {
        let due = self.wanted > self.finished || !self.recent.is_running(now);
        if !due || self.outstanding.is_some() || self.retry.is_running(now) {
            return None;
        }
        self.begun.0 += 1;
        self.recent.start(now, every());
        let coins = Vec::from_iter(std::mem::take(&mut self.coins_wanted));
        self.outstanding = Some(coins.clone());
        Some(Request::Survey { baton, coins })
    }

    /// The outstanding survey has arrived. Says whether it looked for sweeps.
    pub(crate) fn succeeded(&mut self) -> bool {
        self.finished = self.begun;
        self.outstanding.take().is_some_and(|coins| !coins.is_empty())
    }

    pub(crate) fn failed(&mut self, now: Millis) {
        self.coins_wanted.extend(self.outstanding.take().unwrap_or_default());
        self.retry.start(now, RETRY_AFTER);
    }
}
