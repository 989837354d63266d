//! What each kind of process cost over a whole run.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::stats::ratio;
use crate::cluster::{NodeId, ProcessId, Usage};
use crate::evidence::{Evidence, Metrics};

/// The cost of the processes in one role.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct RoleUsage {
    /// `device`, `member` (a producer that was ever in office), `producer` or `basalt`.
    pub role: &'static str,
    /// How many had it.
    pub processes: usize,
    /// The most memory that any of them ever held.
    pub peak_mib: f64,
    /// Their CPU time together.
    pub cpu_seconds: f64,
    /// That of the busiest.
    pub most_cpu_seconds: f64,
    /// The part of a core that one of them used, on average over the run.
    pub cores_each: f64,
    /// What one of them sent to its peers in a real second, on average. Only those that answered at the end count.
    pub sent_kib_per_second: Option<f64>,
    /// What it received.
    pub received_kib_per_second: Option<f64>,
}

/// Tells the producer processes that ever held a member's key from the others.
pub(super) struct Roles {
    members: BTreeSet<usize>,
}

impl Roles {
    pub(super) fn new(evidence: &Evidence, nodes: usize) -> Self {
        let members: BTreeSet<_> =
            evidence.records.reported_committees().flat_map(|c| &c.members).map(|m| m.key).collect();
        let keys =
            evidence.records.genesis.advertised.iter().enumerate().filter(|(_, key)| members.contains(key));
        Self { members: keys.map(|(number, _)| number % nodes.max(1)).collect() }
    }

    pub(super) fn of(&self, process: ProcessId) -> &'static str {
        match process {
            ProcessId::Basalt => "basalt",
            ProcessId::Node(NodeId::Device(_)) => "device",
            ProcessId::Node(NodeId::Producer(number)) if self.members.contains(&number) => "member",
            ProcessId::Node(NodeId::Producer(_)) => "producer",
            ProcessId::Node(NodeId::Twin(_)) => "twin",
            ProcessId::Node(NodeId::Follower(_)) => "follower",
        }
    }
}

pub(super) fn usage_by_role(evidence: &Evidence, roles: &Roles) -> Vec<RoleUsage> {
    let mut by_role = BTreeMap::<&str, (Vec<Usage>, Vec<&Metrics>)>::new();
    for &(process, usage) in &evidence.usage {
        let (usages, metrics) = by_role.entry(roles.of(process)).or_default();
        usages.push(usage);
        if let ProcessId::Node(node) = process {
            metrics.extend(evidence.metrics.get(&node));
        }
    }
    let run_seconds = evidence.ended.since(evidence.records.genesis.start_ms).0 as f64 / 1000.0;
    let sum_up = |(role, (usages, metrics)): (&'static str, (Vec<Usage>, Vec<&Metrics>))| {
        let rate = |bytes: fn(&&Metrics) -> u64| {
            ratio(metrics.iter().map(bytes).sum::<u64>() as f64 / 1024.0, metrics.len() as f64 * run_seconds)
        };
        let seconds = usages.iter().map(|usage| usage.cpu.as_secs_f64());
        RoleUsage {
            role,
            processes: usages.len(),
            peak_mib: usages.iter().map(|usage| usage.peak_kib).max().unwrap_or(0) as f64 / 1024.0,
            cpu_seconds: seconds.clone().sum(),
            most_cpu_seconds: seconds.clone().fold(0.0, f64::max),
            cores_each: ratio(seconds.sum(), usages.len() as f64 * run_seconds).unwrap_or(0.0),
            sent_kib_per_second: rate(|it| it.bytes_sent),
            received_kib_per_second: rate(|it| it.bytes_received),
        }
    };
    by_role.into_iter().map(sum_up).collect()
}
