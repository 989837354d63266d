//! What a node remembers about one connected peer. All times here are steady times.

use std::collections::BTreeSet;

use primitives::{BlockId, Epoch, Key, Millis, SealNumber};
use vault::Federation;

use super::rate_limit::RateLimit;
use crate::timeouts::{
    DOWNLOAD_BACKOFF, DOWNLOAD_TIMEOUT, LEASE, LONGEST_ROLL_CALL_GAP, ROLL_CALL_HEDGE, ROLL_CALL_RETRY,
    ROLL_CALL_SAME_DISTANCE, ROLL_CALL_STUCK,
};
use crate::wire::{Status, Timestamp};
use crate::{PeerId, SyncState};

/// Silence costs us far more than an empty answer, so a timeout backs off as if this many failures had come before it.
const FAILURES_PER_TIMEOUT: u32 = 5;

/// A connected peer, as an operator sees it. Only its keys are proved; the rest is the peer's own claim.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerView {
    /// Who it is.
    pub id: PeerId,
    /// Its best block, once it has sent a status.
    pub tip: Option<BlockId>,
    /// Its newest seal.
    pub seal: SealNumber,
    /// The keys that it has proved, sorted.
    pub keys: Vec<Key>,
}

#[derive(Debug, Default)]
pub(crate) struct Peer {
    pub(crate) rate_limit: RateLimit,
    /// The keys that it has proved, once it has sent its presence.
    pub(crate) keys: Option<BTreeSet<Key>>,
    /// Its number in the federation, if it has proved the key of a device in office.
    pub(crate) device: Option<u8>,
    /// Whether no key makes it a device to us. A device could otherwise show its key to every node, and see which answer as members.
    pub(crate) has_no_seat: bool,
    /// See [`Event::Neighbour`](crate::Event::Neighbour).
    pub(crate) is_neighbour: bool,
    /// See [`Event::Listed`](crate::Event::Listed).
    pub(crate) is_listed: bool,
    /// When its last direct message came.
    pub(crate) last_received: Millis,
    /// Its newest status.
    pub(crate) status: Option<Status>,
    /// The code of the hindrance that it last told of, and the timestamp of the status that went with that.
    pub(crate) hindered: Option<(Timestamp, u8)>,
    /// How many turns to vote or to attest it has missed in a row, and when the first was.
    pub(crate) missed: Option<(u32, Millis)>,
    /// Whether its status names something that we lack.
    pub(crate) is_ahead: bool,
    /// The newest of our timestamps that it has echoed.
    pub(crate) echoed: Option<Millis>,
    /// The newest that it echoed along with a claim that we have since matched.
    pub(crate) matched: Option<Millis>,
    /// When we last sent it a status, unless one is due at once.
    pub(crate) status_sent: Option<Millis>,
    /// Since when it has claimed an older seal than ours, if both are devices.
    pub(crate) lags_since: Option<Millis>,
    /// The newest seal that it has, as far as we can tell.
    pub(crate) seal: SealNumber,
    /// The newest rules that it says it knows, and when we last told it ours.
    pub(crate) knows: Option<chain::Rules>,
    pub(crate) rules_told: Option<Millis>,
    pub(crate) download: PeerDownload,
    pub(crate) roll_calls: PeerRollCalls,
    pub(crate) offers: PeerOffers,
}

/// The state of our offers of lingering requests to one peer.
#[derive(Debug, Default)]
pub(crate) struct PeerOffers {
    /// How many it has had.
    pub(crate) count: usize,
    /// Whether it may still ask for some of the last one.
    pub(crate) is_open: bool,
    /// How many turns it was to miss after that, and how many of those are left.
    pub(crate) backoff: u32,
    pub(crate) turns_to_miss: u32,
}

/// How well a peer has served our roll calls.
#[derive(Debug, Default)]
pub(crate) struct PeerRollCalls {
    /// When it was first and last asked, since its last answer.
    unanswered: Option<(Millis, Millis)>,
    /// How long its last answer took.
    round_trip: Option<Millis>,
    /// How long its quickest took.
    least_round_trip: Option<Millis>,
    /// How long its slowest took, less an eighth for each answer since.
    usual_round_trip: Millis,
    last_asked: Option<Millis>,
    /// How often it was asked only because its seat is better.
    pub(crate) tries: u32,
    /// When this device last gave it a word, and the time before that.
    calls: [Option<Millis>; 2],
}

