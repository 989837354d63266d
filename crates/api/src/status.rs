//! A node's sync state, its progress on both chains, and its alarms.

use bitcoin::Txid;
use primitives::{BasaltHeight, BlockHash, Epoch, GenesisHash, Height, Key, Millis, Sats, SealNumber};
use serde::{Deserialize, Serialize};
use strum::{EnumIter, EnumMessage};
use utoipa::{IntoParams, ToSchema};

use crate::{
    ApprovedAmendment, ApprovedChange, BlockRef, Delay, ElectionRates, FeeSettings, Prices, Role, Version,
};

/// A node's view at one instant. It is given even when the node is not in sync, so read `sync_state` before the rest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The network's name.
    pub network: String,
    /// The hash of its genesis, to which every request is bound.
    pub genesis: GenesisHash,
    /// This node's name among its peers.
    pub node: String,
    /// The build that it runs.
    pub version: Version,
    /// Its role and its seats. Members are anonymous, so only a device shows this outside the operator's port.
    pub role: Option<Role>,
    /// Whether the node is in sync, and so whether the other fields are current.
    pub sync_state: SyncState,
    /// Why the node is not ready, for people.
    pub reason: Option<String>,
    /// What is wrong with this node's Basalt server, for people. The node then fails `/readyz`.
    pub basalt_problem: Option<String>,
    /// The end of the best chain.
    pub tip: BlockRef,
    /// The newest block that can never be undone.
    pub sealed: BlockRef,
    /// The number of the newest seal: 0 before the first.
    pub seal_number: SealNumber,
    /// The device that proposed that seal, by its number in the federation. It leads the next seal and the payouts.
    pub leader: u8,
    /// The epoch whose signer set is in office.
    pub office: Epoch,
    /// The height of Basalt's best chain, if the node has reached Basalt.
    pub basalt_height: Option<BasaltHeight>,
    /// How far the queue has come.
    pub withdrawals: Counts,
    /// What requests cost.
    pub prices: Prices,
    /// Why payments are late, if they are.
    pub delay: Option<Delay>,
    /// Why deposits are not being forwarded or saved. Any node sees that a forward is late, but only a device can tell why.
    pub deposit_delay: Option<Delay>,
    /// Why the pending payout had its fee raised, if this node saw that happen.
    pub bump: Option<Bump>,
    /// How fast elections fill, and whether the last one was void.
    pub election_rates: ElectionRates,
    /// The change of device that both layers have approved, until the new device is in office.
    pub incoming_device: Option<ApprovedChange>,
    /// The newest amendment that both layers have approved and that is not in force yet.
    pub incoming_amendment: Option<ApprovedAmendment>,
    /// The fee settings in force at the tip, which an amendment can have changed since genesis.
    pub fees: Option<FeeSettings>,
    /// The version of the rules in force there.
    pub rules: Option<u32>,
    /// The last payouts that this node approved and that turned out costly, oldest first. It forgets them when it restarts.
    pub costly_payouts: Vec<CostlyPayout>,
    /// How far the node has come in joining by snapshot, until it has every old block.
    pub joining: Option<Joining>,
    /// What it no longer keeps, if it prunes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pruned: Option<Pruned>,
    /// What an operator must look at.
    pub alarms: Vec<Alarm>,
    /// How many peers are connected.
    pub peers: usize,
    /// How many of them are not the federation's hosts. Anyone can make such a peer, the federation too.
    pub independent_peers: usize,
    /// How many of those the operator listed. A producer with none can be eclipsed.
    pub configured_peers: usize,
    /// The node's clock.
    pub now_ms: Millis,
}

impl Status {
    /// The `reason` of a node that may lack Basalt's newest blocks.
    pub const BEHIND_BASALT: &str = "this node is behind Basalt, or cannot reach it";

    /// The name of the alarm of a node that cannot tell which set is in office. It still answers all that a withdrawal needs.
    pub const SEATING_UNDECIDED: &str = "seating_undecided";

    /// The message of that alarm, and the `reason` of a node that lacks nothing else.
    pub const OFFICE_IN_DOUBT: &str = "the devices lost their quorum in the middle of a change of office, so a later set may be in office than this node knows";

    /// The reasons for `/readyz` to fail that a status shows: its Basalt server fails it, the node is not in sync, or it lacks a seat that it should hold.
    pub fn why_not_ready(&self) -> Option<&str> {
        self.basalt_problem
            .as_deref()
            .or(self.reason.as_deref())
            .or_else(|| self.role.as_ref()?.missing_seat.as_deref())
    }
}

