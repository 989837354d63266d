//! Every timeout and interval of the calls to Basalt. None of them affects the safety of funds.

use std::time::Duration;

// Basalt's RPC and REST interfaces.

/// How long a connection to the server may take to open.
pub(crate) const BASALT_RPC_CONNECT: Duration = Duration::from_secs(3);

/// How often a separate signer looks whether a server on its machine has accepted a connection.
pub(crate) const BASALT_ACCEPT_POLL: Duration = Duration::from_millis(1);

/// A server that sends nothing for this long is taken to be hung.
pub(crate) const BASALT_RPC_READ: Duration = Duration::from_secs(10);

/// How long a whole call may take, even if the server keeps sending.
pub(crate) const BASALT_RPC_TOTAL: Duration = Duration::from_secs(120);

/// An idle connection is dropped well before Core closes it, which is after 30 s.
pub(crate) const BASALT_RPC_IDLE: Duration = Duration::from_secs(15);

/// The status shows a need once calls for it have failed for this long.
pub(crate) const BASALT_FAILURE_COUNTS: Duration = Duration::from_secs(5);
/// It stops showing it once none has failed for this long, which is longer than a hung call and the pause before the next.
pub(crate) const BASALT_FAILURE_LAPSES: Duration = Duration::from_secs(30);

/// How often a node asks for the tip, if its login may not call `waitfornewblock`.
pub(crate) const BASALT_TIP_POLL: Duration = Duration::from_millis(100);
/// How long `waitfornewblock` waits for a block before it answers.
pub(crate) const BASALT_LONG_POLL: Duration = Duration::from_millis(500);
/// The wait before a call is made again that a full work queue has turned away.
pub(crate) const BASALT_BUSY_RETRY: Duration = Duration::from_millis(250);
/// The same for a rate limit. Each further wait is twice as long, up to the second of these.
pub(crate) const BASALT_RATE_LIMIT_RETRY: [Duration; 2] =
    [Duration::from_millis(250), Duration::from_secs(2)];
/// The same for a need that no server has met twice in a row.
pub(crate) const BASALT_FAILURE_RETRY: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(1)];
/// How often a node checks its server's version and settings, if no failure has made it do so.
pub(crate) const BASALT_CHECK_INTERVAL: Duration = Duration::from_secs(10);

/// How often a separate signer checks that its login is limited. Core logs a warning each time.
pub(crate) const BASALT_LOGIN_INTERVAL: Duration = Duration::from_secs(600);
/// The pause between two surveys of a node's servers, if it has several.
pub(crate) const BASALT_SURVEY_INTERVAL: Duration = Duration::from_secs(1);
/// A server that takes longer to answer a survey goes after the others. A hung one is thus left before the node's view of Basalt goes stale.
pub(crate) const BASALT_SURVEY_REPLY: Duration = Duration::from_secs(2);
/// A node goes back to a server once that has not failed for this long.
pub(crate) const BASALT_RETURN_AFTER: Duration = Duration::from_secs(10);

/// A wait of one of those two kinds, after so many `earlier` ones.
pub(crate) fn backed_off([first, longest]: [Duration; 2], earlier: u32) -> Duration {
    first.saturating_mul(2u32.saturating_pow(earlier)).min(longest)
}

// Basalt's peer-to-peer port.

/// How long the handshake, or the reply to one request, may take. A block without witnesses is 1 MB at most.
pub(crate) const BASALT_PEER_REPLY: Duration = Duration::from_secs(3);

/// An idle connection is pinged this often, so that a dead one is noticed before a block is needed from it.
pub(crate) const BASALT_PEER_PING_INTERVAL: Duration = Duration::from_secs(5);

/// The wait before reconnecting after a failure.
pub(crate) const BASALT_PEER_RECONNECT: Duration = Duration::from_secs(2);

/// For how long after the books have refused a server's block the node uses any other that answers.
pub(crate) const BASALT_DISTRUST_FOR: Duration = Duration::from_secs(60);
