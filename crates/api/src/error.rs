//! The one format of every error.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The body of every answer that is not a success.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}. {what_to_do}")]
pub struct Error {
    /// For programs.
    pub code: ErrorCode,
    /// What went wrong, for people.
    pub message: String,
    /// What to do about it, for people.
    pub what_to_do: String,
    /// Whether the very same call may succeed later, or at another node.
    pub retryable: bool,
}

/// Why a call failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The path, query or body cannot be read.
    Malformed,
    /// The API has no such path, or the path takes another method.
    NoSuchRoute,
    /// This node knows of no such thing.
    NotFound,
    /// The body is too large, or names too many things.
    TooLarge,
    /// This client calls too often.
    RateLimited,
    /// The node is catching up, cut off or halted, and will not answer from the past.
    NotReady,
    /// The node has no room for more work just now.
    Busy,
    /// The request was not signed by its account, or was signed for another network.
    BadSignature,
    /// The account holds less than the amount and the fee.
    InsufficientBalance,
    /// Another request of this account has that nonce.
    NonceUsed,
    /// The nonce is too far beyond the account's next.
    NonceTooFar,
    /// Basalt would not relay so small an output.
    Dust,
    /// Basalt would not relay a payment to that script.
    NonStandardRecipient,
    /// The recipient is the vault itself.
    RecipientIsVault,
    /// The request breaks some other rule of the chain.
    InvalidRequest,
    /// The block breaks a rule of the chain.
    InvalidBlock,
    /// The node does not have the block's parent yet, or its clock has not reached the block's slot.
    BlockTooEarly,
    /// Anything else, such as a code that is newer than this client.
    #[serde(other)]
    Other,
}

impl Error {
    /// An error with the advice that goes with `code`.
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        let (message, what_to_do) = (message.to_string(), code.advice().to_owned());
        Self { code, message, what_to_do, retryable: code.is_retryable() }
    }
}

impl ErrorCode {
    /// The HTTP status that is sent with it.
    pub const fn http_status(self) -> u16 {
        match self {
            Self::Malformed => 400,
            Self::NoSuchRoute | Self::NotFound => 404,
            Self::NonceUsed => 409,
            Self::TooLarge => 413,
            Self::RateLimited => 429,
            Self::NotReady | Self::Busy => 503,
            Self::Other => 500,
            Self::BadSignature
            | Self::InsufficientBalance
            | Self::NonceTooFar
            | Self::Dust
            | Self::NonStandardRecipient
            | Self::RecipientIsVault
            | Self::InvalidRequest
            | Self::InvalidBlock
            | Self::BlockTooEarly => 422,
        }
    }

    const fn is_retryable(self) -> bool {
        matches!(
            self,
            Self::RateLimited | Self::NotReady | Self::Busy | Self::NonceTooFar | Self::BlockTooEarly
        )
    }

    const fn advice(self) -> &'static str {
        match self {
            Self::Malformed | Self::NoSuchRoute => "Compare the call with /v1/openapi.json.",
            Self::NotFound => {
                "Check the id. If it is a request of yours, send the same signed request again: that is always safe."
            }
            Self::TooLarge => "Split it into smaller calls.",
            Self::RateLimited => "Wait a second and call again, or run a node of your own.",
            Self::NotReady => "Call again in a few seconds, or ask another node.",
            Self::Busy => "Send the same call again in a few seconds, here or to another node.",
            Self::BadSignature => "Sign with the account's key, over the genesis hash that /v1/status shows.",
            Self::InsufficientBalance => {
                "Ask for less, leaving room for the fee, or wait for a deposit to be credited."
            }
            Self::NonceUsed => {
                "Look up the account's earlier requests first; if this is really a new one, sign it with the next nonce."
            }
            Self::NonceTooFar => "Send the account's earlier requests first, then this one again.",
            Self::Dust => "Withdraw more: Basalt does not relay so small a payment.",
            Self::NonStandardRecipient => "Use a P2WPKH, P2WSH, P2TR, P2PKH or P2SH address.",
            Self::RecipientIsVault => {
                "Withdraw to an address of your own. To pay another account, use a transfer."
            }
            Self::InvalidRequest => "Correct the request and sign it again.",
            Self::InvalidBlock => "Do not send this block again.",
            Self::BlockTooEarly => "Send the blocks before it, then this one again once its slot has begun.",
            Self::Other => "If it happens again, tell the node's operator.",
        }
    }
}
