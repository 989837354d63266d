//! Which elections are void, and the votes that let elections resume at a lower rate.

use primitives::{Epoch, Key, Millis, Weight};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// An election is void if its rate is far below the usual one, since producers may have been kept out of it. A rate is
/// the winners' weight for each day of chain time. All of this is read from the best chain, so a reorg can change it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ElectionRates {
    /// The election under way, so far. Its rate means little until it has some dozens of blocks.
    pub open: ElectionRate,
    /// The election that closed last, if any has.
    pub closed: Option<ElectionRate>,
    /// The last election that was not void, or the renewal that replaced its winners because they never took the baton. Its members
    /// are the voters, and take office if they have not yet.
    pub elected: Epoch,
    /// The share of the hashrate that it took to win half the weight in office. It is null for epoch 0, whose
    /// committee was appointed in genesis.
    pub hashrate_of_majority: Option<f64>,
}

/// One election, against the rate that the network had shown before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ElectionRate {
    /// The epoch that it elects.
    pub epoch: Epoch,
    /// The blocks that it counts, orphans included.
    pub blocks: u64,
    /// The seconds of chain time from its first block to its last.
    pub seconds: u64,
    /// Its rate.
    pub rate: u64,
    /// The greatest rate of genesis and of the earlier elections that votes have not dropped.
    pub usual_rate: u64,
    /// The least rate at which it is not void.
    pub min_rate: u64,
    /// Whether it has closed below that rate.
    pub void: bool,
}

/// What an operator needs to know to decide on a vote, while the election that closed last is void.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VoidElection {
    /// The first of the elections that have been void in a row.
    pub since: Epoch,
    /// The members of the set that `elected` names, heaviest first.
    pub voters: Vec<Voter>,
    /// The weight of those that have voted to drop an election which still counts.
    pub voted: Weight,
    /// The weight that drops it when the open election closes.
    pub needed: Weight,
    /// The weight of all the voters.
    pub total: Weight,
    /// This node votes by itself at the first close from this time on, if it is void too and the node has no
    /// `objection`. It is null on the public port, if the node holds no voter's key, or if its operator has turned that off.
    pub self_vote_ms: Option<Millis>,
    /// Why this node did not vote at the last close, although that time had come.
    pub objection: Option<String>,
    /// What has happened and what an operator can do, for people.
    pub message: String,
}

/// A member that can vote, and whether it still mines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Voter {
    /// Its key.
    pub key: Key,
    /// Its weight.
    pub weight: Weight,
    /// Its blocks for each day in the election that it won.
    pub elected_rate: u64,
    /// Its blocks for each day in the void election that closed last.
    pub rate: u64,
    /// The oldest election that it has voted to keep, if it has voted.
    pub keeps: Option<Epoch>,
}

/// The body of `POST /v1/operator/vote`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CastVote {
    /// The oldest election to keep. The usual rate becomes the greatest from that one on.
    pub keep: Epoch,
    /// Whether to vote even if the node objects, as it does when its own blocks are missing from the chain.
    // It overrules the node; there is no gain to measure. It is off because a node that objects may have been silenced, and its
    // vote would then give the attacker weight. Set it only when you know why the node's blocks are missing. See
    // journal/election.md.
    #[serde(default)]
    pub force: bool,
}
