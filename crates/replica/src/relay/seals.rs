//! Validating and relaying seals.
//!
//! Every device assembles its own copy of a seal. Each node passes on the first that it gets, and no other.

use std::collections::VecDeque;

use chain::{Never, NotYet, Seal, SealError};
use primitives::{Millis, Now};

use super::route::Route;
use crate::context::Context;
use crate::presence::Presence;
use crate::sync::SyncTracker;
use crate::timeouts::SEAL_GOSSIP_DELAY;
use crate::wire::Gossip;
use crate::{Misbehaviour, Verdict};

#[derive(Default)]
pub(crate) struct SealRelay {
    /// New seals, and when each is to be gossiped.
    queue: VecDeque<(Millis, Seal)>,
}

impl SealRelay {
    pub(crate) fn handle(
        &mut self,
        cx: &mut Context,
        presence: &Presence,
        tracker: &mut SyncTracker,
        route: Route,
        seal: Seal,
        now: Now,
    ) -> Result<Verdict, Misbehaviour> {
        // Gossip would take our own copy of the same bytes for a duplicate, so this one must go on in its place.
        if !route.is_direct()
            && let Some(place) = self.queue.iter().position(|(_, ours)| *ours == seal)
        {
            self.queue.remove(place);
            return Ok(Verdict::Accept);
        }
        let (from, number, block) = (route.peer(), seal.number(), seal.block());
        let outcome = cx.add_seal(seal.clone());
        if outcome != Err(Never::Stale.into()) {
            cx.peers.charge(from, seal.signatures(), now);
        }
        match outcome {
            Ok(()) => {
                cx.peers.entry(from).and_modify(|peer| peer.seal = peer.seal.max(number));
                cx.push_seal(&presence.assigned_members(cx));
                if route.is_direct() {
                    self.enqueue(seal, now);
                }
                Ok(Verdict::Accept)
            }
            Err(SealError::NotYet(lack)) => {
                // A valid commit shows that this node really has missed something. That of another epoch than ours does not.
                if !matches!(lack, NotYet::MissedOffice(_) | NotYet::NotFinal(_)) {
                    tracker.record_proof_of_lag(now);
                }
                cx.peers.entry(from).and_modify(|peer| peer.download.wanted = Some(block));
                Ok(Verdict::Ignore)
            }
            Err(error) if error.is_forgery() => {
                tracing::warn!(%from, %block, %error, "refused a seal");
                Err(Misbehaviour::Forged)
            }
            Err(_) => Ok(Verdict::Ignore),
        }
    }

    /// Adds and relays the seal that this device's own voter has decided.
    pub(crate) fn handle_decision(&mut self, cx: &mut Context, presence: &Presence, seal: Seal, now: Now) {
        if cx.add_seal(seal.clone()).is_ok() {
            cx.push_seal(&presence.assigned_members(cx));
            self.enqueue(seal, now);
        }
    }

    pub(crate) fn next_wake(&self) -> Option<Millis> {
        self.queue.front().map(|&(due, _)| due)
    }

    /// Gossips the seals whose delay has passed.
    pub(crate) fn step(&mut self, cx: &mut Context, now: Now) {
        while let Some((_, seal)) = self.queue.pop_front_if(|(due, _)| *due <= now.steady) {
            cx.outbox.publish(&Gossip::Seal(seal));
        }
    }

    fn enqueue(&mut self, seal: Seal, now: Now) {
        self.queue.push_back((now.steady + SEAL_GOSSIP_DELAY, seal));
    }
}
