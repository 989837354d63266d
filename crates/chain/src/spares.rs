//! Which requests a full pool gives up, and for whom.
//!
//! A place in the pool costs nothing, and an account costs one satoshi. If places went to whoever came first, anyone
//! could take them all and so stop every withdrawal.

use vault::Key;

use crate::draft::admit;
use crate::state::State;
use crate::{Genesis, Height, Request};

/// The pool's requests, ranked once for each height of the tip, since a flood could ask at every request.
pub(crate) struct Spares {
    pub(crate) ranked_at: Height,
    /// The first to go is last.
    ranking: Vec<Spare>,
}

/// Sorts by how readily it is given up.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Spare {
    /// It waits behind a gap, or it or an earlier request would now be refused.
    is_stuck: bool,
    /// Its account has no withdrawal waiting, and so pays no fee.
    is_free: bool,
    /// How many of its account's requests wait before it.
    behind: usize,
    is_advertisement: bool,
    place: (Key, u64),
}

impl Spares {
    /// `requests` are in the order of their accounts and nonces.
    pub(crate) fn rank(requests: &[&Request], genesis: &Genesis, tip: &State, ranked_at: Height) -> Self {
        let mut ranking = Vec::with_capacity(requests.len());
        for queue in requests.chunk_by(|a, b| a.account == b.account) {
            let sound = recordable(queue, genesis, tip);
            let is_free = !queue.iter().any(|request| request.is_withdrawal());
            ranking.extend(queue.iter().enumerate().map(|(behind, request)| Spare {
                is_stuck: behind >= sound,
                is_free,
                behind,
                is_advertisement: request.is_advertisement(),
                place: (request.account, request.nonce),
            }));
        }
        ranking.sort_unstable();
        Self { ranked_at, ranking }
    }

    /// The request that gives way to `newcomer`, which can be recorded and may be the first of its account.
    pub(crate) fn take_for(&mut self, newcomer: &Request, is_first: bool) -> Option<(Key, u64)> {
        self.take(newcomer, |spare| {
            spare.is_stuck || (spare.is_free && newcomer.is_withdrawal()) || (spare.behind > 0 && is_first)
        })
    }

    /// The same, when it is the room for advertisements that has run out.
    pub(crate) fn take_advertisement_for(&mut self, newcomer: &Request) -> Option<(Key, u64)> {
        self.take(newcomer, |spare| spare.is_stuck && spare.is_advertisement)
    }

    fn take(&mut self, newcomer: &Request, gives_way: impl Fn(&Spare) -> bool) -> Option<(Key, u64)> {
        // One of its own account's would leave a gap before it.
        let index = self.ranking.iter().rposition(|it| gives_way(it) && it.place.0 != newcomer.account)?;
        Some(self.ranking.remove(index).place)
    }
}

/// How many of one account's requests could be recorded now, one after another.
fn recordable(queue: &[&Request], genesis: &Genesis, tip: &State) -> usize {
    let Some(mut account) = queue.first().map(|first| tip.account(&first.account)) else { return 0 };
    let follows = |request: &&Request| {
        let left = admit(genesis, tip, request, account.balance).ok();
        account.balance = left.filter(|_| request.nonce == account.nonce)?;
        account.nonce = account.nonce.checked_add(1)?;
        Some(())
    };
    queue.iter().map_while(follows).count()
}
