//! Timing a restarted node until it answers as one that is ready.

use std::sync::Arc;
use std::time::{Duration, Instant};

use api::SyncState;

use super::network::Network;
use crate::evidence::Recovery;

const POLL: Duration = Duration::from_millis(20);

/// `process` has just been started. Nothing is noted if it never becomes ready.
pub(crate) async fn time(network: Arc<Network>, process: String, wiped: bool) {
    let (began, height) = (Instant::now(), *network.height.borrow());
    let Some(endpoint) = network.endpoints.iter().find(|it| it.node.to_string() == process) else { return };
    let mut answered = None;
    loop {
        if let Ok(status) = endpoint.api.status().await {
            let ready_ms = began.elapsed().as_millis() as u64;
            let answered_ms = *answered.get_or_insert(ready_ms);
            if status.sync_state == SyncState::Ready && status.tip.height >= height {
                let node = endpoint.node;
                return network.view().recoveries.push(Recovery {
                    node,
                    wiped,
                    height,
                    answered_ms,
                    ready_ms,
                });
            }
        }
        // One that is cut off may take a long time.
        tokio::time::sleep(POLL.max(began.elapsed() / 50)).await;
    }
}
