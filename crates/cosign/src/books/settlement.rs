//! The proof that both layers have signed an emergency payout.
//!
//! Such a payout settles its block once it is buried. If a deep reorg then undoes it, Basalt no longer shows that the block is final, and
//! no longer agrees with its prices or credits. The nodes that settled it keep the payout, and show it to those that fetch the block later.

use bitcoin::{OutPoint, TxOut, Witness};
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{BlockHash, BlockId, Height, Sats, codec};
use store::{Store, Table};

use super::coins::Address;
use super::commitment::Commitment;

/// By the block that each relies on.
const SETTLEMENTS: Table<BlockId, Settlement> = Table::new("settlements");

/// No standard transaction has more inputs by the script, or larger outputs, or a larger witness for one input.
const MAX_INPUTS: usize = 1_024;
const MAX_BYTES: usize = 100_000;

/// As much of a mined emergency payout as it takes to check the signatures on its first input.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Settlement {
    /// Where its inputs were.
    pub(crate) from: Address,
    #[borsh(deserialize_with = "codec::bounded::<MAX_INPUTS, _, _>")]
    pub(crate) inputs: Vec<Input>,
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read_at_most::<MAX_BYTES, _, _>")]
    pub(crate) outputs: Vec<TxOut>,
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read_at_most::<MAX_BYTES, _, _>")]
    pub(crate) witness: Witness,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Input {
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub(crate) outpoint: OutPoint,
    pub(crate) amount: Sats,
}

impl Settlement {
    /// The block that it claims to rely on.
    pub fn block(&self) -> Option<BlockId> {
        Some(Commitment::among(&self.outputs)?.relies_on)
    }

    /// About how many signatures' worth of work it is to check.
    pub fn cost(&self) -> usize {
        self.witness.len() + self.inputs.len()
    }

    pub(crate) fn save(&self, store: &dyn Store) {
        self.block().into_iter().for_each(|block| SETTLEMENTS.put(store, &block, self));
    }

    /// The one that relies on the `last` final block, if there is one. Those for earlier blocks are of no more use, and are deleted.
    pub(crate) fn load(store: &dyn Store, last: BlockId) -> Option<Self> {
        let first = BlockId { height: Height::ZERO, hash: BlockHash([0; 32]) };
        let oldest = || SETTLEMENTS.scan(store, &first, 1).pop()?.block();
        while let Some(block) = oldest().filter(|block| block.height < last.height) {
            SETTLEMENTS.remove(store, &block);
        }
        SETTLEMENTS.get(store, &last)
    }
}
