//! The timeouts of custody, in real time. No money depends on them.

use primitives::Millis;

/// How often custody wants a tick while it signs or reads back the log of deposits. Otherwise it names its next deadline.
pub(crate) const BUSY_TICK: Millis = Millis(25);
/// How often the mempool is polled when nobody asks. Nodes that do not sign need it only to tell users.
pub(crate) const SIGNERS_POLL_EVERY: Millis = Millis(500);
pub(crate) const OTHERS_POLL_EVERY: Millis = Millis(2_000);
/// The same while a payout is expected.
pub(crate) const POLL_FOR_A_PAYOUT_EVERY: Millis = Millis(150);
