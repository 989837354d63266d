//! A miner's signature in a block's coinbase, which stands in for hashrate as it does on a signet (BIP 325).
//!
//! It is the coinbase's last output, and signs the hash that the block would have without that output. Unlike signet's, it covers the
//! nonce too. With a target that every second hash meets, anyone could otherwise make twins of a signed block.

use bitcoin::hashes::Hash;
use bitcoin::{Amount, Block, ScriptBuf, Transaction, TxOut, Txid, block, merkle_tree};
use primitives::{Digest, Key, SecretKey, Signature};

/// `OP_RETURN`, a push of 68 bytes, and the tag of BIP 325.
const PREFIX: [u8; 6] = [0x6a, 0x44, 0xec, 0xc7, 0xda, 0xa2];

/// The length of the script that holds a signature.
pub const SIGNATURE_SCRIPT_BYTES: usize = PREFIX.len() + size_of::<Signature>();

/// The signature that a block carries, and what it must have signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockSignature {
    digest: Digest,
    signature: Signature,
}

impl BlockSignature {
    /// That of the block with this `header` and `coinbase`, whose `later` transactions have these ids. They must be those of its Merkle root.
    pub fn find(
        header: &block::Header,
        coinbase: &Transaction,
        later: impl Iterator<Item = Txid>,
    ) -> Option<Self> {
        let signature = signature_in(coinbase)?;
        let mut unsigned = coinbase.clone();
        unsigned.output.pop();
        Some(Self { digest: digest(header, &unsigned, later)?, signature })
    }

    /// Whether `coinbase` carries one.
    pub fn is_in(coinbase: &Transaction) -> bool {
        signature_in(coinbase).is_some()
    }

    /// That of `block`, unless its transactions are not those of its header.
    pub fn of(block: &Block) -> Option<Self> {
        let (coinbase, later) = block.txdata.split_first().filter(|_| block.check_merkle_root())?;
        Self::find(&block.header, coinbase, later.iter().map(Transaction::compute_txid))
    }

    /// Whether `key` made it.
    pub fn is_by(&self, key: Key) -> bool {
        key.verify(&self.digest, &self.signature)
    }
}

/// The output to append to the `unsigned` coinbase of a block, whose `later` transactions have these ids. The header's Merkle root is not read.
pub fn sign(
    key: &SecretKey,
    header: &block::Header,
    unsigned: &Transaction,
    later: &[Txid],
) -> Option<TxOut> {
    let signature = key.sign(&digest(header, unsigned, later.iter().copied())?);
    let script_pubkey = ScriptBuf::from_bytes([&PREFIX[..], &signature.0].concat());
    Some(TxOut { value: Amount::ZERO, script_pubkey })
}

fn signature_in(coinbase: &Transaction) -> Option<Signature> {
    let last = coinbase.output.last().filter(|it| it.value == Amount::ZERO)?;
    Some(Signature(last.script_pubkey.as_bytes().strip_prefix(&PREFIX)?.try_into().ok()?))
}

fn digest(
    header: &block::Header,
    unsigned: &Transaction,
    later: impl Iterator<Item = Txid>,
) -> Option<Digest> {
    let txids = [unsigned.compute_txid()].into_iter().chain(later);
    let merkle_root = merkle_tree::calculate_root(txids.map(Txid::to_raw_hash))?.into();
    Some(Digest::of("basalt-block", block::Header { merkle_root, ..*header }.block_hash().as_byte_array()))
}
