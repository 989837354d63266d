//! Getting a user's request from the node that took it to whoever mines next.
//!
//! A request is gossiped once, in a batch. Gossip does not come back for a node that was cut off or down, so every
//! node also offers its peers the requests that [linger](super::lingering) in its mempool. A peer gossips those that were new to it.
//!
//! A quiet node passes each batch on as it comes. A busy one gathers what was new to it, and gossips that in *rounds*, since every packet
//! wakes a peer. Members then get the requests ahead of the rounds, by [express].

use chain::{Action, CheckedRequest, Request, RequestError, Submitted};
use primitives::{Key, Millis, Now};

use super::express::{self, Express};
use super::lingering::Lingering;
use super::unsent::Unsent;
use crate::context::Context;
use crate::presence::Presence;
use crate::timeouts::{REQUEST_BATCH_INTERVAL, REQUEST_REBROADCAST_INTERVAL, REQUEST_ROUND};
use crate::wire::{Direct, Gossip, MAX_REQUESTS};
use crate::{Misbehaviour, PeerId, Rig, Verdict};

/// A node that has been quiet gossips this many batches before the next has to wait for its round.
const BATCHES_AHEAD: u64 = 32;

/// A batch with this many new requests has little more to gain by waiting.
const FULL_ROUND: usize = 48;

/// All times here are steady times.
#[derive(Debug, Default)]
pub(crate) struct RequestRelay {
    /// Requests in the mempool that gossip has not seen.
    unsent: Unsent,
    send_at: Millis,
    rounds: Rounds,
    express: Express,
    lingering: Lingering,
    rebroadcast_at: Millis,
    /// The keys that the rigs of this node's separate signer mine for.
    pub(crate) signers_targets: Vec<Key>,
    /// An advertisement that a listed peer has just sent by itself, as a signer's node passes on one that is free.
    lone: Option<Request>,
    /// How many of the addresses that the baton has named the mempool knows.
    named_addresses: usize,
}

/// Each batch that is gossiped uses up one round.
#[derive(Debug, Default)]
struct Rounds {
    used_until: Millis,
}

impl Rounds {
    fn use_one(&mut self, now: Millis) {
        self.used_until =
            (self.used_until.max(now) + REQUEST_ROUND).min(now + REQUEST_ROUND.times(BATCHES_AHEAD));
    }

    fn next_at(&self) -> Millis {
        self.used_until.since(REQUEST_ROUND.times(BATCHES_AHEAD - 1))
    }

    /// Whether this node has to wait for its rounds, or so nearly that others may.
    fn are_scarce(&self, now: Millis) -> bool {
        self.used_until > now + REQUEST_ROUND.times(BATCHES_AHEAD * 3 / 4)
    }
}

impl RequestRelay {
    pub(crate) fn next_wake(&self) -> Option<Millis> {
        self.gossip_at().into_iter().chain(self.express.next_wake()).min()
    }

    fn gossip_at(&self) -> Option<Millis> {
        match self.unsent.len() {
            0 => None,
            1..FULL_ROUND => Some(self.send_at.max(self.rounds.next_at())),
            _ => Some(self.send_at),
        }
    }

    /// Takes a client's request into the mempool, and gossips it soon.
    pub(crate) fn submit(
        &mut self,
        cx: &mut Context,
        rigs: &[Rig],
        checked: CheckedRequest,
    ) -> Result<Submitted, RequestError> {
        let request = checked.request().clone();
        let error = match cx.chain.submit_checked(checked) {
            Ok(Submitted::Known) => return Ok(Submitted::Known),
            Ok(Submitted::New) => {
                self.spread(vec![request], true);
                return Ok(Submitted::New);
            }
            Err(error) => error,
        };
        // An advertisement that cannot pay, or finds the mempool full, can still go in its producer's own block.
        let mut targets = rigs.iter().map(|rig| rig.target).chain(self.signers_targets.iter().copied());
        let producer = targets.find(|&target| request.advertises(target)).ok_or(error)?;
        if rigs.is_empty() {
            cx.outbox.send(cx.peers.keys().copied(), &Direct::Requests(vec![request.clone()]));
        }
        cx.chain.submit_for_own_block(producer, request).map(|()| Submitted::New)
    }

    fn spread(&mut self, new: Vec<Request>, by_express_too: bool) {
        if by_express_too {
            self.express.extend(&new);
        }
        self.unsent.extend(new);
    }

