//! Whether a separate signer's node could change the chain that their server shows.
//!
//! The two read the same settings, and so have the same login. With `invalidateblock`, a hacked node could show its signer a deep reorg,
//! or a lighter branch of its own making.

use std::sync::{Mutex, PoisonError};
use std::time::Instant;

use serde::de::IgnoredAny;
use serde_json::json;

use super::error::{Error, MISCELLANEOUS};
use super::rpc::{FORBIDDEN_METHOD, Rpc};
use crate::timeouts;

/// When the login was last found to be limited.
#[derive(Default)]
pub(super) struct Login(Mutex<Option<Instant>>);

impl Login {
    /// Fails if the server runs the call.
    pub(super) async fn check_limited(&self, rpc: &Rpc) -> Result<(), Error> {
        let passed_at = || self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if passed_at().is_some_and(|at| at.elapsed() < timeouts::BASALT_LOGIN_INTERVAL) {
            return Ok(());
        }
        let answer = rpc.calls([(FORBIDDEN_METHOD, json!([]))]).await;
        match answer.and_then(|[it]| it.parse::<IgnoredAny>()) {
            Ok(_) => return Err(Error::UnlimitedLogin),
            Err(Error::Refused { code: MISCELLANEOUS, message }) if message.starts_with(FORBIDDEN_METHOD) => {
                return Err(Error::UnlimitedLogin);
            }
            // The next check of the server asks again.
            Err(Error::Unreachable(_) | Error::Busy | Error::WarmingUp(_)) => return Ok(()),
            // A proxy that filters the calls has its own way of saying so.
            Err(_) => {}
        }
        *passed_at() = Some(Instant::now());
        Ok(())
    }
}
