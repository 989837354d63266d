//! Knowing which device leads, for the faults that are aimed at it.
//!
//! It is read from the newest seal, which the nodes of every version serve.

use std::sync::Arc;
use std::time::Duration;

use api::PageQuery;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::network::Network;
use crate::scenario::{Scenario, Who};

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Nobody is asked unless an event needs the answer.
pub(crate) fn spawn(network: &Arc<Network>, scenario: &Scenario, tasks: &mut JoinSet<()>) {
    if scenario.events.iter().any(|event| event.action.targets().contains(&Who::Leader)) {
        tasks.spawn(follow(network.clone()));
    }
}

async fn follow(network: Arc<Network>) {
    loop {
        if let Some((endpoint, _)) = network.front_runner()
            && let Ok(seals) = endpoint.api.even_if_behind().raw_seals(PageQuery::starting_at(0)).await
            && let Some(newest) = seals.items.last()
            && let Some(&device) = newest.statement.proposer_order.first()
        {
            let known = &mut network.view().lead;
            *known = (newest.number(), device).max(*known);
        }
        sleep(LOOK_EVERY).await;
    }
}
