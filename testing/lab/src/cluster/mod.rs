//! Basalt, the devices and the producers as real processes, on loopback or as a [`Layout`] spreads them.
//!
//! Nothing that a [`Cluster`] starts outlives it, however it ends. Several can run side by side.

pub(crate) mod age;
pub mod cores;
mod faults;
pub(crate) mod founding;
mod ids;
mod keyring;
mod layout;
mod managed;
mod operators;
mod options;
mod past;
mod ports;
mod process;
mod proxy;
pub(crate) mod release;
mod running;
mod service;
mod start;

pub use faults::Half;
pub use ids::{NodeId, ProcessId};
pub use keyring::Keyring;
pub use layout::Layout;
pub use options::{Derivation, NodeBinary, Options};
pub(crate) use past::Past;
pub use ports::Ports;
pub use proxy::Connect;
pub use running::Cluster;
pub use server::Usage;
pub use service::{Condition, Snapshot};
