//! What can be done to a cluster. Doing what is already done, such as killing the dead, changes nothing.

use std::cmp::Reverse;

use anyhow::{Context, ensure};
use vault::{SignerSet, Tier};

use super::service::Service;
use super::{Cluster, Condition, NodeId, ProcessId, Snapshot};

/// One of the two processes of a node whose signer is separate.
#[derive(Clone, Copy, Debug)]
pub enum Half {
    /// The one that faces the network.
    Node,
    /// The one with the keys.
    Signer,
}

impl Cluster {
    /// SIGKILL for one of the two. [`restart`](Self::restart) undoes it.
    pub fn kill_half(&mut self, node: NodeId, half: Half) -> anyhow::Result<()> {
        self.hit_half(node, half, Service::kill)
    }

    /// SIGSTOP for one of the two. [`resume`](Self::resume) undoes it.
    pub fn pause_half(&mut self, node: NodeId, half: Half) -> anyhow::Result<()> {
        Ok(self.hit_half(node, half, Service::pause)??)
    }

    fn hit_half<T>(&mut self, node: NodeId, half: Half, hit: fn(&mut Service) -> T) -> anyhow::Result<T> {
        let service = self.service(node.into())?;
        match half {
            Half::Node => Ok(service.without_signer(hit)),
            Half::Signer => {
                service.signer().map(hit).with_context(|| format!("{node} has no separate signer"))
            }
        }
    }

    /// SIGKILL. The process is gone when this returns.
    pub fn kill(&mut self, process: impl Into<ProcessId>) -> anyhow::Result<()> {
        self.service(process.into())?.kill();
        Ok(())
    }

    /// SIGTERM. The process is gone when this returns, with what went wrong if it did not exit cleanly.
    pub fn terminate(&mut self, process: impl Into<ProcessId>) -> anyhow::Result<Option<String>> {
        Ok(self.service(process.into())?.stop()?)
    }

    /// Starts a dead process again, on the same ports and under the same faults. It does not wait for it to answer.
    pub fn restart(&mut self, process: impl Into<ProcessId>) -> anyhow::Result<()> {
        Ok(self.service(process.into())?.start()?)
    }

    /// SIGSTOP.
    pub fn pause(&mut self, process: impl Into<ProcessId>) -> anyhow::Result<()> {
        Ok(self.service(process.into())?.pause()?)
    }

    /// SIGCONT.
    pub fn resume(&mut self, process: impl Into<ProcessId>) -> anyhow::Result<()> {
        Ok(self.service(process.into())?.resume()?)
    }

    /// Kills a node, and empties its machine's memory. A device is cold when it next starts.
    pub fn reboot(&mut self, node: NodeId) -> anyhow::Result<()> {
        self.kill(node)?;
        self.managed(node)?.clear_memory(self.genesis.hash())
    }

    /// Deletes everything but a node's keys and settings.
    pub fn wipe(&mut self, node: NodeId) -> anyhow::Result<()> {
        Ok(self.managed_mut(node)?.service.replace_disk(None)?)
    }

    /// From its next start, a node with an empty disk replays every block.
    pub(crate) fn never_join(&mut self, node: NodeId) -> anyhow::Result<()> {
        self.managed_mut(node)?.change(|config| config.replay_from_genesis = true)
    }

    /// Copies a node's disk as a crash at this instant would leave it.
    pub fn snapshot(&mut self, node: NodeId, name: Snapshot) -> anyhow::Result<()> {
        Ok(self.managed_mut(node)?.service.snapshot(name)?)
    }

    /// Puts back a disk that [`snapshot`](Self::snapshot) copied.
    pub fn stale_disk(&mut self, node: NodeId, name: Snapshot) -> anyhow::Result<()> {
        let service = &mut self.managed_mut(node)?.service;
        ensure!(service.has_snapshot(name)?, "no copy of {node}'s disk was taken then");
        Ok(service.replace_disk(Some(name))?)
    }

    /// Flips bits all over a dead node's store.
    pub fn corrupt(&mut self, node: NodeId) -> anyhow::Result<()> {
        let service = &mut self.managed_mut(node)?.service;
        ensure!(service.condition() == Condition::Dead, "{node} is not dead");
        Ok(service.corrupt()?)
    }

    /// Makes a running node's writes to its store fail, until the process ends.
    pub fn fill_disk(&mut self, node: NodeId) -> anyhow::Result<()> {
        Ok(self.managed_mut(node)?.service.fill_disk()?)
    }

    /// Cuts the sides off from each other, in place of any earlier partition. A node on no side joins the first,
    /// and one on several joins the last of them.
    pub fn partition(&mut self, sides: Vec<Vec<NodeId>>) -> anyhow::Result<()> {
        self.cut(sides, false)
    }

