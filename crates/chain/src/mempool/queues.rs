//! Each account's waiting requests, and how they share its balance.
//!
//! Those with nonces come first, in their order, and then the named ones as they arrived. A request that is held
//! reserves nothing against a named one that is ready, so it blocks none. Held requests do count against each other, so
//! one balance backs at most twice what it can pay of named requests.
//!
//! A spender's requests share its limit in the same way, so a thief reserves no more of the balance than it may take. Only those of the same
//! signer are *ahead* of a named request, so no flood by one key makes another's look far from a block.

use std::collections::BTreeMap;

use primitives::{Key, Sats};

use super::entry::{Entries, Entry, named, numbered};
use super::totals::{Total, Totals};
use crate::rules::Admission;
use crate::state::Account;
use crate::types::Request;

/// The sum of the waiting requests that count against a new named one. `group` gives those that are held, or the others.
fn counted(request: &Request, tip: Admission<'_>, group: impl Fn(bool) -> Total) -> Total {
    if offers_too_little(request, tip) { group(false) + group(true) } else { group(false) }
}

/// What a request is judged against, once its spender's waiting requests have taken their part of the limit.
pub(super) fn behind_its_spenders<'a>(
    entries: &Entries,
    totals: &Totals,
    request: &Request,
    tip: Admission<'a>,
) -> Admission<'a> {
    if request.spender.is_none() || request.nonce().is_some() {
        return tip;
    }
    tip.behind(counted(request, tip, |is_held| totals.signed_besides(entries, request, is_held)).cost())
}

/// How many requests are ahead of a new named one, and what all of the account's leave for it to spend.
pub(super) fn ahead_of_named(
    entries: &Entries,
    totals: &Totals,
    request: &Request,
    tip: Admission<'_>,
) -> (u64, Sats) {
    let account = tip.state.account(&request.account);
    let named = counted(request, tip, |is_held| totals.named_besides(entries, request, is_held));
    let signed = counted(request, tip, |is_held| totals.signed_besides(entries, request, is_held));
    let with_nonces =
        ready(entries, request.account, account).filter(|it| it.request().reference != request.reference);
    let after_named = (signed.count, account.balance.saturating_sub(named.cost()));
    let each = u64::from(request.spender.is_none());
    with_nonces.fold(after_named, |(count, left), entry| (count + each, left.saturating_sub(entry.cost)))
}

/// The requests with nonces that the next blocks can record.
pub(super) fn ready(entries: &Entries, key: Key, mut account: Account) -> impl Iterator<Item = &Entry> {
    numbered(entries, key).map_while(move |entry| {
        let is_next = entry.request().nonce() == Some(account.nonce) && !entry.is_held;
        let balance = account.balance.checked_sub(entry.cost).filter(|_| is_next)?;
        account = Account { balance, nonce: account.nonce.saturating_add(1) };
        Some(entry)
    })
}

pub(super) fn offers_too_little(request: &Request, tip: Admission<'_>) -> bool {
    request.action.max_fee().is_some_and(|most| tip.fee(request) > most)
}

/// Works out which requests are held at a new tip, whose price and balances may differ from the last one's.
pub(super) fn mark_held(entries: &mut Entries, tip: Admission<'_>) {
    let is_wrong = |entry: &&Entry| entry.is_held != offers_too_little(entry.request(), tip);
    for (place, is_held) in
        Vec::from_iter(entries.values().filter(is_wrong).map(|it| (it.place, !it.is_held)))
    {
        _ = entries.entry(place).and_modify(|entry| (entry.is_held, entry.ahead) = (is_held, Sats::ZERO));
    }
    let with_named = entries.values().filter(|entry| entry.request().nonce().is_none());
    let mut with_named = Vec::from_iter(with_named.map(|entry| entry.place.0));
    with_named.dedup();
    for key in with_named {
        let account = tip.state.account(&key);
        let mut left = account.balance.saturating_sub(ready(entries, key, account).map(|it| it.cost).sum());
        let mut named = Vec::from_iter(named(entries, key).filter(|entry| !entry.is_held).cloned());
        named.sort_by_key(|entry| entry.arrival);
        let mut by_signer = BTreeMap::<Key, Sats>::new();
        for entry in named {
            let ahead = by_signer.entry(entry.request().signer()).or_default();
            match tip.behind(*ahead).admit(entry.request(), left) {
                Ok(after) => (*ahead, left) = (*ahead + left.saturating_sub(after), after),
                Err(_) => _ = entries.insert(entry.place, Entry { is_held: true, ahead: *ahead, ..entry }),
            }
        }
    }
}
