//! One signer, with scripted witnesses. Whole networks are tested in the `sim` crate.

#![cfg(test)]

mod bench;
mod kills;
mod record;
mod recovery;
