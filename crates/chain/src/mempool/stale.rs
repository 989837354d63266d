//! Which waiting requests a new tip may have ruled out. Each is filed under what can end it, so that a block looks at no others.

use std::collections::BTreeSet;

use primitives::{Height, Key, Sats};

use super::entry::Entry;
use crate::rules::{Admission, amendment, device_change, spenders, turnout};
use crate::types::{Action, Claim, Place, Request, RequestError};

/// What can rule a request out, apart from a block that records its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    /// The tip reaches its last height.
    Height(Height),
    /// Its account revokes this spender.
    Revocation(Key, Key),
    /// Addresses become dearer.
    Purchase,
    /// Any block. It is a vote or an approval, and each signer can have only one waiting.
    Block,
}

const LEAST_PLACE: Place = (Key([0; 32]), Claim::Nonce(0));

#[derive(Default)]
pub(super) struct Perishable {
    by_cause: BTreeSet<(Cause, Place)>,
    /// What has happened since the last [`take_suspects`](Self::take_suspects).
    due: BTreeSet<Cause>,
}

impl Perishable {
    pub(super) fn insert(&mut self, entry: &Entry) {
        self.by_cause.extend(causes_of(entry.request()).map(|cause| (cause, entry.place)));
    }

    pub(super) fn remove(&mut self, entry: &Entry) {
        causes_of(entry.request()).for_each(|cause| _ = self.by_cause.remove(&(cause, entry.place)));
    }

    /// Notes a request of a block that has joined the best chain.
    pub(super) fn recorded(&mut self, request: &Request) {
        match request.action {
            Action::Revoke { spender } => _ = self.due.insert(Cause::Revocation(request.account, spender)),
            Action::Watch { .. } => self.doubt_watches(),
            _ => {}
        }
    }

    /// Notes a request that has joined the mempool without being judged.
    pub(super) fn doubt(&mut self, request: &Request) {
        self.due.extend(causes_of(request).filter(|cause| !matches!(cause, Cause::Height(_))));
    }

    pub(super) fn doubt_watches(&mut self) {
        self.due.insert(Cause::Purchase);
    }

    /// The places of all the requests that may have become [stale](is_stale) on the way to the height `tip`.
    pub(super) fn take_suspects(&mut self, tip: Height) -> BTreeSet<Place> {
        let due = std::mem::take(&mut self.due).into_iter().chain([Cause::Block]);
        let ended = self.by_cause.iter().take_while(|(cause, _)| *cause <= Cause::Height(tip));
        let under = |cause| self.by_cause.range((cause, LEAST_PLACE)..).take_while(move |it| it.0 == cause);
        ended.chain(due.flat_map(under)).map(|&(_, place)| place).collect()
    }

    /// Whether both have the same requests under the same causes.
    #[cfg(feature = "testing")]
    pub(super) fn files_the_same_as(&self, other: &Self) -> bool {
        self.by_cause == other.by_cause
    }
}

/// **It must name all that can change what [`is_stale`] says.**
fn causes_of(request: &Request) -> impl Iterator<Item = Cause> + use<> {
    let causes = match request.action {
        Action::Vote { .. } | Action::Approve { .. } | Action::Amend { .. } => [Some(Cause::Block), None],
        Action::Watch { .. } => [Some(Cause::Purchase), None],
        _ => [
            request.last_height().map(Cause::Height),
            request.depends_on().map(|spender| Cause::Revocation(request.account, spender)),
        ],
    };
    causes.into_iter().flatten()
}

/// Whether no block that extends the tip can record the request.
pub(super) fn is_stale(request: &Request, admission: Admission<'_>) -> bool {
    let (tip, account) = (admission.state, request.account);
    match request.action {
        Action::Vote { keep, closing } => turnout::check_vote(tip, account, keep, closing).is_err(),
        Action::Approve { proposal, elected } => {
            device_change::check_approval(tip, account, proposal.change, elected).is_err()
        }
        Action::Amend { amendment, elected } => {
            amendment::check_approval(tip, account, amendment, elected, admission.height).is_err()
        }
        // The price never falls again on this chain.
        Action::Watch { .. } => {
            matches!(admission.admit(request, Sats::MAX), Err(RequestError::WatchUnderpaid { .. }))
        }
        _ => request.ends_by(admission.height.minus(1)) || spenders::is_revoked(tip, request),
    }
}
