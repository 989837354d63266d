//! The cursor of an account's deposits, which is a position in Basalt's chain.
//!
//! A reorg can move a deposit up past the reader. So near the tip, the cursor also names the highest block that the reader has yet to
//! finish, and so the branch whose order the list keeps. It all fits a JavaScript number: from the highest bit, two flags,
//! the end of the block's height, a place in it, and part of its hash.
//!
//! **Each cursor is below the one before it.** The client of 0.2.0 takes any other for the list's end.

use primitives::{BasaltHeight, Digest};

use crate::deposits::records::ORDER_BITS;

const HEIGHT_BITS: u32 = 9;
const POSITION_BITS: u32 = HEIGHT_BITS + ORDER_BITS;
const HASH_BITS: u32 = 14;
const NAMES_A_BLOCK: u64 = 1 << 52;
/// Cleared once the end of the height has wrapped around, which happens at most once near the tip.
const HAS_NOT_WRAPPED: u64 = 1 << (POSITION_BITS + HASH_BITS);

/// How far below the tip a cursor names its block. The rest of the heights that it can tell apart is the reader's time.
const NEAR_THE_TIP: u32 = 128;

/// Basalt as a node sees it: its tip, and a digest that changes if the deposits up to a height may have moved.
pub(crate) struct Cursors<F> {
    pub(crate) tip: BasaltHeight,
    pub(crate) digest_at: F,
}

impl<F: Fn(BasaltHeight) -> Digest> Cursors<F> {
    /// The cursor of the page that starts at `position`, and follows the one that `previous` led to.
    pub(crate) fn after(&self, previous: Option<u64>, position: u64) -> u64 {
        let cursor = self.encode(position);
        if cursor < NAMES_A_BLOCK {
            return cursor;
        }
        let descends = |it: &u64| previous.is_none_or(|previous| *it < previous);
        [cursor | HAS_NOT_WRAPPED, cursor].into_iter().find(descends).unwrap_or(position)
    }

    fn encode(&self, position: u64) -> u64 {
        let height = BasaltHeight((position >> ORDER_BITS) as u32);
        if height.plus(NEAR_THE_TIP) < self.tip {
            return position;
        }
        let Digest([a, b, ..]) = (self.digest_at)(height);
        let hash = u64::from(u16::from_be_bytes([a, b])) % (1 << HASH_BITS);
        NAMES_A_BLOCK | ((position % (1 << POSITION_BITS)) << HASH_BITS) | hash
    }

    /// The height of the block that a cursor names, if it names one.
    pub(crate) fn height_of(&self, cursor: u64) -> Option<BasaltHeight> {
        let depth = self.tip.0.wrapping_sub((cursor >> (HASH_BITS + ORDER_BITS)) as u32) % (1 << HEIGHT_BITS);
        self.tip.0.checked_sub(depth).map(BasaltHeight)
    }

    /// The position at which to go on, unless the cursor is of another branch.
    pub(crate) fn decode(&self, cursor: u64) -> Option<u64> {
        if cursor < NAMES_A_BLOCK {
            return Some(cursor);
        }
        let (cursor, place) = (cursor & !HAS_NOT_WRAPPED, cursor >> HASH_BITS);
        let height = self.height_of(cursor)?;
        let position = (u64::from(height.0) << ORDER_BITS) | (place % (1 << ORDER_BITS));
        (Cursors { tip: height, digest_at: &self.digest_at }.encode(position) == cursor).then_some(position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn on(branch: u8, tip: u32) -> Cursors<impl Fn(BasaltHeight) -> Digest> {
        Cursors { tip: BasaltHeight(tip), digest_at: move |height| Digest::of("test", &(branch, height)) }
    }

    #[test]
    fn each_cursor_of_a_list_is_below_the_one_before() {
        let (cursors, mut previous) = (on(0, 1_060), None);
        for position in (900..=1_060).rev().flat_map(|height| [9, 8].map(|it| (height << ORDER_BITS) + it)) {
            let cursor = cursors.after(previous, position);
            assert!(previous.replace(cursor).is_none_or(|it| cursor < it));
            assert_eq!(cursors.decode(cursor), Some(position));
            assert_eq!(cursor >= NAMES_A_BLOCK, position >> ORDER_BITS >= 932);
        }
    }

    #[test]
    fn a_cursor_lasts_while_its_branch_grows_and_fits_a_javascript_number() {
        let position = (900_000 << ORDER_BITS) + 77;
        for tip in [900_000, 900_128, 900_129] {
            let cursor = on(0, tip).after(None, position);
            assert!(cursor < 1 << 53);
            assert_eq!(on(0, tip + 383).decode(cursor), Some(position));
            assert_eq!(on(1, tip + 1).decode(cursor).is_some(), tip > 900_128);
        }
    }
}
