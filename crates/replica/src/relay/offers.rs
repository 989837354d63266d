//! Bringing free watches and sightings to the producers.
//!
//! A node tells its peers, in turn, what it would have the next block record. They offer it in their own turn, so it reaches every
//! producer. Nothing is acknowledged: a node goes on offering whatever its best chain lacks.

use std::ops::Bound;

use chain::{Extension, MAX_BLOCK_WATCHES, Watch};
use primitives::{Millis, Now, Sender};

use crate::PeerId;
use crate::context::Context;
use crate::timeouts::OFFER_INTERVAL;
use crate::wire::Direct;

#[derive(Default)]
pub(crate) struct OfferRelay {
    last_peer: Option<PeerId>,
    next_at: Millis,
}

impl OfferRelay {
    pub(crate) fn handle(cx: &mut Context, from: PeerId, offer: Extension, now: Now) {
        // Offers must never use up a peer's room for votes.
        if let Some(peer) =
            cx.peers.get_mut(&from).filter(|it| it.rate_limit.has_room_for_download(now.steady))
        {
            peer.rate_limit.charge(offer.watches.len() + offer.sightings.len(), now.steady);
            cx.custody.hear_offer(&cx.chain, Sender(from.0), peer.is_known(), offer);
        }
    }

    /// `youth` is this member's proof of youth, if it needs another producer to record that.
    pub(crate) fn step(&mut self, cx: &mut Context, youth: Option<Watch>, now: Now) {
        if now.steady < self.next_at {
            return;
        }
        self.next_at = now.steady + OFFER_INTERVAL;
        let mut offer = cx.custody.offer(&cx.chain);
        offer.watches = youth.into_iter().chain(offer.watches).take(MAX_BLOCK_WATCHES).collect();
        if offer != Extension::default() {
            let later =
                cx.peers.range((self.last_peer.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
            self.last_peer = later.chain(cx.peers.iter()).next().map(|(&id, _)| id);
            cx.outbox.send(self.last_peer, &Direct::Offer(offer));
        }
    }
}
