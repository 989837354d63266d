//! Multiplying one point by many scalars, with additions alone.
//!
//! Each digit of a scalar picks a point from a table, and libsecp256k1 adds those up. Never pass a secret here, because the lookups would
//! give it away.

use secp256k1::PublicKey;

/// For each digit of a scalar, lowest first, what its values from 1 up contribute. A digit has `BITS` bits, which must divide 8.
pub(crate) struct Multiples<const BITS: usize>(Vec<Vec<PublicKey>>);

impl<const BITS: usize> Multiples<BITS> {
    pub(crate) fn of(mut unit: PublicKey) -> Self {
        let row = |_| {
            let multiples = std::iter::successors(Some(unit), |it| it.combine(&unit).ok());
            let mut row = Vec::from_iter(multiples.take(1 << BITS));
            unit = row.pop().expect("a row has its first point");
            row
        };
        Self((0..256 / BITS).map(row).collect())
    }

    /// Points that add up to the product. The scalar is big-endian.
    pub(crate) fn times(&self, scalar: [u8; 32]) -> impl Iterator<Item = &PublicKey> {
        self.0.iter().zip((0..).step_by(BITS)).filter_map(move |(row, bit): (_, usize)| {
            let digit = usize::from(scalar[31 - bit / 8] >> (bit % 8)) % (1 << BITS);
            row.get(digit.checked_sub(1)?)
        })
    }
}
