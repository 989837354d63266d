//! The vault's books, which follow from genesis and Basalt's blocks and from nothing else.
//!
//! They say why no withdrawal can be paid twice, when a deposit is credited, and what is left of the daily fee limit.
//! [`basalt`] is what a node asks of Basalt. Start with [`baton`], and then [`ledger`].

#![expect(
    missing_docs,
    reason = "only our own crates use this one, and a comment should say more than a name does"
)]

mod ahead;
pub mod alarm;
pub mod basalt;
pub mod baton;
pub mod burials;
pub mod checked;
mod coinbases;
pub mod coins;
pub mod commitment;
mod copies;
mod dust;
mod failure;
pub mod fetches;
mod filters;
pub mod flow;
pub mod follower;
pub mod ledger;
pub mod limit;
mod packed;
mod postings;
pub mod records;
mod reorgs;
pub mod rescan;
pub mod settlement;
pub mod step;
pub mod stored;
pub mod timeouts;
pub mod undone;
pub mod walk;
pub mod waypoints;
