//! Offering peers the requests that linger in the mempool, in case gossip missed them.
//!
//! A node offers one peer after another the tags of those requests, and sends whole only what that peer asks for. A peer that needed
//! nothing of a full offer misses its next turns, so a full mempool costs little while all nodes agree on it.

use std::collections::BTreeSet;

use chain::{Place, Request};
use primitives::Now;

use crate::PeerId;
use crate::context::Context;
use crate::wire::{Direct, Inventory, MAX_REQUESTS, MAX_TAGS, Tag};

/// The most turns in a row that a peer misses.
const MOST_MISSED_TURNS: u32 = 7;

/// Comparing this many tags or requests costs a unit of a peer's rate limit.
const TAGS_PER_UNIT: usize = 500;

#[derive(Debug, Default)]
pub(super) struct Lingering {
    /// The places that were taken in the mempool at the last offer, sorted.
    seen: Vec<Place>,
    /// Counts turns, to take the peers in order.
    round: usize,
}

impl Lingering {
    /// Gives the next peer its turn.
    pub(super) fn offer(&mut self, cx: &mut Context) {
        let (turn, peers) = (self.round, cx.peers.len());
        self.round = turn.wrapping_add(1);
        let next = turn.checked_rem(peers).and_then(|place| cx.peers.iter_mut().nth(place));
        let Some((&id, peer)) = next else { return drop(self.tags(cx)) };
        if let Some(left) = peer.offers.turns_to_miss.checked_sub(1) {
            peer.offers.turns_to_miss = left;
            return;
        }
        let lingering = self.tags(cx);
        let Some(offers) = cx.peers.get_mut(&id).map(|peer| &mut peer.offers) else { return };
        // Each peer gets the parts of a large mempool in turn, and its neighbours start it at different ones.
        let part =
            (offers.count.wrapping_add(cx.run as usize)).checked_rem(lingering.len().div_ceil(MAX_TAGS));
        let Some(tags) = part.and_then(|part| lingering.chunks(MAX_TAGS).nth(part)) else { return };
        offers.backoff =
            if lingering.len() >= MAX_TAGS { MOST_MISSED_TURNS.min(2 * offers.backoff + 1) } else { 0 };
        (offers.turns_to_miss, offers.count, offers.is_open) =
            (offers.backoff, offers.count.wrapping_add(1), true);
        cx.outbox.send([id], &Direct::Inventory(Inventory::Offer(tags.to_vec())));
    }

    /// Those of the requests that were already waiting at the last call.
    fn tags(&mut self, cx: &mut Context) -> Vec<Tag> {
        // Requests that lost their block count as lingering at once. Every node on the losing side has them, so
        // gossiping them from here would send each many times over.
        let requeued = cx.take_requeued();
        let before = std::mem::replace(&mut self.seen, cx.chain.pending().map(Request::place).collect());
        let lingers = |place: &Place| before.binary_search(place).is_ok() || requeued.contains(place);
        let pending = cx.chain.pending().zip(&self.seen);
        let tags = pending.filter(|(_, place)| lingers(place)).map(|(request, _)| Tag::of(request)).collect();
        self.seen.sort_unstable();
        tags
    }
}

/// Answers an offer or a request for some of ours.
pub(crate) fn handle(cx: &mut Context, from: PeerId, message: Inventory, now: Now) {
    let Some(peer) = cx.peers.get_mut(&from) else { return };
    match message {
        Inventory::Offer(tags) if peer.rate_limit.has_room_for_requests(now.steady) => {
            peer.rate_limit.charge((tags.len() + cx.chain.pending_count()) / TAGS_PER_UNIT, now.steady);
            let mut lacking = BTreeSet::from_iter(tags);
            cx.chain.pending().for_each(|request| _ = lacking.remove(&Tag::of(request)));
            if !lacking.is_empty() {
                cx.outbox.send([from], &Direct::Inventory(Inventory::Want(Vec::from_iter(lacking))));
            }
        }
        // One answer for each offer, or a few bytes could make this node send its whole mempool again and again.
        Inventory::Want(tags) if std::mem::take(&mut peer.offers.is_open) => {
            (peer.offers.backoff, peer.offers.turns_to_miss) = (0, 0);
            let mut wanted = BTreeSet::from_iter(tags);
            let requests =
                Vec::from_iter(cx.chain.pending().filter(|it| wanted.remove(&Tag::of(it))).cloned());
            for batch in requests.chunks(MAX_REQUESTS) {
                cx.outbox.send([from], &Direct::Requests(batch.to_vec()));
            }
        }
        Inventory::Offer(_) | Inventory::Want(_) => {}
    }
}
