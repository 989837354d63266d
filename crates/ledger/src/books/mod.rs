//! The vault's books, which follow from genesis and Basalt's blocks and from nothing else. Start with [`baton`], and then [`ledger`].

mod ahead;
pub mod alarm;
pub mod baton;
pub mod burials;
pub mod coins;
pub mod commitment;
mod dust;
pub mod fetches;
mod filters;
pub mod flow;
pub mod follower;
pub mod ledger;
pub mod limit;
mod packed;
pub mod records;
pub mod rescan;
pub mod settlement;
pub mod stored;
pub mod undone;
pub mod waypoints;
