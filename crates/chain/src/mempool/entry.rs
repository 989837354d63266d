//! The waiting requests by their places, and the rooms that they take, each with its own capacity.

use std::ops::RangeInclusive;
use std::sync::Arc;

use primitives::{Height, Key, RequestId, Sats};

use crate::types::{Action, CheckedRequest, Claim, Place, Request};

/// How many withdrawals the mempool takes from users: eight hours of the heaviest load.
pub const MAX_PENDING_WITHDRAWALS: usize = 20_000;

/// How many other requests it takes: five full blocks.
pub const MAX_PENDING_OTHERS: usize = 5_000;

/// How many revocations it takes. Each block has room for 500.
const MAX_PENDING_REVOCATIONS: usize = 5_000;

/// How many requests it takes back from blocks that have lost a reorg: 80 full blocks.
pub(crate) const MAX_UNDONE: usize = 4 * MAX_PENDING_WITHDRAWALS;

/// A block takes withdrawals first. An appointment counts as one, since withdrawals wait for it and it costs more than they do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Class {
    Withdrawals,
    Others,
}

/// A request can be evicted only for another of its room.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Room {
    /// No flood of cheaper requests can keep these out.
    Withdrawals,
    Others,
    /// Nothing that a thief can sign competes with these.
    Revocations,
    /// Their senders were told that they are recorded, and may have stopped sending them.
    Undone,
}

#[derive(Clone)]
pub(super) struct Entry {
    pub(super) checked: Arc<CheckedRequest>,
    pub(super) place: Place,
    pub(super) room: Room,
    /// What it was expected to take from its account when it arrived.
    pub(super) cost: Sats,
    /// Whether the fee is above its maximum or, if it is named, the earlier requests leave too little of the balance or of its spender's limit.
    /// **It is out of date until its account is [marked](super::holds).**
    pub(super) is_held: bool,
    /// If it is held, what its signer's earlier requests then took.
    pub(super) ahead: Sats,
    pub(super) arrival: u64,
    pub(super) arrived_at: Height,
    /// If it is a cancellation, the request that has made way for it.
    pub(super) displaced: Option<Arc<CheckedRequest>>,
    /// Another key's request that had this place before this one's signer took it.
    pub(super) ousted: Option<Arc<CheckedRequest>>,
}

impl Class {
    pub(super) fn of(request: &Request) -> Self {
        match request.action {
            Action::Withdraw { .. } | Action::Appoint { .. } => Self::Withdrawals,
            _ => Self::Others,
        }
    }
}

impl Room {
    pub(super) const COUNT: usize = 4;

    pub(super) fn of_new(request: &Request) -> Self {
        match Class::of(request) {
            _ if request.is_revocation() => Self::Revocations,
            Class::Withdrawals => Self::Withdrawals,
            Class::Others => Self::Others,
        }
    }

    pub(super) fn capacity(self) -> usize {
        match self {
            Self::Withdrawals => MAX_PENDING_WITHDRAWALS,
            Self::Others => MAX_PENDING_OTHERS,
            Self::Revocations => MAX_PENDING_REVOCATIONS,
            Self::Undone => MAX_UNDONE,
        }
    }
}

impl Entry {
    pub(super) fn request(&self) -> &Request {
        #[cfg(feature = "testing")]
        crate::testing::note_look();
        self.checked.request()
    }

    pub(super) fn tag(&self) -> (u64, RequestId) {
        (self.request().tag(), self.checked.id())
    }
}

pub(super) type Entries = imbl::OrdMap<Place, Entry>;

/// An account's requests: those with nonces, and then the named ones.
pub(super) fn of_account(entries: &Entries, account: Key) -> impl Iterator<Item = &Entry> {
    entries.range((account, Claim::Nonce(0))..=*named_places(account).end()).map(|(_, entry)| entry)
}

/// The accounts of entries that are in the order of their places.
pub(super) fn accounts_of<'a>(entries: impl Iterator<Item = &'a Entry>) -> Vec<Key> {
    let mut accounts = Vec::from_iter(entries.map(|entry| entry.place.0));
    accounts.dedup();
    accounts
}

/// An account's requests with nonces, by nonce.
pub(super) fn numbered(entries: &Entries, account: Key) -> impl Iterator<Item = &Entry> {
    entries.range((account, Claim::Nonce(0))..=(account, Claim::Nonce(u64::MAX))).map(|(_, entry)| entry)
}

/// Its named requests, in no useful order.
pub(super) fn named(entries: &Entries, account: Key) -> impl Iterator<Item = &Entry> {
    entries.range(named_places(account)).map(|(_, entry)| entry)
}

fn named_places(account: Key) -> RangeInclusive<Place> {
    (account, Claim::Reference([0; 32]))..=(account, Claim::Reference([u8::MAX; 32]))
}
