//! BIP 327's `KeyAgg` for a thousand coalitions of the same few keys.
//!
//! With a table of each key's [multiples](crate::multiples), a coalition takes half the time that it takes libsecp256k1.

use primitives::Key;
use secp256k1::PublicKey;
use sha2::Digest;

use crate::cover::{self, Mask};
use crate::merkle::tagged;
use crate::multiples::Multiples;

/// Fewer coalitions do not repay the tables, which take 2 ms for each key.
pub(crate) const MIN_COALITIONS: usize = 300;

/// The keys of one layer, which all differ.
pub(crate) struct BulkAggregator(Vec<(PublicKey, Multiples<4>)>);

impl BulkAggregator {
    pub(crate) fn new(points: impl Iterator<Item = PublicKey>) -> Self {
        Self(points.map(|point| (point, Multiples::of(point))).collect())
    }

    /// The same key as [`AggregateKey`](crate::musig::AggregateKey) gives for these seats.
    pub(crate) fn key_of(&self, seats: Mask) -> Key {
        let signers = || cover::indices(seats).map(|seat| &self.0[seat]);
        let list =
            signers().fold(tagged("KeyAgg list"), |hash, (point, _)| hash.chain_update(point.serialize()));
        let coefficient = tagged("KeyAgg coefficient").chain_update(list.finalize());
        let mut parts = Vec::new();
        for (place, (point, multiples)) in signers().enumerate() {
            // The second key's coefficient is 1.
            if place == 1 {
                parts.push(point);
            } else {
                parts.extend(
                    multiples.times(coefficient.clone().chain_update(point.serialize()).finalize().into()),
                );
            }
        }
        let sum =
            PublicKey::combine_keys(&parts).expect("a coalition has a seat, and its hashes do not cancel");
        Key(sum.x_only_public_key().0.to_byte_array())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::musig::{AggregateKey, point_of};

    #[test]
    fn every_coalition_of_nine_keys_gets_the_librarys_own_aggregate() {
        let keys = Vec::from_iter((0..9).map(|seed| primitives::SecretKey::from_seed(&[seed]).key()));
        let bulk = BulkAggregator::new(keys.iter().map(|key| point_of(key).unwrap()));
        for seats in 1..1 << keys.len() {
            let signers = Vec::from_iter(cover::indices(seats).map(|seat| keys[seat]));
            assert_eq!(bulk.key_of(seats), AggregateKey::new(&signers).unwrap().key());
        }
    }
}
