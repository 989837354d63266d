//! What the rules read of a block.

use bitcoin::{BlockHash, CompactTarget, block};

/// A header that has been hashed. Nothing else about it has been checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// Its hash.
    pub hash: BlockHash,
    /// Its parent's hash.
    pub parent: BlockHash,
    /// Its Unix time, in seconds.
    pub time: u32,
    /// The target that it claims to meet.
    pub bits: CompactTarget,
}

impl From<&block::Header> for Header {
    fn from(header: &block::Header) -> Self {
        Self {
            hash: header.block_hash(),
            parent: header.prev_blockhash,
            time: header.time,
            bits: header.bits,
        }
    }
}
