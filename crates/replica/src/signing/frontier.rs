//! How far a device may have voted before it started, if its disk is new or old.
//!
//! The others' locks do not show all of that. Its votes may still be on their way to devices that have yet to act on them, and
//! a seal can come of those later. So it must learn which rounds they could belong to, and wait until those have ended.

use primitives::SealNumber;
use seal::Phase;

use crate::wire::Memory;

/// The last round in which a polka can have formed. If enough devices to include a voter of every polka have gone no further, then
/// no device has precommitted a statement beyond it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Frontier {
    number: SealNumber,
    /// `None` if that seal has had no votes.
    round: Option<u32>,
}

impl Frontier {
    /// Before all votes.
    pub(super) const START: Self = Self { number: SealNumber::ZERO, round: None };

    /// How far the device with this memory has gone.
    pub(super) fn of(memory: &Memory) -> Self {
        Self { number: memory.seal.next(), round: memory.voted.map(|(round, _)| round) }
    }

    /// Whether a device that holds the seal `newest` has nothing more to learn of the rounds up to here.
    pub(super) fn is_decided(self, newest: SealNumber) -> bool {
        self.round.is_none() || newest >= self.number
    }

    /// Whether the device with this memory will cast no more votes up to here, so that its lock tells all.
    pub(super) fn is_passed_by(self, memory: &Memory) -> bool {
        (memory.seal.next(), memory.voted) >= (self.number, self.round.map(|round| (round, Phase::Precommit)))
    }

    /// Whether no device can have prevoted in this round yet. One may be a step ahead of the rest: in the next round, or in the first of the next seal.
    pub(super) fn is_clear_of(self, number: SealNumber, round: u32) -> bool {
        let next_round = self.round.map_or(0, |round| round.saturating_add(1));
        // Lower numbers come again only after a late seating, which makes all earlier votes void.
        if number == self.number {
            round > next_round
        } else {
            self.round.is_none() || (number, round) != (self.number.next(), 0)
        }
    }
}
