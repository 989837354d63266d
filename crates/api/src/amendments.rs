//! The settings that both layers can change, and the amendments that do so.

use chain::Amended;
use primitives::{FeeRate, Height, Millis, Sats, Weight};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Every amendment. They are read from the best chain, so a reorg can undo the newest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Amendments {
    /// The fee settings that are in force.
    pub fees: FeeSettings,
    /// The version of the rules that is.
    pub rules: u32,
    /// The newest version that this node's build knows.
    pub newest_rules: u32,
    /// The amendments that both layers have approved, oldest first.
    pub approved: Vec<ApprovedAmendment>,
    /// The number that the next must have.
    pub next: u32,
    /// Those that have some approvals since the last election, but not enough.
    pub proposed: Vec<ProposedAmendment>,
}

/// The settings that take the place of those in genesis.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FeeSettings {
    /// The highest market fee rate that signers follow, in satoshis per 1,000 vB.
    pub fee_cap: FeeRate,
    /// The most that Basalt's fees may take from the reserve at once, and again for each 144 Basalt blocks.
    pub daily_fee_limit: Sats,
    /// What the reserve is meant to hold.
    pub reserve_target: Sats,
}

/// What both layers are asked to approve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Amendment {
    /// Its place among the network's amendments, from 1.
    pub number: u32,
    /// The last block that can complete its approvals.
    pub last_height: Height,
    /// How many devices must approve it.
    pub devices: u8,
    /// The percentage of the weight that must. It always takes over half.
    pub weight_percent: u8,
    /// What it changes.
    pub change: AmendedPart,
}

/// What an amendment changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AmendedPart {
    /// All the fee settings.
    Fees(FeeSettings),
    /// The version of the rules.
    Rules(u32),
}

/// An amendment that both layers have approved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ApprovedAmendment {
    /// What was approved.
    pub amendment: Amendment,
    /// It comes into force with the first block that has at least this height and the time `due_ms`.
    pub due_height: Height,
    /// The end of its public delay.
    pub due_ms: Millis,
    /// That block, once there is one.
    pub in_force_at: Option<Height>,
}

/// An amendment that is gathering approvals.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProposedAmendment {
    /// What is proposed.
    pub amendment: Amendment,
    /// The seats of the devices that have approved it.
    pub devices: Vec<u8>,
    /// The weight of the members that have approved it.
    pub weight: Weight,
    /// The weight that must.
    pub weight_needed: Weight,
}

/// The amendment that a node's operator approves: the body of `/v1/operator/amendment`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AmendmentApproval {
    /// The amendment, or null to approve none.
    pub amendment: Option<Amendment>,
}

impl Amendment {
    /// Producers that lack new rules stop. With more of them gone, the next election could be void.
    pub const WEIGHT_FOR_RULES: u8 = 85;
    /// How long a proposal can gather approvals.
    const OPEN_SECONDS: u64 = 14 * chain::DAY_SLOTS;

    /// The amendment with this `number` and the usual quorums, as it is proposed at the height `now`.
    pub fn usual(change: AmendedPart, number: u32, now: Height, genesis: &chain::Genesis) -> Self {
        let (threshold, count) =
            (genesis.federation.threshold() as u8, genesis.federation.devices().len() as u8);
        let (devices, weight_percent) = match change {
            AmendedPart::Rules(_) => (threshold.midpoint(count), Self::WEIGHT_FOR_RULES),
            AmendedPart::Fees(_) => (threshold, 50),
        };
        let last_height = now.plus(Self::OPEN_SECONDS / genesis.params.block_seconds);
        Self { number, last_height, devices, weight_percent, change }
    }
}

impl From<&chain::Params> for FeeSettings {
    fn from(&chain::Params { fee_cap, daily_fee_limit, reserve_target, .. }: &chain::Params) -> Self {
        Self { fee_cap, daily_fee_limit, reserve_target }
    }
}

impl From<chain::Amendment> for Amendment {
    fn from(
        chain::Amendment { number, last_height, devices, weight_percent, change }: chain::Amendment,
    ) -> Self {
        let change = match change {
            Amended::Fees(chain::FeeSettings { fee_cap, daily_fee_limit, reserve_target }) => {
                AmendedPart::Fees(FeeSettings { fee_cap, daily_fee_limit, reserve_target })
            }
            Amended::Rules(version) => AmendedPart::Rules(version),
        };
        Self { number, last_height, devices, weight_percent, change }
    }
}

impl From<Amendment> for chain::Amendment {
    fn from(Amendment { number, last_height, devices, weight_percent, change }: Amendment) -> Self {
        let change = match change {
            AmendedPart::Fees(FeeSettings { fee_cap, daily_fee_limit, reserve_target }) => {
                Amended::Fees(chain::FeeSettings { fee_cap, daily_fee_limit, reserve_target })
            }
            AmendedPart::Rules(version) => Amended::Rules(version),
        };
        Self { number, last_height, devices, weight_percent, change }
    }
}

impl ApprovedAmendment {
    /// The API's form of `approved`.
    pub fn of(approved: &chain::ApprovedAmendment, genesis: &chain::Genesis) -> Self {
        let &chain::ApprovedAmendment { amendment, due_height, due_at, in_force_at } = approved;
        Self { amendment: amendment.into(), due_height, due_ms: genesis.start_of(due_at), in_force_at }
    }
}
