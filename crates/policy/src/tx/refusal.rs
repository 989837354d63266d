//! Why a signer will not sign. Each reason is one rule of `docs/signing-policy.md`.

use borsh::{BorshDeserialize, BorshSerialize};

use super::delay::Delay;

/// A signer's reason for not signing a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
#[expect(missing_docs, reason = "each variant's message is its description")]
pub enum Refusal {
    #[error("its sender is not a device, or is one that the operator has told the signer to refuse")]
    NotACoordinator,
    #[error("the signer is catching up, cut off or halted")]
    NotReady,
    #[error("the signer has too many proposals from this coordinator in hand")]
    Busy,
    #[error("it is built on a Basalt block that the signer has not read yet")]
    AheadOnBasalt,
    #[error("it is built on a Basalt block that is no longer the newest")]
    BehindOnBasalt,
    #[error("it names a signer set that has not taken office, or whose address the signer has not derived")]
    UnknownEpoch,
    #[error("it sends the baton to a signer set that is no longer in office")]
    OutOfOffice,
    #[error("it relies on a Larkspur block that is not sealed")]
    NotSealed,
    #[error("it relies on a Larkspur block that does not extend the one its parent relies on")]
    OffParentsChain,
    #[error("it relies on a Larkspur block that conflicts with the signer's vote")]
    AgainstLock,
    #[error("it relies on an old seal, and would leave saved withdrawals waiting")]
    StaleSeal,
    #[error("it uses the emergency leaf before the deadline")]
    BeforeDeadline,
    #[error("it names a spend path that the address does not have, or that cannot be signed as it asks")]
    ImpossibleWitness,
    #[error("it names no unused nonces that the signer gave this coordinator and can sign it with")]
    UnknownNonces,
    #[error("it would pay nothing, move nothing and post no new price")]
    NothingNew,
    #[error("no payout can be made: {0}")]
    Delayed(Delay),
    #[error("the vault holds less than Larkspur owes")]
    BooksDoNotBalance,
    #[error("it sweeps a batch that has no fee output, or one too small for that spend path")]
    Unfunded,
    #[error(
        "it forwards deposits for a set that has no connector, or makes one for a set that may have none"
    )]
    NoConnector,
    #[error(
        "its fee is more than the reserve, the daily limit, its fee outputs or one of its deposits allow"
    )]
    OverBudget,
    #[error("its rate is too far below the signer's estimate")]
    FeeTooLow,
    #[error("its rate is too far above the signer's estimate, or its fee is above the allowance")]
    FeeTooHigh,
    #[error("the signer built a different transaction from the same terms")]
    DifferentTransaction,
    #[error("it hands the baton over, and so starts a new timelock, while a withdrawal is overdue")]
    Overdue,
    #[error("the signer's Basalt server has no fee estimate")]
    NoEstimate,
    #[error("this device sees no need for its fee, or for so large a witness")]
    Wasteful,
    #[error("the signer's operator has paused it")]
    Paused,
}

/// What a refusal means for the one who asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outlook {
    /// The same proposal may pass once the signer has seen more of the two chains.
    NotYet,
    /// The same proposal may pass once the signer has a fresh estimate.
    NotAtThisEstimate,
    /// This proposal will not pass. Build another.
    Never,
}

impl Refusal {
    /// Whether waiting could help.
    pub fn outlook(self) -> Outlook {
        use Refusal::*;
        match self {
            NotReady | Busy | AheadOnBasalt | UnknownEpoch | NotSealed | OffParentsChain | AgainstLock => {
                Outlook::NotYet
            }
            FeeTooLow | FeeTooHigh | NoEstimate | Wasteful => Outlook::NotAtThisEstimate,
            NotACoordinator | BehindOnBasalt | OutOfOffice | StaleSeal | BeforeDeadline
            | ImpossibleWitness | UnknownNonces | NothingNew | Delayed(_) | BooksDoNotBalance | Unfunded
            | NoConnector | OverBudget | DifferentTransaction | Overdue | Paused => Outlook::Never,
        }
    }
}

pub fn require(rule: bool, otherwise: Refusal) -> Result<(), Refusal> {
    if rule { Ok(()) } else { Err(otherwise) }
}
