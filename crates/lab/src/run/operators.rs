//! The nodes' operators, who accept a slower pace of blocks when the scenario says so.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use api::{AcceptPace, AcceptedPace, Pace};
use chain::Params;
use tokio::task::JoinSet;
use tokio::time::sleep;
use vault::Epoch;

use super::network::{Endpoint, Network};
use crate::cluster::Cluster;

const RETRY: Duration = Duration::from_millis(100);

/// Each node is looked at again after this time for each node of the network, to see that it still has the pace.
const RECHECK_PER_NODE: Duration = Duration::from_millis(10);

/// With fewer blocks, an election's pace is mostly luck.
const BLOCKS_FOR_A_PACE: u64 = 30;

/// They go on until the next `accept_pace`, so a node that was down or lost its disk is told once it is back.
#[derive(Default)]
pub(super) struct Operators {
    tasks: JoinSet<()>,
    /// The election that was open at the last `accept_pace`.
    asked_during: Option<Epoch>,
}

/// What all the operators state.
struct Decision {
    /// The seconds for each block that the hashrate which was running would give.
    running: Option<f64>,
    /// Fixed by the first node that is up to date.
    block_seconds: OnceLock<u32>,
}

impl Operators {
    pub(super) fn accept_pace(&mut self, cluster: &Cluster, network: &Arc<Network>) {
        let params = &network.genesis.params;
        let running = Some(cluster.running_hashrate()).filter(|share| *share > 0.0);
        let running = running.map(|share| params.block_seconds as f64 / share);
        let decision = Arc::new(Decision { running, block_seconds: OnceLock::new() });
        let asked_during = Some(params.epoch_closed_by(*network.height.borrow()).next());
        *self = Self { tasks: JoinSet::new(), asked_during };
        for endpoint in network.endpoints.iter().cloned() {
            if let Some(data_dir) = cluster.data_dir(endpoint.node) {
                self.tasks.spawn(operate(network.clone(), endpoint, data_dir, decision.clone()));
            } else if cluster.has_basalt() {
                self.tasks.spawn(observe(network.clone(), endpoint));
            }
        }
    }

    /// Whether a node that shows `pace` has yet to hear from its operator.
    pub(super) fn will_tell(&self, pace: &Pace) -> bool {
        pace.accepted.map(|accepted| accepted.during) < self.asked_during
    }
}

impl Decision {
    /// The slowest of what the running hashrate gives, of a declined election and of the open one.
    fn at(&self, pace: &Pace, params: &Params) -> u32 {
        let declined = pace.closed.filter(|_| pace.declined);
        let open = Some(pace.open).filter(|open| open.blocks >= BLOCKS_FOR_A_PACE);
        let seen = declined.into_iter().chain(open).map(|election| election.block_seconds);
        let slowest = seen.fold(self.running.unwrap_or(params.block_seconds as f64), f64::max);
        let most = (params.block_seconds * AcceptPace::MAX_SLOWDOWN) as f64;
        *self.block_seconds.get_or_init(|| slowest.ceil().min(most) as u32)
    }
}

async fn operate(network: Arc<Network>, endpoint: Endpoint, data_dir: PathBuf, decision: Arc<Decision>) {
    let mut told = None;
    loop {
        let attempt = async {
            let pace = endpoint.api.election().await.ok()?.pace;
            if told.is_none() || pace.accepted != told {
                let block_seconds = decision.at(&pace, &network.genesis.params);
                told =
                    endpoint.api.as_operator(&data_dir).ok()?.accept_pace(block_seconds).await.ok()?.accepted;
                network.history.pace_accepted(endpoint.node, told?);
            }
            Some(())
        };
        sleep(if attempt.await.is_some() { recheck(&network) } else { RETRY }).await;
    }
}

/// A node on another machine is told by that machine. The judge still needs to know what it accepted.
async fn observe(network: Arc<Network>, endpoint: Endpoint) {
    let mut noted: Option<AcceptedPace> = None;
    loop {
        let accepted = endpoint.api.status().await.ok().and_then(|status| status.pace.accepted);
        if let Some(accepted) = accepted.filter(|_| accepted != noted) {
            noted = Some(accepted);
            network.history.pace_accepted(endpoint.node, accepted);
        }
        sleep(recheck(&network)).await;
    }
}

fn recheck(network: &Network) -> Duration {
    (RECHECK_PER_NODE * network.endpoints.len() as u32).max(RETRY)
}
