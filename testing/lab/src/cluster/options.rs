//! The settings of a cluster.

use std::net::SocketAddr;
use std::path::PathBuf;

/// How to run a cluster.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `larkspur` binary.
    pub binary: PathBuf,
    /// Another program, for the nodes alone.
    pub node_binary: Option<NodeBinary>,
    /// The last release's `larkspur`, for a scenario that starts from it.
    pub release_binary: Option<PathBuf>,
    /// Where the processes keep their files. An earlier cluster's files there are deleted.
    pub dir: PathBuf,
    /// How many producer processes share the producer keys.
    pub nodes: usize,
    /// Seconds of chain time in a real second.
    pub speed: u32,
    /// Seeds the keys, the warm-up election, Basalt's miner and the clients' choice of nodes.
    pub seed: u64,
    /// Where the first device should serve its API, if that port is free. It then takes the default operator's port
    /// too. Any other port is the lab's choice.
    pub api_address: Option<SocketAddr>,
    /// How the nodes derive addresses.
    pub derivation: Derivation,
}

/// How the nodes derive addresses. By default they do it as real ones do, and a `larkspurd` knows no other way.
#[derive(Clone, Copy, Debug, Default)]
pub struct Derivation {
    /// Whether one node of each machine derives for all of them.
    pub shared: bool,
    /// How much longer each address but that of genesis takes, in real time.
    pub extra_seconds: Option<u64>,
}

impl Derivation {
    /// For tests, which need not spend a second of CPU on every node in every epoch.
    pub const SHARED: Self = Self { shared: true, extra_seconds: None };
}

/// A program that runs the nodes in place of the lab's own.
#[derive(Clone, Debug)]
pub enum NodeBinary {
    /// Another version's `larkspur`. Two versions can then be measured against the same Basalt and clients.
    Larkspur(PathBuf),
    /// A `larkspurd`. It has no fault controls, so only what is done to it from outside can be played.
    Daemon(PathBuf),
}
