//! The proof that both layers have signed an emergency payout.
//!
//! Such a payout settles its block once it is buried. If a deep reorg then undoes it, Basalt no longer shows that the block is final, and
//! no longer agrees with its prices or credits. The nodes that settled it keep the payout, and show it to those that fetch the block later.

use bitcoin::{OutPoint, TxOut, Witness};
use borsh::{BorshDeserialize, BorshSerialize};
use chain::BURIED_DEPTH;
use primitives::{BasaltHeight, BlockHash, BlockId, Height, Sats, codec};
use store::{Store, Table};

use super::coins::Address;
use super::commitment::Commitment;
use crate::basalt::BasaltTx;

/// By the block that each relies on.
const SETTLEMENTS: Table<BlockId, Settlement> = Table::state("settlements");
/// By the height of the block that holds them, until that is buried.
const UNBURIED: Table<u64, Vec<Settlement>> = Table::state("settlements/unburied");

/// No standard transaction has more inputs by the script, or larger outputs, or a larger witness for one input.
const MAX_INPUTS: usize = 1_024;
const MAX_BYTES: usize = BasaltTx::MAX_WITNESS_BYTES;

/// As much of a mined emergency payout as it takes to check the signatures on its first input.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Settlement {
    /// Where its inputs were.
    pub from: Address,
    #[borsh(deserialize_with = "codec::bounded::<MAX_INPUTS, _, _>")]
    pub inputs: Vec<Input>,
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read_at_most::<MAX_BYTES, _, _>")]
    pub outputs: Vec<TxOut>,
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read_at_most::<MAX_BYTES, _, _>")]
    pub witness: Witness,
    /// The block that gave it its sixth confirmation, or else the one that holds it. No signature covers this.
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub buried_by: bitcoin::BlockHash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Input {
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub outpoint: OutPoint,
    pub amount: Sats,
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

    /// Keeps those that were `mined` in a newly connected block, and saves those that it buries.
    pub(crate) fn connect(
        store: &dyn Store,
        height: BasaltHeight,
        block: bitcoin::BlockHash,
        mined: &[Self],
    ) {
        let height = u64::from(height.0);
        if !mined.is_empty() {
            UNBURIED.put(store, &height, &mined.to_vec());
        } else if UNBURIED.get(store, &height).is_some() {
            UNBURIED.remove(store, &height);
        }
        let buried = height.saturating_sub((BURIED_DEPTH - 1).into());
        if let Some(settlements) = UNBURIED.get(store, &buried) {
            settlements.into_iter().for_each(|it| Self { buried_by: block, ..it }.save(store));
            UNBURIED.remove(store, &buried);
        }
    }

    pub fn save(&self, store: &dyn Store) {
        self.block().into_iter().for_each(|block| SETTLEMENTS.put(store, &block, self));
    }

    /// The one that relies on the `last` final block, if there is one. Those for earlier blocks are of no more use, and are deleted.
    pub fn load(store: &dyn Store, last: BlockId) -> Option<Self> {
        let first = BlockId { height: Height::ZERO, hash: BlockHash([0; 32]) };
        let oldest = || SETTLEMENTS.scan(store, &first, 1).pop()?.block();
        while let Some(block) = oldest().filter(|block| block.height < last.height) {
            SETTLEMENTS.remove(store, &block);
        }
        SETTLEMENTS.get(store, &last)
    }
}
