//! One signer, with scripted witnesses. Whole networks are tested in the `sim` crate.

#![cfg(test)]

mod bench;
mod floors;
mod hot_keys;
mod kills;
mod pause;
mod record;
mod recovery;
mod spare_nonces;
mod tips;
