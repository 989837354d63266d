//! What goes into one call and what comes out: positional parameters, and errors with Bitcoin Core's codes.

use axum::http::StatusCode;
use bitcoin::Amount;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::Rate;
use crate::server::Error;

pub(super) type Answer = Result<Value, Failure>;

pub(super) const FULL_QUEUE: &str = "Work queue depth exceeded";
pub(super) const WARMING_UP: &str = "Loading block index…";

/// The values are those of Core's `rpc/protocol.h`.
#[derive(Clone, Copy)]
pub(super) enum Code {
    Misc = -1,
    Type = -3,
    NotFound = -5,
    InvalidParameter = -8,
    Deserialization = -22,
    Verify = -25,
    Rejected = -26,
    AlreadyInUtxoSet = -27,
    InWarmup = -28,
    InvalidRequest = -32600,
    MethodNotFound = -32601,
    Internal = -32603,
    Parse = -32700,
}

impl Code {
    pub(super) fn saying(self, message: impl ToString) -> Failure {
        Failure { code: self, message: message.to_string() }
    }
}

pub(super) struct Failure {
    code: Code,
    message: String,
}

impl Failure {
    pub(super) fn to_json(&self) -> Value {
        json!({"code": self.code as i32, "message": self.message})
    }

    pub(super) fn http_status(&self) -> StatusCode {
        match self.code {
            Code::InvalidRequest => StatusCode::BAD_REQUEST,
            Code::MethodNotFound => StatusCode::NOT_FOUND,
            _ => StatusCode::INTERNAL_SERVER_ERROR,
        }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Code::Internal.saying(error)
    }
}

#[derive(Clone, Copy)]
pub(super) struct Params<'a>(pub(super) &'a [Value]);

impl<'a> Params<'a> {
    pub(super) fn required<T: Deserialize<'a>>(self, index: usize) -> Result<T, Failure> {
        self.optional(index)?.ok_or_else(|| Code::Misc.saying(format!("Parameter {} is missing", index + 1)))
    }

    pub(super) fn optional<T: Deserialize<'a>>(self, index: usize) -> Result<Option<T>, Failure> {
        let Some(value) = self.0.get(index) else { return Ok(None) };
        Option::deserialize(value).map_err(|error| {
            let error = error.to_string();
            let code = if error.starts_with("invalid type") { Code::Type } else { Code::InvalidParameter };
            code.saying(format!("Parameter {}: {error:.200}", index + 1))
        })
    }

    /// Core takes a verbosity as a number or as a boolean. Basalt has levels 0 and 1.
    pub(super) fn verbose(self, index: usize, default: bool) -> Result<bool, Failure> {
        match self.0.get(index).unwrap_or(&Value::Null) {
            Value::Null => Ok(default),
            Value::Bool(verbose) => Ok(*verbose),
            level if level == 0 || level == 1 => Ok(level == 1),
            _ => Err(Code::InvalidParameter.saying("Verbosity must be 0 or 1")),
        }
    }
}

/// Core states rates in coins per 1,000 vB.
pub(super) fn btc_per_kvb(rate: Rate) -> f64 {
    Amount::from_sat(rate.sat_per_kvb()).to_btc()
}
