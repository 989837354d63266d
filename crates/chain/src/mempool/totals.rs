//! What each account's waiting requests add up to. Without this, every request of a long list would walk all those before it.

use std::collections::BTreeMap;

use derive_more::{Add, Sub};
use primitives::{Key, Sats};

use super::entry::{Entries, Entry, named};
use crate::types::{Claim, Request};

/// The sum of some requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Add, Sub)]
pub(super) struct Total {
    pub(super) count: u64,
    /// How many of them are not withdrawals.
    pub(super) others: u64,
    cost: u128,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Group {
    Numbered,
    Named {
        is_held: bool,
    },
    /// The part of those that one key has signed.
    Signed {
        signer: Key,
        is_held: bool,
    },
    Revocations,
}

#[derive(Default, PartialEq)]
pub(super) struct Totals(BTreeMap<(Key, Group), Total>);

impl Total {
    fn of<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Self {
        entries.into_iter().fold(Self::default(), |total, entry| {
            total
                + Self {
                    count: 1,
                    others: (!entry.request().is_withdrawal()).into(),
                    cost: entry.cost.0.into(),
                }
        })
    }

    pub(super) fn cost(self) -> Sats {
        self.cost.try_into().map_or(Sats::MAX, Sats)
    }
}

impl Totals {
    pub(super) fn insert(&mut self, entry: &Entry) {
        for group in groups_of(entry) {
            let total = self.0.entry(group).or_default();
            *total = *total + Total::of([entry]);
        }
    }

    pub(super) fn remove(&mut self, entry: &Entry) {
        for group in groups_of(entry) {
            let left = self.0.remove(&group).map(|total| total - Total::of([entry]));
            self.0.extend(left.filter(|it| it.count > 0).map(|it| (group, it)));
        }
    }

    /// The account's requests with nonces from `first` up to, but without, `end`. It walks only the shorter side of `end`, which
    /// is nothing for a list that comes in order.
    pub(super) fn numbered(&self, entries: &Entries, account: Key, first: u64, end: u64) -> Total {
        let (all, place) = (self.get(account, Group::Numbered), |nonce| (account, Claim::Nonce(nonce)));
        let within = || Total::of(entries.range(place(first)..place(end)).map(|(_, entry)| entry));
        if end - first <= all.count / 2 {
            return within();
        }
        let outside =
            entries.range(place(0)..place(first)).chain(entries.range(place(end)..=place(u64::MAX)));
        let total = all - Total::of(outside.map(|(_, entry)| entry));
        debug_assert_eq!(total, within());
        total
    }

    /// The account's other named requests that are held, or those that are not. One with the same reference is left out, since only one
    /// of the two can be paid.
    pub(super) fn named_besides(&self, entries: &Entries, request: &Request, is_held: bool) -> Total {
        let (account, group) = (request.account, Group::Named { is_held });
        let all = self.get(account, group);
        debug_assert_eq!(all, Total::of(named(entries, account).filter(|it| it.is_held == is_held)));
        let rival = request.reference_key().and_then(|key| entries.get(&(account, Claim::Reference(key))));
        all - Total::of(rival.filter(|it| it.is_held == is_held))
    }

    /// Those of them that have the request's own signer.
    pub(super) fn signed_besides(&self, entries: &Entries, request: &Request, is_held: bool) -> Total {
        let (signer, rival) = (request.signer(), entries.get(&request.place()));
        let all = self.get(request.account, Group::Signed { signer, is_held });
        all - Total::of(rival.filter(|it| it.is_held == is_held && it.request().signer() == signer))
    }

    /// How many of the account's revocations wait.
    pub(super) fn revocations(&self, account: Key) -> u64 {
        self.get(account, Group::Revocations).count
    }

    fn get(&self, account: Key, group: Group) -> Total {
        self.0.get(&(account, group)).copied().unwrap_or_default()
    }
}

fn groups_of(
    &Entry { place: (account, claim), is_held, ref checked, .. }: &Entry,
) -> impl Iterator<Item = (Key, Group)> {
    let signer = checked.request().signer();
    let groups = match claim {
        Claim::Nonce(_) => [Some(Group::Numbered), None],
        Claim::Reference(_) => [Some(Group::Named { is_held }), Some(Group::Signed { signer, is_held })],
    };
    let revocations = checked.request().is_revocation().then_some(Group::Revocations);
    groups.into_iter().chain([revocations]).flatten().map(move |group| (account, group))
}
