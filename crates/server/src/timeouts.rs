//! Every timeout and interval of the HTTP server. None of them affects the safety of funds.

use std::time::Duration;

use primitives::Millis;

/// How long the node waits for a client to send a request's headers, to send more of its body, or to read more of a response.
pub(crate) const HTTP_CLIENT: Duration = Duration::from_secs(10);

/// How long a call may take from the request's headers to the response's. It must exceed [`MAX_LONG_POLL`].
pub(crate) const HTTP_CALL: Duration = Duration::from_secs(40);

/// Every connection is closed after this long, even an event stream. Its reader resumes from its cursor.
pub(crate) const HTTP_CONNECTION_LIFETIME: Duration = Duration::from_secs(3600);

/// The wait after a failed `accept`, which usually means that the process is out of file descriptors.
pub(crate) const HTTP_ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// Once a batch has waited this long to be checked, more are arriving than the node can check, and it is refused.
pub(crate) const SIGNATURE_BACKLOG: Duration = Duration::from_millis(200);

/// How often idle clients are removed from the rate limiter.
pub(crate) const RATE_LIMIT_PRUNE_INTERVAL: Duration = Duration::from_secs(5);

/// How long `/v1/status` waits for a new tip if the client does not say.
pub(crate) const DEFAULT_LONG_POLL: Duration = Duration::from_secs(10);

/// The longest that `/v1/status` waits for a new tip.
pub(crate) const MAX_LONG_POLL: Duration = Duration::from_secs(30);

/// How long a call waits for the node to catch up with what its client has already seen. A seal reaches a healthy node
/// well within this time, so after it the client should try another node.
pub(crate) const MONOTONIC_READ: Duration = Duration::from_secs(1);

/// How long an answer waits for the roll call that all readers share, before the node also tries one that allows open locks.
pub(crate) const SHARED_ROLL_CALL: Duration = Duration::from_millis(100);

/// How long an announced deposit waits for the node to read the block that Basalt has just shown as its tip.
pub(crate) const BASALT_TIP_RETRY: Duration = Duration::from_millis(100);

/// How long an answer about deposits waits for the node to judge the sealed sightings that bear on it.
pub(crate) const JUDGING: Duration = Duration::from_secs(2);

/// How often it looks again meanwhile.
pub(crate) const JUDGING_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// How often an operator's call about a recovery looks whether the node is up to date.
pub(crate) const RECOVERY_POLL_INTERVAL: Duration = Duration::from_millis(25);

/// How often the status is read while an event stream is open.
pub(crate) const STATUS_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// An event stream is never silent for longer than this.
pub(crate) const EVENT_STREAM_KEEP_ALIVE: Duration = Duration::from_secs(15);

/// How long an event stream pauses when the node is not ready or the client is over its rate limit.
pub(crate) const EVENT_STREAM_RETRY: Duration = Duration::from_millis(250);

/// The shortest time between two samples of `/v1/history`.
pub(crate) const MIN_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// No alarm says that an election is unseated until it closed this long ago. On a network that runs fast, deriving an address outlasts many blocks.
pub(crate) const SEATING_GRACE: Millis = Millis(20_000);

/// The status explains why a seal or a payout is late only after this long, since each takes a few message delays.
pub(crate) const DELAY_GRACE: Millis = Millis(3_000);

/// How often an index that has caught up looks for new blocks. A search never waits for this.
pub(crate) const INDEX_INTERVAL: Duration = Duration::from_secs(1);

/// How long the answer to an override, or to a confirmation of a disk, waits for what the device's peers and Basalt show.
pub(crate) const LOOKING_AROUND: Duration = Duration::from_secs(3);
