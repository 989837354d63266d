//! The vault's books, which follow from genesis and Basalt's blocks and from nothing else. Start with [`baton`], and then [`ledger`].

mod ahead;
pub(crate) mod alarm;
pub(crate) mod baton;
pub(crate) mod burials;
pub(crate) mod coins;
pub(crate) mod commitment;
mod dust;
pub(crate) mod fetches;
mod filters;
pub(crate) mod flow;
pub(crate) mod follower;
pub(crate) mod ledger;
pub(crate) mod limit;
pub(crate) mod records;
pub(crate) mod rescan;
pub(crate) mod settlement;
