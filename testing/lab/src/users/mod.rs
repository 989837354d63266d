//! Those who use the network during a run: clients, depositors, recipients, strangers and operators.

pub(crate) mod address_deposits;
mod basalt_scan;
pub(crate) mod clients;
pub(crate) mod depositors;
pub(crate) mod device_operators;
pub(crate) mod double_spend;
pub(crate) mod eager;
mod faucet;
pub(crate) mod fill;
pub(crate) mod operators;
pub(crate) mod pin;
mod pool;
pub(crate) mod queue;
pub(crate) mod replacements;
