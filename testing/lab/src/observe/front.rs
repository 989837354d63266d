//! Where the best chain ends, even while no node gives its status.
//!
//! For some seconds after most devices have gone, each status waits for them, and for longer than the lab waits for it. Blocks go on
//! meanwhile, and so must the events that are aimed at their heights. A list of blocks can be had without that wait.

use std::sync::Arc;
use std::time::Duration;

use api::{BlockRef, PageQuery};
use chain::SAVED_DEPTH;
use primitives::Height;
use tokio::time::{sleep, timeout};

use super::network::{Endpoint, Network};

/// Long polls end every 200 ms, so no status for this long means that the nodes wait for the devices.
const SILENCE: Duration = Duration::from_millis(400);
const POLL: Duration = Duration::from_millis(50);

/// A node on the best chain.
pub(crate) struct Front {
    pub(crate) endpoint: Endpoint,
    pub(crate) tip: BlockRef,
    pub(crate) sealed: Height,
}

impl Front {
    /// By a status, or by a list of blocks if that is late.
    pub(crate) async fn find(network: &Network) -> Option<Self> {
        let by_blocks = async {
            loop {
                if let Some(front) = Self::read_in_a_silence(network).await {
                    return front;
                }
            }
        };
        tokio::select! {
            found = network.living_front_runner() => {
                found.map(|(endpoint, status)| Self { endpoint, tip: status.tip, sealed: status.sealed.height })
            }
            front = by_blocks => Some(front),
        }
    }

    /// Waits a moment. If no status has come lately, it reads one node's newest blocks, and takes note of their height.
    async fn read_in_a_silence(network: &Network) -> Option<Self> {
        sleep(POLL).await;
        if !network.is_silent() {
            return None;
        }
        let endpoint = network.any_other_than_a_device()?;
        let known = *network.height.borrow();
        let query = PageQuery::starting_at(known.minus(SAVED_DEPTH).0.max(1));
        let page = timeout(SILENCE, endpoint.api.even_if_behind().blocks(query)).await.ok()?.ok()?;
        let tip = page.items.last().map(|it| BlockRef { height: it.height, hash: it.hash })?;
        network.reach(tip.height);
        let listed = page.items.iter().rfind(|it| it.sealed).map(|it| it.height);
        let sealed = listed.max(network.view().latest.as_ref().map(|it| it.sealed.height))?;
        (tip.height >= known && page.next.is_none()).then_some(Self { endpoint, tip, sealed })
    }
}

impl Network {
    /// Whether no node has given its status lately.
    pub(crate) fn is_silent(&self) -> bool {
        self.view().heard.elapsed() > SILENCE
    }
}

/// Keeps the network's height current through such silences.
pub(super) async fn follow_in_silences(network: Arc<Network>) {
    loop {
        Front::read_in_a_silence(&network).await;
    }
}
