//! Finding deposits, bringing them to a coordinator, and saying what became of them.
//!
//! No money depends on anything here. A payment to a deposit address is not the vault's until its [forward](ledger::tx::forward) is
//! mined. If every node forgets the payment, its owner can announce it again, or reclaim it.

pub(crate) mod announcement;
pub(crate) mod hearsay;
pub(crate) mod migration;
pub(crate) mod pool;
pub(crate) mod records;
pub(crate) mod sightings;
pub(crate) mod spenders;
pub(crate) mod tracker;
mod unchecked;
pub(crate) mod undone;
pub(crate) mod watchlist;
