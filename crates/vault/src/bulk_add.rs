//! Many additions of points that share one inversion. Each then takes six multiplications, where libsecp256k1's takes twelve.
//!
//! Never pass a secret here, because the time depends on the points.

use std::array::from_fn;
use std::ops::{Mul, Sub};

use fiat_crypto::secp256k1_dettman_64::{fiat_secp256k1_dettman_mul, fiat_secp256k1_dettman_square};
use secp256k1::PublicKey;
use secp256k1::constants::FIELD_SIZE;

const LIMB_BITS: usize = 52;
const LIMB: u64 = (1 << LIMB_BITS) - 1;
/// The fifth limb has the rest of 256.
const TOP_BITS: usize = 48;
const TOP: u64 = (1 << TOP_BITS) - 1;
/// The field's prime is this much below 2²⁵⁶.
const SHORTFALL: u64 = 0x1_0000_03d1;
const PRIME: [u64; 5] = [LIMB + 1 - SHORTFALL, LIMB, LIMB, LIMB, TOP];

/// A coordinate, lowest limb first. Each limb may be up to twice its mask, which is what the library's products take and give.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Element([u64; 5]);

impl Mul for Element {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        let mut product = [0; 5];
        fiat_secp256k1_dettman_mul(&mut product, &self.0, &other.0);
        Self(product)
    }
}

impl Sub for Element {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        let mut limbs: [u64; 5] = from_fn(|limb| self.0[limb] + 4 * PRIME[limb] - other.0[limb]);
        limbs[0] += (limbs[4] >> TOP_BITS) * SHORTFALL;
        limbs[4] &= TOP;
        for limb in 0..4 {
            limbs[limb + 1] += limbs[limb] >> LIMB_BITS;
            limbs[limb] &= LIMB;
        }
        Self(limbs)
    }
}

impl Element {
    const fn small(value: u64) -> Self {
        Self([value, 0, 0, 0, 0])
    }

    fn from_be_bytes(bytes: &[u8]) -> Self {
        let bit = |place: usize| u64::from(place < 256 && bytes[31 - place / 8] >> (place % 8) & 1 == 1);
        Self(from_fn(|limb| (0..LIMB_BITS).map(|place| bit(limb * LIMB_BITS + place) << place).sum()))
    }

    /// The smallest elements, one in 2⁴⁵, come out with the prime added. Their points are then refused.
    fn to_be_bytes(self) -> [u8; 32] {
        let Self(limbs) = self - Self::small(0);
        let nibble = |place: usize| (limbs[4 * place / LIMB_BITS] >> (4 * place % LIMB_BITS)) as u8 & 15;
        from_fn(|byte| nibble(63 - 2 * byte) << 4 | nibble(62 - 2 * byte))
    }

    fn square(self) -> Self {
        let mut square = [0; 5];
        fiat_secp256k1_dettman_square(&mut square, &self.0);
        Self(square)
    }

    /// By Fermat's little theorem, four bits of the exponent at a time.
    fn inverse(self) -> Self {
        let (mut exponent, mut powers) = (FIELD_SIZE, [Self::small(1); 16]);
        exponent[31] -= 2;
        for digit in 1..16 {
            powers[digit] = powers[digit - 1] * self;
        }
        let next =
            |power: Self, digit: u8| (0..4).fold(power, |it, _| it.square()) * powers[usize::from(digit)];
        exponent.into_iter().flat_map(|byte| [byte >> 4, byte & 15]).fold(powers[0], next)
    }
}

/// A point of the curve other than infinity.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Point {
    x: Element,
    y: Element,
}

impl Point {
    pub(crate) fn of(key: &PublicKey) -> Self {
        let bytes = key.serialize_uncompressed();
        Self { x: Element::from_be_bytes(&bytes[1..33]), y: Element::from_be_bytes(&bytes[33..]) }
    }

    /// libsecp256k1 checks that it is on the curve.
    pub(crate) fn to_key(self) -> Option<PublicKey> {
        PublicKey::from_slice(&[&[4], &self.x.to_be_bytes()[..], &self.y.to_be_bytes()].concat()).ok()
    }

    /// The rise and the run of the line through both, which is the tangent if one is a copy of the other.
    fn slope_to(&self, other: &Self) -> (Element, Element) {
        if self == other {
            (self.x.square() * Element::small(3), self.y * Element::small(2))
        } else {
            (other.y - self.y, other.x - self.x)
        }
    }
}

/// Adds each of `parts` to the sum at its place, and no place may come twice. `None` if some part has the x of its sum, and is no copy of it.
pub(crate) fn add_all<'a>(sums: &mut [Point], parts: impl Iterator<Item = (usize, &'a Point)>) -> Option<()> {
    // Montgomery's trick: the inverse of the product of all runs gives the inverse of each.
    let (mut lines, mut product) = (Vec::with_capacity(sums.len()), Element::small(1));
    for (place, part) in parts {
        let (rise, run) = sums[place].slope_to(part);
        lines.push((place, part, rise * product, run));
        product = product * run;
    }
    if [[0; 32], FIELD_SIZE].contains(&product.to_be_bytes()) {
        return None;
    }
    let mut inverse = product.inverse();
    for (place, part, rise_times_earlier_runs, run) in lines.into_iter().rev() {
        let (sum, slope) = (sums[place], rise_times_earlier_runs * inverse);
        inverse = inverse * run;
        let x = slope.square() - sum.x - part.x;
        sums[place] = Point { x, y: slope * (sum.x - x) - sum.y };
    }
    Some(())
}
