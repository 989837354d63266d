//! One step of the [walk](crate::walk), as a receipt or a peer gives it to someone who has only Basalt's headers.

use std::io;

use bitcoin::consensus::{Decodable, Encodable};
use bitcoin::merkle_tree::PartialMerkleTree;
use bitcoin::{Block, Transaction, TxMerkleNode, Witness};
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{BasaltHeight, Height, codec};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::commitment::Commitment;

/// No transaction without its witnesses is longer than a block.
const MAX_RAW_BYTES: usize = 1_000_000;

/// A payout, and the proof that it was mined.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct Step {
    /// The height of its block.
    pub height: BasaltHeight,
    /// The payout, which needs no witnesses.
    pub payout: Raw<Transaction>,
    /// The payout before it, unless that is the step before.
    pub parent: Option<Raw<Transaction>>,
    /// The block's coinbase. It fixes the depth of the Merkle tree, in which a mined transaction of 64 bytes could pass for a branch.
    pub coinbase: Raw<Transaction>,
    /// The Merkle branches of the coinbase and the payout.
    pub proof: Raw<PartialMerkleTree>,
}

impl Step {
    /// The step for `payout`, which is in `block`. `None` if that block is empty.
    pub fn new(
        height: BasaltHeight,
        block: &Block,
        payout: &Transaction,
        parent: Option<&Transaction>,
    ) -> Option<Self> {
        let (coinbase, txid) = (Raw::without_witnesses(block.coinbase()?), payout.compute_txid());
        let txids = Vec::from_iter(block.txdata.iter().map(Transaction::compute_txid));
        let matches = Vec::from_iter(txids.iter().enumerate().map(|(place, &it)| place == 0 || it == txid));
        let proof = Raw(PartialMerkleTree::from_txids(&txids, &matches));
        let (payout, parent) = (Raw::without_witnesses(payout), parent.map(Raw::without_witnesses));
        Some(Self { height, payout, parent, coinbase, proof })
    }

    /// The height of the Larkspur block that its payout names.
    pub fn relies_on(&self) -> Option<Height> {
        Commitment::among(&self.payout.0.output).map(|it| it.relies_on.height)
    }

    /// Whether the block with that Merkle root holds its payout.
    pub fn is_in(&self, merkle_root: TxMerkleNode) -> bool {
        let (mut txids, mut places) = (Vec::new(), Vec::new());
        self.proof.0.extract_matches(&mut txids, &mut places) == Ok(merkle_root)
            && self.coinbase.0.is_coinbase()
            && places.first() == Some(&0)
            && txids == [self.coinbase.0.compute_txid(), self.payout.0.compute_txid()]
    }
}

/// Something of Basalt's, written in hex as Bitcoin encodes it.
#[derive(Clone, Debug, PartialEq)]
pub struct Raw<T>(pub T);

impl<T: Encodable> Serialize for Raw<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        hex::serialize(bitcoin::consensus::serialize(&self.0), to)
    }
}

/// `bitcoin`'s own adapter for serde panics on a value that is cut short.
impl<'de, T: Decodable> Deserialize<'de> for Raw<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let bytes: Vec<u8> = hex::deserialize(from)?;
        bitcoin::consensus::deserialize(&bytes).map(Self).map_err(|_| {
            serde::de::Error::custom("a Basalt transaction, header or proof is cut short or damaged")
        })
    }
}

impl Raw<Transaction> {
    /// All of `tx` that its id covers.
    pub fn without_witnesses(tx: &Transaction) -> Self {
        let mut tx = tx.clone();
        tx.input.iter_mut().for_each(|input| input.witness = Witness::new());
        Self(tx)
    }
}

impl<T: Encodable> BorshSerialize for Raw<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        codec::write(&self.0, writer)
    }
}

impl<T: Decodable> BorshDeserialize for Raw<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        codec::read_at_most::<MAX_RAW_BYTES, _, _>(reader).map(Self)
    }
}
