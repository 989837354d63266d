//! The vault by itself. Whether a ledger accepts its spends is tested in `basalt/tests/vault`.

#![cfg(test)]

mod leaves;
mod musig;
mod signer_sets;
mod spend_paths;
mod vectors;
