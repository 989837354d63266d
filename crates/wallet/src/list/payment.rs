//! One payment of a list, and where it stands.

use api::{ErrorCode, RequestStatus, State};
use chain::{Action, BURIED_DEPTH, Reference, Request};
use primitives::{Key, RequestId};

use super::sheet::Row;
use crate::checkout::{self, Checked};
use crate::follow::is_done;
use crate::output::advise;

pub(super) struct Payment {
    /// Its line in the list, or 0.
    pub(super) line: u64,
    pub(super) reference: Reference,
    pub(super) action: Action,
    /// That of the named request, unless one with a nonce has made the payment already.
    pub(super) id: RequestId,
    /// The payment that it stops, if it is the cancellation of a row.
    pub(super) stops: Option<Action>,
    pub(super) checked: Option<Checked>,
    pub(super) signed: Option<Request>,
    /// Whether neither the node nor the outbox knows its reference.
    pub(super) is_new: bool,
    /// Whether the node has all that it needs of this payment, as far as we know.
    pub(super) is_sent: bool,
    /// Whether a spender that is now revoked has used its reference for another payment.
    pub(super) is_taken: bool,
    pub(super) status: Option<RequestStatus>,
    pub(super) refusal: Option<api::Error>,
}

impl Payment {
    pub(super) fn new(account: Key, Row { line, reference, action }: Row) -> Self {
        let id = action.named_id(account, &reference);
        Self {
            line,
            reference,
            action,
            id,
            stops: None,
            checked: None,
            signed: None,
            is_new: false,
            is_sent: false,
            is_taken: false,
            status: None,
            refusal: None,
        }
    }

    pub(super) fn of(request: Request) -> Self {
        let row = Row { line: 0, reference: request.reference.clone(), action: request.action.clone() };
        let unsigned = Self::new(request.account, row);
        Self { id: request.id(), signed: Some(request), ..unsigned }
    }

    /// The cancellation of this payment. It is refused from the start if a block has recorded the payment.
    pub(super) fn cancellation(&self, account: Key) -> Self {
        let row = Row { line: self.line, reference: self.reference.clone(), action: Action::Cancel };
        let too_late = || advise("it is too late to cancel, since a block has recorded the payment", "");
        let is_made = self.action != Action::Cancel && self.is_recorded();
        // A deleted block has used its reference, and the node no longer knows what for.
        let is_unknown = self.refusal.clone().filter(|it| it.code == ErrorCode::Pruned);
        let refusal = is_made.then(too_late).or(is_unknown);
        Self { stops: Some(self.action.clone()), refusal, ..Self::new(account, row) }
    }

    pub(super) fn row(&self) -> checkout::Row<'_> {
        let Self { line, ref reference, ref action, id, .. } = *self;
        let subject = self.stops.as_ref().unwrap_or(action);
        checkout::Row {
            line,
            reference,
            action,
            subject,
            id,
            status: self.status.as_ref(),
            signed: self.signed.as_ref(),
        }
    }

    /// Takes in what the node says of it. What waits there may be an earlier run's signature, which offers less, and a reorg or a
    /// restart can bring that back. So this run's is sent for whatever comes to wait or to be held.
    pub(super) fn note(&mut self, status: Option<RequestStatus>) {
        let (was_recorded, was_held_up) = (self.is_recorded(), self.is_held_up());
        self.status = status;
        let is_as_sent =
            self.is_sent && self.status.is_some() && !was_recorded && (was_held_up || !self.is_held_up());
        self.is_sent = self.is_recorded() || is_as_sent;
    }

    /// Whether it is refused for its spender's limit. It may not fit for a day, which is for another run.
    pub(super) fn is_over_limit(&self) -> bool {
        self.refusal.as_ref().is_some_and(|it| it.code == ErrorCode::OverLimit)
    }

    /// Whether it is paid, or refused for the rest of this run.
    pub(super) fn has_ended(&self) -> bool {
        self.is_over_limit()
            || self.refusal.as_ref().is_some_and(|it| !it.retryable)
            || self.status.as_ref().is_some_and(is_done)
    }

    /// Whether it was last seen in a payout that was not buried.
    pub(super) fn is_barely_paid(&self) -> bool {
        let payment = self.status.as_ref().and_then(|it| it.withdrawal.as_ref()?.payment);
        payment.is_some_and(|it| it.confirmations < BURIED_DEPTH)
    }

    /// Whether a signature for it could still be of use.
    pub(super) fn is_open(&self) -> bool {
        self.refusal.as_ref().is_none_or(|it| it.retryable)
            && !self.status.as_ref().is_some_and(RequestStatus::is_saved)
    }

    pub(super) fn is_recorded(&self) -> bool {
        self.status.as_ref().is_some_and(|it| it.state != State::Submitted)
    }

    pub(super) fn is_held_up(&self) -> bool {
        self.status.as_ref().is_some_and(|it| it.waiting.is_some())
    }

    /// Whether the account's available balance has yet to pay for it.
    pub(super) fn needs_funds(&self) -> bool {
        self.is_open() && !self.is_over_limit() && (self.status.is_none() || self.is_held_up())
    }

    pub(super) fn standing(&self) -> &'static str {
        match (&self.refusal, &self.status) {
            (Some(refusal), _) if refusal.cancelled => "cancelled",
            (Some(_), _) if self.is_taken => "taken",
            (Some(refusal), _) if refusal.code == ErrorCode::Pruned => "unknown",
            (Some(refusal), _) if !refusal.is_transient() => "refused",
            (_, None) => "unsent",
            (_, Some(status)) => standing(status),
        }
    }
}

/// A request's state in one word. In an emergency, a payment that is not saved counts as recorded.
pub(crate) fn standing(status: &RequestStatus) -> &'static str {
    match status.state {
        State::Submitted if status.waiting.is_some() => "held",
        State::Submitted => "submitted",
        State::Pending if status.is_saved() => "pending",
        State::Paid if status.is_saved() => "paid",
        State::Saved => "saved",
        _ => "recorded",
    }
}
