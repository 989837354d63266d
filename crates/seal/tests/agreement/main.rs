//! Voters and attesters on a deterministic network in memory, over real chains and real signatures.

#![cfg(test)]

mod checker;
mod delays;
mod far_apart;
mod faults;
mod fixture;
mod healthy;
mod hostile;
mod network;
mod office;
mod one_device;
mod storm;
