//! Getting a request from the node that took it to whoever mines next.
//!
//! It is gossiped once, in a batch. Gossip does not come back for a node that was cut off or down, so every node
//! also offers the requests that linger in its pool to one peer after another, and a peer gossips those that
//! were new to it.

use std::collections::BTreeSet;

use chain::{Millis, Now, Request, RequestError, Submitted};
use vault::Key;

use crate::wire::{Direct, Gossip, MAX_REQUESTS};
use crate::{Offence, PeerId, Replica, Verdict};

/// A request on a quiet node leaves at once. After that, batches are this far apart.
const BATCH_GAP: Millis = Millis(20);

const OFFER_PERIOD: Millis = Millis(1_000);
/// The most requests in one offer.
const OFFER_SIZE: usize = 1_000;

/// All times here are steady times.
#[derive(Debug, Default)]
pub(crate) struct Offers {
    /// Pooled requests that gossip has not seen. The pool's bound is theirs.
    unsent: Vec<Request>,
    send_at: Millis,
    /// The accounts and nonces that were in the pool at the last offer.
    seen: BTreeSet<(Key, u64)>,
    offer_at: Millis,
    /// Counts offers, to take the peers and the parts of a large pool in turn.
    round: usize,
}

impl Offers {
    /// Requests that lost their block count as lingering at once. Every node on the losing side has them, so
    /// gossiping them from here would send each many times over.
    pub(crate) fn requeue(&mut self, requests: Vec<Request>) {
        self.seen.extend(requests.iter().map(|request| (request.account, request.nonce)));
    }

    pub(crate) fn next_wake(&self) -> Option<Millis> {
        (!self.unsent.is_empty()).then_some(self.send_at)
    }
}

impl Replica {
    /// Takes a client's request. That is no promise: only a sealed block saves it.
    ///
    /// A refusal rests on this node's own chain, so it is worth passing on only while the node is ready.
    pub fn submit(&mut self, request: Request) -> Result<Submitted, RequestError> {
        let refusal = match self.chain.submit(request.clone()) {
            Ok(submitted) => {
                self.offers.unsent.extend((submitted == Submitted::New).then_some(request));
                return Ok(submitted);
            }
            Err(refusal) => refusal,
        };
        // An advertisement that cannot pay, or finds the pool full, can still go in its producer's own block.
        let mut targets = self.miner.rigs().iter().map(|rig| rig.target);
        let producer = targets.find(|&target| request.advertises(target)).ok_or(refusal)?;
        self.chain.submit_for_own_block(producer, request).map(|()| Submitted::New)
    }

    pub(crate) fn on_gossiped_requests(
        &mut self,
        from: PeerId,
        requests: Vec<Request>,
    ) -> Result<Verdict, Offence> {
        let count = requests.len();
        let new = self.pool(from, requests)?;
        // Our peers charge us for every request that we forward. If one new request could carry a thousand useless
        // ones, a stranger could cheaply make honest nodes ignore each other.
        if 2 * new.len() >= count.max(1) {
            return Ok(Verdict::Forward);
        }
        self.offers.unsent.extend(new);
        Ok(Verdict::Ignore)
    }

    pub(crate) fn on_offered_requests(
        &mut self,
        from: PeerId,
        requests: Vec<Request>,
    ) -> Result<(), Offence> {
        let new = self.pool(from, requests)?;
        self.offers.unsent.extend(new);
        Ok(())
    }

    /// Pools a peer's requests, and returns those that were new.
    fn pool(&mut self, from: PeerId, requests: Vec<Request>) -> Result<Vec<Request>, Offence> {
        if !self.peers.get(&from).is_some_and(|peer| peer.budget.has_room_for_requests()) {
            return Ok(Vec::new());
        }
        self.charge(from, requests.len());
        let mut new = Vec::new();
        for request in requests {
            match self.chain.submit(request.clone()) {
                Ok(Submitted::New) => new.push(request),
                Err(refusal) if refusal.is_forgery() => return Err(Offence::Forged),
                Ok(Submitted::Known) | Err(_) => {}
            }
        }
        Ok(new)
    }

    pub(crate) fn spread_requests(&mut self, now: Now) {
        if now.steady >= self.offers.offer_at {
            self.offers.offer_at = now.steady + OFFER_PERIOD;
            self.advertise();
            self.offer();
        }
        if now.steady >= self.offers.send_at && !self.offers.unsent.is_empty() {
            self.offers.send_at = now.steady + BATCH_GAP;
            let salt = self.stamp(now);
            for batch in std::mem::take(&mut self.offers.unsent).chunks(MAX_REQUESTS) {
                self.outbox.publish(&Gossip::Requests { salt, requests: batch.to_vec() });
            }
        }
    }

    fn offer(&mut self) {
        let place = |request: &Request| (request.account, request.nonce);
        let seen = std::mem::replace(&mut self.offers.seen, self.chain.pending().map(place).collect());
        let lingering: Vec<&Request> =
            self.chain.pending().filter(|&request| seen.contains(&place(request))).collect();
        if lingering.is_empty() || self.peers.is_empty() {
            return;
        }
        let (round, peers, parts) =
            (self.offers.round, self.peers.len(), lingering.len().div_ceil(OFFER_SIZE));
        self.offers.round = round.wrapping_add(1);
        // Each lap of the peers starts one part further on, so that every peer is offered every part in the end.
        let part =
            lingering.chunks(OFFER_SIZE).nth((round % peers + round / peers) % parts).unwrap_or_default();
        for batch in part.chunks(MAX_REQUESTS) {
            let requests = batch.iter().map(|&request| request.clone()).collect();
            self.outbox.send(self.peers.keys().nth(round % peers).copied(), &Direct::Requests(requests));
        }
    }

    /// Prepares the advertisement of each key that a rig is pointed at, if this node holds the key.
    fn advertise(&mut self) {
        for key in self.miner.rigs().iter().map(|rig| rig.target) {
            if !self.chain.can_produce_for(key)
                && let Some(secret) = self.presence.secrets().iter().find(|secret| secret.key() == key)
            {
                let request =
                    Request::advertise(self.chain.network(), secret, self.chain.account(key).nonce, None);
                // Only a device's key is refused.
                _ = self.chain.submit_for_own_block(key, request);
            }
        }
    }
}
