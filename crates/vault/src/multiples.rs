//! Multiplying one point by many scalars, with additions alone.
//!
//! Each digit of a scalar picks a point from a table, and libsecp256k1 adds those up. Never pass a secret here, because the lookups would
//! give it away.

use secp256k1::PublicKey;

/// For each digit of a scalar, lowest first, what its values from 1 up contribute. A digit is a byte.
pub(crate) struct Multiples(Vec<Vec<PublicKey>>);

impl Multiples {
    pub(crate) fn of(mut unit: PublicKey) -> Self {
        let row = |_| {
            let multiples = std::iter::successors(Some(unit), |it| it.combine(&unit).ok());
            let mut row = Vec::from_iter(multiples.take(256));
            unit = row.pop().expect("a row has its first point");
            row
        };
        Self((0..32).map(row).collect())
    }

    /// Points that add up to the product. The scalar is big-endian.
    pub(crate) fn times(&self, scalar: [u8; 32]) -> impl Iterator<Item = &PublicKey> {
        let digits = scalar.into_iter().rev().map(usize::from);
        self.0.iter().zip(digits).filter_map(|(row, digit)| row.get(digit.checked_sub(1)?))
    }
}
