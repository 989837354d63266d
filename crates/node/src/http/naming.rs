//! Holds back an answer until no other node would deny a payment in it.
//!
//! The answer is not made again, so later payments do not prolong the wait. A stranger could otherwise withhold any account's list with dust.

use std::time::Instant;

use api::{Deposit, ErrorCode, MAX_DEPOSIT_WAIT};
use axum::Extension;
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use bitcoin::OutPoint;

use super::App;
use super::error::{HttpError, Result};
use crate::timeouts;

/// The outputs in an answer that may have to wait.
#[derive(Clone)]
pub(super) struct Unnamed(Vec<OutPoint>);

impl Unnamed {
    /// Only a payment that this node has seen at its deposit address can be unknown to others.
    pub(super) fn among<'a>(deposits: impl IntoIterator<Item = &'a Deposit>) -> Self {
        let at_address = deposits.into_iter().filter(|it| it.epoch.is_some() && it.amount.is_none());
        Self(at_address.map(|it| OutPoint::new(it.txid, it.vout)).collect())
    }

    /// What a route adds to its answer, for [`hold`].
    pub(super) fn mark(deposits: &[Deposit]) -> Extension<Self> {
        Extension(Self::among(deposits))
    }

    /// Whether all may be reported by now. Its roll call brings the devices' newest inventories, and shows that they have read any forward.
    pub(super) async fn are_named(&mut self, app: &App) -> Result<bool> {
        if !self.0.is_empty() {
            let mut outputs = self.0.clone();
            let rest = app.read(move |view| {
                while outputs.pop_if(|it| view.may_report_payment(*it)).is_some() {}
                outputs
            });
            self.0 = rest.await?;
        }
        Ok(self.0.is_empty())
    }
}

/// It stands outside the routes, so that a waiting answer is charged to its connection, and takes none of the permits for long answers.
pub(super) async fn hold(State(app): State<App>, request: Request, next: Next) -> Result<Response> {
    let give_up_at = Instant::now() + MAX_DEPOSIT_WAIT;
    let mut answer = next.run(request).await;
    let Some(mut payments) = answer.extensions_mut().remove::<Unnamed>() else { return Ok(answer) };
    while !payments.are_named(&app).await? {
        if Instant::now() >= give_up_at {
            let message = "this node knows a payment that the devices have yet to name, so other nodes could still deny it";
            return Err(HttpError::new(ErrorCode::NotReady, message));
        }
        tokio::time::sleep(timeouts::NAMING_POLL_INTERVAL).await;
    }
    Ok(answer)
}
