//! How many blocks reach this node, and how long they take.

use primitives::Millis;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};

/// The metrics on arriving blocks. Clones share their counts.
#[derive(Clone)]
pub struct BlockMetrics {
    /// Every block since the start, on any branch. Any excess over the chain's growth is the number of stale blocks.
    pub(crate) blocks: Counter,
    /// The seconds from the start of a block's slot to its arrival. An error in either node's clock shows here too.
    pub(crate) delays: Histogram,
}

impl Default for BlockMetrics {
    fn default() -> Self {
        Self { blocks: Counter::default(), delays: Histogram::new(exponential_buckets(0.001, 1.5, 24)) }
    }
}

impl BlockMetrics {
    /// A block that a node fetches while it catches up has no `delay`, since its age says nothing about the network.
    pub fn record(&self, delay: Option<Millis>) {
        self.blocks.inc();
        delay.inspect(|delay| self.delays.observe(delay.0 as f64 / 1000.0));
    }
}
