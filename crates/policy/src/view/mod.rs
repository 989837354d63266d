//! What a node knows at one moment: the two chains, the addresses that it has derived, Basalt's mempool and the deposits that wait.

pub mod announcement;
pub mod chains;
pub mod mempool;
pub mod pages;
pub mod places;
pub mod poller;
pub mod pool;
mod unchecked;
pub mod vaults;
