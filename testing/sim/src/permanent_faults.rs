//! What is wrong with a network for the whole of a run. The calm does not end it, and all the work must still get done.

use basalt::Divergence;
use primitives::Millis;
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::{Cluster, HostId, SeededRng};

/// A third of the time between two Basalt blocks, so that a host which has fallen behind still catches up.
pub(crate) const LONGEST_BLOCK_LAG: Millis = Millis(500);

/// Factors within 1 ± this are at most 25% apart, which is what the signers must bear.
const WIDEST_SPREAD: f64 = 1.0 / 9.0;

/// A fifth of the time between two Basalt blocks.
const LONGEST_MEMPOOL_LAG: Millis = Millis(300);

#[derive(Debug)]
pub(crate) struct PermanentFaults {
    /// How long each host takes to fetch a Basalt block.
    pub(crate) block_lags: Vec<Millis>,
    /// Devices that turn hostile again whenever they start.
    pub(crate) adversaries: Vec<HostId>,
    /// Where Basalt's market rate returns to after a jump, in sat/vB.
    pub(crate) market_rate: u64,
    /// How far the hosts' estimates and mempools differ.
    divergence: Divergence,
}

impl PermanentFaults {
    pub(crate) fn draw(rng: &mut SeededRng, cluster: &Cluster) -> Self {
        let longest = if rng.random() { LONGEST_BLOCK_LAG } else { Millis::ZERO };
        let count = if rng.random_ratio(1, 4) { cluster.topology().federation.spare() } else { 0 };
        Self {
            block_lags: draw_lags(rng, cluster, longest),
            adversaries: draw_devices(rng, cluster, count),
            market_rate: if rng.random() { 1 } else { rng.random_range(2..=40) },
            divergence: Divergence {
                estimate_spread: if rng.random() {
                    WIDEST_SPREAD
                } else {
                    rng.random_range(0.0..WIDEST_SPREAD)
                },
                mempool_lag_ms: rng.random_range(1..=LONGEST_MEMPOOL_LAG.0),
            },
        }
    }

    pub(crate) fn impose(&self, cluster: &mut Cluster) {
        cluster.slow_blocks(&self.block_lags);
        cluster.set_market_rate(self.market_rate);
        cluster.diverge(self.divergence);
        self.adversaries.iter().for_each(|&host| cluster.compromise(host));
    }
}

/// For each host a time up to `longest`. Some hosts are hardly slowed at all.
pub(crate) fn draw_lags(rng: &mut SeededRng, cluster: &Cluster, longest: Millis) -> Vec<Millis> {
    let mut lag = || if rng.random_ratio(1, 4) { 0 } else { rng.random_range(0..=longest.0) };
    cluster.hosts().map(|_| Millis(lag())).collect()
}

/// As often as not, the devices that lead at first.
pub(crate) fn draw_devices(rng: &mut SeededRng, cluster: &Cluster, count: usize) -> Vec<HostId> {
    if rng.random() {
        cluster.devices().take(count).collect()
    } else {
        cluster.devices().choose_multiple(rng, count)
    }
}
