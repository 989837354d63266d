//! What joining asks of the node's own Basalt server. A pruned server can answer all that a joiner asks.

use std::sync::Arc;

use basalt_headers::Tip;
use bitcoin::{Block, BlockHash, OutPoint, block};
use primitives::BasaltHeight;

/// The most headers in one [`Reply::Headers`].
pub const HEADERS_AT_ONCE: u32 = 20_000;

/// Who waits for the reply. Each has one query out at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Asker {
    /// The search for the anchor.
    Joiner,
    /// The upkeep of the walk that this node serves.
    Keeper,
}

/// A question about the server's best chain. A driver serves each with exactly one [`Reply`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Query {
    /// The [trusted tip](Tip::trusted) at the block that genesis names.
    Start,
    /// The headers from this height on: [`HEADERS_AT_ONCE`], or all up to the tip.
    Headers(BasaltHeight),
    /// The hash of the block at this height.
    Hash(BasaltHeight),
    /// The block at this height. The driver checks it against its Merkle root.
    Block(BasaltHeight),
    /// Whether this output is mined and unspent, whatever the mempool holds.
    IsUnspent(OutPoint),
}

/// The answer to the [`Query`] of the same name.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the queries say it all")]
pub enum Reply {
    Start(Tip),
    Headers(Vec<block::Header>),
    Hash(BlockHash),
    Block(Arc<Block>),
    IsUnspent(bool),
    /// The server gave no answer, for this reason.
    Failed(String),
}
