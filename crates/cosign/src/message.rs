//! What coordinators and signers say to each other.

use bitcoin::Txid;
use borsh::{BorshDeserialize, BorshSerialize};
use chain::codec;
use vault::{BasaltHeight, Signature};

use crate::payout::PayoutTerms;
use crate::refusal::Refusal;
use crate::sweep::SweepTerms;

/// More inputs than any transaction has, even with Basalt's limits lifted.
const MAX_INPUTS: usize = 20_000;

/// A message between two signing keys. The transport vouches for the sender.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// From a device, as coordinator: please sign this.
    Proposal(Proposal),
    /// From a signer: its answer.
    Answer {
        /// The proposal's transaction.
        #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
        txid: Txid,
        /// The sender's share, or why there is none.
        answer: Result<Share, Refusal>,
    },
}

/// A recipe for a transaction. The transaction itself is never sent: each signer builds its own.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// What the coordinator built.
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub txid: Txid,
    /// The Basalt block whose coins it used.
    #[borsh(serialize_with = "codec::write", deserialize_with = "codec::read")]
    pub basalt_block: bitcoin::BlockHash,
    /// That block's height.
    pub basalt_height: BasaltHeight,
    /// What it chose.
    pub terms: Terms,
}

/// The choices behind a proposal.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Terms {
    /// Pass the baton on.
    Payout(PayoutTerms),
    /// Empty a retired address.
    Sweep(SweepTerms),
}

impl Terms {
    /// Whether a withdrawal is waiting on it.
    pub(crate) fn is_urgent(&self) -> bool {
        matches!(self, Self::Payout(_))
    }
}

/// One signer's signatures, one for each input.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Share(#[borsh(deserialize_with = "codec::bounded::<MAX_INPUTS, _, _>")] pub Vec<Signature>);
