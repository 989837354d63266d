//! What an account has left to spend once its open requests are paid.

use std::collections::{BTreeMap, BTreeSet};

use api::{AccountRequest, MAX_PAGE, PageQuery, RequestStatus, RequestsQuery, State, WaitingCause};
use chain::{Action, Reference, Request};
use primitives::{RequestId, Sats};

use crate::amount::Amount;
use crate::fate::Fate;
use crate::pages::Pages;
use crate::records::{Records, prune};
use crate::{Wallet, with_retries};

/// A node charges for a page by its limit, and most accounts have few requests waiting.
const WAITING_PAGE: usize = 200;

impl Wallet {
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
    /// The command itself pays for those that have one of its `own` references or ids.
    pub(crate) async fn funds(
        &self,
        records: &Records,
        own: impl Iterator<Item = (&Reference, RequestId)>,
    ) -> anyhow::Result<Sats> {
        self.funds_among(records, &self.waiting(records).await?, own).await
    }

    /// The same, given what is [waiting](Self::waiting).
    pub(crate) async fn funds_among(
        &self,
        records: &Records,
        waiting: &[AccountRequest],
        own: impl Iterator<Item = (&Reference, RequestId)>,
    ) -> anyhow::Result<Sats> {
        let key = |it: &Reference| (!it.is_empty()).then(|| it.key(records.account.key));
        let (keys, ids): (BTreeSet<_>, BTreeSet<_>) = own.map(|(reference, id)| (key(reference), id)).unzip();
        let is_own = |reference: &Reference, id: RequestId| {
            ids.contains(&id) || !reference.is_empty() && keys.contains(&key(reference))
        };
        let prices = self.first_status().await?.prices;
        let cost = |amount: Sats, max_fee: Option<Sats>| {
            amount.saturating_add(max_fee.map_or(prices.transfer_fee, |it| it.min(prices.withdrawal_fee)))
        };
        let is_held =
            |it: &RequestStatus| it.waiting.as_ref().is_some_and(|it| it.cause != WaitingCause::Duplicate);
        let mut costs = BTreeMap::new();
        for it in waiting {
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
