//! The nodes' operators, who vote for a slower rate of blocks, approve new rules, or accept the loss from a deep reorg, when the scenario says so.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use api::{AcceptLoss, AmendedPart, Amendment, Awaits, CastVote};
use chain::Rules;
use primitives::{Epoch, Height};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::observe::history::Entry;
use crate::observe::network::{Endpoint, Network};
use crate::scenario::ChainTime;

/// Each operator acts again after this time for each node of the network, in case its node was down or its vote was lost.
const REPEAT_PER_NODE: Duration = Duration::from_millis(25);

#[derive(Default)]
pub(crate) struct Operators {
    tasks: JoinSet<()>,
    recoveries: JoinSet<()>,
    /// When they were first asked to approve the newest rules, which fixes the proposal on every machine.
    proposed_at: Option<Height>,
    approvals: JoinSet<()>,
}

impl Operators {
    /// Each operator keeps its node approving the newest rules until those are in force, since a restart forgets an approval.
    pub(crate) fn amend_rules(&mut self, cluster: &Cluster, network: &Arc<Network>, at: ChainTime) {
        let proposed_at = *self.proposed_at.get_or_insert(Height(at.split().0));
        self.approvals = JoinSet::new();
        for endpoint in network.endpoints.iter().cloned() {
            if let Some(data_dir) = cluster.data_dir(endpoint.node) {
                self.approvals.spawn(approve_rules(network.clone(), endpoint, data_dir, proposed_at));
            }
        }
    }

    /// Whether they were asked for newer rules than these.
    pub(crate) fn await_newer_rules_than(&self, rules: Option<u32>) -> bool {
        self.proposed_at.is_some() && rules < Some(Rules::NEWEST.version())
    }

    /// Each operator accepts whatever its node shows, until the node has nothing left to wait for.
    pub(crate) fn accept_loss(&mut self, cluster: &Cluster, network: &Arc<Network>) {
        self.recoveries = JoinSet::new();
        for endpoint in network.endpoints.iter().cloned() {
            if let Some(data_dir) = cluster.data_dir(endpoint.node) {
                self.recoveries.spawn(recover(network.clone(), endpoint, data_dir));
            }
        }
    }

    /// Whether some of them are still at that.
    pub(crate) fn are_recovering(&mut self) -> bool {
        while self.recoveries.try_join_next().is_some() {}
        !self.recoveries.is_empty()
    }

    /// A vote can only name an election that has closed, and the one that is open may be part fast and part slow. So they
    /// vote for the last that has closed, and go on until that is the first to have begun after the event.
    pub(crate) fn accept_pace(&mut self, cluster: &Cluster, network: &Arc<Network>) {
        let last = network.genesis.params.epoch_closed_by(*network.height.borrow()).next().next();
        self.tasks = JoinSet::new();
        for endpoint in network.endpoints.iter().cloned() {
            // A node on another machine is told by that machine.
            if let Some(data_dir) = cluster.data_dir(endpoint.node) {
                self.tasks.spawn(operate(network.clone(), endpoint, data_dir, last));
            }
        }
    }
}

async fn operate(network: Arc<Network>, endpoint: Endpoint, data_dir: PathBuf, last: Epoch) {
    let mut noted = None;
    loop {
        if let Ok(api::Election { election_rates, .. }) = endpoint.api.election().await {
            if election_rates.elected > last {
                return;
            }
            // Most nodes hold no voter's key, and refuse.
            if let Some(keep) = election_rates.closed.map(|closed| closed.epoch.min(last))
                && let Ok(operator) = endpoint.operator_port.as_operator(&data_dir)
                && operator.vote(CastVote { keep, force: true }).await.is_ok()
                && noted.replace(keep) != Some(keep)
            {
                network.history.voted(endpoint.node, keep);
            }
        }
        sleep(REPEAT_PER_NODE * network.endpoints.len() as u32).await;
    }
}

async fn approve_rules(network: Arc<Network>, endpoint: Endpoint, data_dir: PathBuf, proposed_at: Height) {
    let change = AmendedPart::Rules(Rules::NEWEST.version());
    loop {
        if let Ok(operator) = endpoint.operator_port.as_operator(&data_dir)
            && let Ok(all) = operator.amendments().await
        {
            if all.rules >= Rules::NEWEST.version() {
                return;
            }
            let amendment = Some(Amendment::usual(change, all.next, proposed_at, &network.genesis));
            // A node that lacks these rules refuses until it is upgraded.
            if all.approved.iter().all(|it| it.amendment.change != change)
                && operator.approved_amendment().await.is_ok_and(|it| it.amendment != amendment)
                && operator.approve_amendment(amendment).await.is_ok()
            {
                network
                    .history
                    .record(Entry::Approved { node: endpoint.node, rules: Rules::NEWEST.version() });
            }
        }
        sleep(REPEAT_PER_NODE * network.endpoints.len() as u32).await;
    }
}

async fn recover(network: Arc<Network>, endpoint: Endpoint, data_dir: PathBuf) {
    loop {
        if let Ok(operator) = endpoint.operator_port.as_operator(&data_dir)
            && let Ok(recovery) = operator.recovery().await
        {
            match recovery.awaits {
                Awaits::Operator => _ = operator.accept_loss(AcceptLoss { most: recovery.loss }).await,
                // The reorg may have undone a handover, so a top-up cannot go to the last address that was shown.
                Awaits::TopUp => {
                    let script = recovery.address.and_then(|address| api::script_of(&address).ok());
                    let mut view = network.view();
                    let home = view.offices.iter().find(|office| Some(&office.script) == script.as_ref());
                    view.deposit_epoch = home.map_or(view.deposit_epoch, |office| office.epoch);
                }
                // A node that has just started may not have read as far as the reorg.
                Awaits::Nothing if operator.vault().await.is_ok() => return,
                _ => {}
            }
        }
        sleep(REPEAT_PER_NODE * network.endpoints.len() as u32).await;
    }
}
