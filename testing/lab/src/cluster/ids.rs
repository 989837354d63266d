//! The names of a cluster's processes.

use derive_more::{Display, From};
use serde::Serialize;

/// A Larkspur process.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord)]
pub enum NodeId {
    /// A device: those of genesis by their seats, and after them the spares, in the order in which they replace others.
    #[display("device:{_0}")]
    Device(usize),
    /// Producer process I of N, which holds keys I, I + N and so on.
    #[display("producer:{_0}")]
    Producer(usize),
    /// A second machine with another node's keys, numbered as they were [added](crate::Cluster::add_twin).
    #[display("twin:{_0}")]
    Twin(usize),
    /// A node with no keys, numbered as they join.
    #[display("follower:{_0}")]
    Follower(usize),
}

impl Serialize for NodeId {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// Any process of a cluster.
#[derive(Clone, Copy, Debug, Display, From, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProcessId {
    /// Basalt's server.
    #[display("basalt")]
    Basalt,
    /// A Larkspur node.
    Node(NodeId),
}
