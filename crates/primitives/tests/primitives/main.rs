//! The shared types by themselves.

#![cfg(test)]

mod checksums;
mod keys;
mod limits;
mod units;

/// The secret key of the test device with this number.
fn device(index: usize) -> primitives::SecretKey {
    primitives::SecretKey::from_seed(format!("test device {index}").as_bytes())
}
