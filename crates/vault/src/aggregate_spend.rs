//! A spend by the key path, or by a leaf with aggregate keys: who signs, what they sign, and the witness.

use bitcoin::secp256k1::constants::SCHNORR_SIGNATURE_SIZE;
use bitcoin::taproot::{TAPROOT_CONTROL_BASE_SIZE, TAPROOT_CONTROL_NODE_SIZE};
use bitcoin::{Script, Transaction, TxIn, TxOut, VarInt, Witness};
use primitives::{Digest, Signature};

use crate::musig::AggregateKey;
use crate::tree::KEY_CHECK_BYTES;
use crate::{DepositAddress, Seat, SighashError, SignerSet, transaction};

/// Seats that make one signature together. Every one of them is needed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Group {
    /// The devices by number, then the members by rank.
    pub seats: Vec<Seat>,
    /// What they sign for. On the key path it includes the Taproot tweak.
    pub key: AggregateKey,
}

impl Group {
    /// `seats` must be distinct seats of `signers`, and at least one.
    pub(crate) fn new(signers: &SignerSet, seats: Vec<Seat>) -> Self {
        let keys: Vec<_> = seats.iter().filter_map(|&seat| signers.key_at(seat)).collect();
        Self { seats, key: AggregateKey::new(&keys).expect("a signer set's keys are valid and distinct") }
    }
}

/// All that it takes to spend by one [`SpendPath`](crate::SpendPath) with aggregate keys. [`Vault::expand`](crate::Vault::expand) makes it.
///
/// The transaction has the lock time and the sequences of the normal leaf.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AggregateSpend {
    pub(crate) groups: Vec<Group>,
    /// The script and the control block, unless this is the key path.
    pub(crate) leaf: Option<[Vec<u8>; 2]>,
    /// The key before its Taproot tweak, if this is the key path.
    pub(crate) internal_key: Option<AggregateKey>,
}

impl AggregateSpend {
    /// One group for each signature in the witness, in the script's order. No seat is in two.
    pub fn groups(&self) -> &[Group] {
        &self.groups
    }

    /// The same spend path at one of the vault's deposit addresses. The sighashes stay as they are.
    pub fn at(&self, address: &DepositAddress) -> Option<Self> {
        let mut spend = self.clone();
        if let Some([_, control_block]) = &mut spend.leaf {
            *control_block = address.control_block(control_block);
        }
        if let (Some(internal_key), [group]) = (&self.internal_key, &mut spend.groups[..]) {
            group.key = internal_key.clone().tweaked(address.tweak()).ok()?;
        }
        Some(spend)
    }

    /// What every group signs, input by input. See [`Leaf::sighashes`](crate::Leaf::sighashes).
    pub fn sighashes(&self, transaction: &Transaction, spent: &[TxOut]) -> Result<Vec<Digest>, SighashError> {
        let leaf = self.leaf.as_ref().map(|[script, _]| Script::from_bytes(script).tapscript_leaf_hash());
        transaction::sighashes(transaction, spent, leaf)
    }

    /// One input's witness, or `None` unless there is one signature for each group. They are not verified here.
    pub fn witness(&self, signatures: &[Signature]) -> Option<Witness> {
        let stack = signatures.iter().rev().map(|signature| &signature.0[..]);
        let items: Vec<&[u8]> = stack.chain(self.leaf.iter().flatten().map(Vec::as_slice)).collect();
        (signatures.len() == self.groups.len()).then(|| Witness::from_slice(&items))
    }
}

/// The weight of an input that spends by the key path.
pub(crate) fn key_path_weight() -> bitcoin::Weight {
    input_weight(&[SCHNORR_SIGNATURE_SIZE])
}

/// The weight of an input that spends by a leaf of `keys` aggregate keys, `depth` levels below the root.
pub(crate) fn leaf_weight(keys: usize, depth: usize) -> bitcoin::Weight {
    let mut items = vec![SCHNORR_SIGNATURE_SIZE; keys];
    items.extend([keys * KEY_CHECK_BYTES, TAPROOT_CONTROL_BASE_SIZE + depth * TAPROOT_CONTROL_NODE_SIZE]);
    input_weight(&items)
}

/// A payout asks for this several times for each payment, so it adds the sizes up and builds no witness.
fn input_weight(item_sizes: &[usize]) -> bitcoin::Weight {
    let items: usize = item_sizes.iter().map(|&size| VarInt::from(size).size() + size).sum();
    let witness = VarInt::from(item_sizes.len()).size() + items;
    TxIn::default().legacy_weight() + bitcoin::Weight::from_witness_data_size(witness as u64)
}
