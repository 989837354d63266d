//! The cursor of an account's deposits, which is a position in Basalt's chain.
//!
//! A reorg can move a deposit up past the reader. So near the tip, the cursor also names the highest block that the reader has yet to
//! finish, and so the branch whose order the list keeps. It all fits a JavaScript number: from the highest bit, a flag, the laps that are left,
//! the end of the block's height, a place in it, and part of its hash.
//!
//! **Each cursor is below the one before it.** The client of 0.2.0 takes any other for the list's end. So a list uses up a lap
//! when it starts over, or the end of the height wraps around. Without laps it goes on by position alone, and so it always ends.

use primitives::{BasaltHeight, Digest};

use crate::records::ORDER_BITS;

const HEIGHT_BITS: u32 = 8;
const POSITION_BITS: u32 = HEIGHT_BITS + ORDER_BITS;
const HASH_BITS: u32 = 14;
const NAMES_A_BLOCK: u64 = 1 << 52;
const LAP: u64 = 1 << (POSITION_BITS + HASH_BITS);

/// How far below the tip a cursor names its block.
const NEAR_THE_TIP: u32 = 128;

/// Basalt as a node sees it: its tip, and a digest that changes if the deposits up to a height may have moved.
pub(crate) struct Cursors<F> {
    pub(crate) tip: BasaltHeight,
    pub(crate) digest_at: F,
}

impl<F: Fn(BasaltHeight) -> Digest> Cursors<F> {
    /// The cursor of the page that starts at `position`, and follows the one that `previous` led to.
    pub(crate) fn after(&self, previous: Option<u64>, position: u64) -> u64 {
        if height_of(position).plus(NEAR_THE_TIP) < self.tip {
            return position;
        }
        let cursor = NAMES_A_BLOCK | self.abridge(position);
        let mut laps = (0..NAMES_A_BLOCK / LAP).rev().map(|left| cursor + left * LAP);
        laps.find(|&it| previous.is_none_or(|previous| it < previous)).unwrap_or(position)
    }

    /// Whether `cursor` stands for `position` on this branch.
    pub(crate) fn leads_to(&self, cursor: u64, position: u64) -> bool {
        cursor % LAP == self.abridge(position)
    }

    fn abridge(&self, position: u64) -> u64 {
        let Digest([a, b, ..]) = (self.digest_at)(height_of(position));
        let hash = u64::from(u16::from_be_bytes([a, b])) % (1 << HASH_BITS);
        ((position % (1 << POSITION_BITS)) << HASH_BITS) | hash
    }
}

pub(crate) fn height_of(position: u64) -> BasaltHeight {
    BasaltHeight((position >> ORDER_BITS) as u32)
}

/// The positions up to `tip` for which a cursor may stand, highest first. `None` if it is a position itself.
pub(crate) fn candidates(cursor: u64, tip: BasaltHeight) -> Option<impl Iterator<Item = u64>> {
    let (top, period) = (((u64::from(tip.0) + 1) << ORDER_BITS) - 1, 1 << POSITION_BITS);
    let highest = top.checked_sub(top.wrapping_sub(cursor >> HASH_BITS) % period);
    (cursor >= NAMES_A_BLOCK).then(|| std::iter::successors(highest, move |it| it.checked_sub(period)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn on(branch: u8, tip: u32) -> Cursors<impl Fn(BasaltHeight) -> Digest> {
        Cursors { tip: BasaltHeight(tip), digest_at: move |height| Digest::of("test", &(branch, height)) }
    }

    fn finds(cursors: &Cursors<impl Fn(BasaltHeight) -> Digest>, cursor: u64, position: u64) -> bool {
        match candidates(cursor, cursors.tip) {
            Some(mut all) => all.any(|it| it == position) && cursors.leads_to(cursor, position),
            None => cursor == position,
        }
    }

    #[test]
    fn a_list_that_keeps_starting_over_descends_and_then_goes_by_position() {
        let (position, mut previous) = (1_000 << ORDER_BITS, u64::MAX);
        for branch in 0..100 {
            let cursor = on(branch, 1_000).after(Some(previous), position);
            assert!(cursor < std::mem::replace(&mut previous, cursor));
            if cursor == position {
                return assert!(branch >= 4);
            }
        }
        panic!("the list never ends");
    }

    #[test]
    fn each_cursor_of_a_list_is_below_the_one_before() {
        let (cursors, mut previous) = (on(0, 1_060), None);
        for position in (900..=1_060).rev().flat_map(|height| [9, 8].map(|it| (height << ORDER_BITS) + it)) {
            let cursor = cursors.after(previous, position);
            assert!(previous.replace(cursor).is_none_or(|it| cursor < it));
            assert!(finds(&cursors, cursor, position));
            assert_eq!(cursor >= NAMES_A_BLOCK, position >> ORDER_BITS >= 932);
        }
    }

    #[test]
    fn a_cursor_lasts_while_its_branch_grows_and_fits_a_javascript_number() {
        let position = (900_000 << ORDER_BITS) + 77;
        for tip in [900_000, 900_128, 900_129] {
            let cursor = on(0, tip).after(None, position);
            assert!(cursor < 1 << 53);
            assert!(finds(&on(0, tip + 5_000), cursor, position));
            assert_eq!(finds(&on(1, tip + 1), cursor, position), tip > 900_128);
        }
    }
}
