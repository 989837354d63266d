//! A payer whose own withdrawals raise the price.

use crate::named::run_python;
use crate::network::{EMERGENCY_DELAY, Network, Pace};

/// Basalt stands still, and each withdrawal costs twice as much as the one before it. The first costs 195 sat.
async fn with_a_steep_price() -> Network {
    let pace = Pace { epoch_blocks: 5_000, emergency_delay: EMERGENCY_DELAY, basalt_block_ms: 3_600_000 };
    let steep = [("[params]", "[params]\nfree_backlog = 0\nbacklog_per_doubling = 1")];
    Network::founded_with(pace, &steep).await.started().await
}

#[tokio::test]
async fn neither_the_python_example_nor_a_quote_bids_against_the_payers_own_backlog() {
    run_python(&with_a_steep_price().await, "backlog").await;
}
