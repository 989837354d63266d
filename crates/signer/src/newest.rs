//! How an operator names the newest block that is final at any node.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use chain::Chain;
use primitives::{BlockId, SealNumber};

/// What an override names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Newest {
    /// The block itself, whose seal may be lost. A typo names no block at all.
    Block(BlockId),
    /// The number of its seal. A typo names another block.
    Seal(SealNumber),
}

impl Newest {
    /// The block at or below which all that it names lies, once `chain` holds that.
    pub fn block(self, chain: &Chain) -> Option<BlockId> {
        match self {
            Self::Block(block) => chain.knows(block).then_some(block),
            Self::Seal(number) => (number <= chain.last_seal_number()).then(|| chain.sealed()),
        }
    }
}

impl From<BlockId> for Newest {
    fn from(block: BlockId) -> Self {
        Self::Block(block)
    }
}

impl From<SealNumber> for Newest {
    fn from(number: SealNumber) -> Self {
        Self::Seal(number)
    }
}

impl fmt::Display for Newest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Block(block) => write!(f, "block {}:{}", block.height, block.hash),
            Self::Seal(number) => write!(f, "seal {}", number.0),
        }
    }
}
