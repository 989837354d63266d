//! Whom a node asks for the devices' words, and how often a device calls for them.
//!
//! A device's roll call costs every other device a message and a signature, whether it serves one challenge or a thousand. So nodes
//! that have the choice all ask the same device, and devices that are asked at the same time share one rate of roll calls between them.

use primitives::{Height, Millis};

use crate::PeerId;
use crate::context::Context;
use crate::peers::Peer;
use crate::timeouts::{
    BUSY_ROLL_CALL_GAP, DEVICE_ROLL_CALL_GAP, LONGEST_ROLL_CALL_GAP, ROLL_CALL_GAP, ROLL_CALL_REST,
    ROLL_CALL_RETRY,
};

/// How many peers are asked at once after a roll call has gone unanswered, if none is reliable.
const PEERS_ON_RETRY: usize = 3;

/// The most roll calls between two that try a device in a better seat. A try can keep clients waiting, so each doubles the count, and
/// it halves again while there is none to try. It is a count and no time, since only a busy node's choice matters to the devices.
const MOST_BETWEEN_TRIES: u32 = 2_048;

/// The choice of a node that is no device. All times here are steady times.
#[derive(Default)]
pub(super) struct Asking {
    since_try: u32,
    between_tries: u32,
    /// After how long a second peer is to be asked, if the last roll call went to one alone.
    hedge: Option<Millis>,
}

impl Asking {
    /// The peers that are likeliest to answer soon. One of the `askers` is waiting for an answer itself.
    ///
    /// A stranger can stay at the head of the line by slowing down gradually, or by taking many names. So a node that is stuck also
    /// asks every peer that it has not asked for as long as it takes to get stuck.
    pub(super) fn choose(
        &mut self,
        cx: &mut Context,
        askers: &[PeerId],
        is_retry: bool,
        is_stuck: bool,
        now: Millis,
    ) -> Vec<PeerId> {
        let may_ask = |id, peer: &Peer| peer.device.is_some() || (claims_lease(peer) && !askers.contains(id));
        let mut line = Vec::from_iter(cx.peers.iter().filter(|&(id, peer)| may_ask(id, peer)));
        line.sort_by_cached_key(|(_, peer)| peer.roll_calls.rank(seat_order(cx, peer), now));
        let tried = if is_retry { None } else { self.try_better_seat(cx, &mut line) };
        let asks_several = is_retry && !line.first().is_some_and(|(_, it)| it.roll_calls.is_reliable(now));
        let first = line.first().filter(|_| line.len() > 1 && !asks_several).map(|(_, it)| &it.roll_calls);
        let patience =
            first.and_then(|it| if tried.is_some() { it.patience() } else { it.patience_left(now) });
        self.hedge = patience.filter(|&left| left > Millis::ZERO);
        let count =
            if asks_several { PEERS_ON_RETRY } else { 1 + usize::from(patience == Some(Millis::ZERO)) };
        let others = line.split_off(line.len().min(count));
        line.extend(others.into_iter().filter(|(_, it)| is_stuck && !it.roll_calls.was_asked_lately(now)));
        let chosen = Vec::from_iter(line.into_iter().map(|(&id, _)| id));
        for &id in &chosen {
            cx.peers.entry(id).and_modify(|peer| peer.roll_calls.record_question(now));
        }
        tried.and_then(|id| cx.peers.get_mut(&id)).into_iter().for_each(|peer| peer.roll_calls.tries += 1);
        chosen
    }

    /// How long the peers that were chosen last may stay silent before the roll call is repeated.
    pub(super) fn retry_gap(&self) -> Millis {
        self.hedge.map_or(ROLL_CALL_RETRY, |hedge| hedge.clamp(ROLL_CALL_GAP, ROLL_CALL_RETRY))
    }

    /// Now and then puts a device with a better seat at the head of the `line`. It stays there if it answers about as soon.
    fn try_better_seat(&mut self, cx: &Context, line: &mut [(&PeerId, &Peer)]) -> Option<PeerId> {
        self.since_try += 1;
        if self.since_try < self.between_tries {
            return None;
        }
        let present = line.first().and_then(|(_, peer)| seat_order(cx, peer));
        let better = line.iter().enumerate().filter_map(|(place, (_, peer))| {
            let order = seat_order(cx, peer).filter(|&it| Some(it) < present && claims_lease(peer))?;
            Some(((order + 1) << peer.roll_calls.tries.min(16), place))
        });
        let waited = std::mem::take(&mut self.since_try);
        self.between_tries = waited / 2;
        line.swap(0, better.min()?.1);
        self.between_tries = MOST_BETWEEN_TRIES.min(2 * waited);
        line.first().map(|&(&id, _)| id)
    }
}

/// How often a node holds a roll call. All times here are steady times.
#[derive(Default)]
pub(super) struct Pace {
    /// How many challenges its last one served.
    pub(super) challenges: usize,
    /// The heights of the tip and of the sealed block, and when the node reached them.
    tip: ([Height; 2], Millis),
}

impl Pace {
    /// The least time between the last roll call and the next. Call it at every step.
    pub(super) fn gap(&mut self, cx: &Context, now: Millis) -> Millis {
        if !cx.keys.is_device() {
            return ROLL_CALL_GAP;
        }
        let heights = [cx.chain.tip().height, cx.chain.sealed().height];
        if self.tip.0 != heights {
            self.tip = (heights, now);
        }
        let alone = DEVICE_ROLL_CALL_GAP + Millis(self.challenges.saturating_sub(1) as u64);
        let gap = share(cx, alone.min(BUSY_ROLL_CALL_GAP), now);
        if now < self.tip.1 + ROLL_CALL_REST { gap.max(ROLL_CALL_REST) } else { gap }
    }
}

/// A device's gap, if it would be `alone` but for the others' roll calls. It takes the time that those leave, and at least an equal share.
fn share(cx: &Context, alone: Millis, now: Millis) -> Millis {
    let intervals = || cx.peers.values().filter_map(|peer| peer.roll_calls.calling_interval(now));
    let percent_taken: u64 = intervals().map(|it| 100 * BUSY_ROLL_CALL_GAP.0 / it.0.max(1)).sum();
    let in_the_rest = (100 * alone.0).checked_div(100_u64.saturating_sub(percent_taken));
    let equal = BUSY_ROLL_CALL_GAP.times(1 + intervals().count() as u64);
    in_the_rest.map_or(Millis::MAX, Millis).min(equal).min(LONGEST_ROLL_CALL_GAP)
}

fn claims_lease(peer: &Peer) -> bool {
    peer.status.is_some_and(|status| status.has_lease)
}

/// A device's place in the order that all nodes share. It starts in the middle, since the first seats lead payouts and the last sweeps.
fn seat_order(cx: &Context, peer: &Peer) -> Option<usize> {
    let seats = cx.chain.federation().devices().len();
    (usize::from(peer.device?) + seats.div_ceil(2)).checked_rem(seats)
}