    /// The same, but if the cut `is_silent`, the packets between the sides vanish and no socket closes.
    pub fn cut(&mut self, sides: Vec<Vec<NodeId>>, is_silent: bool) -> anyhow::Result<()> {
        (self.sides, self.cut_is_silent) = (sides, is_silent);
        self.deal_out_servers();
        let places: Vec<_> =
            self.nodes.iter().map(|managed| (self.side_of(managed.id), managed.identity)).collect();
        for (managed, &(own, _)) in self.nodes.iter_mut().zip(&places) {
            let others = places.iter().filter(|(side, _)| *side != own).map(|&(_, identity)| identity);
            managed.change(|config| {
                config.faults.cut_off = others.collect();
                config.faults.cut_is_silent = is_silent;
            })?;
        }
        Ok(())
    }

    /// Clients reach every side, so each gets a follower that answers them. The sides with the most devices go first.
    fn deal_out_servers(&mut self) {
        let devices = Vec::from_iter(self.nodes().filter(|node| matches!(node, NodeId::Device(_))));
        let mut order = Vec::from_iter(0..self.sides.len());
        order.sort_by_key(|&side| Reverse(devices.iter().filter(|&&it| self.side_of(it) == side).count()));
        for (&server, &side) in self.servers.iter().zip(order.iter().cycle()) {
            self.sides.get_mut(side).into_iter().for_each(|side| side.push(server));
        }
    }

    /// Ends the partition.
    pub fn heal(&mut self) -> anyhow::Result<()> {
        self.partition(Vec::new())
    }

    /// Which side of the partition a node is on. With no partition, all are on side 0.
    pub fn side_of(&self, node: NodeId) -> usize {
        self.sides.iter().rposition(|side| side.contains(&node)).unwrap_or(0)
    }

    /// Turns a node hostile for good.
    pub fn compromise(&mut self, node: NodeId) -> anyhow::Result<()> {
        self.managed_mut(node)?.change(|config| config.faults.compromised = true)
    }

    /// Makes a node hold its blocks back for good.
    pub fn withhold(&mut self, node: NodeId) -> anyhow::Result<()> {
        self.managed_mut(node)?.change(|config| config.faults.withholding = true)
    }

    /// Puts a node's wall clock ahead, or behind if `millis` is negative.
    pub fn skew_clock(&mut self, node: NodeId, millis: i64) -> anyhow::Result<()> {
        self.managed_mut(node)?.change(|config| config.faults.clock_offset_ms = millis)
    }

    /// Sets the hashrate of producer key number `key`, in the scenario's units. It cannot pass the highest share
    /// that the scenario gives that key.
    pub fn set_share(&mut self, key: usize, share: f64) -> anyhow::Result<()> {
        let hashrate = Some(self.shares.hashrate(share).0);
        self.managed_mut(self.holder(key))?.change(|config| {
            config
                .rigs
                .iter_mut()
                .filter(|rig| rig.index as usize == key)
                .for_each(|rig| rig.hashrate = hashrate);
        })
    }

    /// Waits until every running node obeys the partition, the compromises, the clocks and the shares set so far.
    pub async fn faults_in_force(&self) {
        for managed in self.nodes.iter().filter(|managed| managed.service.condition() == Condition::Running) {
            managed.has_heard().await;
        }
    }

    /// Whether the emergency deadline of `signers` is worth waiting for.
    ///
    /// It is if too few of them are up. Hostile ones are up and may sign at any time, so on their account it is only
    /// if the honest ones could then do without them.
    pub fn needs_the_deadline(&self, signers: &SignerSet) -> bool {
        let up_have =
            |tier| self.has_quorum(signers, tier, |node| self.condition(node) == Condition::Running);
        let honest_have = |tier| self.has_quorum(signers, tier, |node| self.is_working(node));
        !up_have(Tier::Normal) || (!honest_have(Tier::Normal) && honest_have(Tier::Emergency))
    }

    /// Whether some side of the network has enough signers of both layers for `tier`, among the nodes that `count`.
    fn has_quorum(&self, signers: &SignerSet, tier: Tier, count: impl Fn(NodeId) -> bool) -> bool {
        let holder = |seat| Some((seat, self.holder_of(&signers.key_at(seat)?)?));
        let has_signer =
            |&seat: &_| signers.key_at(seat).is_some_and(|key| !self.without_signer.contains(&key));
        let counted: Vec<_> =
            signers.seats().filter(has_signer).filter_map(holder).filter(|&(_, node)| count(node)).collect();
        (0..self.sides.len().max(1)).any(|side| {
            let here = counted.iter().filter(|(_, node)| self.side_of(*node) == side);
            let devices = here.clone().filter(|(_, node)| matches!(node, NodeId::Device(_))).count();
            devices >= signers.devices_needed(tier)
                && signers.weight_of(here.map(|&(seat, _)| seat)) >= signers.weight_needed(tier)
        })
    }
}
