//! Tweaking one key a million times, as the addresses of an exchange's customers need.
//!
//! A tweak is public, so its [multiple](crate::multiples) of the generator may be looked up byte by byte. libsecp256k1 then only adds 33
//! points, in under a third of the time of its own tweak.

use std::sync::LazyLock;

use bitcoin::secp256k1::constants::GENERATOR_X;
use bitcoin::secp256k1::{PublicKey, Scalar};
use primitives::Key;

use crate::multiples::Multiples;
use crate::musig::point_of;

/// It takes 0.5 MB, and 20 ms to make.
static GENERATOR: LazyLock<Multiples<8>> =
    LazyLock::new(|| Multiples::of(point_of(&Key(GENERATOR_X)).expect("the generator has an even y")));

/// `key` plus `tweak` times the generator, unless that is no point.
pub(crate) fn add(key: &PublicKey, tweak: Scalar) -> Option<PublicKey> {
    // `bitcoin` has its own version of the library.
    let key = secp256k1::PublicKey::from_slice(&key.serialize_uncompressed()).ok()?;
    let parts = Vec::from_iter(GENERATOR.times(tweak.to_be_bytes()).chain([&key]));
    PublicKey::from_slice(&secp256k1::PublicKey::combine_keys(&parts).ok()?.serialize_uncompressed()).ok()
}

#[cfg(test)]
mod tests {
    use bitcoin::secp256k1::SecretKey;
    use primitives::SECP;

    use super::*;

    #[test]
    fn every_entry_of_the_table_agrees_with_the_librarys_own_tweak() {
        let key = SecretKey::from_slice(&[7; 32]).unwrap().public_key(&SECP);
        for first in 0..=u8::MAX {
            let tweak =
                Scalar::from_be_bytes(std::array::from_fn(|place| first.wrapping_add(place as u8))).unwrap();
            assert_eq!(add(&key, tweak), key.add_exp_tweak(&SECP, &tweak).ok());
        }
        assert_eq!(add(&key, Scalar::ZERO), Some(key));
    }
}
