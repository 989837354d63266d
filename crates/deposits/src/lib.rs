//! Finding deposits, bringing them to a coordinator, and saying what became of them.
//!
//! The vault's money depends on nothing here. A payment to a deposit address is not the vault's until its [forward](policy::tx::forward)
//! is mined. If every node forgets the payment, its owner can announce it again, or reclaim it.
//!
//! Start with `tracker`, which reads each Basalt block, and `log`, which reads the watches and sightings in Larkspur's. `claims` says whose a
//! saved deposit was.

#![expect(
    missing_docs,
    reason = "only our own crates use this one, and a comment should say more than a name does"
)]

pub(crate) mod branches;
pub(crate) mod claims;
mod coverage;
mod evidence;
pub mod feed;
pub mod guesses;
mod hearsay;
pub(crate) mod index;
mod judge;
pub mod learnt_late;
pub mod log;
mod look_back;
pub mod records;
mod sets;
pub(crate) mod shares;
mod sightings;
mod signed;
pub mod spenders;
pub mod status;
mod timeouts;
mod traces;
pub mod tracker;
pub mod undone;
mod unsealed_blocks;
pub mod unsighted;
pub mod waiting;
pub mod watches;
pub mod watchlist;
