//! The room that an account's money gives it among the [kept](super::kept) requests, once a miner has used up a ticket's.
//!
//! A miner can sign any number of twins and make up any number of accounts in them, but it cannot make up a sealed balance or a
//! deposit. So those alone count, and the room goes when the money does. Otherwise one coin could be moved from account to
//! account, and use up the room that all accounts share.

use std::collections::BTreeMap;

use primitives::{BlockId, Key, Sats};

use super::Chain;
use super::kept::{PAGE, key_of};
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
        let mut rows = BACKED.scan(store, &KeptKey::default(), most).len();
        for request in requests.iter().rev() {
            let Request { account, nonce, .. } = *request;
            let (credited, until_credit) = credits.get(&account).copied().unwrap_or_default();
            let backing = Backing { account, nonce, credited, until_credit };
            let is_needed =
                request.is_withdrawal() || KEPT.get(store, &(account.0, nonce.saturating_add(1))).is_some();
            let is_new = BACKED.get(store, &key_of(request)).is_none();
            if is_needed && self.is_backed(&backing) && (rows < most || !is_new) {
                rows += usize::from(is_new);
                self.put_kept(request);
                BACKED.put(store, &key_of(request), &backing);
            }
        }
    }

    /// Looks at the next `count` requests that are kept only for their accounts' money.
    fn drop_unbacked(&mut self, count: usize) {
        let page = BACKED.scan(&*self.store, &std::mem::take(&mut self.kept.next_backed), count);
        for Backing { account, nonce, .. } in page.iter().filter(|it| !self.is_backed(it)) {
            BACKED.remove(&*self.store, &(account.0, *nonce));
            KEPT.remove(&*self.store, &(account.0, *nonce));
        }
        if let Some(last) = page.get(count - 1) {
            self.kept.next_backed = (last.account.0, last.nonce);
        }
    }

    fn is_backed(&self, backing: &Backing) -> bool {
        let sealed = self.sealed_state.account(&backing.account);
        let is_awaited = self.sealed_state.next_credit() < backing.until_credit;
        let money = sealed.balance + if is_awaited { backing.credited } else { Sats::ZERO };
        backing
            .nonce
            .checked_sub(sealed.nonce)
            .is_some_and(|earlier| PER_REQUEST.saturating_mul(earlier) < money)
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
