//! The account and its outbox at one moment.

use std::collections::{BTreeMap, BTreeSet};

use api::{Account, RequestStatus};
use chain::{DEFAULT_LIFETIME_BLOCKS, Reference, ReferenceKey, Request};
use primitives::{Height, Key, RequestId};

use crate::Wallet;
use crate::outbox::Lock;
use crate::outbox_entry::{self, Entries, Entry, Shown};

/// For how long after its last height a dead request can be named by its id: a month.
const KEPT_BLOCKS: u64 = 30 * DEFAULT_LIFETIME_BLOCKS;

/// What the node says afterwards covers all that these call saved.
pub(crate) struct Records {
    pub(crate) account: Account,
    pub(crate) sealed: Height,
    entries: Entries,
    by_reference: BTreeMap<ReferenceKey, Vec<RequestId>>,
    lock: Option<Lock>,
}

impl Records {
    pub(crate) fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values()
    }

    pub(crate) fn entry(&self, id: RequestId) -> Option<&Entry> {
        self.entries.get(&id)
    }

    /// The requests that are not known to have ended.
    pub(crate) fn open(&self) -> impl Iterator<Item = &Request> {
        self.entries().filter(|it| !it.has_ended).map(|it| &it.request)
    }

    /// The outbox's signature of a request, unless that is known to have ended.
    pub(crate) fn valid(&self, id: RequestId) -> Option<&Request> {
        self.entry(id).filter(|it| !it.has_ended && !it.request.ends_by(self.sealed)).map(|it| &it.request)
    }

    pub(crate) fn with_reference(&self, reference: &Reference) -> impl Iterator<Item = &Entry> {
        let ids = self.by_reference.get(&reference.key(self.account.key));
        ids.into_iter().flatten().filter_map(|&id| self.entry(id))
    }

    /// Whether the outbox has a request with this reference, be it a payment or a cancellation.
    pub(crate) fn holds(&self, reference: &Reference) -> bool {
        self.with_reference(reference).next().is_some()
    }

    /// Whether what is signed can be stored. A machine without the key has no outbox, and nor has a key in a read-only folder.
    pub(crate) fn can_keep(&self) -> bool {
        self.lock.is_some()
    }
}

/// Notes what has ended, and drops what is of no further use. The node finds a saved request by its id and by its reference.
pub(crate) fn prune(
    entries: &mut Entries,
    saved: &BTreeSet<RequestId>,
    dead: &BTreeSet<RequestId>,
    sealed: Height,
) {
    entries.retain(|id, entry| {
        entry.has_ended |= saved.contains(id) || dead.contains(id);
        match entry.shown {
            Some(Shown::Nothing | Shown::Submitted) => true,
            None if saved.contains(id) => false,
            _ => !entry.has_ended || !is_long_past(&entry.request, sealed),
        }
    });
}

/// Whether its signature ended so long ago that no outbox keeps it.
pub(crate) fn is_long_past(request: &Request, sealed: Height) -> bool {
    request.last_height().is_some_and(|it| it.plus(KEPT_BLOCKS) <= sealed)
}

impl Wallet {
    pub(crate) async fn records(&self) -> anyhow::Result<Records> {
        self.records_under(None).await
    }

    /// Every command that signs or sends a request checks it against these. They hold the wallet's lock until they are dropped.
    pub(crate) async fn records_for_signing(&self) -> anyhow::Result<Records> {
        if self.watched.is_none() {
            self.check_that_the_account_is_clear(self.seen_as_spender(self.owner()?).await?)?;
        }
        let can_sign = self.has_key_of(self.owner()?)? || self.as_spender().await?.is_some();
        let lock = if can_sign { self.outbox().await?.lock()? } else { None };
        self.records_under(lock).await
    }

    /// Lets other commands go on while a person is asked, and then reads the records anew. Returns whether one of them has signed anything.
    pub(crate) async fn unlocked(
        &self,
        records: &mut Records,
        ask: impl FnOnce() -> anyhow::Result<()>,
    ) -> anyhow::Result<bool> {
        records.lock = None;
        ask()?;
        let before = std::mem::replace(records, self.records_for_signing().await?);
        // A request that is saved leaves the outbox, but has changed the balance.
        Ok(records.account.available < before.account.available
            || records.open().any(|it| before.entry(it.id()).is_none_or(|old| old.request != *it)))
    }

    async fn records_under(&self, lock: Option<Lock>) -> anyhow::Result<Records> {
        let (account, sealed) = (self.own_account().await?, self.first_status().await?.sealed.height);
        let mut entries = self.outbox().await?.read()?;
        // The outbox goes by the key file's name, so it can hold the requests of a key that was there before.
        entries.retain(|_, it| it.request.account == account.key);
        let revoked = self.revoked_among(&entries, account.key).await?;
        let end = |entries: &mut Entries| {
            let is_void = |it: &Request| {
                it.account == account.key && it.spender.is_some_and(|it| revoked.contains(&it))
            };
            entries.values_mut().filter(|it| is_void(&it.request)).for_each(|it| it.has_ended = true);
        };
        end(&mut entries);
        if let Some(lock) = lock.as_ref().filter(|_| !revoked.is_empty()) {
            self.outbox().await?.update(lock, end)?;
        }
        let mut by_reference = BTreeMap::<_, Vec<_>>::new();
        for (&id, entry) in &entries {
            if let Some(key) = entry.request.reference_key() {
                by_reference.entry(key).or_default().push(id);
            }
        }
        Ok(Records { account, sealed, entries, by_reference, lock })
    }

    /// The spenders of open requests that are revoked for good. A new key often takes the file, and so the outbox, of such a one.
    async fn revoked_among(&self, entries: &Entries, account: Key) -> anyhow::Result<BTreeSet<Key>> {
        let mut revoked = BTreeSet::new();
        for key in BTreeSet::from_iter(
            entries.values().filter(|it| !it.has_ended).filter_map(|it| it.request.spender),
        ) {
            if self.spender(account, key).await?.is_some_and(|it| it.revoked && it.saved) {
                revoked.insert(key);
            }
        }
        Ok(revoked)
    }

    /// It does nothing unless the records [can keep](Records::can_keep) it.
    pub(crate) async fn update(
        &self,
        records: &Records,
        change: impl FnOnce(&mut Entries),
    ) -> anyhow::Result<()> {
        let Some(lock) = &records.lock else { return Ok(()) };
        self.outbox().await?.update(lock, change)
    }

    /// Stores requests that are about to be sent, and lets other commands go on.
    pub(crate) async fn keep_all(
        &self,
        records: Records,
        requests: impl Iterator<Item = &Request>,
    ) -> anyhow::Result<()> {
        self.update(&records, |entries| requests.for_each(|it| _ = outbox_entry::add(entries, it))).await
    }

    /// Spares later commands from asking about those that are saved. If it fails, they ask.
    pub(crate) async fn forget_saved(&self, statuses: impl Iterator<Item = &RequestStatus>) {
        let saved = BTreeSet::from_iter(statuses.filter(|it| it.is_saved()).map(|it| it.id));
        let forget = async {
            let outbox = self.outbox().await?;
            if !saved.is_empty()
                && outbox.read()?.iter().any(|(id, it)| !it.has_ended && saved.contains(id))
                && let Some(lock) = outbox.lock()?
            {
                outbox.update(&lock, |entries| prune(entries, &saved, &BTreeSet::new(), Height::ZERO))?;
            }
            anyhow::Ok(())
        };
        _ = forget.await;
    }
}
