//! Why a transaction is turned away, in Bitcoin Core's words.

use std::fmt;

/// A refusal to admit a transaction. It displays as Core does: the reason, then any detail.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reject {
    /// It breaks a consensus rule that no later block can mend.
    Invalid(&'static str),
    /// It may be valid, but is not relayed.
    NonStandard(&'static str),
    /// Its lock time has not passed.
    NonFinal,
    /// The relative lock time of an input has not passed.
    SequenceLocked,
    /// It spends a coinbase that has too few confirmations.
    Immature {
        /// How many that coinbase has.
        depth: u32,
    },
    /// An input is unknown, or was spent in a block.
    MissingInputs,
    /// This very transaction is in the mempool.
    AlreadyInMempool,
    /// The mempool holds it with another witness.
    OtherWitnessInMempool,
    /// It is in a block.
    AlreadyMined,
    /// It pays less than the minimum relay rate.
    BelowRelayFee(String),
    /// It does not outbid what it would replace.
    InsufficientFee(String),
    /// Its cluster would break a limit.
    ClusterTooLarge,
    /// The mempool is full of chunks that pay at least as much.
    MempoolFull,
    /// The interpreter refused this input, the first of any that fail.
    Script {
        /// The input's index.
        input: usize,
    },
}

impl Reject {
    /// Core's reject reason, without detail.
    pub fn reason(&self) -> &'static str {
        match self {
            Self::Invalid(reason) | Self::NonStandard(reason) => reason,
            Self::NonFinal => "non-final",
            Self::SequenceLocked => "non-BIP68-final",
            Self::Immature { .. } => "bad-txns-premature-spend-of-coinbase",
            Self::MissingInputs => "bad-txns-inputs-missingorspent",
            Self::AlreadyInMempool => "txn-already-in-mempool",
            Self::OtherWitnessInMempool => "txn-same-nonwitness-data-in-mempool",
            Self::AlreadyMined => "txn-already-known",
            Self::BelowRelayFee(_) => "min relay fee not met",
            Self::InsufficientFee(_) => "insufficient fee",
            Self::ClusterTooLarge => "too-large-cluster",
            Self::MempoolFull => "mempool full",
            Self::Script { .. } => "mandatory-script-verify-flag-failed",
        }
    }
}

impl fmt::Display for Reject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.reason())?;
        match self {
            Self::BelowRelayFee(detail) | Self::InsufficientFee(detail) => write!(f, ", {detail}"),
            Self::Script { input } => write!(f, ", input {input}"),
            Self::Immature { depth } => write!(f, ", tried to spend coinbase at depth {depth}"),
            _ => Ok(()),
        }
    }
}

impl std::error::Error for Reject {}

/// States a rule: `holds`, or else the transaction is refused with `reject`.
pub(crate) fn require(holds: bool, reject: Reject) -> Result<(), Reject> {
    if holds { Ok(()) } else { Err(reject) }
}
