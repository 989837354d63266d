//! The devices' operators, who follow the runbook when their devices are cold and cannot get on by themselves.
//!
//! They know what was done to each machine, and never confirm a disk that was touched since its device was last warm.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use api::{Rejoining, SyncState, Vouch};
use tokio::task::JoinSet;

use crate::cluster::release::RELEASES_WITHOUT_NAMED_BLOCKS;
use crate::cluster::{Cluster, NodeId};
use crate::observe::history::{Entry, Intervention};
use crate::observe::network::{Endpoint, Network};
use crate::scenario::{Action, Scenario};

const LOOK_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct DeviceOperators {
    logbook: Logbook,
    tasks: JoinSet<()>,
}

#[derive(Clone, Default)]
struct Logbook(Arc<Mutex<BTreeMap<NodeId, Machine>>>);

/// What has happened to a machine since its device was last seen warm.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Machine {
    /// All the faults that have ever hit it. An operator who finds more than at the device's start leaves it to the next.
    faults: usize,
    is_disk_touched: bool,
    is_rebooted: bool,
}

/// One operator, during one life of the device's process.
struct Attendant {
    network: Arc<Network>,
    endpoint: Endpoint,
    data_dir: PathBuf,
    logbook: Logbook,
    machine: Machine,
}

impl DeviceOperators {
    /// They attend the first start too, which on a machine that has really crashed is a cold one.
    /// In a scenario without operators, no machine enters the logbook, and so none is ever attended.
    pub(crate) fn new(cluster: &Cluster, network: &Arc<Network>, scenario: &Scenario) -> Self {
        let mut operators = Self::default();
        if scenario.operators {
            network.endpoints.iter().for_each(|endpoint| operators.attend(cluster, network, endpoint));
        }
        operators
    }

    /// Takes note that `action` has just been done to `process`.
    pub(crate) fn note(&mut self, cluster: &Cluster, network: &Arc<Network>, action: &Action, process: &str) {
        let Some(endpoint) = network.endpoints.iter().find(|it| it.node.to_string() == process) else {
            return;
        };
        let mut machines = self.logbook.lock();
        let Some(machine) = machines.get_mut(&endpoint.node) else { return };
        match action {
            Action::Wipe { .. } | Action::StaleDisk { .. } | Action::Corrupt { .. } => {
                machine.is_disk_touched = true
            }
            Action::Reboot { .. } => machine.is_rebooted = true,
            Action::Restart { .. } => {}
            _ => return,
        }
        machine.faults += 1;
        drop(machines);
        self.attend(cluster, network, endpoint);
    }

    fn attend(&mut self, cluster: &Cluster, network: &Arc<Network>, endpoint: &Endpoint) {
        if let (NodeId::Device(_), Some(data_dir)) = (endpoint.node, cluster.data_dir(endpoint.node)) {
            let (network, endpoint, logbook) = (network.clone(), endpoint.clone(), self.logbook.clone());
            let machine = *logbook.lock().entry(endpoint.node).or_default();
            self.tasks.spawn(Attendant { network, endpoint, data_dir, logbook, machine }.see_it_through());
        }
    }
}

impl Logbook {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<NodeId, Machine>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Attendant {
    async fn see_it_through(self) {
        let node = self.endpoint.node;
        while self.logbook.lock().get(&node) == Some(&self.machine) {
            // A node that is still catching up may not know yet that it is a device.
            let is_ready = self.endpoint.api.status().await.is_ok_and(|it| it.sync_state == SyncState::Ready);
            if let Ok(operator) = self.endpoint.operator_port.as_operator(&self.data_dir)
                && let Ok(rejoining) = operator.rejoining().await
            {
                if is_ready && !rejoining.cold {
                    return self.note_warmth();
                }
                if let Some(did) = self.step_in(&operator, &rejoining).await {
                    self.network.history.record(Entry::Operator { node, did });
                }
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    fn note_warmth(&self) {
        if let Some(machine) =
            self.logbook.lock().get_mut(&self.endpoint.node).filter(|it| **it == self.machine)
        {
            *machine = Machine { faults: machine.faults, ..Machine::default() };
        }
    }

    /// Confirms the disk if that is true. The override is only for when too few disks are left for the others to follow.
    async fn step_in(&self, operator: &api::Client, rejoining: &Rejoining) -> Option<Intervention> {
        if !rejoining.needs_operator {
            return None;
        }
        if !self.machine.is_disk_touched && operator.confirm_disk().await.is_ok() {
            return Some(Intervention::ConfirmDisk);
        }
        let lost = self.logbook.lock().values().filter(|it| it.is_disk_touched && it.is_rebooted).count();
        if lost.max(rejoining.new_disks.len()) < self.network.genesis.federation.emergency_threshold() {
            return None;
        }
        let statuses =
            futures::future::join_all(self.network.endpoints.iter().map(|it| it.api.status())).await;
        let seen_earlier = self.network.view().latest.clone();
        let statuses = Vec::from_iter(statuses.into_iter().flatten().chain(seen_earlier));
        // They have asked the nodes that are down too, by what those last showed.
        let release = self.endpoint.api.status().await.ok()?.version.release;
        let by_block = Vouch {
            block: statuses.iter().map(|it| it.sealed).max_by_key(|it| it.height),
            absent: rejoining.unheard.clone(),
            without_members: rejoining.reason.as_ref().is_some_and(|it| it.contains("--without-members")),
            ..Vouch::default()
        };
        let by_number =
            Vouch { newest_seal: statuses.iter().map(|it| it.seal_number).max(), ..Vouch::default() };
        let vouch = if RELEASES_WITHOUT_NAMED_BLOCKS.contains(&&*release) { by_number } else { by_block };
        operator.vouch(vouch).await.ok().map(|_| Intervention::Override)
    }
}
