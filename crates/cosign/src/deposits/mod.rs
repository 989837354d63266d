//! Finding deposits, bringing them to a coordinator, and saying what became of them.
//!
//! The vault's money depends on nothing here. A payment to a deposit address is not the vault's until its [forward](ledger::tx::forward)
//! is mined. If every node forgets the payment, its owner can announce it again, or reclaim it.
//!
//! Start with `tracker`, which reads each Basalt block, and `log`, which reads the watches and sightings in Larkspur's. `claims` says whose a
//! saved deposit was.

pub(crate) mod announcement;
pub(crate) mod branches;
pub(crate) mod claims;
mod coverage;
mod evidence;
pub(crate) mod feed;
pub(crate) mod fresh;
pub(crate) mod guesses;
mod hearsay;
pub(crate) mod index;
mod judge;
pub(crate) mod kept;
mod learnt_late;
pub(crate) mod log;
mod look_back;
pub(crate) mod migration;
mod old_thefts;
pub(crate) mod pool;
pub(crate) mod records;
mod sets;
pub(crate) mod shares;
mod sightings;
mod signed;
pub(crate) mod spenders;
mod traces;
pub(crate) mod tracker;
mod unchecked;
pub(crate) mod undone;
mod unsealed_blocks;
mod unsighted;
mod vouching;
mod waiting;
pub(crate) mod watches;
pub(crate) mod watchlist;
