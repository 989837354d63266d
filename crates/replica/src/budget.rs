//! How much work one peer may cause.
//!
//! Honest traffic comes in bursts: a node that wakes from a pause finds all that was sent meanwhile. So a peer
//! that is over its budget is first only ignored, which every protocol here survives, and is dropped when it
//! has gone on far longer than any socket's buffer could explain.

use chain::Millis;

/// A unit is about the cost of checking one signature, so a peer gets a tenth of a core or so.
const UNITS_PER_MILLI: u64 = 4;

/// Reading and hashing this many bytes costs a unit.
const BYTES_PER_UNIT: usize = 4_096;

const IGNORE_ABOVE: u64 = 20_000;
const DROP_ABOVE: u64 = 200_000;

/// Work that a peer has caused and time has not yet paid for.
#[derive(Debug, Default)]
pub(crate) struct Budget {
    debt: u64,
    as_of: Millis,
}

/// What to do with a peer's next message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Admission {
    Read,
    Ignore,
    Drop,
}

impl Budget {
    /// Charges for a message of `bytes` bytes, read or not.
    pub(crate) fn admit(&mut self, bytes: usize, now: Millis) -> Admission {
        (self.debt, self.as_of) = (self.debt_at(now), now);
        self.charge(1 + bytes / BYTES_PER_UNIT);
        match self.debt {
            debt if debt > DROP_ABOVE => Admission::Drop,
            debt if debt > IGNORE_ABOVE => Admission::Ignore,
            _ => Admission::Read,
        }
    }

    /// Whether the peer could be asked for something costly, and still be heard afterwards.
    pub(crate) fn has_room(&self, now: Millis) -> bool {
        self.debt_at(now) <= IGNORE_ABOVE / 2
    }

    /// Whether the peer's requests are worth checking. An honest peer relays as many as users send, and they must
    /// never use up the room for its votes, statuses and downloads.
    pub(crate) fn has_room_for_requests(&self) -> bool {
        self.debt <= IGNORE_ABOVE / 4
    }

    fn debt_at(&self, now: Millis) -> u64 {
        self.debt.saturating_sub(now.since(self.as_of).times(UNITS_PER_MILLI).0)
    }

    /// Charges for what a message turned out to ask for.
    pub(crate) fn charge(&mut self, units: usize) {
        self.debt = self.debt.saturating_add(units as u64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_steady_thousand_messages_a_second_are_all_read() {
        let mut budget = Budget::default();
        assert!((0..300_000).all(|at| budget.admit(2_000, Millis(at)) == Admission::Read));
    }

    #[test]
    fn a_burst_is_ignored_in_part_and_then_forgiven() {
        let mut budget = Budget::default();
        let last = (0..50_000).map(|_| budget.admit(100, Millis(0))).last();
        assert_eq!(last, Some(Admission::Ignore));
        assert_eq!(budget.admit(100, Millis(10_000)), Admission::Read);
    }
}
