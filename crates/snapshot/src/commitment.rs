//! What a block says of a snapshot.

use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{BasaltHeight, BlockId, Digest, GenesisHash, codec};
use serde::{Deserialize, Serialize};

/// Names a snapshot, and the place on each chain at which it stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Commitment {
    /// It holds the state after this block, which closes an election.
    pub block: BlockId,
    /// The Basalt height in that block's header.
    pub basalt_height: BasaltHeight,
    /// It holds the books after this block. **They are false for a node whose Basalt has another block at that height.**
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub basalt_block: bitcoin::BlockHash,
    /// The [root](crate::Manifest::root) of its manifest.
    pub root: Digest,
}

impl Commitment {
    /// What a signer signs once it has made the snapshot itself.
    pub fn digest(&self, network: GenesisHash) -> Digest {
        Digest::of("snapshot", &(network, self))
    }
}
