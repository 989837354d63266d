//! The index's results as the API shows them, newest first.

use api::{Entry, EntryKind, ErrorCode, Page, PageQuery, RequestQuery, RequestStatus};
use bitcoin::Txid;
use chain::Lookup::Found;
use chain::{Action, ReferenceUse, Request};
use primitives::{Bech32Key, Height, Key, Millis, Sats, Seq};

use super::queue::Queue;
use super::{Snapshot, View};
use crate::charges::Charge;
use crate::error::{HttpError, Result};
use crate::index::{self, Index, Item, Term};

impl Snapshot {
    /// `None` unless the index had reached every block that the page may show.
    pub(crate) fn history(&self, key: Key, query: PageQuery) -> Option<Page<Entry>> {
        let index = Index::new(self.chain.store().snapshot());
        let newest = index::height_of(query.from.unwrap_or(u64::MAX)).min(self.chain.sealed().height);
        (index.height() >= Some(newest)).then(|| self.queue().history(&index, key, query))
    }

    /// It reads the chain's own tables, so it needs no index.
    pub(crate) fn signed_request(&self, key: Key, query: RequestQuery) -> Result<Option<Request>> {
        let unless_old =
            |found: Option<_>| if found.is_some() { Ok(found) } else { self.check_history().map(|()| None) };
        match (query.reference, query.id, query.like, query.last_nonce) {
            (Some(reference), None, None, None) => match self.chain.use_without_block(key, &reference) {
                None => Ok(self.chain.request_named(key, &reference)),
                // Null would say that the reference is free.
                Some(ReferenceUse::Cancelled) => Err(HttpError(api::Error::reference_cancelled())),
                Some(ReferenceUse::CarriedOut) => Err(HttpError(api::Error::carried_out_long_ago())),
            },
            (None, Some(id), None, None) => unless_old(self.chain.request_of(key, id)),
            (None, None, Some(terms), last) => {
                unless_old(self.chain.request_like(key, terms, last.unwrap_or(u64::MAX)))
            }
            _ => Err(HttpError::new(
                ErrorCode::Malformed,
                "give exactly one of `reference`, `id` and `like`, and `last_nonce` only with `like`",
            )),
        }
    }
}

impl View<'_> {
    /// Whether the index is complete, after one more step.
    pub(crate) fn complete(&self, index: &Index) -> bool {
        index.step(self.chain, self.custody)
    }

    pub(crate) fn matches(&self, index: &Index, term: Term, page: PageQuery) -> Page<Entry> {
        self.queue().matches(index, term, page, None)
    }

    pub(crate) fn history(&self, index: &Index, key: Key, query: PageQuery) -> Page<Entry> {
        self.queue().history(index, key, query)
    }

    /// The withdrawals that a payout pays, or else the deposits that the transaction made.
    pub(crate) fn transaction(&self, index: &Index, txid: Txid, page: PageQuery) -> Page<Entry> {
        let Some(payout) = index.payout(self.custody, txid) else {
            return self.matches(index, index::deposit_term(txid), page);
        };
        let queue = self.queue();
        let end =
            payout.end.0.min(queue.counts.accepted).min(page.from.unwrap_or(u64::MAX).saturating_add(1));
        let start = end.saturating_sub(page.length() as u64).max(payout.first.0);
        let paid = queue.withdrawals(Seq(start), end.saturating_sub(start) as usize);
        Page {
            items: queue.with_times(paid.into_iter().rev().filter_map(withdrawal_entry).collect()),
            next: start.checked_sub(1).filter(|_| start > payout.first.0),
        }
    }
}

