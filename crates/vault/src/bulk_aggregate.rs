//! BIP 327's `KeyAgg` for a thousand coalitions of the same few keys.
//!
//! Each byte of a coefficient picks a multiple of its key from a table, and all coalitions [add theirs at once](crate::bulk_add). Funds are
//! lost if a result is wrong, so libsecp256k1 checks their sum.

use primitives::Key;
use secp256k1::{PublicKey, Scalar, SecretKey};
use sha2::Digest;

use crate::bulk_add::{Point, add_all};
use crate::cover::{self, Mask};
use crate::merkle::tagged;

/// Fewer coalitions do not repay the tables, which take 1 ms for each key.
pub(crate) const MIN_COALITIONS: usize = 100;

/// For each key, the coalitions in which it has a coefficient other than 1, with that.
type Terms = Vec<Vec<(usize, [u8; 32])>>;

/// The keys that [`AggregateKey`](crate::musig::AggregateKey) gives for these coalitions of `points`, which all differ.
///
/// `None` if a coalition has one seat, or if keys that were chosen for it meet on the way. The caller must then ask the library.
pub(crate) fn keys(points: &[PublicKey], coalitions: &[Mask], pause: &mut dyn FnMut()) -> Option<Vec<Key>> {
    // The second key's coefficient is 1.
    let seconds: Vec<usize> =
        coalitions.iter().map(|&it| cover::indices(it).nth(1)).collect::<Option<_>>()?;
    let terms = terms(points, coalitions, &seconds);
    let mut units = Vec::from_iter(points.iter().map(Point::of));
    let mut sums = Vec::from_iter(seconds.iter().map(|&seat| units[seat]));
    for byte in (0..32).rev() {
        pause();
        let table = multiples(&units)?;
        for (seat, terms) in terms.iter().enumerate() {
            let part = |&(coalition, coefficient): &(usize, [u8; 32])| {
                Some((coalition, &table[usize::from(coefficient[byte]).checked_sub(1)? * units.len() + seat]))
            };
            add_all(&mut sums, terms.iter().filter_map(part))?;
        }
        units = table[255 * units.len()..].to_vec();
    }
    let sums: Vec<PublicKey> = sums.into_iter().map(Point::to_key).collect::<Option<_>>()?;
    adds_up(&sums, points, &seconds, &terms)?
        .then(|| sums.iter().map(|it| Key(it.x_only_public_key().0.to_byte_array())).collect())
}

fn terms(points: &[PublicKey], coalitions: &[Mask], seconds: &[usize]) -> Terms {
    let (of_list, of_key) = (tagged("KeyAgg list"), tagged("KeyAgg coefficient"));
    let (bytes, mut terms) =
        (Vec::from_iter(points.iter().map(PublicKey::serialize)), vec![vec![]; points.len()]);
    for (coalition, (&seats, &second)) in coalitions.iter().zip(seconds).enumerate() {
        let list = cover::indices(seats).fold(of_list.clone(), |hash, seat| hash.chain_update(bytes[seat]));
        let coefficient = of_key.clone().chain_update(list.finalize());
        for seat in cover::indices(seats).filter(|&seat| seat != second) {
            terms[seat].push((coalition, coefficient.clone().chain_update(bytes[seat]).finalize().into()));
        }
    }
    terms
}

/// All of `units` times 1, then all times 2, and so on up to 256.
fn multiples(units: &[Point]) -> Option<Vec<Point>> {
    let mut table = units.to_vec();
    for _ in 0..8 {
        let mut upper = table.clone();
        let greatest = table[table.len() - units.len()..].iter().cycle();
        add_all(&mut upper, (0..table.len()).zip(greatest))?;
        table.extend(upper);
    }
    Some(table)
}

/// Whether all `sums` together are each key times all its coefficients together.
fn adds_up(sums: &[PublicKey], points: &[PublicKey], seconds: &[usize], terms: &Terms) -> Option<bool> {
    let mut products = Vec::new();
    for (seat, terms) in terms.iter().enumerate() {
        let ones = seconds.iter().filter(|&&second| second == seat).map(|_| Scalar::ONE.to_be_bytes());
        let mut coefficients = terms.iter().map(|it| it.1).chain(ones);
        let Some(first) = coefficients.next() else { continue };
        // The library adds scalars only to secret keys. Nothing here is secret.
        let add = |sum: SecretKey, next| sum.add_tweak(&Scalar::from_be_bytes(next).ok()?).ok();
        let total = coefficients.try_fold(SecretKey::from_secret_bytes(first).ok()?, add)?;
        products.push(points[seat].mul_tweak(&total.into()).ok()?);
    }
    let sum = |points: &[PublicKey]| PublicKey::combine_keys(&Vec::from_iter(points)).ok();
    Some(sum(sums)? == sum(&products)?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::musig::{AggregateKey, point_of};

    fn points(count: u8) -> Vec<PublicKey> {
        (0..count).map(|seed| point_of(&primitives::SecretKey::from_seed(&[seed]).key()).unwrap()).collect()
    }

    fn by_the_library(points: &[PublicKey], seats: Mask) -> Key {
        AggregateKey::of_points(cover::indices(seats).map(|seat| points[seat]).collect()).unwrap().key()
    }

    #[test]
    fn every_coalition_of_nine_keys_gets_the_librarys_own_aggregate() {
        // The tenth is in none.
        let (points, all) = (points(10), Vec::from_iter((1..1 << 9).filter(|it: &Mask| it.count_ones() > 1)));
        let expected = all.iter().map(|&seats| by_the_library(&points, seats)).collect();
        assert_eq!(keys(&points, &all, &mut || {}), Some(expected));
        assert_eq!(keys(&points, &[0b11, 0b10], &mut || {}), None);
    }

    /// The first addition is of the second key and a multiple of the first, so a member can make those equal or opposite.
    #[test]
    fn keys_that_are_multiples_of_each_other_get_the_right_aggregate_or_none() {
        let (mut doubled, mut cancelled) = (0, 0);
        for first in points(250) {
            for factor in 2..6 {
                let factor = from_byte(factor);
                let multiple = first.mul_tweak(&factor).unwrap();
                for (second, is_opposite) in [(multiple, false), (multiple.negate(), true)] {
                    if from_byte(terms(&[first, second], &[0b11], &[1])[0][0].1[31]) == factor {
                        let found = keys(&[first, second], &[0b11], &mut || {});
                        assert!(found.is_none_or(|it| it == [by_the_library(&[first, second], 0b11)]));
                        *if is_opposite { &mut cancelled } else { &mut doubled } += 1;
                    }
                }
            }
        }
        assert!(doubled > 0 && cancelled > 0);
    }

    fn from_byte(byte: u8) -> Scalar {
        Scalar::from_be_bytes(std::array::from_fn(|place| if place == 31 { byte } else { 0 })).unwrap()
    }

    #[test]
    fn one_wrong_aggregate_does_not_add_up() {
        let (points, coalitions, seconds) = (points(3), [0b011, 0b110], [1, 2]);
        let terms = terms(&points, &coalitions, &seconds);
        let sum = |first: usize, second| {
            let coefficient = Scalar::from_be_bytes(terms[first][0].1).unwrap();
            points[first].mul_tweak(&coefficient).unwrap().combine(&points[second]).unwrap()
        };
        assert_eq!(adds_up(&[sum(0, 1), sum(1, 2)], &points, &seconds, &terms), Some(true));
        assert_eq!(adds_up(&[sum(0, 1), sum(1, 0)], &points, &seconds, &terms), Some(false));
    }
}
