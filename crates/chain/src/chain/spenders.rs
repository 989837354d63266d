//! An account's spenders, and what each may still take.

use std::ops::RangeInclusive;

use primitives::{Key, Sats};

use super::Chain;
use crate::types::{RequestError, Spender};

/// How many of the accounts that have appointed a key are looked at. Strangers can add any number, but none ahead of those for which it has spent.
const MOST_APPOINTERS: usize = 32;

/// Where a spender stands for the next block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Allowance {
    /// Its key.
    pub key: Key,
    /// What the tip says of it.
    pub spender: Spender,
    /// What counts against its limit.
    pub spent: Sats,
    /// What its limit leaves after its requests in the mempool.
    pub available: Sats,
    /// Whether the sealed block gives it the same limit, and says the same of its revocation.
    pub is_saved: bool,
}

impl Chain {
    /// Every key that `account` has appointed, in the order of their bytes.
    pub fn spenders(&self, account: Key) -> impl Iterator<Item = Allowance> {
        self.allowances(account, Key([0; 32])..=Key([u8::MAX; 32]))
    }

    /// One of them.
    pub fn spender(&self, account: Key, key: Key) -> Option<Allowance> {
        self.allowances(account, key..=key).next()
    }

    /// An account for which `key` has signed a request that is recorded or waits here. An appointment alone is not enough, since anyone can make one.
    pub fn spends_for(&self, key: Key) -> Option<Key> {
        let rows =
            self.tip_state.appointers.range((key, false, Key([0; 32]))..=(key, true, Key([u8::MAX; 32])));
        rows.take(MOST_APPOINTERS).map(|&(_, _, account)| account).find(|&account| {
            self.tip_state.spenders.get(&(account, key)).is_some_and(Spender::has_spent)
                || self.pending_of(account).any(|it| it.spender == Some(key))
        })
    }

    fn allowances(&self, account: Key, keys: RangeInclusive<Key>) -> impl Iterator<Item = Allowance> {
        let (slot, waiting) =
            (self.admission().slot, self.mempool.costs_by_signer(account, self.admission()));
        let terms = |it: &Spender| (it.daily_limit, it.is_revoked);
        let rows = self.tip_state.spenders.range((account, *keys.start())..=(account, *keys.end()));
        rows.map(move |(row @ &(_, key), &spender)| {
            let left = if spender.is_revoked { Sats::ZERO } else { spender.left(slot) };
            Allowance {
                key,
                spender,
                spent: spender.spent(slot),
                available: left.saturating_sub(waiting.get(&key).copied().unwrap_or_default()),
                is_saved: self.sealed_state.spenders.get(row).map(terms) == Some(terms(&spender)),
            }
        })
    }

    /// Whether a spender could have one more request that takes `cost`, as far as its authority and its limit go.
    pub fn check_allowance(&self, account: Key, spender: Key, cost: Sats) -> Result<(), RequestError> {
        let ahead =
            self.mempool.costs_by_signer(account, self.admission()).remove(&spender).unwrap_or_default();
        self.admission().behind(ahead).check_limit(account, spender, cost)
    }
}
