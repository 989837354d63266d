//! The copies of Basalt's blocks that a pruning node keeps for the [rescan](crate::rescan) of a late handover.
//!
//! They are whole but for the witnesses, since nobody can tell beforehand which addresses that handover will name.

use std::collections::BTreeMap;

use bitcoin::hashes::Hash;
use bitcoin::{Amount, BlockHash, CompactTarget, OutPoint, TxOut, Txid, Witness};
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{BasaltHeight, codec};
use store::{Store, Table};

use crate::basalt::{BasaltBlock, BasaltTx};
use crate::filters;

/// By height.
const LABELS: Table<u64, Label> = Table::state("books/copy_labels");
/// By height. Each has a label.
const COPIES: Table<u64, Vec<CopiedTx>> = Table::state("books/copies");

/// Which block a copy is of, and what it is kept for.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Label {
    height: BasaltHeight,
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    hash: BlockHash,
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    parent: BlockHash,
    time: u32,
    bits: u32,
    /// The height of the last handover whose rescan covered it. A reorg can have the books connect that again.
    read_for: Option<BasaltHeight>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct CopiedTx {
    txid: [u8; 32],
    time_locked: bool,
    may_reclaim: bool,
    inputs: Vec<([u8; 32], u32)>,
    outputs: Vec<(u64, Vec<u8>)>,
}

impl From<&BasaltTx> for CopiedTx {
    fn from(tx: &BasaltTx) -> Self {
        Self {
            txid: tx.txid.to_byte_array(),
            time_locked: tx.time_locked,
            may_reclaim: tx.may_reclaim,
            inputs: tx.inputs.iter().map(|it| (it.txid.to_byte_array(), it.vout)).collect(),
            outputs: tx.outputs.iter().map(|it| (it.value.to_sat(), it.script_pubkey.to_bytes())).collect(),
        }
    }
}

impl From<CopiedTx> for BasaltTx {
    fn from(CopiedTx { txid, time_locked, may_reclaim, inputs, outputs }: CopiedTx) -> Self {
        let input = |(txid, vout)| OutPoint::new(Txid::from_byte_array(txid), vout);
        let output = |(sats, script): (u64, Vec<u8>)| TxOut {
            value: Amount::from_sat(sats),
            script_pubkey: script.into(),
        };
        Self {
            txid: Txid::from_byte_array(txid),
            time_locked,
            first_witness: Witness::new(),
            may_reclaim,
            inputs: inputs.into_iter().map(input).collect(),
            outputs: outputs.into_iter().map(output).collect(),
        }
    }
}

/// The copy of the block at `height`. A release that keeps none may have followed a reorg since, which the filter then shows.
pub(crate) fn get(store: &dyn Store, height: BasaltHeight) -> Option<BasaltBlock> {
    let Label { hash, parent, time, bits, .. } = LABELS.get(store, &height.0.into())?;
    if filters::get(store, height).is_some_and(|it| it.block != hash) {
        return None;
    }
    let transactions = COPIES.get(store, &height.0.into())?.into_iter().map(BasaltTx::from).collect();
    let bits = CompactTarget::from_consensus(bits);
    Some(BasaltBlock { hash, parent, time, bits, signature: None, transactions })
}

/// The labels of all the copies in a store.
pub(crate) struct Copies(BTreeMap<BasaltHeight, Label>);

impl Copies {
    pub(crate) fn open(store: &dyn Store) -> Self {
        Self(LABELS.scan(store, &0, usize::MAX).into_iter().map(|it| (it.height, it)).collect())
    }

    pub(crate) fn add(&mut self, store: &dyn Store, height: BasaltHeight, block: &BasaltBlock) {
        if self.0.get(&height).is_none_or(|it| it.hash != block.hash) {
            let (&BasaltBlock { hash, parent, time, .. }, bits) = (block, block.bits.to_consensus());
            let label = Label { height, hash, parent, time, bits, read_for: None };
            COPIES.put(store, &height.0.into(), &block.transactions.iter().map(CopiedTx::from).collect());
            LABELS.put(store, &height.0.into(), &label);
            self.0.insert(height, label);
        }
    }

    /// The newest block without a copy, among the one with this `hash` at `height` and its ancestors down to `first`.
    pub(crate) fn newest_missing(
        &self,
        first: BasaltHeight,
        (mut height, mut hash): (BasaltHeight, BlockHash),
    ) -> Option<(BasaltHeight, BlockHash)> {
        for (_, label) in self.0.range(..=height).rev() {
            if (label.height, label.hash) != (height, hash) {
                break;
            }
            (height, hash) = (BasaltHeight(height.0.checked_sub(1)?), label.parent);
        }
        (height >= first).then_some((height, hash))
    }

    /// Notes that the rescan for the handover at `height` has begun at `start`.
    pub(crate) fn note_rescan(&mut self, store: &dyn Store, start: BasaltHeight, height: BasaltHeight) {
        for (_, label) in self.0.range_mut(start..).take_while(|it| *it.0 < height) {
            label.read_for = Some(height);
            LABELS.put(store, &label.height.0.into(), label);
        }
    }

    /// Deletes the copy at `height`, if it is of another block than the one with this `hash`.
    pub(crate) fn remove_rival(&mut self, store: &dyn Store, height: BasaltHeight, hash: BlockHash) {
        if self.0.get(&height).is_some_and(|it| it.hash != hash) {
            self.0.remove(&height);
            remove(store, height);
        }
    }

    /// Deletes those below `first`, but for the ones that were read for a handover above the height `settled`.
    pub(crate) fn trim(&mut self, store: &dyn Store, first: BasaltHeight, settled: BasaltHeight) {
        let needless = self.0.extract_if(..first, |_, it| it.read_for <= Some(settled));
        needless.for_each(|(height, _)| remove(store, height));
    }
}

fn remove(store: &dyn Store, height: BasaltHeight) {
    LABELS.remove(store, &height.0.into());
    COPIES.remove(store, &height.0.into());
}
