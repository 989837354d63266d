//! The requests of blocks that were 12 deep and then lost. Their senders may have stopped sending them, so they stay on disk
//! until a sealed block has used their nonces or, if they are named, has used their references or reached their last heights.
//!
//! Whenever the mempool has forgotten one, through a restart, an eviction or a long wait, it is
//! offered that one again.

use std::collections::BTreeMap;

use primitives::Slot;

use super::Chain;
use crate::state::tables::{BACKED, KEPT, KeptKey};
use crate::types::{Action, Block, CheckedRequest, Claim, Request, RequestError, Ticket};

/// How many full blocks of requests one ticket can leave behind. Its owner can sign any number of blocks, and requests that are
/// never recorded cost nothing. Each ticket has its own room, so no flood displaces what another ticket's block held.
const BLOCKS_PER_TICKET: usize = 4;

/// How many are looked at at each [`Chain::tidy`].
const PAGE: usize = 1_024;

/// The keys of an account's named requests begin here, far above any nonce that it can reach.
pub(super) const FIRST_NAMED: u64 = 1 << 63;

#[derive(Default)]
pub(super) struct Kept {
    /// How many requests the blocks of each unsealed ticket have left since the node started.
    used: BTreeMap<Ticket, usize>,
    /// Where the next page begins.
    next: KeptKey,
    /// How many reorgs since the start have added to the [shared room](super::backed).
    pub(super) overflows: u64,
    /// Which of them brought each request there. One from before the start counts as the oldest.
    pub(super) arrivals: BTreeMap<KeptKey, u64>,
}

impl Kept {
    /// No block of a ticket up to the sealed block's `slot` can be lost any more.
    pub(super) fn prune(&mut self, slot: Slot) {
        self.used.retain(|ticket, _| ticket.slot > slot);
    }
}

impl Chain {
    /// Stores the requests of a block that was 12 deep and has left the best chain. That includes those which the new best
    /// chain holds too, since it may lose as well. Returns those for which its ticket has no room.
    pub(super) fn keep_requests(&mut self, block: Block) -> Vec<Request> {
        let room = BLOCKS_PER_TICKET * self.genesis.params.max_block_requests;
        let mut left_over = Vec::new();
        // An operator may retract an approval, and no disk may bring that back. One that stands is signed again, and so is a stamp.
        let is_kept = |it: &Request| {
            !matches!(it.action, Action::Approve { .. } | Action::Amend { .. } | Action::Stamp { .. })
        };
        for request in block.body.requests.into_iter().map(Request::into_signed).filter(is_kept) {
            let key = key_of(&request);
            let used = self.kept.used.entry(block.header.ticket()).or_default();
            let held = KEPT.get(&*self.store, &key);
            let is_shared = held.is_some() && BACKED.get(&*self.store, &key).is_some();
            if held.is_none() || is_shared {
                if *used >= room {
                    left_over.push(request);
                    continue;
                }
                *used += 1;
            }
            if is_shared {
                self.leave_shared_room(key);
            }
            self.put_kept(key, &request, held);
        }
        left_over
    }

    /// Only its owner can sign a second request for a place. The one that lasts longer is kept, or else the better offer.
    pub(super) fn put_kept(&self, key: KeptKey, request: &Request, held: Option<Request>) {
        if held.is_none_or(|held| request.outlasts(&held)) {
            KEPT.put(&*self.store, &key, request);
        }
    }

    /// Offers the mempool the next page of kept requests, and forgets those that no block can hold any more.
    pub(super) fn offer_kept(&mut self) {
        let page = KEPT.scan(&*self.store, &std::mem::take(&mut self.kept.next), PAGE);
        for request in Vec::from_iter(page.iter().filter(|it| self.ruled_out(it).is_some())) {
            KEPT.remove(&*self.store, &key_of(request));
            self.leave_shared_room(key_of(request));
        }
        let ((mempool, tip), mut refused) = (self.mempool_at_tip(), None);
        for request in &page {
            let queue = request.nonce().map(|_| request.account);
            if tip.is_open(request)
                && (queue.is_none() || queue != refused)
                && mempool.checked(request).is_none()
            {
                match mempool.submit(CheckedRequest::from_stored_block(request.clone()), tip) {
                    // The account's later requests can follow a rival just as well.
                    Ok(_) | Err(RequestError::NonceContested) => {}
                    Err(_) => refused = queue,
                }
            }
        }
        if let Some(last) = page.get(PAGE - 1) {
            // The rest of a stuck queue can wait, so that a long one does not delay the others.
            let is_stuck =
                last.nonce().is_some() && tip.is_open(last) && mempool.holds_up(last.account, tip).is_some();
            self.kept.next = if is_stuck { (last.account.0, FIRST_NAMED) } else { key_of(last) };
        }
    }
}

/// Two references of one account share a key only if its owner has searched for such a pair. One of them is then kept.
pub(super) fn key_of(request: &Request) -> KeptKey {
    let number = match request.place().1 {
        Claim::Nonce(nonce) => nonce,
        Claim::Reference(key) => FIRST_NAMED | u64::from_be_bytes(std::array::from_fn(|index| key[index])),
    };
    (request.account.0, number)
}
