//! The sizes that hold for every signer set of a network, and so how many coins fit in a sweep.

use chain::Genesis;
use primitives::VBytes;

/// A sweep without its inputs.
pub(crate) const EMPTY_SWEEP: VBytes = VBytes(56);

/// No input is larger, even by the script with every seat signed. With the default seats it is 1,000 vB.
pub(crate) fn largest_input(genesis: &Genesis) -> VBytes {
    let seats = genesis.federation.devices().len() + genesis.params.committee_size;
    VBytes(90 + 26 * seats as u64)
}

/// How many coins one fee output is for. Together with it they fit in a transaction, whichever spend path it takes.
pub(crate) fn batch_len(genesis: &Genesis) -> usize {
    let inputs = genesis.params.max_tx_size.saturating_sub(EMPTY_SWEEP).0 / largest_input(genesis).0;
    inputs.saturating_sub(1).max(1) as usize
}
