//! Why payments or deposits are late, as a status, a quote, a request or a deposit says it.

use serde::{Deserialize, Serialize};
use strum::{EnumIter, EnumMessage};
use utoipa::ToSchema;

/// Why payments or deposits are late.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Delay {
    /// A fixed code for programs to match on.
    pub cause: DelayCause,
    /// An explanation for people, with the figures.
    pub message: String,
}

/// What holds payments up. None of these loses a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, EnumIter, EnumMessage)]
#[serde(rename_all = "snake_case")]
pub enum DelayCause {
    /// Too few devices are online.
    DevicesBelowQuorum,
    /// Too little of the committee's weight is online.
    CommitteeBelowQuorum,
    /// Enough signers are online, but too many of them refuse to sign or do not answer. Only a device can tell.
    SignersRefuse,
    /// This device's Basalt server has no fee estimate, or those of too many other signers have none.
    NoEstimate,
    /// The signers sign, but this device's Basalt server keeps rejecting the transaction.
    RejectedByBasalt,
    /// Larkspur's producers have stopped making blocks.
    AwaitingBlocks,
    /// Blocks at depth 12 are waiting for their seal.
    AwaitingSeal,
    /// The reserve cannot pay Basalt's fee.
    ReserveEmpty,
    /// The daily limit on what fees may take from the reserve is used up. A part of it is restored with each Basalt block.
    FeeLimit,
    /// Signers refuse the fee rate of this device's payouts, because their estimates are more than a quarter apart.
    EstimatesDiffer,
    /// The deposit is an output of a coinbase, which Basalt lets nobody spend until it has 100 confirmations.
    ImmatureCoinbase,
    /// A deposit, or the UTXOs for the next payment, are still on their way from an old address, are being gathered, or have yet to mature.
    AwaitingCoins,
    /// The next payout cannot be made until Basalt has mined the pending one, which is full, or Basalt cannot be reached.
    AwaitingBasalt,
    /// A recipient has spent from the pending payout. Basalt mines it, or it is replaced after at most four blocks.
    Pinned,
    /// Basalt's blocks have left the pending payout out, and the signers must raise its fee.
    PassedOver,
    /// Nothing that this node can see stands in the way, yet Basalt has no payout, or no forward for the deposit.
    AwaitingSignatures,
    /// Something else; see the message.
    #[serde(other)]
    Other,
}
