//! The room that all accounts share among the [kept](super::kept) requests, once a miner has used up a ticket's.
//!
//! Any request has a place there until it is full, and then those stay that money backs. A miner can sign any number of twins and make up
//! any number of accounts in them, but it cannot make up a sealed balance or a deposit. So those alone count, and only while they last.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use primitives::{BlockId, Key, Sats};

use super::Chain;
use super::kept::{FIRST_NAMED, key_of};
use crate::state::tables::{self, BACKED, BLOCKS, Backing, KEPT, KeptKey};
use crate::types::Request;

/// What an account must have for each request. It is the smallest withdrawal, so an account that only withdraws never lacks room.
const PER_REQUEST: Sats = Sats(294);

/// How many full blocks of requests all accounts together can leave. A rich miner could otherwise fill a disk.
const MAX_BLOCKS: usize = 100;

impl Chain {
    /// Stores `requests`, whose blocks are ancestors of `branch`, in the shared room.
    pub(super) fn keep_backed(&mut self, requests: &[Request], branch: BlockId) {
        if requests.is_empty() {
            return;
        }
        self.kept.overflows += 1;
        let (store, credits) = (&*self.store, self.unsealed_credits(branch));
        for request in requests {
            let (account, key @ (_, nonce)) = (request.account, key_of(request));
            let (credited, until_credit) = credits.get(&account).copied().unwrap_or_default();
            if BACKED.get(store, &key).is_none() {
                self.kept.arrivals.insert(key, self.kept.overflows);
            }
            self.put_kept(key, request, KEPT.get(store, &key));
            BACKED.put(store, &key, &Backing { account, nonce, credited, until_credit });
        }
        self.trim_shared_room();
    }

    /// Drops what does not fit. Requests without money go first, the oldest before the others. One with money displaces no other such.
    fn trim_shared_room(&mut self) {
        let (store, most) = (&*self.store.clone(), MAX_BLOCKS * self.genesis.params.max_block_requests);
        let rows = BACKED.scan(store, &KeptKey::default(), most + self.kept.arrivals.len());
        if rows.len() <= most {
            return;
        }
        let (mut ranked, mut named) = (Vec::new(), BTreeMap::<Key, u64>::new());
        for backing in &rows {
            let (key, named) =
                ((backing.account.0, backing.nonce), named.entry(backing.account).or_default());
            let is_named = backing.nonce >= FIRST_NAMED;
            let has_ended = is_named && KEPT.get(store, &key).is_none_or(|it| self.ruled_out(&it).is_some());
            let is_backed = !has_ended && self.is_backed(backing, *named);
            *named += u64::from(is_named && is_backed);
            let arrival = self.kept.arrivals.get(&key).copied().unwrap_or_default();
            let precedence = if is_backed { u64::MAX - arrival } else { arrival };
            // An account's later requests are of no use without its earlier ones.
            ranked.push((is_backed, precedence, Reverse(key)));
        }
        ranked.sort_unstable();
        for (.., Reverse(key)) in ranked.into_iter().take(rows.len() - most) {
            self.leave_shared_room(key);
            KEPT.remove(store, &key);
        }
    }

    pub(super) fn leave_shared_room(&mut self, key: KeptKey) {
        BACKED.remove(&*self.store, &key);
        self.kept.arrivals.remove(&key);
    }

    /// Whether the account's money covers the request, after those with lower nonces or, if it is named, after `other_named`.
    fn is_backed(&self, backing: &Backing, other_named: u64) -> bool {
        let sealed = self.sealed_state.account(&backing.account);
        let is_awaited = self.sealed_state.next_credit() < backing.until_credit;
        let money = sealed.balance + if is_awaited { backing.credited } else { Sats::ZERO };
        let earlier = if backing.nonce >= FIRST_NAMED {
            Some(other_named)
        } else {
            backing.nonce.checked_sub(sealed.nonce)
        };
        earlier.is_some_and(|earlier| PER_REQUEST.saturating_mul(earlier) < money)
    }

    /// What the unsealed blocks up to `branch` credit to each account, and the number that follows its last credit.
    fn unsealed_credits(&self, branch: BlockId) -> BTreeMap<Key, (Sats, u64)> {
        let unsealed = self.tree.lineage(branch).map(|(id, _)| id).take_while(|&id| id != self.sealed());
        let blocks = unsealed.filter_map(|id| tables::required(&*self.store, &BLOCKS, id));
        let mut credits = BTreeMap::<Key, (Sats, u64)>::new();
        for credit in blocks.flat_map(|block| block.body.credits) {
            let (sum, until) = credits.entry(credit.account).or_default();
            (*sum, *until) = (*sum + credit.amount, credit.number.saturating_add(1).max(*until));
        }
        credits
    }
}
