//! The commitment of BIP 141. Neither a block's hash nor its signature covers a witness, so without this check a server could alter them.
//!
//! The library's own check needs the whole block in memory, and passes one from which every witness has been stripped.

use bitcoin::hashes::Hash;
use bitcoin::{Block, Transaction, TxOut, Txid, Witness, Wtxid, merkle_tree};

/// `OP_RETURN`, a push of 36 bytes, and the tag.
const PREFIX: [u8; 6] = [0x6a, 0x24, 0xaa, 0x21, 0xa9, 0xed];

/// Whether a block's witnesses are those that were mined, given its coinbase's `outputs` and `witness`, and both ids of each `later` transaction.
pub(super) fn holds(
    outputs: &[TxOut],
    witness: &Witness,
    later: impl Iterator<Item = (Txid, Wtxid)>,
) -> bool {
    let mut later = later.map(|(txid, wtxid)| (txid.to_raw_hash(), wtxid.to_raw_hash()));
    let committed =
        outputs.iter().rev().find_map(|it| it.script_pubkey.as_bytes().strip_prefix(&PREFIX)?.get(..32));
    let Some(committed) = committed else {
        return witness.is_empty() && later.all(|(txid, wtxid)| txid == wtxid);
    };
    let root = merkle_tree::calculate_root([Hash::all_zeros()].into_iter().chain(later.map(|it| it.1)));
    let reserved = witness.last().filter(|it| witness.len() == 1 && it.len() == 32);
    root.zip(reserved).is_some_and(|(root, reserved)| {
        Block::compute_witness_commitment(&root.into(), reserved).as_byte_array() == committed
    })
}

/// The same for a block that is decoded whole.
pub(super) fn holds_for(block: &Block) -> bool {
    let Some((coinbase, later)) = block.txdata.split_first() else { return false };
    let ids = |tx: &Transaction| (tx.compute_txid(), tx.compute_wtxid());
    coinbase.input.first().is_some_and(|it| holds(&coinbase.output, &it.witness, later.iter().map(ids)))
}
