//! The `[p2p]` section of a node's settings.

use std::net::{Ipv4Addr, SocketAddr};

use serde::{Deserialize, Serialize};

use crate::peer_address::PeerAddress;

/// Where a node listens, and how it finds its peers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Config {
    /// Where to accept peers. Only the federation's hosts and bootstrap nodes must be reachable.
    pub listen: SocketAddr,
    /// A few nodes to ask for others. The node stays connected to each that is not a federation host, and always has room
    /// for it. A producer should list other producers that list it in turn, so that nobody can eclipse it.
    pub bootstrap: Vec<PeerAddress>,
    /// All the federation's hosts. The list may include this node.
    pub federation: Vec<PeerAddress>,
}

impl Default for Config {
    fn default() -> Self {
        Self { listen: (Ipv4Addr::LOCALHOST, 7700).into(), bootstrap: Vec::new(), federation: Vec::new() }
    }
}
