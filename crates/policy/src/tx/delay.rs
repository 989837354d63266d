//! Why a payout cannot be made, in words that a user is shown.

use borsh::{BorshDeserialize, BorshSerialize};

/// Why saved withdrawals are not being paid, or coins not swept, although their signers may be there.
///
/// Refusals carry it over the wire, where the number 1 is not in use. Those after `NoEstimate` stop only a coordinator's bid. No refusal
/// may carry one, since release 0.4.0 could not decode it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Delay {
    /// The node has no fresh view of Basalt.
    #[error("Basalt cannot be reached")]
    BasaltUnreachable,
    /// Paying would leave the vault with less than Larkspur owes.
    #[error("the fee reserve is empty; a plain payment to the vault tops it up")]
    ReserveEmpty = 2,
    /// Paying would take more from the reserve than is left of the daily limit.
    #[error("the daily limit on fees is used up; a part of it is restored with each Basalt block")]
    FeeLimit,
    /// This device's last payout was refused for its fee rate.
    #[error("signers refuse the payout's fee rate, because their estimates are more than a quarter apart")]
    EstimatesDiffer,
    /// The baton's address has too little for the next withdrawal.
    #[error(
        "the coins for the next withdrawal have yet to be swept from an older address, or to mature in a coinbase"
    )]
    AwaitingSweeps,
    /// The next withdrawal needs more inputs than one transaction holds.
    #[error("the next withdrawal is large, and its coins are being gathered")]
    Gathering,
    /// The pending payout is as large as Basalt allows, or has been replaced as often as its fee allows.
    #[error("the pending payout is full, and the next one follows once Basalt has mined it")]
    Full,
    /// Replacing the pending payout would mean paying for a recipient's transactions, which is needless or not allowed yet.
    #[error(
        "a recipient has pinned the pending payout; Basalt mines it, or it is replaced after at most four blocks"
    )]
    Pinned,
    /// Basalt is not mining the pending payout.
    #[error("Basalt has left the pending payout out of {blocks} blocks, and the signers must raise its fee")]
    PassedOver {
        /// How many blocks have left it out.
        blocks: u32,
    },
    /// The node can neither plan nor sign a payout.
    #[error("this node's Basalt server has no fee estimate, and a signer without one signs no payout")]
    NoEstimate,
    /// The reserve could pay for evicting a pin, but the baton holds too little of it.
    #[error(
        "the baton holds too little to evict a pin in a market over `fee_cap`; version 4 of the rules lifts that bound"
    )]
    SmallCushion,
    /// The allowance does not cover a consolidation that is in the way yet.
    #[error(
        "a stranded consolidation holds a coin of the next payout, which evicts it after at most four blocks"
    )]
    Consolidation,
    /// A sweep cannot pay what Basalt asks.
    #[error(
        "a sweep's fee output is too small for the market; a payout sends a larger one after three blocks"
    )]
    SmallFeeOutput,
    /// Nobody waits for a sweep, and the market is high.
    #[error("sweeps that nobody waits for are put off while the market is over `fee_cap`")]
    OverCap,
}
