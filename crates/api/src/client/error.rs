//! Why a call fails, and what the caller may do then.

use crate::{Error, ErrorCode};

/// Why a call gave no result.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The node returned an error.
    #[error(transparent)]
    Api(#[from] Error),
    /// The node did not answer. It may or may not have acted on the call.
    #[error("no answer from {}", .0.url().map_or("the node".into(), |url| url.origin().ascii_serialization()))]
    Unreachable(#[source] reqwest::Error),
    /// The server's certificate was refused, so nothing was sent to it.
    #[error("the node cannot be trusted: {0}")]
    Untrusted(String),
    /// An event stream did not open in time, or has been idle for too long. Resume it at another node.
    #[error("the node has gone silent")]
    TimedOut,
    /// Whatever answered does not speak this API.
    #[error("the answer cannot be read: {0}")]
    InvalidResponse(String),
}

pub(super) type Result<T> = std::result::Result<T, ClientError>;

impl From<reqwest::Error> for ClientError {
    fn from(error: reqwest::Error) -> Self {
        if let Some(problem) = crate::tls::certificate_problem(&error) {
            return Self::Untrusted(problem);
        }
        Self::Unreachable(error)
    }
}

impl ClientError {
    /// Whether the very same call may succeed later, or at another node.
    pub fn is_retryable(&self) -> bool {
        !matches!(self, Self::Api(Error { retryable: false, .. }) | Self::Untrusted(_))
    }

    /// Whether the trouble is with the node or the way to it, so that the call can be repeated at once.
    pub fn is_transient(&self) -> bool {
        if let Self::Api(error) = self { error.is_transient() } else { self.is_retryable() }
    }

    /// Whether the request that was submitted can never be recorded, because a sealed block has used its nonce. After
    /// any other error, signing the same payment under a new nonce can pay it twice.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Api(Error { is_final: true, .. }))
    }

    /// The node's code, if it answered.
    pub fn code(&self) -> Option<ErrorCode> {
        if let Self::Api(error) = self { Some(error.code) } else { None }
    }
}

pub(super) fn invalid_response(why: impl ToString) -> ClientError {
    ClientError::InvalidResponse(why.to_string())
}
