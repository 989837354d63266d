//! A long history of both chains, written far faster than a network could live it, and what it then costs real nodes.
//!
//! [`write()`] plays every part in one process, with the builders and the rules that nodes use. It leaves a node's store and
//! Basalt's. [`measure()`] starts a cluster that goes on from them, and changes neither.

mod addresses;
mod audit;
mod basalt;
mod larkspur;
mod measure;
mod plan;
mod pruning;
mod size;
pub(crate) mod traffic;
mod write;

pub use audit::Audit;
pub use measure::{Costs, Payouts, Restart, Sync, Trial, measure};
pub use pruning::Pruning;
pub use size::Size;
pub use write::{Written, write};