/// The state of our downloads from one peer.
#[derive(Debug, Default)]
pub(crate) struct PeerDownload {
    /// A block that we lack and that the peer should have. It is asked for that block once.
    pub(crate) wanted: Option<BlockId>,
    /// The last block of its last batch. On a long fork our own best chain does not show how far we have got.
    pub(crate) cursor: Option<BlockId>,
    /// The same, if a final block rules that one out. The chain does not keep it, but must hear of it if Basalt has paid from there.
    pub(crate) rival_cursor: Option<BlockId>,
    /// This node's tip at the time, if the last batch was empty although the peer had sealed more.
    pub(crate) sent_nothing_above: Option<primitives::Height>,
    pub(crate) in_flight: Option<InFlight>,
    failures: u32,
    retry_at: Millis,
}

/// A request for blocks that a peer has yet to answer.
#[derive(Debug)]
pub(crate) struct InFlight {
    pub(crate) timestamp: Timestamp,
    /// When the peer was first asked, if this request repeats one that timed out.
    pub(crate) since: Millis,
    pub(crate) toward: Option<BlockId>,
    pub(crate) has_timed_out: bool,
}

impl Peer {
    pub(crate) fn holds(&self, key: &Key) -> bool {
        self.keys.as_ref().is_some_and(|keys| keys.contains(key))
    }

    /// Whether it is a device, or our operator has listed it. Anyone can connect, and anyone can say that it is a neighbour.
    pub(crate) fn is_known(&self) -> bool {
        self.device.is_some() || self.is_listed
    }

    pub(crate) fn take_seat(&mut self, federation: &Federation) {
        self.device =
            self.keys.iter().flatten().find_map(|key| federation.index_of(key)).filter(|_| !self.has_no_seat);
    }

    /// Whether it says that it is a signer, and has proved some key.
    pub(crate) fn is_signer(&self) -> bool {
        self.keys.is_some() && self.status.is_some_and(|status| status.is_signer)
    }

    /// The state that it claims. Until its first status, it counts as behind.
    pub(crate) fn sync_state(&self) -> SyncState {
        self.status.map_or(SyncState::Behind, |status| status.sync_state)
    }

    /// The newest epoch whose address it says that it has derived.
    pub(crate) fn derived(&self) -> Option<Epoch> {
        self.status?.derived
    }

    /// Whether we have not matched its newest claim, and no download has failed to bear that claim out.
    pub(crate) fn seems_ahead(&self) -> bool {
        self.is_ahead && self.download.failures == 0
    }

    /// Records that we hold all that it claimed in its newest status.
    pub(crate) fn match_claim(&mut self) {
        self.is_ahead = false;
        self.matched = self.echoed;
    }

    /// Whether there is a reason to download from it now.
    pub(crate) fn is_download_candidate(&self, now: Millis) -> bool {
        let PeerDownload { wanted, in_flight, retry_at, .. } = &self.download;
        let is_free = now >= *retry_at && in_flight.as_ref().is_none_or(|request| request.has_timed_out);
        is_free && (self.is_ahead || wanted.is_some()) && self.rate_limit.has_room_for_download(now)
    }

    /// This node was paused, so the peer is not to blame for any timeout, and is owed a status.
    pub(crate) fn reset_after_pause(&mut self) {
        self.status_sent = None;
        let download = &mut self.download;
        (download.in_flight, download.failures, download.retry_at) = (None, 0, Millis::ZERO);
    }

    pub(crate) fn view(&self, id: PeerId) -> PeerView {
        PeerView {
            id,
            tip: self.status.map(|status| status.tip),
            seal: self.seal,
            keys: self.keys.iter().flatten().copied().collect(),
        }
    }
}

impl PeerRollCalls {
    pub(crate) fn record_question(&mut self, now: Millis) {
        self.unanswered = Some((self.unanswered.map_or(now, |(first, _)| first), now));
        self.last_asked = Some(now);
    }

    pub(crate) fn record_answer(&mut self, round_trip: Millis) {
        (self.unanswered, self.round_trip) = (None, Some(round_trip));
        self.least_round_trip = Some(self.least_round_trip.map_or(round_trip, |least| least.min(round_trip)));
        self.usual_round_trip = round_trip.max(Millis(self.usual_round_trip.times(7).0 / 8));
    }

