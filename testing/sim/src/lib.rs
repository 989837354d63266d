//! The production state machines over a simulated network, disk and clock.
//!
//! A seed decides everything: the shape of the network, what its users do, what goes wrong and when. Faults come
//! first, then a calm in which all the work must get done. The same seed gives the same [`Summary`], bit for bit.
//!
//! | Part | Its job |
//! |---|---|
//! | [`Blueprint`] | founds a network |
//! | [`Cluster`] | runs real replicas and Basalt's real ledger, and can break them, or keep back and replay what they sign |
//! | [`Users`] | withdraw, deposit and ask |
//! | `faults.rs` | draws what goes wrong for a while |
//! | `handicaps.rs` | draws what is wrong throughout |
//! | `forgery.rs` | makes blocks and seals that no process made |
//! | [`Rigging`] | has all the devices and a miner attack the election |
//! | `treason.rs` | ends a run with a seal that no node may follow |
//! | [`Checker`] | judges what users were told, and Basalt's blocks, against the promises |
//! | [`run()`] | puts these together |

mod blueprint;
mod check;
mod cluster;
mod faults;
mod forgery;
mod handicaps;
mod rigging;
mod run;
mod treason;
mod users;

pub use blueprint::{Blueprint, FederationSize};
pub use check::{Checker, Violation};
pub use cluster::{Cluster, HostId, Weather};
pub use rigging::{Rigging, Tactic};
pub use run::{Failure, Summary, Trial, run};
pub use users::Users;

/// The only source of chance.
type Dice = rand_chacha::ChaCha8Rng;
