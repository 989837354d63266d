//! The one format of every error.

use primitives::{Millis, RequestId};
use serde::{Deserialize, Serialize};
use strum::{EnumIter, EnumMessage};
use utoipa::ToSchema;

/// The body of every answer that is not a success.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}. {what_to_do}")]
pub struct Error {
    /// A fixed code for programs to match on.
    pub code: ErrorCode,
    /// What went wrong, for people.
    pub message: String,
    /// What to do about it, for people.
    pub what_to_do: String,
    /// Whether to repeat the very same call, later or at another node. If not, that does not mean that the
    /// request is dead: only `final` says so.
    pub retryable: bool,
    /// Whether a sealed block has given this request's nonce to another or, if it has none, its reference. While this is
    /// false, never sign the same payment with neither that nonce nor that reference.
    #[serde(rename = "final")]
    pub is_final: bool,
    /// Whether the code is `nonce_used` or `reference_used` because the account cancelled the request.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub cancelled: bool,
    /// With `not_ready`, the id of a request that the node has kept and relays, although it cannot tell whether a saved one has ended it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<RequestId>,
    /// With `over_limit`, the time from which the request fits if its spender signs nothing else. It is absent if the request exceeds the whole limit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fits_at_ms: Option<Millis>,
}

/// Why a call failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, EnumIter, EnumMessage)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The path, query or body cannot be read.
    Malformed,
    /// The API has no such path. If the path only takes another method, the status is 405.
    NoSuchRoute,
    /// The path is for the node's operator, and the call lacks the node's cookie.
    Unauthorized,
    /// This node knows of no such thing. A request that it does not know may be waiting at another.
    NotFound,
    /// The call needs the optional index, which this node does not keep.
    NoIndex,
    /// The answer may lie in old blocks, which this node does not keep. It denies nothing.
    Pruned,
    /// The body is too large, or names too many things.
    TooLarge,
    /// This client calls too often.
    RateLimited,
    /// The node is catching up, cut off or halted, and will not give stale answers.
    NotReady,
    /// The node has no room for more work just now.
    Busy,
    /// The request was not signed by its account, or was signed for another network.
    BadSignature,
    /// The account holds less than the amount and the fee just now. The request can be recorded once it holds enough.
    InsufficientBalance,
    /// The request's spender has too little left of its daily limit just now.
    OverLimit,
    /// The account has not appointed that key as a spender.
    NotASpender,
    /// The account has revoked that spender. The same request can still be recorded under another key's signature.
    SpenderRevoked,
    /// Another request with that nonce is waiting, or is in a block that is not sealed. Either may win.
    NonceContested,
    /// Another request with that nonce is in a sealed block, so this one can never be recorded.
    NonceUsed,
    /// Another request with that reference is waiting, or is in a block that is not sealed. Either may win.
    ReferenceContested,
    /// Another request with that reference is in a sealed block, so this one can never be paid.
    ReferenceUsed,
    /// The chain has reached the request's `last_height`, but a reorg can still record it.
    Expiring,
    /// A sealed block has reached the request's `last_height`. Only a signature with a later one can still be recorded.
    Expired,
    /// The nonce is too far beyond the account's next.
    NonceTooFar,
    /// Basalt would not relay so small an output.
    Dust,
    /// Basalt would not relay a payment to that script.
    NonStandardRecipient,
    /// The recipient is a present or past address of the vault, so the money would be lost.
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
        Self {
            code,
            message,
            what_to_do,
            retryable: code.is_retryable(),
            is_final: matches!(code, ErrorCode::NonceUsed | ErrorCode::ReferenceUsed),
            cancelled: false,
            id: None,
            fits_at_ms: None,
        }
    }

    /// The error for a request that a node has kept with no word from the devices.
    pub fn unconfirmed(id: RequestId) -> Self {
        let message = "this node relays the request, but has no word from the federation, and so cannot tell whether a saved one has ended it";
        let what_to_do = "It may be recorded and paid, so keep its nonce or reference. Send the same request again later, or to another node.".into();
        Self { what_to_do, id: Some(id), ..Self::new(ErrorCode::NotReady, message) }
    }

    /// The error for a request whose nonce a saved cancellation has used.
    pub fn cancelled() -> Self {
        let message = "this request was cancelled, so it will never be recorded or paid";
        Self { cancelled: true, ..Self::new(ErrorCode::NonceUsed, message) }
    }

    /// The error for a named request whose reference a saved cancellation has used.
    pub fn reference_cancelled() -> Self {
        let what_to_do = "This is final. If you still want the payment, sign it with a new reference.".into();
        Self { code: ErrorCode::ReferenceUsed, what_to_do, ..Self::cancelled() }
    }

    /// The answer to a search for a reference that was not cancelled, from a node that lacks its block. It ends no request, so it is not final.
    pub fn carried_out_long_ago() -> Self {
        let message = "a saved request has this reference and is no cancellation, but this node does not have its block";
        let what_to_do =
            "Do not pay it again or refund it. A node that has the old blocks can show it.".into();
        Self { is_final: false, what_to_do, ..Self::new(ErrorCode::ReferenceUsed, message) }
    }

    /// The error for a request whose nonce a sealed block has used, and whose reference is another request's.
    pub fn duplicate() -> Self {
        let message = "another request has used this one's reference, and its nonce is used too, so it will never be paid";
        Self { code: ErrorCode::NonceUsed, ..Self::new(ErrorCode::ReferenceUsed, message) }
    }

    /// A client's error for a list whose cursor does not advance.
    pub fn repeated_page() -> Self {
        let what_to_do = "A cache in front of it may be at fault. Ask another node.".into();
        Self {
            what_to_do,
            ..Self::new(ErrorCode::Other, "the node gives the same page of a list again and again")
        }
    }

    /// Whether the trouble is the node's, so that the call can be repeated at once. The other retryable errors wait
    /// for something to happen on the chain, which may be never.
    pub fn is_transient(&self) -> bool {
        self.retryable && !matches!(self.code.http_status(), 409 | 422)
    }
}

