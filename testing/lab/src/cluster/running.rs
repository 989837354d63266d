//! A running cluster, and what can be asked of it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use chain::Genesis;
use primitives::{Key, RequestId};

use super::founding::HashrateScale;
use super::managed::ManagedNode;
use super::ports::Ports;
use super::proxy::Proxy;
use super::service::{DATA_DIR, Program, Service};
use super::{Condition, Keyring, NodeId, ProcessId, Usage};

pub(super) const ACCEPTANCE_LOG: &str = "acceptance.jsonl";

/// A running network.
pub struct Cluster {
    pub(super) genesis: Arc<Genesis>,
    pub(super) keyring: Keyring,
    /// The key of each [`NodeId::Device`].
    pub(super) devices: Vec<Key>,
    pub(super) shares: HashrateScale,
    /// The devices, then the producers, then the spare devices, then the followers, then any twins.
    pub(super) nodes: Vec<ManagedNode>,
    /// The build under test, as it runs a node.
    pub(super) program: Program,
    /// How many of the scenario's followers have started.
    pub(super) joined: usize,
    /// The followers that answer clients in the place of relays. They run from the start, and no event names them.
    pub(super) servers: Vec<NodeId>,
    /// The producer keys that no process signs with.
    pub(super) without_signer: BTreeSet<Key>,
    pub(super) basalt: Service,
    pub(super) basalt_address: SocketAddr,
    pub(super) control: basalt::control::Client,
    /// The partition's sides, or none.
    pub(super) sides: Vec<Vec<NodeId>>,
    pub(super) cut_is_silent: bool,
    pub(super) replaced: BTreeMap<RequestId, api::Replacement>,
    pub(super) _proxy: Option<Proxy>,
    /// Last, so that the ports are given up only once nothing listens on them.
    pub(super) ports: Ports,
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

    /// The devices, then the producers, then the spare devices, then the followers, then any twins.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.nodes.iter().map(|managed| managed.id)
    }

    /// How many of the scenario's followers have joined.
    pub fn joined(&self) -> usize {
        self.joined
    }

    /// The followers that answer clients in the place of relays.
    pub fn servers(&self) -> &[NodeId] {
        &self.servers
    }

    /// Whether a node only relays for its signer, and so has no public API.
    pub fn is_relay(&self, node: NodeId) -> bool {
        self.managed(node).is_ok_and(ManagedNode::is_relay)
    }

    /// A client of one node's public API, or of a relay's operator's port. It stays good across restarts.
    pub fn client(&self, node: NodeId) -> anyhow::Result<&api::Client> {
        Ok(&self.managed(node)?.client)
    }

    /// A client of one node's operator's port, without the cookie. It stays good across restarts.
    pub fn operator_port(&self, node: NodeId) -> anyhow::Result<&api::Client> {
        Ok(&self.managed(node)?.operator_port)
    }

    /// A client of that port with the cookie of a node on this machine. It is good until that node restarts.
    pub fn operator(&self, node: NodeId) -> anyhow::Result<api::Client> {
        let ManagedNode { operator_port, service, .. } = self.managed(node)?;
        operator_port
            .as_operator(&service.dir.join(DATA_DIR))
            .with_context(|| format!("reading {node}'s cookie"))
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
        let device = self.devices.iter().position(|device| device == key).map(NodeId::Device);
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

    /// What a node has cost since it last started.
    pub(crate) fn usage_since_start(&mut self, node: NodeId) -> anyhow::Result<Usage> {
        Ok(self.service(node.into())?.usage_since_start())
    }

    /// How often a running node's threads have gone to sleep and been woken.
    pub(crate) fn wakes_since_start(&self, node: NodeId) -> anyhow::Result<u64> {
        Ok(self.managed(node)?.service.wakes())
    }

    /// Stops every process and deletes the stores and the anchors. Dropping a cluster stops it too, and leaves them.
    pub fn stop(mut self) -> anyhow::Result<()> {
        // All stand still first, so that the last to go do not fill their logs with the loss of the first.
        self.services().try_for_each(|(_, service)| service.pause())?;
        self.services().for_each(|(_, service)| service.kill());
        let network = self.genesis.hash();
        self.nodes.iter().try_for_each(|managed| managed.clear_memory(network))?;
        Ok(self.services().try_for_each(|(_, service)| service.retire())?)
    }

    pub(super) fn services(&mut self) -> impl Iterator<Item = (ProcessId, &mut Service)> {
        let nodes = self.nodes.iter_mut().map(|managed| (managed.id.into(), &mut managed.service));
        nodes.chain([(ProcessId::Basalt, &mut self.basalt)])
    }

    pub(super) fn service(&mut self, process: ProcessId) -> anyhow::Result<&mut Service> {
        self.services()
            .find_map(|(id, service)| (id == process).then_some(service))
            .with_context(|| absent(process))
    }

    pub(super) fn managed(&self, node: NodeId) -> anyhow::Result<&ManagedNode> {
        self.nodes.iter().find(|managed| managed.id == node).with_context(|| absent(node.into()))
    }

    pub(super) fn managed_mut(&mut self, node: NodeId) -> anyhow::Result<&mut ManagedNode> {
        self.nodes.iter_mut().find(|managed| managed.id == node).with_context(|| absent(node.into()))
    }
}

fn absent(process: ProcessId) -> String {
    format!("the cluster has no {process}")
}
