//! How the spend paths of a vault are named.

use borsh::{BorshDeserialize, BorshSerialize};
use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::Tier;

/// One spend path of a vault. It fixes the size of the witness, so it is chosen before the fee is.
///
/// A coordinator sends only this. Each signer works out the keys, the leaf and the sighashes from its own [`Vault`](crate::Vault), so
/// no value can make it sign for anything but a quorum of that vault.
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
#[serde(rename_all = "snake_case")]
pub enum SpendPath {
    /// One signature, by the lowest-numbered devices and the heaviest members.
    #[display("key path")]
    KeyPath,
    /// One signature, by the devices and members of the one-key leaf with this number.
    #[display("one-key leaf {_0}")]
    OneKey(u16),
    /// One signature by a coalition of devices, and one by a coalition of members.
    #[display("two-key leaf {devices}/{members}")]
    TwoKeys {
        /// The number of the devices' coalition.
        devices: u16,
        /// The number of the members' coalition.
        members: u16,
    },
    /// One signature by each signer. It works for any quorum, in one round.
    #[display("{tier} leaf")]
    Script {
        /// Which leaf is used.
        #[serde(rename = "path")]
        tier: Tier,
        /// How many members' signatures each input has room for.
        members: u8,
    },
}

/// Why a vault cannot spend by some spend path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SpendPathError {
    /// Whoever named it is at fault.
    #[error("the vault has no such spend path")]
    Unknown,
    /// This copy of the vault was [pruned](crate::Vault::pruned), so it cannot tell.
    #[error("the vault's leaves with aggregate keys were not kept")]
    Pruned,
    /// A script was to be expanded. It is spent through [`Vault::leaf`](crate::Vault::leaf).
    #[error("a script has no aggregate keys")]
    NotAggregate,
}

impl SpendPath {
    /// What kind of spend path it is, for reports.
    pub fn kind(self) -> &'static str {
        match self {
            Self::KeyPath => "key path",
            Self::OneKey(_) => "one-key leaf",
            Self::TwoKeys { .. } => "two-key leaf",
            Self::Script { tier: Tier::Normal, .. } => "normal leaf",
            Self::Script { tier: Tier::Emergency, .. } => "emergency leaf",
        }
    }

    /// Which thresholds its signers must meet.
    pub fn tier(self) -> Tier {
        match self {
            Self::Script { tier, .. } => tier,
            Self::KeyPath | Self::OneKey(_) | Self::TwoKeys { .. } => Tier::Normal,
        }
    }
}
