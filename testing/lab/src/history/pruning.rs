//! Pruning the store of a history that is being written, as a node would, and what that costs.

use std::path::Path;
use std::time::{Duration, Instant};

use chain::testing::Kept;
use chain::{Chain, PRUNE_DEPTH};
use custody::Custody;
use serde::Serialize;

use super::measure::bytes_in;

const POLL: Duration = Duration::from_millis(20);

/// The last deletion of old blocks.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Pruning {
    /// The newest block that went.
    pub height: u64,
    /// How long the store's own thread took.
    pub time: Duration,
    /// How long the thread that asked for it was held up.
    pub delay: Duration,
    /// The most that the store took on the disk meanwhile.
    pub peak_bytes: u64,
}

/// Deletes what is due, if anything is, from the store in `data_dir`. It waits until that is done.
pub(super) fn prune(
    chain: &Chain,
    custody: &mut Custody,
    data_dir: &Path,
) -> anyhow::Result<Option<Pruning>> {
    let began = Instant::now();
    let Some(horizon) = custody.horizon(chain, PRUNE_DEPTH) else { return Ok(None) };
    chain.store().prune(custody.give_up(chain, horizon));
    let (delay, mut peak_bytes) = (began.elapsed(), 0);
    while chain.block(horizon.header.id()).kept().is_some() {
        anyhow::ensure!(began.elapsed() < Duration::from_secs(3_600), "the store has given up pruning");
        // A file can go between the listing and its measure.
        peak_bytes = bytes_in(data_dir).unwrap_or(0).max(peak_bytes);
        std::thread::sleep(POLL);
    }
    Ok(Some(Pruning { height: horizon.header.height.0, time: began.elapsed(), delay, peak_bytes }))
}
