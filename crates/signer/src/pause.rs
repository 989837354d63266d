//! The operator's pause, for when a theft is suspected.
//!
//! A saved withdrawal must be paid, so a pause stops what would save one as well as what would pay it. It is this signer's own affair,
//! and neither chain hears of it. So it cannot put off a deadline, or keep a withdrawal from becoming overdue.
//!
//! Believing a pause is always safe. So it counts in any copy of the record, whether or not the rest of that copy does, until a copy
//! shows that this very pause has ended.
//!
//! Only the time for which a process has held it counts. A node cannot tell that its clock and its chain are both days behind, so no date
//! that it could write down would be safe.

use borsh::{BorshDeserialize, BorshSerialize};
use chain::{DAY_SLOTS, Genesis};
use primitives::{Digest, Millis};

/// A pause that its operator has forgotten must not hold payments up for good.
const PAUSE_SECONDS: u64 = 3 * DAY_SLOTS;

/// The record is written whenever a pause has run for this long.
const STEP_SECONDS: u64 = 3_600;

/// An older disk than this many orders can bring back a pause that was ended, for what is left of its time.
const REMEMBERED: usize = 32;

/// What is left of a pause from version 1 of the record, which held only its date.
const UNTIMED: Millis = Millis::MAX;

/// What a node believes of the time. Its wall clock alone may be days out, in either direction.
#[derive(Clone, Copy, Debug, Default)]
pub struct BelievedTime {
    /// The Unix time that both the wall clock and the chain bear out.
    pub earliest: Millis,
    /// The Unix time that either of them shows.
    pub latest: Millis,
    /// The steady clock.
    pub steady: Millis,
}

/// When a pause will end by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Expiry {
    /// The Unix time, if the process runs until then.
    pub at: Millis,
    /// How long that is from now.
    pub left: Millis,
}

/// The operator's orders, as the record holds them.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Pauses {
    current: Option<Pause>,
    /// The ids of the last pauses that were lifted, renewed or served in full, newest first.
    ended: Vec<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Pause {
    id: u64,
    /// The Unix time at which it was to expire when it was ordered. It ends only a pause that is [`UNTIMED`].
    until: Millis,
    /// How much longer processes hold it, by their steady clocks.
    left: Millis,
}

/// What one process knows of the time, for the sake of a pause.
#[derive(Default)]
pub(crate) struct Timer {
    /// `None` until the process is told, so a pause holds from the start.
    now: Option<BelievedTime>,
}

impl Pauses {
    /// What version 1 of the record held: the time at which the last pause expires, or zero.
    pub(crate) fn expiring_at(until: Millis) -> Self {
        let current = (until > Millis::ZERO).then_some(Pause { id: until.0, until, left: UNTIMED });
        Self { current, ended: Vec::new() }
    }

    /// Takes in what another copy of the record says.
    pub(crate) fn merge(&mut self, other: &Self) {
        let pauses = [self.current, other.current].into_iter().flatten();
        let live = pauses.filter(|it| !self.ended.contains(&it.id) && !other.ended.contains(&it.id));
        self.current = live.reduce(|ours, theirs| Pause {
            until: ours.until.max(theirs.until),
            left: ours.left.max(theirs.left),
            ..std::cmp::max_by_key(ours, theirs, |it| (it.until, it.id))
        });
        let unknown = Vec::from_iter(other.ended.iter().copied().filter(|id| !self.ended.contains(id)));
        self.ended.splice(..0, unknown);
        self.ended.truncate(REMEMBERED);
    }

    /// Starts a new pause in place of any other, while no process runs. The next one cuts it to three days, and no date ends it.
    pub(crate) fn order(&mut self, id: u64) {
        self.end();
        let far_off = Millis(u64::MAX / 4);
        self.current = Some(Pause { id, until: far_off, left: far_off });
    }

    pub(crate) fn holds(&self) -> bool {
        self.current.is_some()
    }

    /// Ends the pause, if there is one, in every copy that ever meets this one.
    pub(crate) fn end(&mut self) {
        if let Some(pause) = self.current.take() {
            self.ended.insert(0, pause.id);
            self.ended.truncate(REMEMBERED);
        }
    }
}

impl Timer {
    /// Starts a new pause in place of any other. `entropy` differs at every start.
    pub(crate) fn begin(&self, pauses: &mut Pauses, genesis: &Genesis, entropy: [u8; 32]) {
        pauses.end();
        let [a, b, c, d, e, f, g, h, ..] = Digest::of("signer/pause", &(entropy, &*pauses)).0;
        let (id, left) = (u64::from_le_bytes([a, b, c, d, e, f, g, h]), genesis.real_time(PAUSE_SECONDS));
        pauses.current = Some(Pause { id, until: self.now.unwrap_or_default().latest + left, left });
    }

    /// Lets the time pass, and says whether the record should now be written.
    pub(crate) fn advance(&mut self, pauses: &mut Pauses, genesis: &Genesis, now: BelievedTime) -> bool {
        let elapsed = now.steady.since(self.now.replace(now).unwrap_or(now).steady);
        let Some(pause) = &mut pauses.current else { return false };
        let (before, step) = (*pause, genesis.real_time(STEP_SECONDS));
        if pause.left == UNTIMED {
            pause.left = pause.until.since(now.earliest);
        }
        pause.left = pause.left.min(genesis.real_time(PAUSE_SECONDS)).since(elapsed);
        if pause.left == Millis::ZERO {
            pauses.end();
            return true;
        }
        let steps = |pause: &Pause| pause.left.0.div_ceil(step.0.max(1));
        steps(pause) != steps(&before)
    }

    /// When the pause expires, while there is one.
    pub(crate) fn expiry(&self, pauses: &Pauses) -> Option<Expiry> {
        let (Pause { until, left, .. }, now) = (pauses.current?, self.now.unwrap_or_default());
        let left = if left == UNTIMED { until.since(now.earliest) } else { left };
        Some(Expiry { at: now.latest + left, left })
    }
}
