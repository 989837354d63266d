//! The laboratory: whole networks of real processes on one machine.

pub mod generate;
pub mod scenario;
