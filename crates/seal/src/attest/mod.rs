//! The members' side of a seal: making attestations, and collecting them on a device.

mod attester;
mod pool;

pub use attester::Attester;
pub(crate) use pool::{AttestationPool, AttestedBlock};
