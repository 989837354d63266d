//! What a node knows at one moment: the two chains, the addresses that it has derived, and Basalt's mempool.

pub(crate) mod chains;
pub(crate) mod mempool;
pub(crate) mod places;
pub(crate) mod poller;
pub(crate) mod vaults;
