//! When devices begin a recovery seal, and for which block. Nothing that is saved rests on this.
//!
//! A device with a floor is no witness and gives no word, and only a seal frees it. So it takes one only if that seal is within reach, and
//! if nothing cheaper will do:
//!
//! - A quorum offers the very same block, and each of them is permitted to take it. They say so once more before it takes its first.
//! - Too few devices can vote to bring the others back, or they have had their time and failed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use chain::{Chain, Relation};
use primitives::{BlockId, Millis};
use signer::{ANSWER_MAX_AGE, Footing, Reply, is_floor_over, meets_every_roll_call};

use crate::context::Context;
use crate::hindrance::Hindrance;
use crate::peers::Peer;
use crate::timeouts::{
    LAGGARDS_EXPECTED_FOR, NEWCOMER_FOR, SEALS_STOPPED_AFTER, VOTERS_AWAITED_FOR, WITNESSES_AWAITED_FOR,
};

/// A device's offers of this many blocks count, since blocks can come faster than offers.
const OFFERS_PER_SEAT: usize = 16;

/// All times here are steady times.
#[derive(Default)]
pub(crate) struct Muster {
    /// By seat, this device's own included. The newest comes first.
    offers: BTreeMap<u8, VecDeque<Offer>>,
    /// Since when a quorum has answered while seals have stopped.
    needed_since: Option<Millis>,
    /// Since when a floor has been due, and a quorum has seemed to offer one.
    offered_since: Option<Millis>,
    attempt: Option<Attempt>,
    /// The other devices that run, by seat, and since when they have.
    running: BTreeMap<u8, Millis>,
}

struct Offer {
    block: BlockId,
    first_at: Millis,
    last_at: Millis,
}

/// A recovery in which this device has taken a floor.
struct Attempt {
    floor: BlockId,
    began_at: Millis,
    /// The other devices that ran when it last had that floor, apart from those that had only just joined.
    among: BTreeSet<u8>,
    /// Whether its operator has dropped the floor.
    is_given_up: bool,
}

/// What the other devices have lately shown.
pub(crate) struct Roll {
    /// The verified answers about their floors, by seat.
    answers: BTreeMap<u8, Reply>,
    /// The seats that show no reason why they could not vote.
    at_work: BTreeSet<u8>,
    /// Those that say that they have lost Basalt.
    without_basalt: BTreeSet<u8>,
    stopped_for: Millis,
}

impl Roll {
    pub(crate) fn of(cx: &Context, now: Millis) -> Self {
        let stopped_for = cx.keys.signer.seals_stopped_for(now);
        let is_level =
            |it: &Peer| stopped_for < LAGGARDS_EXPECTED_FOR || it.seal >= cx.chain.last_seal_number();
        let seats = |holds: &dyn Fn(&Peer) -> bool| {
            let seats = cx.peers.values().filter_map(|peer| peer.device.filter(|_| holds(peer)));
            seats.filter(|&seat| Some(seat) != cx.keys.device()).collect()
        };
        Self {
            answers: cx.keys.signer.footings(),
            at_work: seats(&|peer| is_level(peer) && Hindrance::of_peer(cx, peer, now).is_none()),
            without_basalt: seats(&|peer| Hindrance::told_by(peer) == Some(Hindrance::NoBasalt)),
            stopped_for,
        }
    }
}

impl Muster {
    pub(crate) fn hear_offer(&mut self, seat: u8, block: BlockId, now: Millis) {
        let offers = self.offers.entry(seat).or_default();
        let earlier = offers.iter().position(|it| it.block == block).and_then(|place| offers.remove(place));
        offers.push_front(Offer { block, first_at: earlier.map_or(now, |it| it.first_at), last_at: now });
        offers.truncate(OFFERS_PER_SEAT);
    }

    /// This device has no block to offer, or no reason to.
    pub(crate) fn rest(&mut self) {
        (self.needed_since, self.offered_since) = (None, None);
    }

    /// Notes whether a floor is due and [offered](Self::is_offered). Returns since when that has been so, unless it is news.
    pub(crate) fn note_offer(&mut self, is_offered: bool, now: Millis) -> Option<Millis> {
        let before = self.offered_since.filter(|_| is_offered);
        self.offered_since = is_offered.then(|| before.unwrap_or(now));
        before
    }

