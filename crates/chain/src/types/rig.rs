//! Mining hardware, and the lottery tickets that it draws.

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use primitives::{Key, Slot};
use serde::{Deserialize, Serialize};

/// Mining power, in billionths of [`Hashrate::NETWORK`].
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(transparent)]
pub struct Hashrate(pub u64);

/// A rig's index in the genesis file.
#[derive(
    Clone,
    Copy,
    Debug,
    Display,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[display("rig {_0}")]
#[serde(transparent)]
pub struct RigId(pub u32);

/// A piece of mining hardware.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rig {
    /// The key that signs its blocks, and so chooses which producer key they count for.
    pub owner: Key,
    /// Its hashrate when it runs flat out.
    pub ceiling: Hashrate,
}

/// One rig's draw in one slot. Ordered by slot first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Ticket {
    /// When.
    pub slot: Slot,
    /// Whose.
    pub rig: RigId,
}

impl Hashrate {
    /// An idle rig.
    pub const ZERO: Self = Self(0);
    /// What wins one ticket in every `block_seconds`, on average.
    pub const NETWORK: Self = Self(1_000_000_000);
    /// As a throttle: whatever the rig's ceiling is.
    pub const MAX: Self = Self(u64::MAX);

    /// That fraction of [`NETWORK`](Self::NETWORK). Anything that is not a positive number gives zero.
    pub fn from_share(share: f64) -> Self {
        Self((share * Self::NETWORK.0 as f64).round() as u64)
    }

    /// This as a fraction of [`NETWORK`](Self::NETWORK).
    pub fn share(self) -> f64 {
        self.0 as f64 / Self::NETWORK.0 as f64
    }
}
