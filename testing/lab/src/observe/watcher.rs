//! Following the network while it runs: its height for the event clock, and its blocks and committees for the check.
//!
//! They are gathered as they appear, so that a run has its evidence even if no node is left to ask at the end.

use std::sync::Arc;
use std::time::{Duration, Instant};

use api::{BlockRef, MAX_PAGE, PageQuery, Status, SyncState};
use futures::StreamExt;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::front::follow_in_silences;
use super::network::{Endpoint, Network};

/// Several nodes are followed at once, so that one that hangs or is cut off does not hold up the event clock.
const FOLLOWERS: usize = 3;
/// A follower that wants only the height moves to another node after this many answers.
const ANSWERS_PER_NODE: usize = 50;
const LONG_POLL: Duration = Duration::from_millis(200);
const BREATHER: Duration = Duration::from_millis(15);
/// Every node is asked for its status in turn: this often, or more slowly if there are many.
const CENSUS: Duration = Duration::from_secs(1);
const CENSUS_PER_NODE: Duration = Duration::from_millis(20);

/// Follows everything that the check will need.
pub(crate) fn spawn(network: &Arc<Network>, tasks: &mut JoinSet<()>) {
    for follower in 0..FOLLOWERS {
        tasks.spawn(follow(network.clone(), follower == 0));
    }
    tasks.spawn(follow_in_silences(network.clone()));
    tasks.spawn(follow_basalt(network.clone()));
    let network = network.clone();
    tasks.spawn(async move {
        loop {
            census_of(&network, |status| !is_handing_over(&network, status)).await;
            sleep(CENSUS.max(CENSUS_PER_NODE * network.endpoints.len() as u32)).await;
        }
    });
}

/// Follows only the height and the committees, for a machine that plays faults and checks nothing.
pub(crate) fn spawn_for_height(network: &Arc<Network>, tasks: &mut JoinSet<()>) {
    for _ in 0..FOLLOWERS {
        tasks.spawn(follow_height(network.clone()));
    }
    tasks.spawn(follow_in_silences(network.clone()));
}

/// Asks every node for its status, and for its committees if it has a new one.
pub(crate) async fn census(network: &Network) {
    census_of(network, |_| true).await;
}

/// A node that is asked for an address which it lacks derives it at full priority. Asking all of them just after an
/// election would take the processor from the signers, which no real client could do, since nodes share no machine.
fn is_handing_over(network: &Network, status: &Status) -> bool {
    let view = network.view();
    let office = view.offices.iter().rfind(|office| office.epoch == status.office);
    office.is_some_and(|office| status.basalt_height <= Some(office.in_office_basalt_height.plus(1)))
}

async fn census_of(network: &Network, is_asked: impl Fn(&Status) -> bool) {
    let is_asked = &is_asked;
    let ask = |endpoint| async move {
        let status = network.status(endpoint).await;
        network.history.polled(status.as_ref());
        if let Some(status) = status.filter(is_asked) {
            learn_committees(network, endpoint, &status).await;
        }
    };
    futures::stream::iter(&network.endpoints).for_each_concurrent(64, ask).await;
}

/// Basalt is asked directly, since the run must know when a deadline has passed even if every node is dead.
async fn follow_basalt(network: Arc<Network>) {
    loop {
        if let Ok(height) = network.basalt.rpc("getblockcount", serde_json::json!([])).await {
            let mut view = network.view();
            (view.basalt_height, view.basalt_seen) = (height, Instant::now());
        }
        sleep(LONG_POLL).await;
    }
}

async fn follow(network: Arc<Network>, keeps_to_the_front: bool) {
    loop {
        let front = network.front_runner();
        let tip = front.as_ref().map(|(_, status)| status.tip.hash);
        let endpoint =
            front.filter(|_| keeps_to_the_front).map(|(endpoint, _)| endpoint).or_else(|| network.any_node());
        if let Some(endpoint) = endpoint {
            let status = match tip {
                Some(tip) => endpoint.api.status_after(tip, LONG_POLL).await.ok(),
                None => endpoint.api.status().await.ok(),
            };
            network.note_status(endpoint.node, status.as_ref());
            if let Some(status) = status {
                learn_blocks(&network, &endpoint, status.tip).await;
                learn_committees(&network, &endpoint, &status).await;
            }
        }
        sleep(BREATHER).await;
    }
}

async fn follow_height(network: Arc<Network>) {
    while let Some(endpoint) = network.any_node() {
        let mut status = network.status(&endpoint).await;
        for _ in 0..ANSWERS_PER_NODE {
            sleep(BREATHER).await;
            let Some(last) = status.filter(|status| status.sync_state == SyncState::Ready) else { break };
            learn_committees(&network, &endpoint, &last).await;
            status = endpoint.api.status_after(last.tip.hash, LONG_POLL).await.ok();
            network.note_status(endpoint.node, status.as_ref());
        }
    }
}

/// Reads the node's chain up to `tip`, going as far back as it takes to join the blocks already known.
pub(crate) async fn learn_blocks(network: &Network, endpoint: &Endpoint, tip: BlockRef) {
    let mut from = tip.height.0.min(network.view().blocks.height().0 + 1).max(1);
    let mut step_back = 1;
    while from <= tip.height.0 && !network.view().blocks.contains(tip.hash) {
        let limit = usize::try_from(tip.height.0 - from + 1).map_or(MAX_PAGE, |wanted| wanted.min(MAX_PAGE));
        let Ok(page) =
            endpoint.api.even_if_behind().blocks(PageQuery { from: Some(from), limit: Some(limit) }).await
        else {
            return;
        };
        let (count, blocks) = (page.items.len() as u64, &mut network.view().blocks);
        let joined = page.items.into_iter().all(|block| blocks.insert(block));
        if count == 0 || !joined && from == 1 {
            return;
        }
        from = if joined { from + count } else { from.saturating_sub(step_back).max(1) };
        step_back = step_back.saturating_mul(2);
    }
}

async fn learn_committees(network: &Network, endpoint: &Endpoint, status: &Status) {
    let known = network.view().committees.get(&endpoint.node).and_then(|list| Some(list.last()?.epoch));
    if known != Some(status.office) {
        ask_committees(network, endpoint).await;
    }
}

/// Adds what the node says now to what it has said before, so that a committee that was taken back is noticed.
pub(crate) async fn ask_committees(network: &Network, endpoint: &Endpoint) {
    let Ok(reported) = endpoint.api.committees().await else { return };
    let mut view = network.view();
    if view.hostile.contains(&endpoint.node) {
        return;
    }
    if reported.len() > view.offices.len() {
        view.offices.clone_from(&reported);
    }
    let known = view.committees.entry(endpoint.node).or_default();
    for committee in reported {
        if !known.contains(&committee) {
            known.push(committee);
        }
    }
}
