//! Offering peers the requests that linger in the mempool, in case gossip missed them.
//!
//! A node offers one peer after another the tags of those requests, and sends whole only what that peer asks for. A peer that needed
//! nothing of a full offer misses its next turns, so a full mempool costs little while all nodes agree on it.

use std::collections::BTreeSet;

use chain::Request;
use primitives::Now;

use crate::PeerId;
use crate::context::Context;
use crate::wire::{Direct, Inventory, MAX_REQUESTS, MAX_TAGS, Tag};

/// The most turns in a row that a peer misses.
const MOST_MISSED_TURNS: u32 = 7;

/// Comparing this many tags costs a unit of a peer's rate limit.
const TAGS_PER_UNIT: usize = 500;

#[derive(Debug, Default)]
pub(super) struct Lingering {
    /// How many requests had come to the mempool at the last offer.
    arrivals: u64,
    /// Counts turns, to take the peers in order.
    round: usize,
}

impl Lingering {
    /// Gives the next peer its turn.
    pub(super) fn offer(&mut self, cx: &mut Context) {
        let (turn, peers) = (self.round, cx.peers.len());
        self.round = turn.wrapping_add(1);
        let next = turn.checked_rem(peers).and_then(|place| cx.peers.iter_mut().nth(place));
        let Some((&id, peer)) = next else { return drop(self.part(cx, 0)) };
        if let Some(left) = peer.offers.turns_to_miss.checked_sub(1) {
            peer.offers.turns_to_miss = left;
            return;
        }
        // Each peer gets the parts of a large mempool in turn, and its neighbours start it at different ones.
        let number = peer.offers.count.wrapping_add(cx.run as usize);
        let (lingering, tags) = self.part(cx, number);
        let Some(offers) = cx.peers.get_mut(&id).map(|peer| &mut peer.offers).filter(|_| lingering > 0)
        else {
            return;
        };
        offers.backoff =
            if lingering >= MAX_TAGS { MOST_MISSED_TURNS.min(2 * offers.backoff + 1) } else { 0 };
        (offers.turns_to_miss, offers.count, offers.is_open) =
            (offers.backoff, offers.count.wrapping_add(1), true);
        cx.outbox.send([id], &Direct::Inventory(Inventory::Offer(tags)));
    }

    /// How many of the requests were already waiting at the last call, and the tags of one part of them.
    fn part(&mut self, cx: &mut Context, number: usize) -> (usize, Vec<Tag>) {
        // Requests that lost their block count as lingering at once. Every node on the losing side has them, so
        // gossiping them from here would send each many times over.
        let requeued = cx.take_requeued();
        let before = std::mem::replace(&mut self.arrivals, cx.chain.arrivals());
        let lingering =
            || cx.chain.pending_arrivals().filter(|&(place, at, _)| at <= before || requeued.contains(place));
        let count = lingering().count();
        let first = number.checked_rem(count.div_ceil(MAX_TAGS)).unwrap_or_default() * MAX_TAGS;
        (count, lingering().skip(first).take(MAX_TAGS).map(|(.., request)| Tag::of(request)).collect())
    }
}

/// Answers an offer or a request for some of ours.
pub(crate) fn handle(cx: &mut Context, from: PeerId, message: Inventory, now: Now) {
    let Some(peer) = cx.peers.get_mut(&from) else { return };
    match message {
        Inventory::Offer(tags) if peer.rate_limit.has_room_for_requests(now.steady) => {
            peer.rate_limit.charge(tags.len() / TAGS_PER_UNIT, now.steady);
            let lacking = BTreeSet::from_iter(tags.into_iter().filter(|tag| tag.find(&cx.chain).is_none()));
            if !lacking.is_empty() {
                cx.outbox.send([from], &Direct::Inventory(Inventory::Want(Vec::from_iter(lacking))));
            }
        }
        // One answer for each offer, or a few bytes could make this node send its whole mempool again and again.
        Inventory::Want(tags) if std::mem::take(&mut peer.offers.is_open) => {
            (peer.offers.backoff, peer.offers.turns_to_miss) = (0, 0);
            let wanted = BTreeSet::from_iter(tags).into_iter().filter_map(|tag| tag.find(&cx.chain));
            let mut requests = Vec::from_iter(wanted.cloned());
            requests.sort_by_cached_key(Request::place);
            for batch in requests.chunks(MAX_REQUESTS) {
                cx.outbox.send([from], &Direct::Requests(batch.to_vec()));
            }
        }
        Inventory::Offer(_) | Inventory::Want(_) => {}
    }
}
