//! Knowing which device leads, for the faults that are aimed at it, and in which round seals are decided.
//!
//! Both are read from the newest seal, which the nodes of every version serve.

use std::sync::Arc;
use std::time::Duration;

use api::PageQuery;
use tokio::time::sleep;

use super::network::Network;

const LOOK_EVERY: Duration = Duration::from_millis(250);

pub(crate) async fn follow(network: Arc<Network>) {
    loop {
        if let Some((endpoint, _)) = network.front_runner()
            && let Ok(seals) = endpoint.api.even_if_behind().raw_seals(PageQuery::starting_at(0)).await
            && let Some(newest) = seals.items.last()
            && let Some(&device) = newest.statement.proposer_order.first()
        {
            network.history.read_seal(newest);
            let known = &mut network.view().lead;
            *known = (newest.number(), device).max(*known);
        }
        sleep(LOOK_EVERY).await;
    }
}
