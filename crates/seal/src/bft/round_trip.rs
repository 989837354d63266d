//! How far away a quorum is, by the time from a device's prevote until it has that round's seal.

use chain::Seal;
use primitives::{Millis, SealNumber};
use signer::{Phase, Vote};

/// One seal that a pause or a cut has held up does not move the median of so many.
const SAMPLES: usize = 5;

#[derive(Default)]
pub(crate) struct RoundTrip {
    prevoted: Option<(SealNumber, u32, Millis)>,
    recent: [Millis; SAMPLES],
}

impl RoundTrip {
    pub(crate) fn note_own_vote(&mut self, vote: &Vote, now: Millis) {
        if vote.phase == Phase::Prevote {
            self.prevoted = Some((vote.number, vote.round, now));
        }
    }

    /// `for_keys` is the time that slow keys account for.
    pub(crate) fn note_seal(&mut self, seal: &Seal, for_keys: Millis, now: Millis) {
        if let Some((number, round, at)) = self.prevoted.take()
            && (number, round) == (seal.number(), seal.round)
        {
            self.recent.rotate_right(1);
            self.recent[0] = now.since(at + for_keys);
        }
    }

    pub(crate) fn median(&self) -> Millis {
        let mut sorted = self.recent;
        sorted.sort_unstable();
        sorted[SAMPLES / 2]
    }
}
