//! Whether a node has reason to believe that it is not living in the past.
//!
//! A peer *vouches* for the node when it has repeated a recent stamp, and the node holds all that the peer
//! claimed in the same breath. A claim to be ahead proves nothing, so it never takes readiness away, and it holds
//! up a node that is not yet ready only while downloads bear it out.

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
    pub(crate) is_device: bool,
    pub(crate) footing: Footing,
    /// The newest of our stamps that it has repeated.
    pub(crate) echoed: Option<Millis>,
    /// The newest that it repeated along with a claim that we have since matched.
    pub(crate) matched: Option<Millis>,
    /// Its newest claim is not matched, and no download has told against it.
    pub(crate) seems_ahead: bool,
}

/// Where the node stands among its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Position {
    /// Enough peers vouch for it.
    Level,
    /// Peers are ahead.
    Behind,
    /// It has only just woken, and cannot tell.
    Waking,
    /// It hears too few peers, or too few devices.
    Alone,
}

/// The little that has to be remembered for the judgement. All times here are steady times.
#[derive(Debug)]
pub(crate) struct Readiness {
    devices_needed: usize,
    /// The start, or the end of the last pause. Nothing that was asked before counts.
    awake_since: Millis,
    warm_at: Millis,
    /// Until then, one peer that seems ahead is enough to keep the node behind.
    patient_until: Millis,
}

impl Readiness {
    pub(crate) fn new(federation: &Federation, is_device: bool) -> Self {
        // That many others include a signer of every seal. But the smallest group that can still spend in an
        // emergency must be able to start.
        let meets_every_seal = federation.devices().len() - federation.threshold() + 1;
        let others = meets_every_seal.min(federation.emergency_threshold() - 1);
        Self {
            devices_needed: if is_device { others } else { 0 },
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

    pub(crate) fn position(&self, witnesses: impl Iterator<Item = Witness>, now: Millis) -> Position {
        let recent =
            |at: Option<Millis>| at.is_some_and(|at| at >= self.awake_since && now.since(at) <= FRESH);
        let warm = now >= self.warm_at;
        let (mut vouching, mut vouching_devices, mut outrunning, mut any_ahead) = (0, 0, 0, false);
        for witness in witnesses {
            let credible = witness.footing == Footing::Firm || (witness.footing == Footing::Unsure && warm);
            let vouches = credible && recent(witness.matched);
            vouching += usize::from(vouches);
            vouching_devices += usize::from(vouches && witness.is_device);
            // A claim that has failed a download must not count. Nodes that take themselves to be behind vouch for
            // nobody, so one liar could keep a whole network that has just started from ever being ready.
            outrunning +=
                usize::from(witness.seems_ahead && recent(witness.echoed) && !recent(witness.matched));
            any_ahead |= witness.seems_ahead;
        }
        if any_ahead && now < self.patient_until {
            Position::Behind
        } else if vouching >= PEERS_NEEDED && vouching_devices >= self.devices_needed {
            Position::Level
        } else if outrunning > vouching {
            Position::Behind
        } else if warm {
            Position::Alone
        } else {
            Position::Waking
        }
    }

    /// Takes note of the position at the end of a step.
    pub(crate) fn observe(&mut self, position: Position, now: Millis) {
        match position {
            Position::Level => {
                self.warm_at = self.warm_at.min(now);
                self.patient_until = Millis::ZERO;
            }
            // Whoever it meets next gets a hearing.
            Position::Waking | Position::Alone => self.patient_until = now + PATIENCE,
            Position::Behind => {}
        }
    }
}