impl ErrorCode {
    /// The HTTP status that is sent with it.
    pub const fn http_status(self) -> u16 {
        match self {
            Self::Malformed => 400,
            Self::Unauthorized => 401,
            Self::NoSuchRoute | Self::NotFound | Self::NoIndex => 404,
            Self::NonceContested
            | Self::NonceUsed
            | Self::ReferenceContested
            | Self::ReferenceUsed
            | Self::Expiring
            | Self::Expired => 409,
            Self::Pruned => 410,
            Self::TooLarge => 413,
            Self::RateLimited => 429,
            Self::NotReady | Self::Busy => 503,
            Self::Other => 500,
            Self::BadSignature
            | Self::InsufficientBalance
            | Self::OverLimit
            | Self::NotASpender
            | Self::SpenderRevoked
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
            Self::RateLimited
                | Self::NotReady
                | Self::Busy
                | Self::InsufficientBalance
                | Self::OverLimit
                | Self::NotASpender
                | Self::NonceContested
                | Self::ReferenceContested
                | Self::Expiring
                | Self::NonceTooFar
                | Self::BlockTooEarly
        )
    }

    const fn advice(self) -> &'static str {
        match self {
            Self::Malformed | Self::NoSuchRoute => "Compare the call with /v1/openapi.json.",
            Self::Unauthorized => {
                "Send `Authorization: Bearer` and the contents of the file `cookie` in the node's data directory, which changes at every start."
            }
            Self::NotFound => {
                "Check the id. A request that this node does not know may still be recorded, so never sign it again under a new nonce or reference. Send the same signed request again: that is always safe."
            }
            Self::NoIndex => "Ask a node that has `index = true` under `[api]` in its settings.",
            Self::Pruned => {
                "Ask a node that keeps all blocks. This does not say that the thing never happened, so neither pay again nor refund."
            }
            Self::TooLarge => "Split it into smaller calls.",
            Self::RateLimited => "Wait a second and call again, or run a node of your own.",
            Self::NotReady => "Call again in a few seconds, or ask another node.",
            Self::Busy => "Send the same call again in a few seconds, here or to another node.",
            Self::BadSignature => {
                "Sign under the same nonce or reference with the account's key, over the genesis hash that /v1/status shows."
            }
            Self::InsufficientBalance => {
                "This is not final: the request can be recorded as soon as the account can pay. Send it again after a deposit, or sign a smaller one under the same nonce or reference."
            }
            Self::OverLimit => {
                "This is not final. Send it again once it fits, raise the limit, or sign it under the same reference with another key."
            }
            Self::NotASpender => {
                "This is not final. Send it again once the appointment is recorded, or sign it under the same reference with the account's key."
            }
            Self::SpenderRevoked => {
                "Sign a payment under the same reference with another key. A revoked key is never appointed again."
            }
            Self::NonceContested => {
                "This is not final, so do not sign it under a new nonce. Send the same request again until it is saved, or the answer is nonce_used."
            }
            Self::NonceUsed => {
                "This is final. If you still want the payment, sign it under the account's next nonce."
            }
            Self::ReferenceContested => {
                "This is not final, so do not give the payment a new reference. Send the same request again until it is saved, or the answer is final."
            }
            Self::ReferenceUsed => {
                "Look the reference up at /v1/accounts/{key}/request. Sign with a new one only if this is meant to be another payment."
            }
            Self::Expiring => {
                "Sign it again with a later last_height. To give it up instead, send it again until it is saved, or the answer is expired."
            }
            Self::Expired => {
                "If you still want the payment, sign it again with the same reference and a later last_height."
            }
            Self::NonceTooFar => "Send the account's earlier requests first, then this one again.",
            Self::Dust => {
                "Basalt does not relay so small a payment. Sign a larger one under the same nonce or reference."
            }
            Self::NonStandardRecipient => {
                "Sign under the same nonce or reference, with a P2WPKH, P2WSH, P2TR, P2PKH or P2SH address."
            }
            Self::RecipientIsVault => {
                "Sign under the same nonce or reference, with an address of your own. To pay another account, use a transfer."
            }
            Self::InvalidRequest => "Correct the request, and sign it under the same nonce or reference.",
            Self::InvalidBlock => "Do not send this block again.",
            Self::BlockTooEarly => "Send the blocks before it, then this one again once its slot has begun.",
            Self::Other => "If it happens again, tell the node's operator.",
        }
    }
}
