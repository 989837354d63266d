//! The consensus rules. They read only the chain, and no clock or Basalt, so every node reaches the same verdict.

mod admit;
pub(crate) mod amendment;
pub(crate) mod device_change;
mod draft;
pub(crate) mod election;
mod execute;
pub mod lottery;
mod mined;
#[cfg(feature = "testing")]
pub(crate) mod planted;
mod precheck;
pub(crate) mod seal;
pub(crate) mod snapshots;
pub(crate) mod spenders;
pub(crate) mod supply;
pub(crate) mod turnout;
mod validate;
pub(crate) mod watches;

pub(crate) use admit::Admission;
pub(crate) use draft::Draft;
pub(crate) use execute::{Executor, Parent};
pub(crate) use lottery::Lottery;
pub(crate) use mined::MinedCount;
pub use precheck::{Prechecked, Prechecker};
pub(crate) use validate::{ValidBlock, WonBlock};
