//! The account and its outbox at one moment, and what the account has left to spend.

use std::collections::{BTreeMap, BTreeSet};

use api::{Account, AccountRequest, MAX_PAGE, PageQuery, RequestStatus, RequestsQuery, State, WaitingCause};
use chain::{Action, DEFAULT_LIFETIME_BLOCKS, Reference, ReferenceKey, Request};
use primitives::{Height, RequestId, Sats};

use crate::amount::Amount;
use crate::fate::Fate;
use crate::outbox::{self, Entries, Entry, Lock, Shown};
use crate::pages::Pages;
use crate::{Wallet, with_retries};

/// A node charges for a page by its limit, and most accounts have few requests waiting.
const WAITING_PAGE: usize = 200;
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
fn prune(entries: &mut Entries, saved: &BTreeSet<RequestId>, dead: &BTreeSet<RequestId>, sealed: Height) {
    entries.retain(|id, entry| {
        entry.has_ended |= saved.contains(id) || dead.contains(id);
        match entry.shown {
            Some(Shown::Nothing | Shown::Submitted) => true,
            None if saved.contains(id) => false,
            _ => {
                !entry.has_ended || entry.request.last_height().is_none_or(|it| it.plus(KEPT_BLOCKS) > sealed)
            }
        }
    });
}

impl Wallet {
    pub(crate) async fn records(&self) -> anyhow::Result<Records> {
        self.records_under(None).await
    }

    /// Every command that signs or sends a request checks it against these. They hold the wallet's lock until they are dropped.
    pub(crate) async fn records_for_signing(&self) -> anyhow::Result<Records> {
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
        let mut by_reference = BTreeMap::<_, Vec<_>>::new();
        for (&id, entry) in &entries {
            if let Some(key) = entry.request.reference_key() {
                by_reference.entry(key).or_default().push(id);
            }
        }
        Ok(Records { account, sealed, entries, by_reference, lock })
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
        self.update(&records, |entries| requests.for_each(|it| _ = outbox::add(entries, it))).await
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

    /// The requests that a block may still record. No later command asks about the others.
    async fn still_open<'a>(&self, records: &'a Records) -> anyhow::Result<Vec<(&'a Request, Fate)>> {
        let open = Vec::from_iter(records.open());
        let fates = self.fates(records, &open).await?;
        let (ended, open): (Vec<_>, Vec<_>) = open.into_iter().zip(fates).partition(|it| it.1.has_ended());
        let ids = |is_saved: bool| {
            let those = ended.iter().filter(|(_, fate)| matches!(fate, Fate::Known(_)) == is_saved);
            BTreeSet::from_iter(those.map(|(it, _)| it.id()))
        };
        self.update(records, |entries| prune(entries, &ids(true), &ids(false), records.sealed))
            .await
            .map(|()| open)
    }

    /// What the account can spend once all its open requests are paid, also those that are held up or lost.
    /// `is_own` is given a request's reference and id, and says that the command pays for that one itself.
    pub(crate) async fn funds(
        &self,
        records: &Records,
        is_own: impl Fn(&Reference, RequestId) -> bool,
    ) -> anyhow::Result<Sats> {
        let prices = self.first_status().await?.prices;
        let cost = |amount: Sats, max_fee: Option<Sats>| {
            amount.saturating_add(max_fee.map_or(prices.transfer_fee, |it| it.min(prices.withdrawal_fee)))
        };
        let is_held =
            |it: &RequestStatus| it.waiting.as_ref().is_some_and(|it| it.cause != WaitingCause::Duplicate);
        let mut costs = BTreeMap::new();
        for it in self.waiting(records).await? {
            let reference = it.reference.as_deref().unwrap_or_default().parse()?;
            if is_held(&it.status) && it.amount > Sats::ZERO && !is_own(&reference, it.id) {
                costs.insert(it.id, cost(it.amount, it.max_fee));
            }
        }
        let (mut open, mut lost) = (self.still_open(records).await?, Vec::new());
        open.retain(|(it, _)| it.action.is_payment() && !is_own(&it.reference, it.id()));
        // No block may ever come to the nonce of a cancelled request, and then none records its cancellation either.
        let needs_money = |nonce| {
            nonce >= records.account.latest.nonce
                && records.entry(Action::Cancel.id(records.account.key, nonce)).is_none()
        };
        for (it, fate) in &open {
            match fate {
                // It may have reached the node just after that listed the others.
                Fate::Known(status) if is_held(status) => {
                    costs.insert(it.id(), cost(it.action.amount(), it.action.max_fee()));
                }
                Fate::Lost if it.nonce().is_none_or(needs_money) => lost.push(it),
                _ => {}
            }
        }
        for batch in lost.chunks(MAX_PAGE) {
            let references = Vec::from_iter(batch.iter().map(|it| it.reference.clone()));
            let ask = async || self.node.used_references(records.account.key, references.clone()).await;
            for (it, is_used) in batch.iter().zip(with_retries(ask).await?) {
                // A reference is paid once, and the request that has it at the node is counted already.
                if !is_used {
                    costs.insert(it.id(), cost(it.action.amount(), it.action.max_fee()));
                }
            }
        }
        let total = costs.values().copied().fold(Sats::ZERO, Sats::saturating_add);
        if let Some((id, _)) = costs.iter().max_by_key(|(_, cost)| *cost) {
            let (total, count) = (Amount(total), costs.len());
            eprintln!(
                "  {total} is set aside for requests that are held up or lost: {count}, of which the largest is {id}. Cancelling one frees its money"
            );
        }
        // A list is sent without the lock, so the node may have heard of a row only after it gave the balance.
        let mut available = records.account.available;
        if !open.is_empty() {
            available = available.min(self.own_account().await?.available);
        }
        Ok(available.saturating_sub(total))
    }

    /// The account's requests in the node's mempool.
    pub(crate) async fn waiting(&self, records: &Records) -> anyhow::Result<Vec<AccountRequest>> {
        let (mut pages, mut waiting) = (Pages::of_requests(), Vec::new());
        let read = async |from| {
            let (query, page) =
                (RequestsQuery { unsaved: Some(true) }, PageQuery { from, limit: Some(WAITING_PAGE) });
            self.node.account_requests(records.account.key, query, page).await
        };
        while let Some(items) = pages.next(&read).await? {
            let before = waiting.len();
            waiting.extend(items.into_iter().filter(|it| it.status.state == State::Submitted));
            // They come first.
            if waiting.len() - before < WAITING_PAGE {
                break;
            }
        }
        Ok(waiting)
    }
}
