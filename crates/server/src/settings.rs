//! The `[api]` section of a node's settings.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

/// The default rate limit, which is enough for a dozen dashboards behind one address.
const CALLS_PER_SECOND: NonZeroU32 = NonZeroU32::new(100).unwrap();

/// How a node serves its HTTP API.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Settings {
    /// Where to serve it.
    pub listen: SocketAddr,
    /// What one client address may ask in a second. A node with `testing = true` has no such limit.
    pub calls_per_second: NonZeroU32,
    /// The origins whose web pages may call the API, such as `https://wallet.example`, or `*` for all.
    // It lets a wallet in a browser call the node; there is no gain to measure. It is empty so that a page which the operator
    // happens to visit cannot read the node. List the origin of a web wallet that you serve. No journal entry covers it; see
    // docs/api.md.
    pub cors_origins: Vec<String>,
    /// Whether to keep the index for searches and accounts' histories. A signer does not need it.
    // It adds searches and histories. Neither its speed nor its size on a long chain was measured. It is off because it takes
    // disk and work on the node that signs. Turn it on, at any time, at a node that serves an exchange. See
    // journal/search-index.md.
    pub index: bool,
    /// The most that `keys.sponsor` spends in a day of chain time.
    pub sponsor_sats_per_day: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            listen: (Ipv4Addr::LOCALHOST, 7780).into(),
            calls_per_second: CALLS_PER_SECOND,
            cors_origins: Vec::new(),
            index: false,
            sponsor_sats_per_day: 1_000_000,
        }
    }
}
