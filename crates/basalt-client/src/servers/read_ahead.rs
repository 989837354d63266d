//! Fetching old blocks before the books ask for them, so that a node which is far behind waits for no round trip.

use std::sync::{Arc, Weak};

use books::basalt::Fetched;
use futures::FutureExt;
use futures::future::RemoteHandle;
use primitives::BasaltHeight;
use serde_json::json;
use tokio::sync::mpsc;

use super::Servers;
use crate::blocks::{self, Tip};
use crate::peer::AT_ONCE;

/// Each block is given with the tip that the server had when the run began. This far below it, that says all that a newer one would.
const LEAST_DEPTH: u32 = 100;
/// The hashes of a run are asked for at once.
const RUN_BLOCKS: u32 = 128;

/// Each block has a task of its own, so that the round trips overlap and several threads decode. Dropping this ends the task, and frees
/// the link for the blocks that are still wanted.
type Download = RemoteHandle<Option<Fetched>>;

/// A run of blocks. Its task ends when this is dropped, as it is at the first failure.
pub(super) struct ReadAhead {
    next: BasaltHeight,
    tip: Tip,
    blocks: mpsc::Receiver<Download>,
}

impl ReadAhead {
    /// Begins a run from `next` at the server in `place`, unless that is near its `tip`.
    pub(super) fn start(servers: &Arc<Servers>, place: usize, next: BasaltHeight, tip: Tip) -> Option<Self> {
        let count = tip.height.0.saturating_sub(next.0).checked_sub(LEAST_DEPTH)?.min(RUN_BLOCKS - 1) + 1;
        let (sender, blocks) = mpsc::channel(AT_ONCE);
        let heights = Vec::from_iter((0..count).map(|later| next.plus(later)));
        tokio::spawn(fetch(Arc::downgrade(servers), place, heights, tip, sender));
        Some(Self { next, tip, blocks })
    }

    /// The block at `height`, if that is the run's next, and the rest of the run.
    pub(super) async fn take(mut self, height: BasaltHeight) -> Option<(Fetched, Tip, Self)> {
        let fetched = if self.next == height { self.blocks.recv().await?.await? } else { return None };
        Some((fetched, self.tip, Self { next: height.plus(1), ..self }))
    }
}

/// The servers own the receiver, so holding them while it is full would keep both for ever.
async fn fetch(
    servers: Weak<Servers>,
    place: usize,
    heights: Vec<BasaltHeight>,
    tip: Tip,
    sender: mpsc::Sender<Download>,
) -> Option<()> {
    let calls = heights.into_iter().map(|height| ("getblockhash", json!([height]))).collect();
    let hashes = servers.upgrade()?.all[place].rpc.batch(calls).await.ok()?;
    for hash in hashes {
        let (room, servers) = (sender.reserve().await.ok()?, servers.upgrade()?);
        let hash = hash.parse().ok()?;
        let download = async move {
            let server = &servers.all[place];
            let block = blocks::download(&server.rpc, server.peer.as_ref(), hash).await.ok()?;
            Some(Fetched::Block { block: block.into(), tip: tip.height, tip_hash: tip.hash })
        };
        let (task, download) = download.remote_handle();
        tokio::spawn(task);
        room.send(download);
    }
    Some(())
}
