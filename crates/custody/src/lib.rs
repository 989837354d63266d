//! Custody of the vault: paying each saved withdrawal once and in order, and moving the coins at each change of office.
//!
//! [`Custody`] is the state machine that joins the [books], the [policy], the search for [deposits] and [signing](cosign).
//! `status` is what users and operators are told.

mod custody;
pub mod seatings;
pub mod snapshots;
mod status;
#[cfg(feature = "testing")]
pub mod testing;
mod timeouts;

pub use custody::sweep_waits::LateSweeps;
pub use custody::{
    Addresses, Awaits, Basalt, Coordination, Custody, Deposits, Event, Finality, Losses, Payouts, Recovery,
    Reserve, World, is_stuck,
};
pub use status::addresses::{AddressStatus, SafeToForget};
pub use status::recycle::Recycle;
