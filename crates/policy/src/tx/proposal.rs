//! The few choices from which every signer builds the same transaction.

use bitcoin::Txid;
use borsh::{BorshDeserialize, BorshSerialize};
use primitives::{BasaltHeight, codec};
use vault::SpendPath;

use super::forward::ForwardTerms;
use super::joint::JointTerms;
use super::payout::PayoutTerms;
use super::sweep::SweepTerms;
use crate::priority::Priority;
use crate::view::chains::View;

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

impl Proposal {
    pub fn new(view: &View, txid: Txid, terms: Terms) -> Self {
        Self { txid, basalt_block: view.books.block(), basalt_height: view.books.height(), terms }
    }
}

/// The choices behind a proposal.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Terms {
    /// Pass the baton on.
    Payout(PayoutTerms),
    /// Empty a retired address.
    Sweep(SweepTerms),
    /// Move deposits into the vault.
    Forward(ForwardTerms),
    /// The same in a halt, for a set that has no connector.
    Joint(JointTerms),
}

impl Terms {
    /// How the transaction is to be signed.
    pub fn spend_path(&self) -> SpendPath {
        match self {
            Self::Payout(terms) => terms.spend_path,
            Self::Sweep(terms) => terms.spend_path,
            Self::Forward(terms) | Self::Joint(JointTerms { forward: terms, .. }) => terms.spend_path,
        }
    }

    /// What the transaction is called in the log.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Payout(_) => "payout",
            Self::Sweep(_) => "sweep",
            Self::Forward(_) => "forward",
            Self::Joint(_) => "joint forward",
        }
    }

    /// That of the work of signing it.
    pub fn priority(&self) -> Priority {
        if matches!(self, Self::Payout(_)) { Priority::Payout } else { Priority::Sweep }
    }
}
