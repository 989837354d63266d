//! What a lab can do to a node that was started with `testing = true`. Other nodes have no such route.

use primitives::Key;
use serde::{Deserialize, Serialize};

/// The body of `POST /test/fault`, which needs the node's cookie. A node forgets its faults when its process ends.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "do", rename_all = "snake_case")]
pub enum Fault {
    /// Disconnect from exactly these peers. An empty list heals the partition.
    Partition {
        /// Each as its [`Status::node`](crate::Status::node).
        blocked: Vec<String>,
    },
    /// The same, but the packets of these peers vanish and no socket closes. Either kind replaces the other.
    SilentCut {
        /// Each as its [`Status::node`](crate::Status::node).
        blocked: Vec<String>,
    },
    /// Change a rig's hashrate, its target or both.
    Steer {
        /// Its index in genesis.
        rig: u32,
        /// In the units of its ceiling.
        hashrate: Option<u64>,
        /// An advertised key.
        target: Option<Key>,
    },
    /// Put the wall clock ahead of the machine's, or behind.
    SkewClock {
        /// Negative is behind.
        millis: i64,
    },
    /// Turn hostile: sign anything, and try to steal and to stall.
    Compromise,
    /// Hold blocks back, to gain what weight that can. The node still signs honestly.
    Withhold,
}
