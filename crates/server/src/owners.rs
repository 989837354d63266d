//! Finds one account's withdrawals in the queue. Thousands of streams ask about the same part of it, which is read only once.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Mutex, PoisonError};

use primitives::Key;

/// How many withdrawals are looked through at a time.
const RUN: u64 = 1_024;
/// They take 4 MiB.
const RUNS_KEPT: usize = 512;

/// The beginning of the key of each saved withdrawal's account, by the first `seq` of its run. Those never change.
#[derive(Default)]
pub(crate) struct Owners(Mutex<BTreeMap<u64, Vec<[u8; 8]>>>);

pub(crate) struct Found {
    /// They include all of the account's, and any of a key that begins alike.
    pub(crate) seqs: Vec<u64>,
    /// Where the search has ended.
    pub(crate) end: u64,
}

fn prefix(key: Key) -> [u8; 8] {
    let Key([a, b, c, d, e, f, g, h, ..]) = key;
    [a, b, c, d, e, f, g, h]
}

impl Owners {
    /// The first withdrawal that a search from `seq` may read.
    pub(crate) fn first_read_for(seq: u64) -> u64 {
        seq.saturating_sub(seq % RUN)
    }

    /// Up to `limit` from the beginning of a range of `saved` withdrawals. `read` gives the accounts of a range, or `None` if it cannot now.
    pub(crate) fn find(
        &self,
        account: Key,
        saved: Range<u64>,
        limit: usize,
        read: impl FnOnce(Range<u64>) -> Option<Vec<Key>>,
    ) -> Found {
        let nothing = Found { seqs: Vec::new(), end: saved.start };
        if saved.is_empty() {
            return nothing;
        }
        let (first, wanted) = (Self::first_read_for(saved.start), prefix(account));
        let mut runs = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if runs.len() >= RUNS_KEPT && !runs.contains_key(&first) {
            runs.pop_first();
        }
        let (run, end) = (runs.entry(first).or_default(), saved.end.min(first.saturating_add(RUN)));
        let unread = first.saturating_add(run.len() as u64)..end;
        if !unread.is_empty() {
            let Some(accounts) = read(unread) else { return nothing };
            run.extend(accounts.into_iter().map(prefix));
        }
        let mut seqs =
            (saved.start..end).filter(|seq| run.get(seq.saturating_sub(first) as usize) == Some(&wanted));
        Found { seqs: seqs.by_ref().take(limit).collect(), end: seqs.next().unwrap_or(end) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_account_finds_all_its_withdrawals_in_a_growing_queue_that_is_read_once() {
        let (owners, owner, mut rows_read) = (Owners::default(), |seq: u64| Key([(seq % 3) as u8; 32]), 0);
        let (mut next, mut found) = ([0; 3], [const { Vec::new() }; 3]);

        for saved in [5, RUN, 2 * RUN + 7] {
            for account in 0..3 {
                while next[account] < saved {
                    let read = |seqs: Range<u64>| Some(seqs.inspect(|_| rows_read += 1).map(owner).collect());
                    let Found { seqs, end } =
                        owners.find(owner(account as u64), next[account]..saved, 100, read);
                    found[account].extend(seqs);
                    next[account] = end;
                }
            }
        }

        assert_eq!(found, [0, 1, 2].map(|first| Vec::from_iter((first..2 * RUN + 7).step_by(3))));
        assert_eq!(rows_read, 2 * RUN + 7);
    }
}
