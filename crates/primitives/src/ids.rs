//! Counters and hashes as types, so that a height, a slot and a place in the queue cannot be mixed up.

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::hex_bytes::hex_bytes;

macro_rules! counter {
    ($(#[$attribute:meta])* $name:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, Display, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub u64);

        impl $name {
            /// The least value.
            pub const ZERO: Self = Self(0);
            /// The greatest value.
            pub const MAX: Self = Self(u64::MAX);

            /// The one after this, or the greatest value.
            pub const fn next(self) -> Self {
                self.plus(1)
            }

            /// The one `count` later, or the greatest value.
            pub const fn plus(self, count: u64) -> Self {
                Self(self.0.saturating_add(count))
            }

            /// The one `count` earlier, or zero.
            pub const fn minus(self, count: u64) -> Self {
                Self(self.0.saturating_sub(count))
            }

            /// How far this lies after `earlier`: zero if it does not.
            pub const fn since(self, earlier: Self) -> u64 {
                self.0.saturating_sub(earlier.0)
            }
        }
    };
}

macro_rules! hash {
    ($(#[$attribute:meta])* $name:ident) => {
        hex_bytes! { $(#[$attribute])* $name, 32, debug_digits = 12 }
    };
}

counter! {
    /// The height of a Larkspur block. Genesis is at 0.
    Height
}

counter! {
    /// One second of chain time, counted from genesis. Each rig draws one ticket in each.
    Slot
}

counter! {
    /// The number of a seal. The first is 1; 0 stands for genesis.
    SealNumber
}

counter! {
    /// A withdrawal's place in the queue, from 0. As a count, it is the place of the next one.
    Seq
}

hash! {
    /// Names a network. Everything that is signed includes it, so nothing can be replayed on another.
    GenesisHash
}

hash! {
    /// The hash of a block's header.
    BlockHash
}

hash! {
    /// Names a request. It leaves the signatures out, so signing again does not make a second request.
    RequestId
}

hash! {
    /// Names what the devices vote on.
    StatementId
}

/// A block and where it stands. Ordered by height first.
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
#[display("block {height} ({hash:.12})")]
pub struct BlockId {
    /// Its height.
    pub height: Height,
    /// Its hash.
    pub hash: BlockHash,
}
