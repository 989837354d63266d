//! The room that an account's money gives it among the [kept](super::kept) requests, once a miner has used up a ticket's.
//!
//! A miner can sign any number of twins and make up any number of accounts in them, but it cannot make up a sealed balance or a
//! deposit. So those alone count, and the room goes when the money does. Otherwise one coin could be moved from account to
//! account, and use up the room that all accounts share.

use std::collections::BTreeMap;

use primitives::{BlockId, Key, Sats};

use super::Chain;
use super::kept::{FIRST_NAMED, PAGE, key_of};
use crate::state::tables::{self, BACKED, BLOCKS, Backing, KEPT, KeptKey};
use crate::types::Request;

/// What an account must have for each request. It is the smallest withdrawal, so an account that only withdraws never lacks room.
const PER_REQUEST: Sats = Sats(294);

/// How many full blocks of requests all accounts together can leave. A rich miner could otherwise fill a disk.
const MAX_BLOCKS: usize = 100;

impl Chain {
    /// Stores the withdrawals among `requests` that money backs, and the earlier requests of their accounts, without which they
    /// could never be recorded. `requests` are in the order of their blocks, which are ancestors of `branch`.
    pub(super) fn keep_backed(&mut self, requests: &[Request], branch: BlockId) {
        // Looking at twice as many as may be added keeps those that have lost their backing from taking up the room.
        self.drop_unbacked(PAGE + 2 * requests.len());
        if requests.is_empty() {
            return;
        }
        let (store, credits) = (&*self.store, self.unsealed_credits(branch));
        let most = MAX_BLOCKS * self.genesis.params.max_block_requests;
        let backed = BACKED.scan(store, &KeptKey::default(), most);
        let (mut rows, mut named) = (backed.len(), BTreeMap::<Key, u64>::new());
        for backing in backed.iter().filter(|it| it.nonce >= FIRST_NAMED) {
            *named.entry(backing.account).or_default() += 1;
        }
        for request in requests.iter().rev() {
            let (account, key @ (_, nonce)) = (request.account, key_of(request));
            let (credited, until_credit) = credits.get(&account).copied().unwrap_or_default();
            let backing = Backing { account, nonce, credited, until_credit };
            let is_followed = |nonce: u64| KEPT.get(store, &(account.0, nonce.saturating_add(1))).is_some();
            let is_needed = request.is_withdrawal() || request.nonce().is_some_and(is_followed);
            let (is_new, named) = (BACKED.get(store, &key).is_none(), named.entry(account).or_default());
            let other_named = named.saturating_sub(u64::from(!is_new));
            if is_needed && self.is_backed(&backing, other_named) && (rows < most || !is_new) {
                rows += usize::from(is_new);
                *named += u64::from(is_new && nonce >= FIRST_NAMED);
                self.put_kept(request);
                BACKED.put(store, &key, &backing);
            }
        }
    }

    /// Looks at the next `count` requests that are kept only for their accounts' money.
    fn drop_unbacked(&mut self, count: usize) {
        let (store, first) = (&*self.store, std::mem::take(&mut self.kept.next_backed));
        let page = BACKED.scan(store, &first, count);
        let mut named = BTreeMap::from([(first.0, std::mem::take(&mut self.kept.named_backed))]);
        for backing in &page {
            let (key, is_named) = ((backing.account.0, backing.nonce), backing.nonce >= FIRST_NAMED);
            let has_ended = is_named && KEPT.get(store, &key).is_none_or(|it| self.ruled_out(&it).is_some());
            let named = named.entry(key.0).or_default();
            if has_ended || !self.is_backed(backing, *named) {
                BACKED.remove(store, &key);
                KEPT.remove(store, &key);
            } else {
                *named += u64::from(is_named);
            }
        }
        if let Some(last) = page.get(count - 1) {
            self.kept.next_backed = (last.account.0, last.nonce.saturating_add(1));
            self.kept.named_backed = named.remove(&last.account.0).unwrap_or_default();
        }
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
