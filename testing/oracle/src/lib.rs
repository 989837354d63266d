//! The test oracle that the lab and the simulation share. It takes the [`Records`] of a run, which are the two chains and
//! what clients sent and were told, and gives a [`Verdict`] on each promise.
//!
//! Elections, deposits and the vault's UTXOs are worked out again from the chains, without the code that nodes use for them.
//! What a node said is only ever something to be checked.
//!
//! [`Audit::of`] reads the chains, and each function in [`promises`] checks one promise against the result.

mod amendments;
mod audit;
mod charges;
mod claims;
mod commitment;
mod credits;
mod elections;
mod federations;
pub mod promises;
mod records;
mod references;
mod spenders;
mod vault_history;
mod verdict;
mod withdrawals;

pub use audit::Audit;
pub use charges::Charges;
pub use claims::Claims;
pub use commitment::Commitment;
pub use credits::Credits;
pub use elections::{Election, committees, elect};
pub use federations::devices;
pub use records::{AddressDeposit, Books, Records, Submitted, Totals};
pub use vault_history::{
    CONNECTOR, CONNECTORS, Coin, Forwarded, Payment, Spend, VaultHistory, connectors_under,
};
pub use verdict::{Promise, Verdict};
pub use withdrawals::Withdrawal;
