//! The timeouts of following Basalt, in real time. No money depends on them.

use primitives::Millis;

/// For how long an answer from Basalt shows that we follow it.
pub(crate) const BASALT_FRESH_FOR: Millis = Millis(5_000);
pub const BLOCK_RETRY_AFTER: Millis = Millis(200);
/// A block that every server lacks is asked for again only in case the operator has changed a server.
pub(crate) const GONE_BLOCK_RETRY_AFTER: Millis = Millis(10_000);
/// The wait after a second block in a row has broken the rules for headers.
pub(crate) const REFUSED_BLOCK_RETRY_AFTER: Millis = Millis(1_000);
/// Keeps peers whose claims of a burial are false from loading the server.
pub(crate) const NEXT_BURIAL_AFTER: Millis = Millis(500);
/// While both chains catch up, books that are far ahead wait this long for the next seal.
pub(crate) const BOOKS_WAIT_FOR_CHAIN: Millis = Millis(500);

/// Devices that lack a Basalt block this long after a node's server has lost it are not merely slow to read it.
pub(crate) const DOUBT_BRANCH_FOR: Millis = Millis(10_000);
