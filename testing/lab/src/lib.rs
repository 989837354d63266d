//! The laboratory: whole networks of real processes, on one machine or [spread](cluster::Layout) over several.
//!
//! Each part imports only those above it.
//!
//! | Part | Its job |
//! |---|---|
//! | [`scenario`] | reads a scenario from a file, or [generates](scenario::generate) one |
//! | [`cluster`] | starts and stops the processes. A test that steers by hand can use a [`Cluster`] directly. |
//! | [`evidence`] | holds what is known at the end, in the form that the [`oracle`] checks |
//! | [`report`] | writes the verdicts and the figures |
//! | `observe` | follows the network while it runs |
//! | `users`, `faults` | carry out the scenario's events |
//! | [`run`] | puts these together |
//! | [`history`] | writes a year of both chains, and measures a cluster that goes on from it |
//! | [`serving`] | measures how many users a node serves, and what they cost the network |

pub mod cluster;
pub mod evidence;
mod faults;
pub mod history;
mod observe;
mod options;
pub mod report;
pub mod run;
pub mod scenario;
pub mod serving;
mod time;
mod users;

pub use cluster::Cluster;
pub use scenario::Scenario;
