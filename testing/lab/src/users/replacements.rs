//! The operators' part in replacing devices: one change at a time, each approved at every node until it has taken office.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::Duration;

use chain::DeviceProposal;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::cluster::{Cluster, NodeId};
use crate::observe::network::{Endpoint, Network};
use crate::scenario::{Action, Who};

/// Each operator looks again after this time, in case its node was down or has lost its disk.
const REPEAT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Replacements {
    /// The events that have not taken office yet, each with its seat.
    queue: VecDeque<(usize, u8)>,
    done: usize,
    /// The operators who are approving the first of them. It is empty until that has been proposed.
    operators: JoinSet<()>,
}

impl Replacements {
    pub(crate) fn add(&mut self, event: usize, who: Who) {
        if let Who::Device(seat) = who {
            self.queue.push_back((event, seat as u8));
        }
    }

    /// How many have yet to take office.
    pub(crate) fn left(&self) -> usize {
        self.queue.len()
    }

    /// Proposes the next change, or notes that the present one has taken office.
    pub(crate) fn step(&mut self, cluster: &mut Cluster, network: &Network) {
        let Some(&(event, seat)) = self.queue.front() else { return };
        let spare = network.genesis.federation.devices().len() + self.done;
        let (node, secret) = (NodeId::Device(spare), network.keyring.device(spare));
        if network.view().offices.last().is_some_and(|office| office.devices.contains(&secret.key())) {
            let action = Action::ReplaceDevice { who: Who::Device(seat.into()) };
            network.history.fault(event, &action, vec![node.to_string()], "done");
            self.queue.pop_front();
            (self.done, self.operators) = (self.done + 1, JoinSet::new());
        } else if self.operators.is_empty() {
            if let Err(error) = cluster.restart(node) {
                network.history.warn(format!("{node} did not start: {error:#}"));
            }
            let proposal = DeviceProposal::sign(network.hash, &secret, self.done as u32 + 1, seat);
            for endpoint in network.endpoints.iter().cloned() {
                if let Some(data_dir) = cluster.data_dir(endpoint.node) {
                    self.operators.spawn(approve(endpoint, data_dir, proposal));
                }
            }
        }
    }
}

async fn approve(endpoint: Endpoint, data_dir: PathBuf, proposal: DeviceProposal) {
    loop {
        // A node refuses while it is catching up, and once the change is complete.
        if let Ok(operator) = endpoint.operator_port.as_operator(&data_dir)
            && operator.approval().await.is_ok_and(|it| it.proposal.is_none())
        {
            _ = operator.approve(Some(&proposal)).await;
        }
        sleep(REPEAT).await;
    }
}