impl Queue<'_> {
    /// With an `owner`, each entry also has that account's balance.
    fn matches(&self, index: &Index, term: Term, page: PageQuery, owner: Option<Key>) -> Page<Entry> {
        let mut positions = index.positions(term, page.from.unwrap_or(u64::MAX));
        let items = positions.by_ref().take(page.length()).filter_map(|position| index.item(position));
        let describe = |(height, item, charge): (_, _, Charge)| {
            let entry = entry(self, height, item, charge.amount);
            let as_recipient = charge.recipients_balance.filter(|_| entry.to.map(|to| to.0) == owner);
            Entry { balance: owner.map(|_| as_recipient.unwrap_or(charge.balance)), ..entry }
        };
        Page { items: self.with_times(items.map(describe).collect()), next: positions.next() }
    }

    fn with_times(&self, mut entries: Vec<Entry>) -> Vec<Entry> {
        for of_one_block in entries.chunk_by_mut(|a, b| a.height == b.height) {
            // A node with the index keeps every block.
            if let Some(Found(header)) = of_one_block.first().map(|it| self.chain.header_at(it.height)) {
                let time_ms = self.chain.genesis().start_of(header.slot);
                of_one_block.iter_mut().for_each(|it| it.time_ms = time_ms);
            }
        }
        entries
    }

    /// An account's entries. An opening balance comes last, at position 0, which no block uses.
    fn history(&self, index: &Index, key: Key, query: PageQuery) -> Page<Entry> {
        let mut page = self.matches(index, index::account_term(key), query, Some(key));
        if page.next.is_none()
            && let Some(&(_, amount)) =
                self.chain.genesis().accounts.iter().find(|(account, _)| *account == key)
        {
            if page.items.len() < query.length() {
                let opening = plain(EntryKind::Opening, Height::ZERO, key, amount);
                page.items.push(Entry {
                    to: Some(Bech32Key(key)),
                    time_ms: self.chain.genesis().start_ms,
                    balance: Some(amount),
                    ..opening
                });
            } else {
                page.next = Some(0);
            }
        }
        page
    }
}

fn plain(kind: EntryKind, height: Height, account: Key, amount: Sats) -> Entry {
    Entry {
        kind,
        height,
        time_ms: Millis::default(),
        balance: None,
        account: Bech32Key(account),
        signer: None,
        appointment: None,
        to: None,
        amount,
        fee: Sats::ZERO,
        repaid: Sats::ZERO,
        reference: None,
        deposit: None,
        payment: None,
        request: None,
    }
}

fn entry(queue: &Queue, height: Height, item: Item, charge: Sats) -> Entry {
    let request = match item {
        Item::Credit(credit) => {
            return Entry {
                deposit: Some(credit.deposit),
                payment: credit.payment.map(|it| it.outpoint),
                repaid: charge,
                ..plain(EntryKind::Deposit, height, credit.account, credit.amount)
            };
        }
        Item::Request(request) => request,
    };
    let to = if let Action::Transfer { to, .. } = request.action { Some(Bech32Key(to)) } else { None };
    Entry {
        to,
        signer: Some(Bech32Key(request.signer())),
        appointment: api::Appointment::of(&request.action),
        reference: (!request.reference.is_empty()).then(|| request.reference.to_string()),
        request: queue.request(request.id()),
        fee: charge,
        ..plain(kind_of(&request.action), height, request.account, request.action.amount())
    }
}

pub(super) fn kind_of(action: &Action) -> EntryKind {
    match action {
        Action::Transfer { .. } => EntryKind::Transfer,
        Action::Withdraw { .. } => EntryKind::Withdraw,
        Action::Advertise { .. } => EntryKind::Advertise,
        Action::Cancel => EntryKind::Cancel,
        Action::Duplicate(_) => EntryKind::Duplicate,
        Action::Vote { .. } => EntryKind::Vote,
        Action::Approve { .. } | Action::Amend { .. } => EntryKind::Approve,
        Action::Stamp { .. } => EntryKind::Stamp,
        Action::Watch { .. } => EntryKind::Watch,
        Action::Appoint { .. } => EntryKind::Appoint,
        Action::Revoke { .. } => EntryKind::Revoke,
    }
}

fn withdrawal_entry(request: RequestStatus) -> Option<Entry> {
    let withdrawal = request.withdrawal.as_ref()?;
    let entry = plain(EntryKind::Withdraw, request.height?, withdrawal.account, withdrawal.amount);
    Some(Entry {
        fee: withdrawal.fee,
        reference: withdrawal.reference.clone(),
        request: Some(request),
        ..entry
    })
}
