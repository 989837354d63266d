//! Lets a test watch single steps of what a [`Read`](crate::Read) does. No build for users has these.

use primitives::Now;

use super::Replica;
use crate::Needs;
use crate::sync::Ticket;

impl Replica {
    /// Asks the devices whether this node lacks a seal. See [`confirmed`](Self::confirmed).
    pub fn call_roll(&mut self, now: Now) -> Ticket {
        self.roll_calls.issue_ticket(now)
    }

    /// The newest ticket that the devices have confirmed.
    pub fn confirmed(&self) -> Ticket {
        self.roll_calls.confirmed()
    }

    /// Whether a roll call has lately succeeded.
    pub fn has_lease(&self, now: Now) -> bool {
        self.standing(now).meets(Needs::NOTHING.lately())
    }

    /// See [`Needs::and_deposits`].
    pub fn has_read_deposits(&self) -> bool {
        self.has_read_deposits
    }

    /// Whether the deadline of the set in office has passed.
    pub fn is_emergency(&self) -> bool {
        self.cx.is_emergency()
    }
}
