//! Whether a node has reason to believe that it is not living in the past.
//!
//! A peer *vouches* for the node when it has repeated a recent stamp, and the node holds all that the peer
//! claimed in the same breath. A claim to be ahead proves nothing, so it never takes readiness away, and it holds
//! up a node that is not yet ready only while downloads bear it out.

use std::collections::{BTreeMap, BTreeSet};

use chain::Millis;
use vault::Federation;

use crate::wire::Footing;

/// How long a peer's word counts. It spans several heartbeats, so that lagging a block changes nothing.
pub(crate) const FRESH: Millis = Millis(5_000);

/// A driver steps the node at least ten times a second. After a gap this long, the node has been paused.
pub(crate) const PAUSE: Millis = Millis(1_500);

/// How long a waking node looks for ready peers before it takes the word of others that have just woken.
const WARM_UP: Millis = Millis(1_500);

/// The same for a node whose tip is old. Several such nodes could otherwise agree on the past and build on it.
const LONG_WARM_UP: Millis = Millis(6_000);

/// How long an untested claim to be ahead is believed.
const PATIENCE: Millis = Millis(3_000);

/// One peer could be a liar, or as stale as we are.
const PEERS_NEEDED: usize = 2;

/// What one peer contributes to the judgement.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Witness {
    /// The number of the device whose key it has proved.
    pub(crate) device: Option<u8>,
    pub(crate) footing: Footing,
    /// The newest of our stamps that it has repeated.
    pub(crate) echoed: Option<Millis>,
    /// The newest that it repeated along with a claim that we have since matched.
    pub(crate) matched: Option<Millis>,
    /// The newest of those at which it was ready, and had precommitted no block that we have not seen sealed.
    pub(crate) ruled_out: Option<Millis>,
    /// Its newest claim is not matched, and no download has told against it.
    pub(crate) seems_ahead: bool,
}

/// Where the node stands among its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Position {
    /// Enough peers vouch for it.
    Level,
    /// A peer seems ahead, and downloads have not yet failed to bear that out.
    Behind,
    /// More peers seem ahead than vouch for it, though downloads bring nothing. It still vouches for others.
    Doubting,
    /// It has only just woken, and cannot tell.
    Waking,
    /// It hears too few peers, or too few devices.
    Alone,
}

/// The little that has to be remembered for the judgement. All times here are steady times.
#[derive(Debug)]
pub(crate) struct Readiness {
    /// This node's number in the federation.
    device: Option<u8>,
    devices_needed: usize,
    /// The start, or the end of the last pause. Nothing that was asked before counts.
    awake_since: Millis,
    warm_at: Millis,
    /// Until then, one peer that seems ahead is enough to keep the node behind.
    patient_until: Millis,
}

impl Readiness {
    pub(crate) fn new(federation: &Federation, device: Option<u8>) -> Self {
        // That many others include a signer of every seal. But the smallest group that can still spend in an
        // emergency must be able to start.
        let meets_every_seal = federation.devices().len() - federation.threshold() + 1;
        let others = meets_every_seal.min(federation.emergency_threshold() - 1);
        Self {
            device,
            devices_needed: if device.is_some() { others } else { 0 },
            awake_since: Millis::MAX,
            warm_at: Millis::MAX,
            patient_until: Millis::ZERO,
        }
    }

    /// The node has started, or a pause has ended.
    pub(crate) fn wake(&mut self, now: Millis, tip_is_old: bool) {
        self.awake_since = now;
        self.warm_at = now + if tip_is_old { LONG_WARM_UP } else { WARM_UP };
        self.patient_until = now + PATIENCE;
    }

    /// A download, or a seal, has shown that there really is more to fetch.
    pub(crate) fn lag_proven(&mut self, now: Millis) {
        self.patient_until = now + PATIENCE;
    }

