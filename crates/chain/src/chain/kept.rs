//! The requests of blocks that were 12 deep and then lost. Their senders may have stopped sending them, so they stay on disk
//! until a sealed block has used their nonces.
//!
//! The mempool owes them nothing special. Whenever it has forgotten one, through a restart, an eviction or a long wait, it is
//! offered that one again.

use std::collections::BTreeMap;

use primitives::Slot;

use super::Chain;
use crate::rules::Admission;
use crate::state::tables::{BACKED, KEPT, KeptKey};
use crate::types::{Action, Block, CheckedRequest, Request, RequestError, Ticket};

/// How many full blocks of requests one ticket can leave behind. Its owner can sign any number of blocks, and requests that are
/// never recorded cost nothing. Each ticket has its own room, so no flood displaces what another ticket's block held.
const BLOCKS_PER_TICKET: usize = 4;

/// How many are looked at each time that the tip moves.
pub(super) const PAGE: usize = 1_024;

#[derive(Default)]
pub(super) struct Kept {
    /// How many requests the blocks of each unsealed ticket have left since the node started.
    used: BTreeMap<Ticket, usize>,
    /// Where the next page begins.
    next: KeptKey,
    /// The same for those that are kept only for their accounts' money.
    pub(super) next_backed: KeptKey,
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
    pub(super) fn keep_requests(&mut self, block: &Block) -> Vec<Request> {
        let room = BLOCKS_PER_TICKET * self.genesis.params.max_block_requests;
        let mut left_over = Vec::new();
        // An operator may retract an approval, and no disk may bring that back. One that stands is signed again, and so is a stamp.
        let is_kept = |it: &&Request| !matches!(it.action, Action::Approve { .. } | Action::Stamp { .. });
        for request in block.body.requests.iter().filter(is_kept) {
            let key = key_of(request);
            let used = self.kept.used.entry(block.header.ticket()).or_default();
            if KEPT.get(&*self.store, &key).is_none() || BACKED.get(&*self.store, &key).is_some() {
                if *used >= room {
                    left_over.push(request.clone());
                    continue;
                }
                *used += 1;
                BACKED.remove(&*self.store, &key);
            }
            self.put_kept(request);
        }
        left_over
    }

    /// Only its owner can sign a second request for a nonce. The higher maximum fee is the likelier to be recorded.
    pub(super) fn put_kept(&self, request: &Request) {
        let key = key_of(request);
        if KEPT.get(&*self.store, &key).is_none_or(|held| request.action.max_fee() > held.action.max_fee()) {
            KEPT.put(&*self.store, &key, request);
        }
    }

    /// Offers the mempool the next page of kept requests, and forgets those whose nonces are sealed.
    pub(super) fn offer_kept(&mut self) {
        let page = KEPT.scan(&*self.store, &std::mem::take(&mut self.kept.next), PAGE);
        let tip = Admission { genesis: &self.genesis, state: &self.tip_state, tariff: self.tariff() };
        let mut refused = None;
        for request in &page {
            let Request { account, nonce, .. } = *request;
            if nonce < self.sealed_state.account(&account).nonce {
                KEPT.remove(&*self.store, &key_of(request));
            } else if nonce >= tip.state.account(&account).nonce
                && refused != Some(account)
                && self.mempool.checked(request).is_none()
            {
                let request = CheckedRequest::from_stored_block(request.clone());
                match self.mempool.submit(request, tip, self.tree.tip().height) {
                    // The account's later requests can follow a rival just as well.
                    Ok(_) | Err(RequestError::NonceContested) => {}
                    Err(_) => refused = Some(account),
                }
            }
        }
        if let Some(last) = page.get(PAGE - 1) {
            // The rest of a stuck account can wait, so that a long queue of them does not delay the others.
            let is_stuck = last.nonce >= tip.state.account(&last.account).nonce
                && self.mempool.holds_up(last.account, tip).is_some();
            self.kept.next = (last.account.0, if is_stuck { u64::MAX } else { last.nonce });
        }
    }
}

pub(super) fn key_of(request: &Request) -> KeptKey {
    (request.account.0, request.nonce)
}
