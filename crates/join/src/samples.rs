//! One row of each of this crate's tables, for the test that keeps their bytes from changing by accident.

use basalt_headers::{Header, Tip};
use bitcoin::Network;
use books::step::Step;
use books::walk::Walk;
use chain::Genesis;
use primitives::BasaltHeight;
use snapshot::Commitment;
use store::SharedStore;

use crate::state;
use crate::state::Target;
use crate::trail::Trail;

/// Writes them to `store`.
pub fn write_sample_rows(genesis: &Genesis, commitment: Commitment, store: &SharedStore) {
    let (block, height) = (bitcoin::constants::genesis_block(Network::Regtest), BasaltHeight(0));
    let steps = block.txdata.iter().filter_map(|tx| Step::new(height, &block, tx, Some(tx))).collect();
    Trail::open(genesis, store.clone()).add(block.block_hash(), steps, Walk::from_genesis(genesis));
    state::mark(&**store);
    if let Some(tip) = Tip::trusted(height, &[Header::from(&block.header)]) {
        state::begin_load(&**store, &Target { commitment, tip });
    }
}
