//! What all the spend paths have in common: the size of a whole transaction, and its sighashes.

use bitcoin::hashes::Hash;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{TapLeafHash, TapSighashType, Transaction, TxOut, VarInt};
use primitives::{Digest, VBytes};

/// A transaction's version and lock time.
const HEADER_BYTES: u64 = 4 + 4;
/// The marker and flag that announce witnesses (BIP 144), in weight units.
const SEGWIT_MARKER_WEIGHT: u64 = 2;
/// A byte outside the witness weighs this much (BIP 141).
const WEIGHT_PER_BYTE: u64 = 4;
/// The position that BIP 342 signs when no `OP_CODESEPARATOR` was executed.
const NO_CODE_SEPARATOR: u32 = u32::MAX;

/// Why a transaction has no sighashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the transaction has {inputs} inputs, but {spent} spent outputs were given")]
pub struct SighashError {
    /// How many inputs the transaction has.
    pub inputs: usize,
    /// How many spent outputs were given.
    pub spent: usize,
}

/// The size of a signed transaction. `inputs` says how many it has of each weight.
pub(crate) fn size(inputs: &[(usize, bitcoin::Weight)], outputs: usize, output_bytes: u64) -> VBytes {
    let count = inputs.iter().map(|&(count, _)| count).fold(0, usize::saturating_add);
    let counts = (VarInt::from(count).size() + VarInt::from(outputs).size()) as u64;
    let frame = (HEADER_BYTES + counts).saturating_add(output_bytes).saturating_mul(WEIGHT_PER_BYTE);
    let weights = inputs.iter().map(|&(count, weight)| weight.to_wu().saturating_mul(count as u64));
    let inputs = weights.fold(0, u64::saturating_add);
    bitcoin::Weight::from_wu(frame.saturating_add(inputs).saturating_add(SEGWIT_MARKER_WEIGHT)).into()
}

/// The sighash of each input, for a spend by `leaf`, or by the key path if there is none.
pub(crate) fn sighashes(
    transaction: &Transaction,
    spent: &[TxOut],
    leaf: Option<TapLeafHash>,
) -> Result<Vec<Digest>, SighashError> {
    let mismatch = SighashError { inputs: transaction.input.len(), spent: spent.len() };
    if mismatch.inputs != mismatch.spent {
        return Err(mismatch);
    }
    let (mut cache, spent) = (SighashCache::new(transaction), Prevouts::All(spent));
    let leaf = leaf.map(|hash| (hash, NO_CODE_SEPARATOR));
    (0..transaction.input.len())
        .map(|input| cache.taproot_signature_hash(input, &spent, None, leaf, TapSighashType::Default))
        .map(|sighash| sighash.map(|sighash| Digest(sighash.to_byte_array())).map_err(|_| mismatch))
        .collect()
}
