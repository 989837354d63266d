//! The events that are done to processes, and which process each of them means.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use anyhow::{Context, bail};

use crate::cluster::{Cluster, NodeId, ProcessId, Snapshot};
use crate::observe::network::Network;
use crate::scenario::{Action, ChainTime, Scenario, Who};

/// Which process a rank will mean is not known when its disk must be copied. So the disks of the sitting members
/// are copied, and of this many of the strongest keys.
const LIKELY_MEMBERS: usize = 64;

/// A copy of a disk that a later `stale_disk` will need.
#[derive(Clone, Copy)]
pub(crate) struct PlannedCopy {
    pub(crate) at: ChainTime,
    name: Snapshot,
    who: Who,
}

/// All the copies that a scenario needs, earliest first.
pub(crate) fn planned_copies(scenario: &Scenario) -> VecDeque<PlannedCopy> {
    let copies = scenario.events.iter().enumerate().filter_map(|(index, event)| match event.action {
        Action::StaleDisk { who, from } => Some(PlannedCopy { at: from, name: Snapshot(index), who }),
        _ => None,
    });
    let mut copies: Vec<_> = copies.collect();
    copies.sort_by(|a, b| a.at.0.total_cmp(&b.at.0));
    copies.into()
}

/// Remembers whom each rank, or `leader`, meant when it was killed or paused, since the events that undo that mean the same.
#[derive(Default)]
pub(crate) struct FaultInjector {
    killed: BTreeMap<Who, VecDeque<NodeId>>,
    paused: BTreeMap<Who, VecDeque<NodeId>>,
}

impl FaultInjector {
    /// Does a fault, and returns the processes that it hit.
    fn apply(
        &mut self,
        cluster: &mut Cluster,
        network: &Network,
        event: usize,
        action: &Action,
    ) -> anyhow::Result<Vec<String>> {
        let (who, remembered) = match *action {
            Action::Partition { ref sides, silent } => return partition(cluster, network, sides, silent),
            Action::Heal => return cluster.heal().map(|()| Vec::new()),
            Action::Hashrate { producer, share } => {
                return cluster
                    .set_share(producer, share)
                    .map(|()| vec![cluster.holder(producer).to_string()]);
            }
            Action::Withhold { producer } => {
                let holder = cluster.holder(producer);
                return cluster.withhold(holder).map(|()| vec![holder.to_string()]);
            }
            Action::NoSigner { producer } => {
                return cluster.remove_signer(producer).map(|holder| vec![holder.to_string()]);
            }
            Action::Join => return cluster.join().map(|follower| vec![follower.to_string()]),
            Action::Kill { who }
            | Action::Stop { who }
            | Action::Pause { who }
            | Action::Compromise { who }
            | Action::FillDisk { who }
            | Action::SkewClock { who, .. } => (who, None),
            Action::Restart { who } => (who, of_rank(&mut self.killed, who).and_then(VecDeque::pop_front)),
            Action::Resume { who } => (who, of_rank(&mut self.paused, who).and_then(VecDeque::pop_front)),
            Action::Reboot { who }
            | Action::Upgrade { who }
            | Action::Wipe { who }
            | Action::Corrupt { who }
            | Action::StaleDisk { who, .. } => {
                (who, of_rank(&mut self.killed, who).and_then(|dead| dead.front().copied()))
            }
            _ => bail!("it is not done to a process"),
        };
        let process = remembered.map_or_else(|| resolve(cluster, network, who), |node| Ok(node.into()))?;
        match action {
            Action::Kill { .. } | Action::Stop { .. } => {
                remember(&mut self.killed, who, process);
                // It is no longer paused, and a later `resume` of its rank must not mean it.
                self.paused.values_mut().for_each(|meant| meant.retain(|&node| process != node.into()));
                if let Action::Kill { .. } = action {
                    cluster.kill(process)?;
                } else if let Some(trouble) = cluster.terminate(process)? {
                    network.history.warn(format!("{process} did not stop cleanly: {trouble}"));
                }
            }
            Action::Upgrade { .. } => cluster.upgrade(as_node(process)?)?,
            Action::Pause { .. } => {
                remember(&mut self.paused, who, process);
                cluster.pause(process)?;
            }
            Action::Restart { .. } => cluster.restart(process)?,
            Action::Resume { .. } => cluster.resume(process)?,
            Action::Reboot { .. } => cluster.reboot(as_node(process)?)?,
            Action::Wipe { .. } => cluster.wipe(as_node(process)?)?,
            Action::Corrupt { .. } => cluster.corrupt(as_node(process)?)?,
            Action::FillDisk { .. } => cluster.fill_disk(as_node(process)?)?,
            Action::SkewClock { millis, .. } => cluster.skew_clock(as_node(process)?, *millis)?,
            Action::StaleDisk { .. } => cluster.stale_disk(as_node(process)?, Snapshot(event))?,
            _ => {
                network.view().hostile.insert(as_node(process)?);
                cluster.compromise(as_node(process)?)?;
            }
        }
        Ok(vec![process.to_string()])
    }

