//! A change to what genesis has set: the fee settings, or the version of the rules. `rules/amendment.rs` says how one is approved,
//! and when it comes into force.

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{FeeRate, Height, Sats, Slot};
use serde::{Deserialize, Serialize};

use super::params::Params;
use super::rules::Rules;

/// What both layers are asked to approve.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct Amendment {
    /// Its place among the network's amendments, from 1.
    pub number: u32,
    /// The last block that can complete its approvals. Void elections keep the same voters, so nothing else would end them.
    pub last_height: Height,
    /// How many devices must approve it. It is at least their normal threshold.
    pub devices: u8,
    /// The percentage of the weight that must. It always takes over half.
    ///
    /// Every approval signs these quorums, so nobody can bring in new rules while half of the hashrate has yet to upgrade.
    pub weight_percent: u8,
    /// What it changes.
    pub change: Amended,
}

/// What an amendment changes.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Amended {
    /// All the fee settings.
    Fees(FeeSettings),
    /// The version of the rules, which only rises.
    Rules(u32),
}

/// The [`Params`] that can be amended.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct FeeSettings {
    /// See [`Params::fee_cap`].
    pub fee_cap: FeeRate,
    /// See [`Params::daily_fee_limit`].
    pub daily_fee_limit: Sats,
    /// See [`Params::reserve_target`].
    pub reserve_target: Sats,
}

/// An amendment that both layers have approved. It cannot be taken back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ApprovedAmendment {
    /// What was approved.
    pub amendment: Amendment,
    /// It comes into force with the first block that has at least this height and the slot `due_at`.
    pub due_height: Height,
    /// The end of its public delay.
    pub due_at: Slot,
    /// That block, once there is one. The amendment holds for later blocks, and for payouts that rely on it or a later one.
    pub in_force_at: Option<Height>,
}

impl Amendment {
    /// The rules that it brings, unless it changes the fee settings.
    pub fn rules(&self) -> Option<Rules> {
        match self.change {
            Amended::Rules(version) => Some(Rules::of_version(version)),
            Amended::Fees(_) => None,
        }
    }
}

impl Params {
    /// These settings after an amendment.
    #[must_use]
    pub fn with(&self, FeeSettings { fee_cap, daily_fee_limit, reserve_target }: FeeSettings) -> Self {
        Self { fee_cap, daily_fee_limit, reserve_target, ..*self }
    }
}
