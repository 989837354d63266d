//! Which waiting requests a new tip may have ruled out. Each is filed under what can end it, so that a block looks at no others.

use std::collections::BTreeSet;

use primitives::{Height, Key, RequestId, Sats};

use super::entry::Entry;
use crate::rules::{Admission, amendment, device_change, spenders, turnout};
use crate::types::{Action, Request, RequestError};

/// What can rule a request out, apart from a block that records its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    /// The tip reaches its last height.
    Height(Height),
    /// Its account revokes a spender. These are a few bytes of both keys, since a false alarm costs only a look.
    Revocation(u64),
    /// Addresses become dearer.
    Purchase,
    /// Any block. It is a vote or an approval, and each signer can have only one waiting.
    Block,
}

impl Cause {
    fn revocation(account: Key, spender: Key) -> Self {
        Self::Revocation(u64::from_le_bytes(std::array::from_fn(|it| account.0[it] ^ spender.0[it])))
    }
}

#[derive(Default)]
pub(super) struct Perishable {
    by_cause: BTreeSet<(Cause, RequestId)>,
    /// What has happened since the last [`take_suspects`](Self::take_suspects).
    due: BTreeSet<Cause>,
}

impl Perishable {
    pub(super) fn insert(&mut self, entry: &Entry) {
        self.by_cause.extend(causes_of(entry.request()).map(|cause| (cause, entry.checked.id())));
    }

    pub(super) fn remove(&mut self, entry: &Entry) {
        causes_of(entry.request()).for_each(|cause| _ = self.by_cause.remove(&(cause, entry.checked.id())));
    }

    /// Notes a request of a block that has joined the best chain.
    pub(super) fn recorded(&mut self, request: &Request) {
        match request.action {
            Action::Revoke { spender } => _ = self.due.insert(Cause::revocation(request.account, spender)),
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

    /// All the requests that may have become [stale](is_stale) on the way to the height `tip`.
    pub(super) fn take_suspects(&mut self, tip: Height) -> BTreeSet<RequestId> {
        let due = std::mem::take(&mut self.due).into_iter().chain([Cause::Block]);
        let ended = self.by_cause.iter().take_while(|(cause, _)| *cause <= Cause::Height(tip));
        let under =
            |cause| self.by_cause.range((cause, RequestId([0; 32]))..).take_while(move |it| it.0 == cause);
        ended.chain(due.flat_map(under)).map(|&(_, id)| id).collect()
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
            request.depends_on().map(|spender| Cause::revocation(request.account, spender)),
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