    /// Does a fault, and writes in the history how it went. Returns the processes that it hit.
    pub(crate) fn strike(
        &mut self,
        cluster: &mut Cluster,
        network: &Network,
        event: usize,
        action: &Action,
    ) -> Vec<String> {
        let history = &network.history;
        match self.apply(cluster, network, event, action) {
            Ok(processes) => {
                history.fault(event, action, processes.clone(), "done");
                processes
            }
            Err(error) => {
                history.fault(event, action, Vec::new(), &format!("skipped: {error:#}"));
                history.warn(format!("event {event} was skipped: {error:#}"));
                Vec::new()
            }
        }
    }
}

pub(crate) fn copy_disks(cluster: &mut Cluster, network: &Network, copy: PlannedCopy) -> anyhow::Result<()> {
    let nodes: BTreeSet<NodeId> = match copy.who {
        Who::Leader => cluster.nodes().filter(|node| matches!(node, NodeId::Device(_))).collect(),
        Who::Member(_) => {
            let mut rigs: Vec<_> =
                network.genesis.rigs.iter().zip(0..network.genesis.advertised.len()).collect();
            rigs.sort_by_key(|(rig, _)| std::cmp::Reverse(rig.ceiling));
            let strong = rigs.into_iter().take(LIKELY_MEMBERS).map(|(_, key)| cluster.holder(key));
            strong.chain(sitting_members(cluster, network)).collect()
        }
        who => [as_node(resolve(cluster, network, who)?)?].into(),
    };
    nodes.into_iter().try_for_each(|node| cluster.snapshot(node, copy.name))
}

/// A rank that the committee is too small to have is left out.
fn partition(
    cluster: &mut Cluster,
    network: &Network,
    sides: &[Vec<Who>],
    is_silent: bool,
) -> anyhow::Result<Vec<String>> {
    let node = |&who: &Who| resolve(cluster, network, who).and_then(as_node).ok();
    let sides = sides.iter().map(|side| side.iter().filter_map(node).collect()).collect::<Vec<_>>();
    let count = sides.len();
    cluster.cut(sides, is_silent)?;
    let list = |side| {
        let here = cluster.nodes().filter(|&node| cluster.side_of(node) == side);
        here.map(|node| node.to_string()).collect::<Vec<_>>().join(" ")
    };
    Ok((0..count).map(list).collect())
}

fn resolve(cluster: &Cluster, network: &Network, who: Who) -> anyhow::Result<ProcessId> {
    Ok(match who {
        Who::Basalt => ProcessId::Basalt,
        Who::Device(seat) => sitting_device(cluster, network, seat).into(),
        Who::Producer(key) => cluster.holder(key).into(),
        Who::Leader => {
            let seat = network.view().lead.1;
            sitting_device(cluster, network, seat.into()).into()
        }
        Who::Member(rank) => {
            let members = sitting_members(cluster, network);
            (*members.get(rank).with_context(|| format!("only {} members are in office", members.len()))?)
                .into()
        }
    })
}

pub(crate) fn sitting_device(cluster: &Cluster, network: &Network, seat: usize) -> NodeId {
    let key = network.view().offices.last().and_then(|office| office.devices.get(seat).copied());
    key.and_then(|key| cluster.holder_of(&key)).unwrap_or(NodeId::Device(seat))
}

/// By rank.
fn sitting_members(cluster: &Cluster, network: &Network) -> Vec<NodeId> {
    let keys: Vec<_> = match network.view().offices.last() {
        Some(office) => office.members.iter().map(|member| member.key).collect(),
        None => network.genesis.committee.iter().map(|member| member.key).collect(),
    };
    keys.iter().filter_map(|key| cluster.holder_of(key)).collect()
}

fn as_node(process: ProcessId) -> anyhow::Result<NodeId> {
    match process {
        ProcessId::Node(node) => Ok(node),
        ProcessId::Basalt => bail!("Basalt is not a node"),
    }
}

fn of_rank(memory: &mut BTreeMap<Who, VecDeque<NodeId>>, who: Who) -> Option<&mut VecDeque<NodeId>> {
    matches!(who, Who::Member(_) | Who::Leader).then(|| memory.entry(who).or_default())
}

fn remember(memory: &mut BTreeMap<Who, VecDeque<NodeId>>, who: Who, process: ProcessId) {
    if let (Some(meant), ProcessId::Node(node)) = (of_rank(memory, who), process)
        && !meant.contains(&node)
    {
        meant.push_back(node);
    }
}
