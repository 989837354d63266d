//! The vault by itself. Whether a ledger accepts its spends is tested in `basalt/tests/vault`.

#![cfg(test)]

mod checksums;
mod keys;
mod leaves;
mod musig;
mod signer_sets;
mod units;
mod vectors;
mod ways;
