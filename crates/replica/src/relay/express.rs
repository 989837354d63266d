//! The short way from a client to the members, who mine nearly all blocks, for when gossip goes in rounds.
//!
//! Nodes send their clients' requests towards one device, the *hub*, which sends them to every member. That takes one packet for each
//! member, where gossip as quick would take several for each node. Gossip still carries every request, so a hub that drops them costs a
//! round or two.

use chain::Request;
use primitives::Millis;

use crate::PeerId;
use crate::context::Context;
use crate::presence::Presence;
use crate::timeouts::EXPRESS_INTERVAL;
use crate::wire::{Direct, MAX_REQUESTS};

/// A longer message uses up more intervals, so that express and gossip together stay within a peer's rate limit.
const PER_INTERVAL: usize = 16;

/// All times here are steady times.
#[derive(Debug, Default)]
pub(super) struct Express {
    waiting: Vec<Request>,
    send_at: Millis,
}

impl Express {
    pub(super) fn next_wake(&self) -> Option<Millis> {
        (!self.waiting.is_empty()).then_some(self.send_at)
    }

    /// What exceeds a message is left to gossip, where so many fill a round and do not wait.
    pub(super) fn extend(&mut self, requests: &[Request]) {
        self.waiting.extend(requests.iter().take(MAX_REQUESTS - self.waiting.len()).cloned());
    }

    pub(super) fn clear(&mut self) {
        self.waiting.clear();
    }

    pub(super) fn step(&mut self, cx: &mut Context, presence: &Presence, now: Millis) {
        if self.next_wake().is_some_and(|at| at <= now) {
            self.send_at = now + EXPRESS_INTERVAL.times(self.waiting.len().div_ceil(PER_INTERVAL) as u64);
            cx.outbox.send(next_hop(cx, presence, now), &Direct::Requests(std::mem::take(&mut self.waiting)));
        }
    }
}

pub(super) fn is_hub(cx: &Context, presence: &Presence) -> bool {
    cx.keys.is_device() && hub(cx, presence) == cx.keys.device()
}

/// Of the live devices that this node knows, the first from two thirds of the way through the seats. Others lead payouts, roll calls and sweeps.
fn hub(cx: &Context, presence: &Presence) -> Option<u8> {
    let seats = cx.chain.federation().devices().len();
    let live = presence.live_peers(cx).filter_map(|peer| peer.device).chain(cx.keys.device());
    live.min_by_key(|&seat| (usize::from(seat) + seats / 3).checked_rem(seats))
}

fn next_hop(cx: &Context, presence: &Presence, now: Millis) -> Vec<PeerId> {
    let mut peers = match hub(cx, presence) {
        // A peer that answers roll calls has a way to the devices.
        None => cx.peers.ids_where(|_, peer| peer.roll_calls.is_reliable(now)),
        hub if hub == cx.keys.device() => {
            return cx.peers.ids_where(|_, peer| peer.is_signer() && peer.device.is_none());
        }
        hub => cx.peers.ids_where(|_, peer| peer.device == hub),
    };
    peers.truncate(1);
    peers
}
