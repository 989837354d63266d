//! The cursor of an account's deposits, which is a position in Basalt's chain.
//!
//! A reorg can move a deposit up past the reader. So near the tip, the cursor also names the highest block that the reader has yet to
//! finish. It all fits a JavaScript number: from the highest bit, a flag, [`MAY_MOVE`],
//! the end of the block's height, a place in it, and part of its hash.

use primitives::{BasaltHeight, Digest};

use crate::records::ORDER_BITS;

const HEIGHT_BITS: u32 = 8;
const POSITION_BITS: u32 = HEIGHT_BITS + ORDER_BITS;
const HASH_BITS: u32 = 14;
const NAMES_A_BLOCK: u64 = 1 << 52;
/// Set in either kind of cursor once a payment below it has waited for its forward, which would move it up past the reader too.
pub(crate) const MAY_MOVE: u64 = 1 << 51;
const ABRIDGED_BITS: u32 = POSITION_BITS + HASH_BITS;

/// How far below the tip a cursor names its block.
const NEAR_THE_TIP: u32 = 128;

/// Basalt as a node sees it: its tip, and a digest that changes if the deposits up to a height may have moved.
pub(crate) struct Cursors<F> {
    pub(crate) tip: BasaltHeight,
    pub(crate) digest_at: F,
}

impl<F: Fn(BasaltHeight) -> Digest> Cursors<F> {
    /// The cursor of the page that starts at `position`.
    pub(crate) fn at(&self, position: u64) -> u64 {
        if height_of(position).plus(NEAR_THE_TIP) < self.tip {
            return position;
        }
        NAMES_A_BLOCK | self.abridge(position)
    }

    /// Whether `cursor` stands for `position` on this branch.
    pub(crate) fn leads_to(&self, cursor: u64, position: u64) -> bool {
        cursor % (1 << ABRIDGED_BITS) == self.abridge(position)
    }

    fn abridge(&self, position: u64) -> u64 {
        let Digest([a, b, ..]) = (self.digest_at)(height_of(position));
        let hash = u64::from(u16::from_be_bytes([a, b])) % (1 << HASH_BITS);
        ((position % (1 << POSITION_BITS)) << HASH_BITS) | hash
    }
}

fn height_of(position: u64) -> BasaltHeight {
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
    fn a_cursor_names_its_block_only_near_the_tip() {
        let cursors = on(0, 1_060);
        for position in (900..=1_060).rev().flat_map(|height| [9, 8].map(|it| (height << ORDER_BITS) + it)) {
            let cursor = cursors.at(position);
            assert!(finds(&cursors, cursor, position));
            assert_eq!(cursor >= NAMES_A_BLOCK, position >> ORDER_BITS >= 932);
        }
    }

    #[test]
    fn a_cursor_lasts_while_its_branch_grows_and_fits_a_javascript_number() {
        let position = (900_000 << ORDER_BITS) + 77;
        for tip in [900_000, 900_128, 900_129] {
            let cursor = on(0, tip).at(position);
            assert!(cursor < 1 << 53);
            assert!(finds(&on(0, tip + 5_000), cursor, position));
            assert_eq!(finds(&on(1, tip + 1), cursor, position), tip > 900_128);
        }
    }
}
