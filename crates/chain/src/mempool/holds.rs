//! When the mempool works out which requests are held.
//!
//! Any block can change the price, and so the verdict on every request. No block pays for that. An account's marks are brought up to the
//! tip when it next submits a request, and until then whoever reads them works them out afresh.

use std::borrow::Cow;
use std::sync::{Mutex, PoisonError};

use primitives::{Key, Sats};

use super::entry::{self, Entries, Entry};
use super::{Mempool, queues};
use crate::rules::Admission;

/// What [`Mempool::marked`] gave for the account that was asked about last. Only a snapshot has one, since its entries never change.
#[derive(Default)]
pub(super) struct LastMarked(Mutex<Option<(Key, Entries)>>);

impl Mempool {
    /// Brings the account's marks, and with them its totals, up to the tip.
    pub(super) fn mark(&mut self, account: Key, tip: Admission<'_>) {
        if self.marked.contains(&account) || entry::of_account(&self.entries, account).next().is_none() {
            return;
        }
        for entry in queues::with_new_marks(&self.entries, account, tip) {
            self.totals.insert(&entry);
            if let Some(old) = self.entries.insert(entry.place, entry) {
                self.totals.remove(&old);
            }
        }
        self.marked.insert(account);
    }

    /// The entries, in which those of `accounts` are marked for the tip.
    pub(super) fn with_marks_of(
        &self,
        accounts: impl IntoIterator<Item = Key>,
        tip: Admission<'_>,
    ) -> Cow<'_, Entries> {
        let mut entries = Cow::Borrowed(&self.entries);
        for account in accounts.into_iter().filter(|account| !self.marked.contains(account)) {
            for entry in queues::with_new_marks(&self.entries, account, tip) {
                entries.to_mut().insert(entry.place, entry);
            }
        }
        entries
    }

    /// The same for one account. A page of its requests costs one pass over them.
    pub(super) fn marked(&self, account: Key, tip: Admission<'_>) -> Cow<'_, Entries> {
        let Some(LastMarked(last)) = &self.last_marked else { return self.with_marks_of([account], tip) };
        let last = || last.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, entries)) = last().as_ref().filter(|(key, _)| *key == account) {
            return Cow::Owned(entries.clone());
        }
        let entries = self.with_marks_of([account], tip);
        *last() = Some((account, entries.clone().into_owned()));
        entries
    }

    /// What the earlier requests of a held one's spender take of its limit.
    pub(super) fn ahead_of(&self, entry: &Entry, tip: Admission<'_>) -> Sats {
        let of_spender = entry.request().spender.map(|_| self.marked(entry.place.0, tip));
        of_spender.and_then(|entries| Some(entries.get(&entry.place)?.ahead)).unwrap_or_default()
    }
}
