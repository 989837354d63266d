//! How one node tells another that a deposit waits for its forward.

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::Epoch;

use crate::tx::deposit::Deposit;

/// The most deposits that a node keeps, or announces after one block. It is four blocks' worth of forwards.
pub(crate) const MAX_POOLED: usize = 4_096;

/// Says that a deposit address of some set has been paid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Announcement {
    /// The set.
    pub epoch: Epoch,
    /// The payment.
    pub deposit: Deposit,
}

/// The peer that an announcement came from, by its identity on the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sender(pub [u8; 32]);
