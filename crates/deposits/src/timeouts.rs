//! The timeouts of the search for deposits, in real time. No money depends on them.

use primitives::Millis;

/// A server that lacks a stale block will seldom get it, but the failure may have been an outage.
pub(crate) const STALE_BLOCK_RETRY_AFTER: Millis = Millis(10_000);
/// After a false sighting from a peer, no offer is judged for this long. That bounds the blocks that liars can have a node read.
pub(crate) const FALSE_OFFER_PAUSE: Millis = Millis(250);
/// A server that has pruned a block from before the snapshot will not get it back, but its operator may replace it.
pub(crate) const OLD_BLOCK_RETRY_AFTER: Millis = Millis(30_000);