/// A node's sync state, which decides whether it may answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, EnumIter, EnumMessage)]
#[serde(rename_all = "snake_case")]
pub enum SyncState {
    /// It is up to date with both chains.
    Ready,
    /// It is behind its peers or Basalt, or cannot reach Basalt.
    CatchingUp,
    /// It is in contact with too few peers to know whether it is in sync.
    CutOff,
    /// It saw something that must never happen, and waits for its operator.
    Halted,
}

/// How many withdrawals have reached each state. The queue is one order, so a withdrawal has reached a
/// state exactly if its `seq` is below that count. Only in an emergency can `accepted` and `paid` be ahead of `saved`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Counts {
    /// In the best chain.
    pub recorded: u64,
    /// At or below the sealed block.
    pub saved: u64,
    /// In a payout that Basalt has accepted, mined or not.
    pub accepted: u64,
    /// In a mined payout.
    pub paid: u64,
    /// In a payout that has six confirmations.
    pub confirmed: u64,
}

/// The pending payout was replaced by a more expensive one, so that it need not wait. The reserve pays the difference.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Bump {
    /// A fixed code for programs to match on.
    pub cause: BumpCause,
    /// An explanation for people, with the figures.
    pub message: String,
}

/// Why a payout was bumped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, EnumIter, EnumMessage)]
#[serde(rename_all = "snake_case")]
pub enum BumpCause {
    /// Basalt's market fee rate rose above what it paid.
    MarketRose,
    /// A recipient spent one of its outputs, which the replacement had to pay for.
    Pinned,
    /// Blocks left it out, although it paid the estimated market fee rate.
    PassedOver,
}

/// A payout that cost the reserve more than usual, or that a block left out, and the device that asked for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CostlyPayout {
    /// The transaction.
    #[schema(value_type = String)]
    pub txid: Txid,
    /// The device's key, as the setting `refuse_coordinators` takes it.
    #[serde(with = "primitives::as_bech32")]
    #[schema(value_type = String)]
    pub coordinator: Key,
    /// What it paid, or offered, the miner.
    pub fee: Sats,
    /// The block that mined it, or left it out.
    pub basalt_height: BasaltHeight,
    /// Whether it was mined, at a fee above the band. If not, the block left it out.
    pub mined: bool,
}

/// Something that an operator must look at.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Alarm {
    /// A fixed name, which `docs/runbook.md` explains.
    pub name: String,
    /// An explanation for people, with the figures.
    pub message: String,
    /// Whether the node has stopped signing because of it.
    pub stops_signing: bool,
}

/// The progress of a node that started with an empty disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Joining {
    /// What it is doing.
    pub stage: JoinStage,
    /// How much of that is done.
    pub done: u64,
    /// How much there is.
    pub total: u64,
}

/// The history that a node has given up. A call that needs it gets the error `pruned`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Pruned {
    /// It has the blocks above this height. A feed's cursor must start above it too.
    pub height: Height,
    /// It lists the deposits that have changed above this Basalt height.
    pub basalt_height: BasaltHeight,
}

/// A stage of joining by snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, EnumIter, EnumMessage)]
#[serde(rename_all = "snake_case")]
pub enum JoinStage {
    /// It walks the baton. The counts are Basalt's heights.
    Anchoring,
    /// It fetches the snapshot. The counts are bytes.
    Fetching,
    /// It turns the snapshot into a store.
    Loading,
    /// It has started from the snapshot, and lacks `total` old blocks. It may be ready, but not for questions about those.
    Backfilling,
    /// A stage that only a later release has.
    #[serde(other)]
    Other,
}

/// Turns a call for the status into a long poll.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct StatusQuery {
    /// Wait until the tip is another block than this.
    #[param(value_type = Option<String>)]
    pub after_tip: Option<BlockHash>,
    /// The longest wait, in milliseconds: 10,000 by default, and never more than 30,000.
    pub wait: Option<u64>,
}

/// Which samples to read.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct HistoryQuery {
    /// Only those taken after this time.
    #[param(value_type = Option<u64>)]
    pub after_ms: Option<Millis>,
}

/// The queue at one moment of the node's recent past.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Sample {
    /// When the sample was taken.
    pub at_ms: Millis,
    /// The epoch in office.
    pub office: Epoch,
    /// How far the queue had come.
    pub withdrawals: Counts,
    /// How long the oldest unpaid withdrawal had waited since it reached depth 12.
    pub oldest_wait_seconds: f64,
    /// How many Basalt blocks it had missed. This can be one too many, if the producer was behind on Basalt.
    pub oldest_wait_blocks: u32,
    /// How many UTXOs worth sweeping lay at retired addresses.
    pub coins_to_sweep: usize,
}
