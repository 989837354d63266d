//! The timeouts of asking Basalt about its mempool and its UTXOs, in real time. No money depends on them.

use primitives::Millis;

/// How long to wait after a poll that failed.
pub(crate) const POLL_RETRY_AFTER: Millis = Millis(50);
/// How long to wait before deposits are looked up again for which Basalt gave no answer.
pub(crate) const LOOKUP_RETRY_AFTER: Millis = Millis(1_000);