    pub(crate) fn record_call(&mut self, now: Millis) {
        self.calls = [Some(now), self.calls[0]];
    }

    /// How far apart its roll calls are, if it is a device that holds one after another.
    pub(crate) fn calling_interval(&self, now: Millis) -> Option<Millis> {
        let (last, before) = (self.calls[0]?, self.calls[1]?);
        (now < before + LONGEST_ROLL_CALL_GAP.times(3)).then(|| last.since(before).max(now.since(last)))
    }

    pub(crate) fn was_asked_lately(&self, now: Millis) -> bool {
        self.last_asked.is_some_and(|at| now < at + ROLL_CALL_STUCK)
    }

    /// When it was last asked, if its answer is overdue. One that used to answer is forgiven after a while.
    fn overdue(&self, now: Millis) -> Option<Millis> {
        let (_, last) = self.unanswered?;
        (self.is_late(now) && (self.round_trip.is_none() || now < last + LEASE)).then_some(last)
    }

    /// What its present silence has left of the [patience](Self::patience).
    pub(crate) fn patience_left(&self, now: Millis) -> Option<Millis> {
        let first = self.unanswered.map_or(now, |(first, _)| first);
        Some((first + self.patience()?).since(now))
    }

    /// How long it may be silent before another peer is asked as well. That is unknown until it has answered.
    pub(crate) fn patience(&self) -> Option<Millis> {
        self.round_trip.map(|_| ROLL_CALL_HEDGE + self.usual_round_trip.times(2))
    }

    fn is_late(&self, now: Millis) -> bool {
        let allowed = ROLL_CALL_RETRY + self.round_trip.unwrap_or_default().times(2);
        self.unanswered.is_some_and(|(first, _)| now >= first + allowed)
    }

    /// Whether it has answered before, and is not late now.
    pub(crate) fn is_reliable(&self, now: Millis) -> bool {
        self.round_trip.is_some() && self.overdue(now).is_none()
    }

    /// The lowest is asked first. Peers that are late go last and take turns, so a stranger that promises a lease and
    /// never delivers displaces nobody. Among the others, devices go first, and then the quickest. Devices that are about equally far
    /// away go by their `seat_order`.
    pub(crate) fn rank(&self, seat_order: Option<usize>, now: Millis) -> impl Ord + use<> {
        let time = match (seat_order, self.round_trip.zip(self.least_round_trip)) {
            (_, None) => Millis::MAX,
            (None, Some((last, _))) => last,
            // One that spaces its roll calls is not slow, but one that takes longer than that explains, or has kept us waiting, is.
            (Some(_), Some((last, least))) if last > least + LONGEST_ROLL_CALL_GAP.times(2) => last,
            (Some(_), Some(_)) if self.is_late(now) => ROLL_CALL_STUCK,
            (Some(_), Some((_, least))) => Millis(least.0 - least.0 % ROLL_CALL_SAME_DISTANCE.0),
        };
        (self.overdue(now), seat_order.is_none(), time, seat_order)
    }
}

impl InFlight {
    /// The answer to an earlier try counts too, or a link that is slower than the retries would never deliver anything.
    pub(crate) fn is_answered_by(&self, echo: Timestamp) -> bool {
        echo.run == self.timestamp.run && (self.since..=self.timestamp.at).contains(&echo.at)
    }
}

impl PeerDownload {
    pub(crate) fn record_success(&mut self) {
        self.failures = 0;
    }

    /// A download brought nothing that we needed, so the peer is not asked again for a while.
    pub(crate) fn record_failure(&mut self, now: Millis) {
        self.retry_at = now + DOWNLOAD_BACKOFF.delay(self.failures).into();
        self.failures = self.failures.saturating_add(1);
    }

    pub(crate) fn check_timeout(&mut self, now: Millis) {
        if let Some(request) = &mut self.in_flight
            && !request.has_timed_out
            && now >= request.timestamp.at + DOWNLOAD_TIMEOUT
        {
            request.has_timed_out = true;
            self.failures = self.failures.max(FAILURES_PER_TIMEOUT);
            self.record_failure(now);
        }
    }
}
