//! Basalt, the devices and the producers as real processes, on loopback or as a [`Layout`] spreads them.
//!
//! Nothing that a [`Cluster`] starts outlives it, however it ends. Several can run side by side.

mod faults;
pub(crate) mod founding;
mod keyring;
mod layout;
mod managed;
mod operators;
mod ports;
mod process;
mod service;
mod start;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use chain::{Genesis, RequestId};
use derive_more::{Display, From};
use serde::Serialize;
use vault::Key;

pub use keyring::Keyring;
pub use layout::Layout;
pub use node::Usage;
pub use service::{Condition, Snapshot};

use founding::Shares;
use managed::ManagedNode;
use ports::Ports;
use service::{DATA_DIR, Service};

const GENESIS_FILE: &str = "genesis.json";
const ACCEPTANCE_LOG: &str = "acceptance.jsonl";

/// How to run a cluster.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `larkspur` binary.
    pub binary: PathBuf,
    /// Another program, for the nodes alone.
    pub node_binary: Option<NodeBinary>,
    /// Where the processes keep their files. An earlier cluster's files there are deleted.
    pub dir: PathBuf,
    /// How many producer processes share the producer keys.
    pub nodes: usize,
    /// Seconds of chain time in a real second.
    pub speed: u32,
    /// Seeds the keys, the warm-up election, Basalt's miner and the clients' choice of nodes.
    pub seed: u64,
    /// Where the first device should serve its API, if that port is free. Any other port is the lab's choice.
    pub front_door: Option<SocketAddr>,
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

/// A Larkspur process.
#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord)]
pub enum NodeId {
    /// A device, by its number in the federation.
    #[display("device:{_0}")]
    Device(usize),
    /// Producer process I of N, which holds keys I, I + N and so on.
    #[display("producer:{_0}")]
    Producer(usize),
    /// A second machine with another node's keys, numbered as they were [added](Cluster::add_twin).
    #[display("twin:{_0}")]
    Twin(usize),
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

/// A running network.
pub struct Cluster {
    genesis: Arc<Genesis>,
    keyring: Keyring,
    shares: Shares,
    /// The devices, then the producers, then any twins.
    nodes: Vec<ManagedNode>,
    basalt: Service,
    basalt_address: SocketAddr,
    control: basalt::control::Client,
    /// The partition's sides, or none.
    sides: Vec<Vec<NodeId>>,
    replaced: BTreeMap<RequestId, api::Replacement>,
    /// Last, so that the ports are given up only once nothing listens on them.
    ports: Ports,
}

impl Cluster {
    /// What the network was founded with.
    pub fn genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    /// Its secrets.
    pub fn keyring(&self) -> Keyring {
        self.keyring
    }

    /// The devices, then the producers, then any twins.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.nodes.iter().map(|managed| managed.id)
    }

    /// A client of one node's public API. It stays good across restarts.
    pub fn client(&self, node: NodeId) -> anyhow::Result<&api::Client> {
        Ok(&self.managed(node)?.client)
    }

    /// A client with the cookie of a node on this machine. It is good until that node restarts.
    pub fn operator(&self, node: NodeId) -> anyhow::Result<api::Client> {
        let ManagedNode { client, service, .. } = self.managed(node)?;
        client.as_operator(&service.dir.join(DATA_DIR)).with_context(|| format!("reading {node}'s cookie"))
    }

    /// Basalt's RPC and test controls.
    pub fn basalt(&self) -> &basalt::control::Client {
        &self.control
    }

    /// Where Basalt listens.
    pub fn basalt_address(&self) -> SocketAddr {
        self.basalt_address
    }

    /// Where Basalt logs what it accepts and mines.
    pub fn acceptance_log(&self) -> PathBuf {
        self.basalt.dir.join(ACCEPTANCE_LOG)
    }

    /// The process that holds producer key number `key`.
    pub fn holder(&self, key: usize) -> NodeId {
        let producers = self.nodes().filter(|node| matches!(node, NodeId::Producer(_))).count();
        NodeId::Producer(key % producers.max(1))
    }

    /// The process that holds `key`, if it is a device's or a producer's.
    pub fn holder_of(&self, key: &Key) -> Option<NodeId> {
        let device = self.genesis.federation.index_of(key).map(|number| NodeId::Device(number.into()));
        device.or_else(|| Some(self.holder(self.number_of(key)?)))
    }

    /// What a process is doing. One that does not exist is dead.
    pub fn condition(&self, process: impl Into<ProcessId>) -> Condition {
        match process.into() {
            ProcessId::Basalt => self.basalt.condition(),
            ProcessId::Node(node) => {
                self.managed(node).map_or(Condition::Dead, |managed| managed.service.condition())
            }
        }
    }

    /// Whether a node is this machine's to run.
    pub fn is_here(&self, node: NodeId) -> bool {
        self.managed(node).is_ok_and(|managed| managed.service.is_here())
    }

    /// Where a node keeps its store and its cookie, if it is this machine's to run.
    pub(crate) fn data_dir(&self, node: NodeId) -> Option<PathBuf> {
        let service = &self.managed(node).ok()?.service;
        service.is_here().then(|| service.dir.join(DATA_DIR))
    }

    /// Whether a node is running and honest.
    pub fn is_working(&self, node: NodeId) -> bool {
        self.condition(node) == Condition::Running
            && self.managed(node).is_ok_and(|managed| !managed.is_compromised())
    }

    /// The processes that have ended by themselves since the last call, each with its last words.
    pub fn crashes(&mut self) -> Vec<(ProcessId, String)> {
        let crash = |(process, service): (ProcessId, &mut Service)| {
            let (status, last_words) = service.crash()?;
            Some((process, format!("{process} ended by itself ({status}): {last_words}")))
        };
        self.services().filter_map(crash).collect()
    }

    /// What each process on this machine has cost so far.
    pub fn usage(&mut self) -> Vec<(ProcessId, Usage)> {
        let measure = |(process, service): (ProcessId, &mut Service)| {
            service.measure();
            (process, service.usage())
        };
        self.services().filter(|(_, service)| service.is_here()).map(measure).collect()
    }

    /// Stops every process and deletes the stores. Dropping a cluster stops it too, and leaves them.
    pub fn stop(mut self) -> anyhow::Result<()> {
        // All stand still first, so that the last to go do not fill their logs with the loss of the first.
        self.services().try_for_each(|(_, service)| service.pause())?;
        self.services().for_each(|(_, service)| service.kill());
        Ok(self.services().try_for_each(|(_, service)| service.retire())?)
    }

    fn services(&mut self) -> impl Iterator<Item = (ProcessId, &mut Service)> {
        let nodes = self.nodes.iter_mut().map(|managed| (managed.id.into(), &mut managed.service));
        nodes.chain([(ProcessId::Basalt, &mut self.basalt)])
    }

    fn service(&mut self, process: ProcessId) -> anyhow::Result<&mut Service> {
        self.services()
            .find_map(|(id, service)| (id == process).then_some(service))
            .with_context(|| absent(process))
    }

    fn managed(&self, node: NodeId) -> anyhow::Result<&ManagedNode> {
        self.nodes.iter().find(|managed| managed.id == node).with_context(|| absent(node.into()))
    }

    fn managed_mut(&mut self, node: NodeId) -> anyhow::Result<&mut ManagedNode> {
        self.nodes.iter_mut().find(|managed| managed.id == node).with_context(|| absent(node.into()))
    }
}

fn absent(process: ProcessId) -> String {
    format!("the cluster has no {process}")
}
