//! The settings that both layers can change, and the amendments that do so.

use chain::Amended;
use primitives::{Epoch, FeeRate, Height, Key, Millis, Sats, Weight};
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
    /// How ready the signers are for the newest rules of this node's build. It is null once the network is under those.
    #[serde(default)]
    pub readiness: Option<Readiness>,
}

/// Which signers run a build that knows new rules, as far as they have told this node. Ask a device, since only devices hear from members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Readiness {
    /// The version of those rules.
    pub rules: u32,
    /// The set in office, the last one elected, and the earlier ones that still sweep or forward. Oldest first.
    pub sets: Vec<SetReadiness>,
}

/// How ready one signer set is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SetReadiness {
    /// Its epoch.
    pub epoch: Epoch,
    /// Whether the rules would cost it a quorum. This node then signs no approval of them.
    pub holds_up: bool,
    /// Its devices, each of which counts as 1.
    pub devices: LayerReadiness,
    /// Its members, by weight. It is null unless this node is a device.
    pub members: Option<LayerReadiness>,
}

/// How ready one layer of a set is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LayerReadiness {
    /// The signers that know the rules.
    pub ready: u32,
    /// Those that run an older build. The rest have not been connected to this node since it started.
    pub behind: u32,
    /// The normal quorum.
    pub needed: u32,
    /// All of them.
    pub total: u32,
    /// The keys of those that are not known to be ready.
    pub awaited: Vec<Key>,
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
