//! How one node tells another that a deposit waits for its forward.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use chain::Sighting;
use primitives::Epoch;

use crate::tx::deposit::Deposit;
use crate::tx::forward::MAX_DEPOSITS;

/// The most deposits that a node keeps, or announces after one block. It is a full forward for each of a set's ten connectors.
pub const MAX_POOLED: usize = 10 * MAX_DEPOSITS;

/// Says that a deposit address of some set has been paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    /// The set.
    pub epoch: Epoch,
    /// The payment.
    pub deposit: Deposit,
}

impl From<&Sighting> for Announcement {
    fn from(sighting: &Sighting) -> Self {
        let deposit = Deposit::new(sighting.outpoint, sighting.amount, sighting.terms());
        Self { epoch: sighting.epoch, deposit }
    }
}

/// The order in which deposits get a node's room. The sets take turns, and each puts first the deposits that can pay most.
///
/// A payment to a set that cannot forward just now costs its owner nothing, whatever it offers. It must not outbid another set's.
pub fn by_priority(announcements: impl Iterator<Item = Announcement>) -> Vec<Announcement> {
    let mut all = Vec::from_iter(announcements);
    all.sort_by_key(|it| Reverse((it.epoch, it.deposit.affordable_fee())));
    let sets = all.chunk_by(|a, b| a.epoch == b.epoch);
    let mut turns = Vec::from_iter(sets.flat_map(|set| set.iter().enumerate()));
    turns.sort_by_key(|&(turn, _)| turn);
    turns.into_iter().map(|(_, &announcement)| announcement).collect()
}
