//! The `[p2p]` section of a node's settings.

use std::net::{Ipv4Addr, SocketAddr};

use primitives::{Digest, SecretKey};
use serde::{Deserialize, Serialize};

use crate::peer_address::{Identity, PeerAddress};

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
    /// A SOCKS5 proxy, which makes every connection to a peer and resolves its name. The node then does not listen.
    ///
    /// It keeps a member's address from the devices. It is off because it needs a proxy, and a member that has one
    /// should set it. See journal/anonymous-members.md.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub proxy: Option<SocketAddr>,
    /// Whether the node dials only the peers that are listed here, and does not listen.
    ///
    /// It keeps a member's address from all but those peers. It is off because the node then depends on them alone, and
    /// a member that has relays of its own should set it. See journal/anonymous-members.md.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub hidden: bool,
    /// The nodes for which this one is a relay. It always has room for them, and never passes their addresses on.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub private: Vec<Identity>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            listen: (Ipv4Addr::LOCALHOST, 7700).into(),
            bootstrap: Vec::new(),
            federation: Vec::new(),
            proxy: None,
            hidden: false,
            private: Vec::new(),
        }
    }
}

impl Config {
    /// Whether the node keeps its address from its peers, and so does not listen.
    pub fn is_anonymous(&self) -> bool {
        self.hidden || self.proxy.is_some()
    }

    /// The secret of the identity that the federation's hosts see, if all other peers see that of `identity`.
    ///
    /// The hosts learn a member's key. If they knew it by the identity under which it gossips, any node that they ran
    /// could tell that its peer was that member.
    pub fn signing_identity(&self, identity: &SecretKey) -> SecretKey {
        if self.is_anonymous() {
            SecretKey::from_seed(&Digest::of("signing-identity", &identity.to_bytes()).0)
        } else {
            identity.clone()
        }
    }
}
