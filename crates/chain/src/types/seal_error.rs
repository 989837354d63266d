//! Why a statement or a seal is not accepted: "not yet" is a different kind from "never".

use primitives::{BlockId, Epoch, Key, Weight};

/// Why a statement or a seal is not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SealError {
    /// This node lacks something. Offer it again once that has come.
    #[error("not yet: {0}")]
    NotYet(#[from] NotYet),
    /// Nothing that this node can learn would change the answer.
    #[error("never: {0}")]
    Never(#[from] Never),
}

/// What this node lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotYet {
    /// Fetch the block and its ancestors.
    #[error("{0} is unknown")]
    UnknownBlock(BlockId),
    /// Wait for the clock, or for Basalt.
    #[error("{0} is parked")]
    Parked(BlockId),
    /// Fetch the seals in which the office changed. That epoch's devices are unknown here, so the seal proves nothing.
    #[error("{0} has not taken office here")]
    MissedOffice(Epoch),
    /// Wait until a seal or Basalt makes the block final. The set that signed for it has left office here, so only its commit has been checked.
    #[error("{0} is not final here")]
    NotFinal(BlockId),
}

/// The rule that a statement or a seal breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Never {
    /// This node already has that seal, or a later one. Honest peers send these all the time.
    #[error("its number is not above the last seal's")]
    Stale,
    /// There cannot have been so many seals.
    #[error("its number is above the sum of its block's height and its epoch")]
    NumberTooHigh,
    /// The block is neither an ancestor nor a descendant of the sealed one.
    #[error("its block conflicts with the sealed block")]
    Conflicting,
    /// The block is below the last seal's, or is the same with no change of office.
    #[error("it does not go beyond the last seal")]
    NoProgress,
    /// It takes an earlier set to be sitting.
    #[error("{0} is not in office")]
    NotSitting(Epoch),
    /// Only the newest election closed at the block can take office.
    #[error("{0} is not the newest election at its block")]
    NotElected(Epoch),
    /// A device is missing from the proposer order, or is in it twice.
    #[error("its proposer order does not list every device once")]
    BadProposerOrder,
    /// A device is unknown or named twice, or its signature is wrong.
    #[error("the commit's entry for device {0} is bad")]
    BadCommit(u8),
    /// The federation's threshold is never lowered for a seal.
    #[error("{have} devices committed, and {need} must")]
    TooFewDevices {
        /// Those that did.
        have: usize,
        /// The threshold.
        need: usize,
    },
    /// More than [`MAX_ATTESTATIONS`](crate::MAX_ATTESTATIONS).
    #[error("it carries too many attestations")]
    TooManyAttestations,
    /// An attestation's signature is wrong.
    #[error("the attestation of {0} is forged")]
    ForgedAttestation(Key),
    /// The sitting set, or the incoming one, has not attested enough.
    #[error("the members of {epoch} attest with {have}, and need {need}")]
    TooLittleWeight {
        /// The set that falls short.
        epoch: Epoch,
        /// What counts.
        have: Weight,
        /// The threshold.
        need: Weight,
    },
}

impl SealError {
    /// Whether no honest node could have accepted this seal, so that a peer which relays it is at fault.
    pub fn is_forgery(&self) -> bool {
        use Never::{Conflicting, NoProgress, NotSitting, Stale};
        !matches!(self, Self::NotYet(_) | Self::Never(Stale | Conflicting | NoProgress | NotSitting(_)))
    }
}