    /// Where the node stands now. Call it at every step.
    pub(crate) fn judge(&mut self, witnesses: impl Iterator<Item = Witness>, now: Millis) -> Position {
        let (count, warm) = (self.count(witnesses, now), now >= self.warm_at);
        // Whoever it meets next gets a hearing. Once it has company, only progress renews its patience.
        if count.heard < PEERS_NEEDED {
            self.patient_until = now + PATIENCE;
        }
        if count.ahead > 0 && now < self.patient_until {
            Position::Behind
        } else if count.vouching >= PEERS_NEEDED && count.vouching_devices.len() >= self.devices_needed {
            (self.warm_at, self.patient_until) = (self.warm_at.min(now), Millis::ZERO);
            Position::Level
        } else if count.outrunning > count.vouching {
            Position::Doubting
        } else if warm {
            Position::Alone
        } else {
            Position::Waking
        }
    }

    /// The last moment at which enough devices ruled out a seal that this node lacks.
    pub(crate) fn confirmed_at(
        &self,
        witnesses: impl Iterator<Item = Witness>,
        now: Millis,
    ) -> Option<Millis> {
        let Some(last_needed) = self.devices_needed.checked_sub(1) else { return Some(now) };
        let mut by_device = BTreeMap::new();
        for (device, at) in witnesses.filter_map(|it| self.other_device(it.device).zip(it.ruled_out)) {
            by_device.entry(device).and_modify(|newest| *newest = at.max(*newest)).or_insert(at);
        }
        let mut moments: Vec<_> = by_device.into_values().collect();
        moments.sort_unstable();
        moments.into_iter().nth_back(last_needed)
    }

    /// One key can stand behind any number of peers, so devices are counted by number. A twin of ours adds nothing.
    fn other_device(&self, device: Option<u8>) -> Option<u8> {
        device.filter(|_| device != self.device)
    }

    fn count(&self, witnesses: impl Iterator<Item = Witness>, now: Millis) -> Count {
        let recent =
            |at: Option<Millis>| at.is_some_and(|at| at >= self.awake_since && now.since(at) <= FRESH);
        let mut count = Count::default();
        for Witness { device, footing, echoed, matched, seems_ahead, .. } in witnesses {
            let credible = footing == Footing::Firm || (footing == Footing::Unsure && now >= self.warm_at);
            let vouches = credible && recent(matched);
            count.heard += usize::from(recent(echoed));
            count.vouching += usize::from(vouches);
            count.vouching_devices.extend(self.other_device(device).filter(|_| vouches));
            count.ahead += usize::from(seems_ahead);
            count.outrunning += usize::from(seems_ahead && recent(echoed) && !recent(matched));
        }
        count
    }
}

#[derive(Default)]
struct Count {
    heard: usize,
    vouching: usize,
    vouching_devices: BTreeSet<u8>,
    ahead: usize,
    /// Those ahead that we have not matched for some time.
    outrunning: usize,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn peer(footing: Footing, seems_ahead: bool, now: Millis) -> Witness {
        let matched = (!seems_ahead).then_some(now);
        Witness { device: None, footing, echoed: Some(now), matched, ruled_out: matched, seems_ahead }
    }

    fn just_started() -> Readiness {
        let mut readiness = Readiness::new(&vault::testing::federation(4, 3, 2), None);
        readiness.wake(Millis::ZERO, false);
        readiness
    }

    #[test]
    fn two_ready_peers_are_not_enough_while_a_third_may_be_ahead() {
        let (mut readiness, now) = (just_started(), Millis(100));
        let peers = [false, false, true].map(|seems_ahead| peer(Footing::Firm, seems_ahead, now));

        assert_eq!(readiness.judge(peers.into_iter(), now), Position::Behind);
        assert_eq!(readiness.judge(peers.into_iter().take(2), now), Position::Level);
        assert_eq!(readiness.judge(peers.into_iter(), now), Position::Level);
    }

    /// Nodes that say they are behind vouch for nobody. If a liar could keep them saying so, none would ever start.
    #[test]
    fn a_liar_that_keeps_coming_back_under_new_names_is_believed_only_once() {
        let mut readiness = just_started();
        for now in (0..20_000).step_by(100).map(Millis) {
            let liar = (now.0 % 1_000 > 0).then(|| peer(Footing::Firm, true, now));
            let others = [peer(Footing::Behind, false, now); 2];
            let position = readiness.judge(others.into_iter().chain(liar), now);
            assert!(now < PATIENCE || position != Position::Behind);
        }
    }
}
