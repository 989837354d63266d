//! How long a page may take: one of steps, of headers or of old blocks, or a manifest.
//!
//! A peer is slow only beside others, or a node whose own link is slow would give up on every page. So the time is set by the quickest
//! long page so far. It doubles if that page's sender is late, or if a peer is late a second time and nothing of use has come in between.

use std::collections::BTreeSet;

use primitives::{Millis, Sender};

use crate::timeouts;

/// A shorter page shows the distance to its peer rather than the link's rate.
const LONG_PAGE_BYTES: usize = 250_000;

/// How many times as long as the quickest a page may take.
const SLACK: u64 = 3;

#[derive(Default)]
pub(crate) struct Pace {
    /// The least that a long page has taken, and who sent that.
    quickest: Option<(Millis, Sender)>,
    /// The peers that have been late since the last useful answer.
    late: BTreeSet<Sender>,
    /// The longest time that the link has proved too slow for, since the last page came.
    too_short: Millis,
}

impl Pace {
    /// How long to wait for the next page.
    pub(crate) fn allowance(&self) -> Millis {
        let needed = self.quickest.map_or(self.too_short.times(2), |(took, _)| took.times(SLACK));
        needed.clamp(timeouts::ANSWER, timeouts::SLOWEST_PAGE)
    }

    /// Notes that `peer` has sent a page of so many `bytes`, and returns whether it came soon enough.
    pub(crate) fn was_prompt(&mut self, peer: Sender, bytes: usize, took: Millis) -> bool {
        self.note_progress();
        self.too_short = Millis::ZERO;
        if bytes >= LONG_PAGE_BYTES && self.quickest.is_none_or(|(least, _)| took < least) {
            self.quickest = Some((took, peer));
        }
        took <= timeouts::QUICK.max(self.quickest.map_or(Millis::ZERO, |(least, _)| least.times(SLACK)))
    }

    /// `peer` has sent no page in the time that was `allowed`.
    pub(crate) fn note_late(&mut self, peer: Sender, allowed: Millis) {
        if !self.late.insert(peer) || self.quickest.is_some_and(|(_, sender)| sender == peer) {
            (self.quickest, self.too_short) = (None, self.too_short.max(allowed));
        }
    }

    /// Some answer has been of use, so those who were late before it show nothing about the link.
    pub(crate) fn note_progress(&mut self) {
        self.late.clear();
    }

    pub(crate) fn disconnect(&mut self, peer: Sender) {
        self.late.remove(&peer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_is_slow_only_if_another_peer_has_shown_that_the_link_is_quicker() {
        let mut pace = Pace::default();
        let pages =
            [(100, 3_000), (500_000, 3_000), (100, 50), (500_000, 4_500), (500_000, 50), (500_000, 3_000)];

        let are_prompt = pages.map(|(bytes, took)| pace.was_prompt(Sender([1; 32]), bytes, Millis(took)));

        assert_eq!(are_prompt, [false, true, true, true, true, false]);
    }
}
