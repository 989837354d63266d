//! The requests that wait to be gossiped.
//!
//! A peer ignores requests that come faster than its rate limit allows, whoever they are from. So a burst is spread out, and the
//! accounts take turns.

use std::collections::BTreeMap;
use std::time::Duration;

use chain::{MAX_PENDING_OTHERS, MAX_PENDING_WITHDRAWALS, Request};
use primitives::{Key, Millis, RateLimiter};

use crate::wire::MAX_REQUESTS;

/// These leave a peer's limit of 4,000 a second, and 5,000 at once, room for other messages.
const TIME_PER_REQUEST: Duration = Duration::from_micros(333);
const BURST: u64 = 2_000;

#[derive(Debug)]
pub(super) struct Unsent {
    /// By their signer's turn, and then as they came.
    waiting: BTreeMap<(usize, u64), Request>,
    /// How many each signer has had since none was waiting.
    counts: BTreeMap<Key, usize>,
    arrivals: u64,
    pace: RateLimiter,
}

impl Default for Unsent {
    fn default() -> Self {
        let (waiting, counts, arrivals) = Default::default();
        Self { waiting, counts, arrivals, pace: RateLimiter::new(TIME_PER_REQUEST) }
    }
}

impl Unsent {
    pub(super) fn len(&self) -> usize {
        self.waiting.len()
    }

    fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// What exceeds a whole mempool is left for a rebroadcast.
    pub(super) fn extend(&mut self, requests: impl IntoIterator<Item = Request>) {
        for request in requests {
            let count = self.counts.entry(request.signer()).or_default();
            self.waiting.insert((*count / MAX_REQUESTS, self.arrivals), request);
            (*count, self.arrivals) = (*count + 1, self.arrivals + 1);
            if self.waiting.len() > MAX_PENDING_WITHDRAWALS + MAX_PENDING_OTHERS {
                self.waiting.pop_last();
                self.counts.clear();
            }
        }
    }

    /// Those that may be sent at this steady time.
    pub(super) fn take(&mut self, now: Millis) -> Vec<Request> {
        let mut taken = Vec::new();
        while !self.is_empty() && self.pace.try_charge(1, BURST, now) {
            taken.extend(self.waiting.pop_first().map(|(_, request)| request));
        }
        if self.is_empty() {
            self.counts.clear();
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use chain::testing::{account, recipient};
    use primitives::{GenesisHash, Sats};

    use super::*;

    #[test]
    fn a_long_list_is_spread_out_and_another_accounts_request_goes_before_the_rest_of_it() {
        let of =
            |number| Request::withdraw(GenesisHash([0; 32]), &account(number), 0, recipient(0), Sats(900));
        let mut unsent = Unsent::default();
        unsent.extend(std::iter::repeat_n(of(0), 6_000));
        assert_eq!(unsent.take(Millis(0)).len() as u64, BURST);

        unsent.extend([of(1)]);
        let next = unsent.take(Millis(20));

        assert!(next[0] == of(1) && next.len() == 60);
    }
}
