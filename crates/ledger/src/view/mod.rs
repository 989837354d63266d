//! What a node knows at one moment: the two chains, the addresses that it has derived, and Basalt's mempool.

pub mod chains;
pub mod mempool;
pub mod places;
pub mod poller;
pub mod vaults;
