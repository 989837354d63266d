//! How far a cold device may have voted before it started.
//!
//! The others' locks do not show all of that. Its votes may still be on their way to devices that have yet to act on them, and
//! a seal can come of those later. So it must learn which rounds they could belong to, and wait until those have ended.

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::SealNumber;

use crate::votes::Phase;

/// The last round in which a polka can have formed. If enough devices to include a voter of every polka have gone no further, then
/// no device has precommitted a statement beyond it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Frontier {
    /// The seal.
    pub number: SealNumber,
    /// `None` if that seal has had no votes.
    pub round: Option<u32>,
}

impl Frontier {
    /// Before all votes.
    pub(crate) const START: Self = Self { number: SealNumber::ZERO, round: None };

    /// Whether a device that holds the seal `newest` has nothing more to learn of the rounds up to here.
    pub(crate) fn is_decided(self, newest: SealNumber) -> bool {
        self.round.is_none() || newest >= self.number
    }

    /// Whether a device whose last vote on the seal `number` was `voted` will cast no more votes up to here, so that its lock tells all.
    pub(crate) fn is_passed_by(self, number: SealNumber, voted: Option<(u32, Phase)>) -> bool {
        (number, voted) >= (self.number, self.round.map(|round| (round, Phase::Precommit)))
    }

    /// The last round of the seal `number` in which the device may have cast a prevote that it has forgotten, and so votes nil. It may
    /// have been a step ahead of the rest: in the next round, or in the next seal up to the round `ahead`.
    pub(crate) fn last_forgotten_round(self, number: SealNumber, ahead: u32) -> Option<u32> {
        // Lower numbers come again only after a late seating, which makes all earlier votes void.
        if number == self.number {
            Some(self.round.map_or(0, |round| round.saturating_add(1)))
        } else {
            (self.round.is_some() && number == self.number.next()).then_some(ahead)
        }
    }
}
