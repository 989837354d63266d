//! `usage.json`: what one machine's nodes have cost, over all their lives and all the machine's own.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use primitives::{GenesisHash, Millis};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;

use super::metrics;
use super::network::{CALL_TIMEOUT, Network};
use crate::cluster::{Cluster, NodeId, ProcessId};
use crate::evidence::Metrics;

#[derive(Serialize, Deserialize)]
struct UsageFile {
    /// All machines of a run must show the same.
    genesis: GenesisHash,
    start_ms: Millis,
    ms: Millis,
    nodes: BTreeMap<String, Cost>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Cost {
    role: String,
    peak_mib: f64,
    cpu_seconds: f64,
    sent_bytes: u64,
    received_bytes: u64,
}

pub(crate) struct UsageLog {
    file: PathBuf,
    nodes: BTreeMap<String, Cost>,
    /// The readings that `nodes` already includes.
    cpu_seconds: BTreeMap<NodeId, f64>,
    traffic: BTreeMap<NodeId, Metrics>,
    scrapes: JoinSet<Option<(NodeId, Metrics)>>,
}

impl UsageLog {
    /// Goes on from the file in `out`, if that is of the same run.
    pub(crate) fn open(out: &Path, network: &Network) -> Self {
        let file = out.join("usage.json");
        let earlier = fs::read(&file).ok().and_then(|bytes| serde_json::from_slice::<UsageFile>(&bytes).ok());
        let nodes =
            earlier.filter(|contents| contents.genesis == network.hash).map(|contents| contents.nodes);
        let (cpu_seconds, traffic, scrapes) = Default::default();
        Self { file, nodes: nodes.unwrap_or_default(), cpu_seconds, traffic, scrapes }
    }

    /// It waits for no node, so the traffic is as of the call before.
    pub(crate) fn update(&mut self, cluster: &mut Cluster, network: &Network) -> anyhow::Result<()> {
        while let Some(scraped) = self.scrapes.try_join_next() {
            scraped.ok().flatten().into_iter().for_each(|(node, traffic)| self.count(node, traffic));
        }
        let (members, may_scrape) = (members(cluster, network), self.scrapes.is_empty());
        for (process, usage) in cluster.usage() {
            let ProcessId::Node(node) = process else { continue };
            let cost = self.nodes.entry(node.to_string()).or_default();
            let seconds = usage.cpu.as_secs_f64();
            cost.cpu_seconds += seconds - self.cpu_seconds.insert(node, seconds).unwrap_or_default();
            cost.peak_mib = cost.peak_mib.max(usage.peak_kib as f64 / 1024.0);
            cost.role = match node {
                NodeId::Device(_) => "device",
                _ if members.contains(&node) => "member",
                _ => "producer",
            }
            .into();
            if may_scrape && cluster.is_working(node) {
                let api = cluster.operator_port(node)?.clone().with_timeout(CALL_TIMEOUT);
                self.scrapes.spawn(async move { Some((node, metrics::parse(&api.metrics().await.ok()?))) });
            }
        }
        let (genesis, start_ms) = (network.hash, network.genesis.start_ms);
        let contents = UsageFile { genesis, start_ms, ms: crate::time::now(), nodes: self.nodes.clone() };
        let draft = self.file.with_extension("new");
        fs::write(&draft, serde_json::to_string_pretty(&contents)? + "\n")?;
        Ok(fs::rename(draft, &self.file)?)
    }

    /// A counter that has fallen is a restarted node's, and all of it is new.
    fn count(&mut self, node: NodeId, now: Metrics) {
        let before = self.traffic.insert(node, now.clone()).unwrap_or_default();
        let growth = |now: u64, before| now.checked_sub(before).unwrap_or(now);
        let cost = self.nodes.entry(node.to_string()).or_default();
        cost.sent_bytes = cost.sent_bytes.saturating_add(growth(now.bytes_sent, before.bytes_sent));
        cost.received_bytes =
            cost.received_bytes.saturating_add(growth(now.bytes_received, before.bytes_received));
    }
}

/// The nodes that hold a key which has been in office.
fn members(cluster: &Cluster, network: &Network) -> BTreeSet<NodeId> {
    let view = network.view();
    let members = view.offices.iter().flat_map(|office| &office.members);
    members.filter_map(|member| cluster.holder_of(&member.key)).collect()
}