    /// Forgets what is old, and notes what has become of this device's `floor`.
    pub(crate) fn follow(&mut self, chain: &Chain, floor: Option<BlockId>, roll: &Roll, now: Millis) {
        self.offers.retain(|_, offers| {
            offers.retain(|it| now < it.last_at + ANSWER_MAX_AGE);
            !offers.is_empty()
        });
        let since = |&seat| (seat, self.running.get(&seat).copied().unwrap_or(now));
        self.running = roll.answers.keys().chain(&roll.at_work).map(since).collect();
        self.attempt = match floor {
            Some(floor) => {
                let began_at =
                    self.attempt.as_ref().filter(|it| !it.is_given_up).map_or(now, |it| it.began_at);
                let has_been_tried = |since: Millis| since <= began_at || now.since(since) >= NEWCOMER_FOR;
                let tried = self.running.iter().filter(|(_, since)| has_been_tried(**since));
                let among = tried.map(|(&seat, _)| seat).collect();
                Some(Attempt { floor, began_at, among, is_given_up: false })
            }
            None => self
                .attempt
                .take()
                .filter(|it| !is_floor_over(chain, it.floor))
                .filter(|it| roll.answers.keys().all(|seat| it.among.contains(seat)))
                .map(|it| Attempt { is_given_up: true, ..it }),
        };
    }

    /// Whether `block` would repeat an attempt that its operator has given up, with no device that was missing then.
    ///
    /// The device would otherwise have a floor again before the next operator had acted.
    pub(crate) fn repeats_a_failure(&self, chain: &Chain, block: BlockId) -> bool {
        let given_up = self.attempt.as_ref().filter(|it| it.is_given_up);
        given_up.is_some_and(|it| chain.relation(block, it.floor) == Relation::Compatible)
    }

    /// Whether seals have stopped, and the devices that can vote will not get them going again. `own` is this device's answer.
    ///
    /// A device with an older seal counts as a voter while it may only be slow. So does one that is at work and has not answered, since its
    /// answer may be on its way. One liar could otherwise make a sound quorum take floors at every slow seal.
    pub(crate) fn is_due(&mut self, chain: &Chain, own: &Footing, roll: &Roll, now: Millis) -> bool {
        let (quorum, able) = (chain.federation().threshold(), roll.answers.len() + 1);
        let votes =
            |it: &&Footing| it.can_vote && (roll.stopped_for < LAGGARDS_EXPECTED_FOR || it.seal >= own.seal);
        let voters = roll.answers.values().map(|it| &it.footing).chain([own]).filter(votes).count();
        let unheard = roll.at_work.iter().filter(|seat| !roll.answers.contains_key(seat)).count();
        let is_needed = able >= quorum && roll.stopped_for >= SEALS_STOPPED_AFTER;
        let has_witnesses = voters + unheard >= meets_every_roll_call(chain.federation()).min(quorum);
        if is_needed && self.needed_since.is_none() && has_witnesses && voters + unheard < quorum {
            tracing::info!(
                "too few devices can vote, but enough to bring the others back, so this one takes no floor for now"
            );
        }
        self.needed_since = is_needed.then(|| self.needed_since.unwrap_or(now));
        let patience = if voters < able { WITNESSES_AWAITED_FOR } else { VOTERS_AWAITED_FOR };
        self.needed_since
            .is_some_and(|since| !has_witnesses || now.since(since).min(roll.stopped_for) >= patience)
    }

    /// Whether the rest of a quorum have lately offered `block`, and have heard this device, in the seat `own`, offer it. One whose
    /// messages arrive late, or never, would otherwise take a floor alone. Only answers to questions that have left `since` then count.
    ///
    /// A device of release 0.4.0 answers without an offer. It counts for any block, unless it has lost Basalt.
    pub(crate) fn is_offered(
        &self,
        chain: &Chain,
        own: u8,
        roll: &Roll,
        block: BlockId,
        since: Millis,
    ) -> bool {
        let offer_of = |seat| Some(self.offers.get(seat)?.iter().find(|it| it.block == block));
        let Some(own) = offer_of(&own).flatten() else { return false };
        let others = roll.answers.iter().filter(|(seat, reply)| {
            let offers = offer_of(*seat).map_or(!roll.without_basalt.contains(seat), |it| it.is_some());
            reply.asked_at >= since
                && (reply.footing.floor == Some(block) || (offers && reply.asked_at >= own.first_at))
        });
        others.count() + 1 >= chain.federation().threshold()
    }
}
