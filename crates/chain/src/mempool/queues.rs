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
    let with_nonces = ready(entries, request.account, account, |it| it.is_held)
        .filter(|it| it.request().reference != request.reference);
    let after_named = (signed.count, account.balance.saturating_sub(named.cost()));
    let each = u64::from(request.spender.is_none());
    with_nonces.fold(after_named, |(count, left), entry| (count + each, left.saturating_sub(entry.cost)))
}

/// The requests with nonces that the next blocks can record.
pub(super) fn ready(
    entries: &Entries,
    key: Key,
    mut account: Account,
    is_held: impl Fn(&Entry) -> bool,
) -> impl Iterator<Item = &Entry> {
    numbered(entries, key).map_while(move |entry| {
        let is_next = entry.request().nonce() == Some(account.nonce) && !is_held(entry);
        let balance = account.balance.checked_sub(entry.cost).filter(|_| is_next)?;
        account = Account { balance, nonce: account.nonce.saturating_add(1) };
        Some(entry)
    })
}

pub(super) fn offers_too_little(request: &Request, tip: Admission<'_>) -> bool {
    request.action.max_fee().is_some_and(|most| tip.fee(request) > most)
}

/// Works out which of an account's requests are held at the tip. Returns those whose marks were wrong, with the right ones.
pub(super) fn with_new_marks(entries: &Entries, key: Key, tip: Admission<'_>) -> Vec<Entry> {
    let mut changed = Vec::new();
    let mut mark = |entry: &Entry, is_held, ahead| {
        if (entry.is_held, entry.ahead) != (is_held, ahead) {
            changed.push(Entry { is_held, ahead, ..entry.clone() });
        }
    };
    let is_too_cheap = |entry: &Entry| offers_too_little(entry.request(), tip);
    numbered(entries, key).for_each(|entry| mark(entry, is_too_cheap(entry), Sats::ZERO));
    let account = tip.state.account(&key);
    let mut left =
        account.balance.saturating_sub(ready(entries, key, account, is_too_cheap).map(|it| it.cost).sum());
    let mut named = Vec::from_iter(named(entries, key));
    named.sort_unstable_by_key(|entry| entry.arrival);
    let mut by_signer = BTreeMap::<Key, Sats>::new();
    for entry in named {
        if is_too_cheap(entry) {
            mark(entry, true, Sats::ZERO);
            continue;
        }
        let ahead = by_signer.entry(entry.request().signer()).or_default();
        match tip.behind(*ahead).admit(entry.request(), left) {
            Ok(after) => {
                mark(entry, false, Sats::ZERO);
                (*ahead, left) = (*ahead + left.saturating_sub(after), after);
            }
            Err(_) => mark(entry, true, *ahead),
        }
    }
    changed
}
