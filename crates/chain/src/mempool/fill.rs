//! The order in which a block takes the waiting requests.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use primitives::Key;

use super::Mempool;
use super::entry::{Class, Entry, accounts_of};
use crate::rules::{Admission, Draft, spenders};
use crate::types::{Claim, Request};

/// How many withdrawals a block takes from one signer before others have their turn.
const WITHDRAWALS_PER_TURN: usize = 20;

impl Mempool {
    /// Runs up to a block of requests through `draft`, and returns those that it took.
    ///
    /// Revocations go first, in up to half of the block, and those first that guard the most. Withdrawals follow.
    /// The signers take turns, in the order in which their requests came, so a long list holds nobody back.
    pub(crate) fn fill(&self, draft: &mut Draft<'_>, producer: Key, tip: Admission<'_>) -> Vec<Request> {
        let limit = tip.genesis.params.max_block_requests;
        let mut taken = Vec::from_iter(self.for_own_block(producer).and_then(|own| draft.take(own)));
        let entries = self.with_marks_of(accounts_of(self.named()), tip);
        let mut named = Vec::from_iter(entries.values().filter(|entry| entry.request().nonce().is_none()));
        named.sort_by_key(|entry| entry.arrival);
        let mut counts = BTreeMap::<Key, u64>::new();
        let mut revocations =
            Vec::from_iter(named.iter().filter(|it| it.request().is_revocation()).map(|&it| {
                let count = counts.entry(it.place.0).or_default();
                *count += 1;
                (spenders::at_stake(draft.executor.state(), it.request(), *count - 1), it)
            }));
        revocations.sort_by_key(|&(at_stake, _)| Reverse(at_stake));
        let room = (limit.saturating_sub(taken.len())).div_ceil(2);
        taken.extend(revocations.iter().filter_map(|(_, it)| draft.take(&it.checked)).take(room));

        // `ahead` counts the account's earlier requests in this block, by class. It comes back with this one counted.
        let turn = |entry: &Entry, mut ahead: [usize; 2]| {
            let class = Class::of(entry.request());
            let round =
                ahead[class as usize] / if class == Class::Withdrawals { WITHDRAWALS_PER_TURN } else { 1 };
            ahead[class as usize] += 1;
            Reverse(((class as usize, round), entry.arrival, entry.place, ahead))
        };
        let mut ready: BinaryHeap<_> = self.firsts().map(|entry| turn(entry, [0; 2])).collect();
        let mut rounds = BTreeMap::<(Key, Key), [usize; 2]>::new();
        for entry in named {
            let round = rounds.entry((entry.place.0, entry.request().signer())).or_default();
            ready.push(turn(entry, *round));
            round[Class::of(entry.request()) as usize] += usize::from(!entry.is_held);
        }
        while taken.len() < limit
            && let Some(Reverse((_, _, place, ahead))) = ready.pop()
        {
            let Some(recorded) = self.entries.get(&place).and_then(|it| draft.take(&it.checked)) else {
                continue;
            };
            taken.push(recorded);
            if let (account, Claim::Nonce(nonce)) = place {
                let next = self.entries.get(&(account, Claim::Nonce(nonce.saturating_add(1))));
                ready.extend(next.map(|next| turn(next, ahead)));
            }
        }
        taken
    }
}
