//! An account's requests, from the mempool, the unsealed blocks and the index.
//!
//! All three share the index's positions. A request moves down that order as it advances, and [the cursor](requests_cursor) notices a reorg,
//! so paging never misses one.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use api::{AccountRequest, Page, PageQuery, WaitingCause};
use chain::{Action, Block, Reference, Request, Rules};
use primitives::{Bech32Key, Key};

use super::queue::Queue;
use super::requests_cursor::{self, WAITING, waiting_position};
use super::search::kind_of;
use super::{Snapshot, View};
use crate::error::Result;
use crate::index::{self, Index, Item};

/// How many unsealed blocks a page may read. There are thousands in an emergency.
const BLOCKS_PER_PAGE: u64 = 16;

impl Snapshot {
    pub(crate) fn used_references(&self, key: Key, references: &[Reference]) -> Vec<bool> {
        // A request that waits shows its mark under any rules, since that needs no consensus.
        let keys = |it: &Request| it.reference_key().into_iter().chain(it.case_mark_key(Rules::NEWEST));
        let waiting = BTreeSet::from_iter(self.chain.pending_of(key).flat_map(keys));
        let is_used =
            |it: &Reference| waiting.contains(&it.key(key)) || self.chain.records_reference(key, it);
        references.iter().map(is_used).collect()
    }
}

impl View<'_> {
    /// Newest first. `index` is `None` if the saved ones are not wanted. If it is an error, only a page that starts among them fails.
    pub(crate) fn account_requests(
        &self,
        key: Key,
        page: PageQuery,
        index: Option<Result<&Index>>,
    ) -> Result<Page<AccountRequest>> {
        let (from, last_saved) = (
            page.from.map_or(u64::MAX, |it| requests_cursor::decode(self.chain, it)),
            index::last_position(self.chain.sealed().height),
        );
        let (mut requests, after) = self.unsaved_requests(key, from, page.length());
        let next = match index {
            _ if after > last_saved => Some(after),
            None => None,
            Some(Err(lack)) if from <= last_saved => return Err(lack),
            Some(Err(_)) => Some(after),
            Some(Ok(index)) => {
                let mut positions = index.positions(index::account_term(key), after);
                // Requests that share a position can overfill the page.
                let room = page.length().saturating_sub(requests.len());
                let items = positions.by_ref().take(room).filter_map(|it| index.item(it));
                requests.extend(items.filter_map(|(_, item, _)| match item {
                    Item::Request(request) if request.account == key => Some(request),
                    _ => None,
                }));
                positions.next()
            }
        };
        let (queue, next) = (self.queue(), next.map(|it| requests_cursor::encode(self.chain, it)));
        Ok(Page { items: requests.iter().filter_map(|it| describe(&queue, it)).collect(), next })
    }

    /// Up to `limit` of them, and the position at which to go on.
    fn unsaved_requests(&self, key: Key, from: u64, limit: usize) -> (Vec<Request>, u64) {
        let waiting = self.chain.pending_of(key).filter(|_| from >= WAITING);
        let mut waiting = Vec::from_iter(waiting.map(|it| (waiting_position(it.id()), it)));
        waiting.sort_by_key(|&(position, _)| Reverse(position));
        let waiting = waiting.into_iter().map(|(position, it)| (position, it.clone()));

        let top = index::height_of(from).min(self.chain.tip().height);
        let below = top.minus(BLOCKS_PER_PAGE).max(self.chain.sealed().height);
        let blocks = self.chain.blocks_down_from(top).take(top.since(below) as usize);
        let recorded = blocks.flat_map(|Block { header, body, .. }| {
            let first = index::first_position(header.height).saturating_add(body.credits.len() as u64);
            body.requests
                .into_iter()
                .enumerate()
                .rev()
                .map(move |(place, it)| (first.saturating_add(place as u64), it))
        });

        let mut all = waiting
            .chain(recorded)
            .filter(|(position, it)| *position <= from && it.account == key)
            .peekable();
        let (mut requests, mut last) = (Vec::new(), None);
        // No cursor can point between two requests that share a position.
        while let Some((position, request)) = all.next_if(|it| requests.len() < limit || last == Some(it.0)) {
            requests.push(request);
            last = Some(position);
        }
        (requests, all.next().map_or(from.min(index::last_position(below)), |(position, _)| position))
    }
}

impl super::need::OnLarkspur<View<'_>> {
    /// A wallet reads these before it signs, so it must get them wherever it can send a request.
    pub(crate) fn unsaved_requests(&self, key: Key, page: PageQuery) -> Result<Page<AccountRequest>> {
        self.0.account_requests(key, page, None)
    }
}

fn describe(queue: &Queue, request: &Request) -> Option<AccountRequest> {
    let status = queue.request(request.id())?;
    Some(AccountRequest {
        id: status.id,
        kind: kind_of(&request.action),
        reference: (!request.reference.is_empty()).then(|| request.reference.to_string()),
        spender: request.spender.map(Bech32Key),
        nonce: request.nonce(),
        last_height: request.last_height(),
        to: match &request.action {
            Action::Withdraw { script, .. } => api::address_of(script),
            Action::Transfer { to, .. } => Some(Bech32Key(*to).to_string()),
            other => other.spender().map(|it| Bech32Key(it).to_string()),
        },
        amount: request.action.amount(),
        max_fee: request.action.max_fee(),
        what_to_do: status.waiting.as_ref().map(|it| advice(it.cause).into()),
        status,
    })
}

fn advice(cause: WaitingCause) -> &'static str {
    match cause {
        WaitingCause::FeeTooLow => {
            "Wait for the fee to fall, sign it again with a higher max_fee, or cancel it."
        }
        WaitingCause::InsufficientBalance => "Deposit more, or cancel it.",
        WaitingCause::OverLimit => "Wait until it fits, raise the limit, or sign it again with another key.",
        WaitingCause::EarlierRequest => {
            "Send, reprice or cancel the request with the account's first unused nonce."
        }
        WaitingCause::Duplicate => "Look up the other request with its reference. This one will pay nobody.",
        WaitingCause::OwnBlock => "Wait until this node mines a block.",
        WaitingCause::Other => "Remove the cause, or cancel it.",
    }
}
