//! Turns every error into the API's one JSON format, wherever it arose.

use std::panic::{AssertUnwindSafe, catch_unwind};

use api::{Error, ErrorCode};
use axum::Json;
use axum::http::header::{CONTENT_TYPE, RETRY_AFTER};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use chain::{BlockError, RequestError};

use crate::Stopped;

/// The limit on the router's own error messages, which can quote what the client sent.
const MAX_REJECTION_BYTES: usize = 2048;

pub(crate) type Result<T> = std::result::Result<T, HttpError>;

#[derive(Debug)]
pub(crate) struct HttpError(pub(crate) Error);

impl HttpError {
    /// The error for a call that needs one of the vault's addresses before the node has it.
    pub(crate) fn no_address() -> Self {
        let message =
            "this node has not yet derived the vault's address, or seen the seal that put it in office";
        Self::new(ErrorCode::NotReady, message)
    }

    pub(crate) fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self(Error::new(code, message))
    }

    /// An error for which the code's usual advice does not fit.
    pub(crate) fn advise(code: ErrorCode, message: impl ToString, what_to_do: &str) -> Self {
        Self(Error { what_to_do: what_to_do.into(), ..Error::new(code, message) })
    }
}

/// Runs a read, so that a mistake in it fails one call and not the node. The panic is logged like any other.
///
/// **The read must change nothing,** since whatever it left half done would go on being used.
pub(crate) fn contain<T>(read: impl FnOnce() -> T) -> Result<T> {
    catch_unwind(AssertUnwindSafe(read)).map_err(|_| {
        let what_to_do =
            "Nothing has changed. Ask another node, and report this call to the node's operator.";
        HttpError::advise(
            ErrorCode::Other,
            "a fault in this node's program kept it from answering",
            what_to_do,
        )
    })
}

impl From<basalt_client::Error> for HttpError {
    fn from(error: basalt_client::Error) -> Self {
        Self::new(ErrorCode::NotReady, format!("this node could not ask Basalt: {error}"))
    }
}

impl From<Error> for HttpError {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

impl From<Stopped> for HttpError {
    fn from(stopped: Stopped) -> Self {
        Self::new(ErrorCode::NotReady, stopped)
    }
}

impl From<RequestError> for HttpError {
    fn from(refusal: RequestError) -> Self {
        let code = match refusal {
            RequestError::BadSignature => ErrorCode::BadSignature,
            RequestError::NonStandardRecipient => ErrorCode::NonStandardRecipient,
            RequestError::Dust { .. } => ErrorCode::Dust,
            RequestError::InsufficientBalance { .. } => ErrorCode::InsufficientBalance,
            RequestError::OverLimit { fits, .. } => {
                let error = Error::new(ErrorCode::OverLimit, refusal);
                return Self(Error { fits_at_ms: fits.at(), retryable: fits.at().is_some(), ..error });
            }
            RequestError::NotASpender(_) => ErrorCode::NotASpender,
            RequestError::SpenderRevoked(_) => ErrorCode::SpenderRevoked,
            RequestError::NonceContested => ErrorCode::NonceContested,
            RequestError::NonceUsed => ErrorCode::NonceUsed,
            RequestError::NonceAhead { .. } => ErrorCode::NonceTooFar,
            RequestError::ReferenceContested => ErrorCode::ReferenceContested,
            RequestError::ReferenceUsed => ErrorCode::ReferenceUsed,
            RequestError::Expiring(_) => ErrorCode::Expiring,
            RequestError::Expired(_) => ErrorCode::Expired,
            RequestError::RecipientIsVault => ErrorCode::RecipientIsVault,
            RequestError::MempoolFull | RequestError::AccountFull | RequestError::TooManySignatures => {
                ErrorCode::Busy
            }
            RequestError::NothingToTransfer
            | RequestError::RecipientIsNoKey
            | RequestError::CannotBeNamed
            | RequestError::NotForSpenders
            | RequestError::MisshapenAppointment
            | RequestError::UnfitSpender
            | RequestError::FalseDuplicate
            | RequestError::NeedsNewerRules
            | RequestError::AlreadyAdvertised
            | RequestError::DeviceKey
            | RequestError::NothingToReplace(_)
            | RequestError::FeeTooLow { .. }
            | RequestError::SuccessorPending(_)
            | RequestError::NotAVoter
            | RequestError::UnknownElection
            | RequestError::StaleVote
            | RequestError::NotTheNextChange { .. }
            | RequestError::NotTheNextAmendment { .. }
            | RequestError::AmendmentLapsed(_)
            | RequestError::WrongQuorum
            | RequestError::OldRules { .. }
            | RequestError::NoSuchSeat(_)
            | RequestError::KeyInUse
            | RequestError::NotAnApprover
            | RequestError::NeedlessStamp
            | RequestError::NothingToWatch
            | RequestError::WatchTooFarAhead { .. }
            | RequestError::WatchUnderpaid { .. }
            | RequestError::StaleApproval
            | RequestError::Overflow => ErrorCode::InvalidRequest,
        };
        Self::new(code, refusal)
    }
}

impl From<BlockError> for HttpError {
    fn from(error: BlockError) -> Self {
        let code = match error {
            BlockError::UnknownParent(_) | BlockError::FromTheFuture => ErrorCode::BlockTooEarly,
            BlockError::UnknownRules(_) => ErrorCode::NotReady,
            BlockError::BelowSeal | BlockError::Unbalanced(_) | BlockError::Invalid(_) => {
                ErrorCode::InvalidBlock
            }
        };
        Self::new(code, error)
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let status =
            StatusCode::from_u16(self.0.code.http_status()).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        let retry = self.0.retryable.then_some([(RETRY_AFTER, HeaderValue::from_static("1"))]);
        (status, retry, Json(self.0)).into_response()
    }
}

/// Rewrites the plain-text errors of the router and its extractors in the API's format.
pub(crate) async fn into_json_error(response: Response) -> Response {
    let is_ours = response.headers().get(CONTENT_TYPE).is_some_and(|kind| kind == "application/json");
    let status = response.status();
    if is_ours || !(status.is_client_error() || status.is_server_error()) {
        return response;
    }
    let rejection = axum::body::to_bytes(response.into_body(), MAX_REJECTION_BYTES).await.unwrap_or_default();
    let (code, message) = match (status, String::from_utf8_lossy(&rejection).as_ref()) {
        (StatusCode::NOT_FOUND, _) => (ErrorCode::NoSuchRoute, "there is nothing at this path".into()),
        (StatusCode::METHOD_NOT_ALLOWED, _) => {
            (ErrorCode::NoSuchRoute, "this path takes another method".into())
        }
        (StatusCode::PAYLOAD_TOO_LARGE, _) => (ErrorCode::TooLarge, "the body is too large".into()),
        (_, "") => (ErrorCode::Malformed, "the call cannot be read".into()),
        (_, rejection) => (ErrorCode::Malformed, rejection.to_owned()),
    };
    HttpError::new(code, message).into_response()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_that_panics_fails_only_its_own_call() {
        let refusal = contain(|| Vec::<u8>::new()[0]).unwrap_err();
        assert_eq!(refusal.into_response().status(), StatusCode::INTERNAL_SERVER_ERROR);
    }
}
