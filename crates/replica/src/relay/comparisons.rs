//! How a device knows that it has not fallen behind the others in hearing of [payments](super::payments).
//!
//! Silence proves nothing, so it keeps asking each of them whether it has all that they have. The answer comes only once it has acknowledged
//! the end of that device's list. A device that is cut off, or cannot check a batch, gets none.

use std::collections::BTreeMap;

use primitives::{BasaltHeight, Millis, Now};

use crate::PeerId;
use crate::context::Context;
use crate::peers::Peer;
use crate::sync;
use crate::timeouts::COMPARISON_INTERVAL;
use crate::wire::{Comparison, Direct, Payments};

/// The questions between this device and one other.
#[derive(Debug, Default)]
pub(crate) struct PeerComparisons {
    ask_at: Millis,
    /// Its oldest open question, and when that came. To go by the newest would leave a slow device without any answer.
    question: Option<(Millis, Millis)>,
    /// Its answer, until this device has read Basalt as far. Its list leaves out what has been forwarded up to there.
    answer: Option<(Millis, BasaltHeight)>,
    /// This device has every payment that the other had at this time.
    we_have_all_as_of: Option<Millis>,
}

pub(super) fn handle(peer: &mut Peer, message: Comparison, now: Now) {
    let PeerComparisons { question, answer, .. } = &mut peer.comparisons;
    match message {
        Comparison::Ask(asked_at) => _ = question.get_or_insert((asked_at, now.steady)),
        Comparison::YouHaveAll { asked_at, basalt } if asked_at <= now.steady => {
            answer.get_or_insert((asked_at, basalt));
        }
        Comparison::YouHaveAll { .. } => {}
    }
}

pub(super) fn step(cx: &mut Context, now: Now) {
    let Some(basalt) = cx.custody.basalt_height().filter(|_| cx.keys.is_device()) else { return };
    let mut send = |to: PeerId, message| cx.outbox.send([to], &Direct::Payments(Payments::Compare(message)));
    for (&id, peer) in cx.peers.iter_mut().filter(|(_, peer)| peer.device.is_some()) {
        let (state, it_has_all_as_of) = (&mut peer.comparisons, peer.payments.has_all_as_of);
        if now.steady >= state.ask_at {
            state.ask_at = now.steady + COMPARISON_INTERVAL;
            send(id, Comparison::Ask(now.steady));
        }
        if let Some((asked_at, _)) = state.question.take_if(|(_, came_at)| it_has_all_as_of >= Some(*came_at))
        {
            send(id, Comparison::YouHaveAll { asked_at, basalt });
        }
        if let Some((asked_at, _)) = state.answer.take_if(|(_, height)| *height <= basalt) {
            state.we_have_all_as_of = state.we_have_all_as_of.max(Some(asked_at));
        }
    }
}

/// This device has every payment that a majority of the devices had at this time.
pub(super) fn we_have_all_as_of(cx: &Context, now: Now) -> Option<Millis> {
    latest_of_majority(cx, now, |peer| peer.comparisons.we_have_all_as_of)
}

/// A majority of the devices have every payment that this one had at this time.
pub(super) fn they_have_all_as_of(cx: &Context, now: Now) -> Option<Millis> {
    latest_of_majority(cx, now, |peer| peer.payments.has_all_as_of)
}

/// That is as many devices as a roll call needs, this one included.
fn latest_of_majority(cx: &Context, now: Now, time: impl Fn(&Peer) -> Option<Millis>) -> Option<Millis> {
    let mut others = Vec::from_iter(cx.peers.values().filter_map(|peer| peer.device.zip(time(peer))));
    others.sort_unstable();
    let by_seat = BTreeMap::from_iter(others.into_iter().chain(cx.keys.device().zip(Some(now.steady))));
    let mut times = Vec::from_iter(by_seat.into_values());
    times.sort_unstable();
    times.into_iter().nth_back(sync::words_needed(cx) - 1)
}
