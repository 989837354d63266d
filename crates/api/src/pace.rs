//! How fast elections fill, and whether this node would seat their winners.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use vault::Epoch;

/// Members decline an election that is much slower than usual, since producers may have been kept out of it. Each node
/// judges that for itself, on its best chain. Every pace is in seconds of chain time for each block.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Pace {
    /// The election under way, so far.
    pub open: ElectionPace,
    /// The election that closed last, if any has.
    pub closed: Option<ElectionPace>,
    /// Whether this node declines that election: it was slow, and its winners are not in office.
    pub declined: bool,
    /// The pace that this node's operator last accepted.
    pub accepted: Option<AcceptedPace>,
    /// The share of the hashrate that it took to win half the weight in office. It is null for epoch 0, whose
    /// committee was appointed in genesis.
    pub hashrate_of_majority: Option<f64>,
}

/// One election, against the pace that the network had shown before it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ElectionPace {
    /// The epoch that it elects.
    pub epoch: Epoch,
    /// The blocks that it counts, orphans included.
    pub blocks: u64,
    /// Its pace. This is 0 until it has two blocks, and means little until it has some dozens.
    pub block_seconds: f64,
    /// The network's usual pace.
    pub usual_block_seconds: f64,
    /// The election is slow if its `block_seconds` is above this when it closes.
    pub limit_block_seconds: f64,
}

/// An operator's word that the network has really become slower.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct AcceptedPace {
    /// The pace that the operator stated.
    pub block_seconds: u32,
    /// The election that was open then. A later one that is faster becomes the usual pace by itself.
    pub during: Epoch,
}

/// The body of `POST /v1/operator/pace`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AcceptPace {
    /// From 1 to [`MAX_SLOWDOWN`](Self::MAX_SLOWDOWN) times the `block_seconds` of genesis.
    pub block_seconds: u32,
}

impl AcceptPace {
    /// A network that keeps under a hundredth of its hashrate is more likely a typing mistake.
    pub const MAX_SLOWDOWN: u64 = 100;
}
