//! How a pool stands, as its own node sees it.

use primitives::{Epoch, Key, Weight};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A pool's keys in the open election, and its signatures as a member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Pool {
    /// The epoch that is being elected.
    pub epoch: Epoch,
    /// How many keys win a seat.
    pub seats: usize,
    /// The weight of the lightest key that would win if the election closed now. It is 0 while a seat is free.
    pub last_seat_weight: Weight,
    /// The keys that the node holds or mines for, heaviest first, and at most 32.
    pub keys: Vec<PoolKey>,
    /// Null unless the node holds the key of a member in office.
    pub signatures: Option<PoolSignatures>,
}

/// One of a pool's keys in the open election.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PoolKey {
    /// The key.
    pub key: Key,
    /// Its blocks so far, orphans included.
    pub weight: Weight,
    /// Its place among the eligible keys, from 1, or the one that it would have as one of them. It is null without a block.
    pub rank: Option<usize>,
    /// Whether the election can seat it. That takes a block, and its signer's enrolment.
    pub eligible: bool,
    /// Why it cannot, for people.
    pub reason: Option<String>,
}

/// Whether a member does its part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PoolSignatures {
    /// Whether it attests the new blocks, and `devices_needed` devices acknowledge what it sends.
    pub arrive: bool,
    /// Why not, for people.
    pub reason: Option<String>,
    /// The devices that have acknowledged its messages in the last five seconds.
    pub devices: usize,
    /// The emergency threshold.
    pub devices_needed: usize,
    /// Whether it could vouch for rebooted devices. After a start on another machine it cannot, until a younger block is sealed.
    pub can_vouch: bool,
    /// Whether the devices have seen its key in two processes at once, in about the last 30 seconds. Neither then vouches.
    pub runs_twice: bool,
}
