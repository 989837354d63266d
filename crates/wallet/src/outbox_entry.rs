//! What the [outbox](crate::outbox) knows of each request.

use std::collections::BTreeMap;

use chain::Request;
use primitives::RequestId;
use serde::{Deserialize, Serialize};

pub(crate) type Entries = BTreeMap<RequestId, Entry>;

/// One request, with the signature of it that lasts longest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub(crate) request: Request,
    /// What the owner has been shown of a request to which they gave no reference. A rerun of its command can find it only here.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) shown: Option<Shown>,
    /// Whether it is saved, dead, expired or invalid, so that no command need ask about it or set money aside.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) has_ended: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Shown {
    /// Its command failed or was interrupted.
    Nothing,
    Submitted,
    /// It was shown as saved, or as dead.
    Ended,
}

/// Adds a request that is about to be sent, which opens it again if it had ended.
pub(crate) fn add<'a>(entries: &'a mut Entries, request: &Request) -> &'a mut Entry {
    let new = || Entry { request: request.clone(), shown: None, has_ended: false };
    let entry = entries.entry(request.id()).or_insert_with(new);
    // The key that signed the other may have been revoked.
    if !entry.request.outlasts(request) || entry.request.signer() != request.signer() {
        entry.request = request.clone();
    }
    entry.has_ended = false;
    entry
}
