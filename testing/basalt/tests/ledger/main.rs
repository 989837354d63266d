//! Basalt's rules, on coins that anyone can spend. The vault's own spends are in the `vault` tests beside these.
#![allow(clippy::unwrap_used, reason = "a helper that fails should fail its test")]

mod admission;
mod coinbases;
mod faucet;
mod kit;
mod mining;
mod pins;
mod reorgs;
mod replacement;
mod scripts;
mod signatures;
mod views;