    /// A batch is passed on as it came only if its envelope `is_as_ours`. Any other could hide it from our peers, or get us banned.
    pub(crate) fn handle_gossip(
        &mut self,
        cx: &mut Context,
        presence: &Presence,
        from: PeerId,
        requests: Vec<Request>,
        is_as_ours: bool,
        now: Now,
    ) -> Result<Verdict, Misbehaviour> {
        let count = requests.len();
        let (new, known) = accept_to_mempool(cx, from, requests, now)?;
        // Our peers blame us for every request that we forward. One that was refused may not have been checked, and could get us
        // banned. And if one new request could carry many old ones, a stranger could cheaply make honest nodes ignore each other.
        let is_fit = is_as_ours && new.len() + known == count && new.len() >= known.max(1);
        if is_fit && (new.len() >= FULL_ROUND || now.steady >= self.rounds.next_at()) {
            self.rounds.use_one(now.steady);
            return Ok(Verdict::Accept);
        }
        self.spread(new, express::is_hub(cx, presence));
        Ok(Verdict::Ignore)
    }

    pub(crate) fn handle_rebroadcast(
        &mut self,
        cx: &mut Context,
        from: PeerId,
        requests: Vec<Request>,
        now: Now,
    ) -> Result<(), Misbehaviour> {
        if let [lone] = requests.as_slice()
            && matches!(lone.action, Action::Advertise { .. })
            && cx.peers.get(&from).is_some_and(|peer| peer.is_listed)
        {
            self.lone = Some(lone.clone());
        }
        let is_past_the_hub =
            !cx.keys.is_device() && cx.peers.get(&from).is_some_and(|it| it.device.is_some());
        self.spread(accept_to_mempool(cx, from, requests, now)?.0, !is_past_the_hub);
        Ok(())
    }

    pub(crate) fn step(&mut self, cx: &mut Context, presence: &Presence, rigs: &[Rig], now: Now) {
        cx.custody.addresses().refuse_as_recipients(&mut cx.chain, &mut self.named_addresses);
        if let Some(request) = self.lone.take()
            && let Some(rig) = rigs.iter().find(|rig| request.advertises(rig.target))
        {
            _ = cx.chain.submit_for_own_block(rig.target, request);
        }
        if now.steady >= self.rebroadcast_at {
            self.rebroadcast_at = now.steady + REQUEST_REBROADCAST_INTERVAL;
            advertise(cx, rigs);
            cx.compactor.tick(&cx.chain);
            self.lingering.offer(cx);
        }
        if self.rounds.are_scarce(now.steady) {
            self.express.step(cx, presence, now.steady);
        } else {
            self.express.clear();
        }
        if self.gossip_at().is_some_and(|at| at <= now.steady) {
            self.send_at = now.steady + REQUEST_BATCH_INTERVAL;
            self.rounds.use_one(now.steady);
            let (salt, mut requests) = (cx.timestamp(now), self.unsent.take(now.steady));
            requests.retain(|request| cx.chain.is_pending(request));
            for batch in requests.chunks(MAX_REQUESTS) {
                cx.outbox.publish(&Gossip::Requests { salt, requests: batch.to_vec() });
            }
        }
    }
}

/// Adds a peer's requests to the mempool, and returns those that were new, and how many it already had.
fn accept_to_mempool(
    cx: &mut Context,
    from: PeerId,
    requests: Vec<Request>,
    now: Now,
) -> Result<(Vec<Request>, usize), Misbehaviour> {
    if !cx.peers.get(&from).is_some_and(|peer| peer.rate_limit.has_room_for_requests(now.steady)) {
        return Ok((Vec::new(), 0));
    }
    cx.peers.charge(from, requests.len(), now);
    let (mut new, mut known) = (Vec::new(), 0);
    for request in requests {
        // Its signature goes unchecked, so it does not count as known.
        if cx.chain.has_overtaken(&request) {
            continue;
        }
        match cx.chain.submit(request.clone()) {
            Ok(Submitted::New) => new.push(request),
            Ok(Submitted::Known) => known += 1,
            Err(error) if error.is_forgery() => return Err(Misbehaviour::Forged),
            Err(_) => {}
        }
    }
    Ok((new, known))
}

/// Prepares the advertisement of each key that a rig is pointed at, if this node holds the key.
fn advertise(Context { chain, keys, .. }: &mut Context, rigs: &[Rig]) {
    for key in rigs.iter().map(|rig| rig.target) {
        if !chain.can_produce_for(key)
            && let Some(request) = keys.signer.advertise(chain, key)
        {
            // Only a device's key is refused.
            _ = chain.submit_for_own_block(key, request);
        }
    }
}
