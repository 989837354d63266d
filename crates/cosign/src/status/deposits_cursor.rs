//! The cursor of an account's deposits, which is a position in Basalt's chain.
//!
//! A reorg can move a deposit up past the reader. So near the tip, the cursor also names the highest block that the reader has yet to
//! finish, and the list starts over if that has left the best chain. It all fits a JavaScript number: from the highest bit, a flag,
//! part of the block's hash, the end of its height, and a place in it.

use primitives::{BasaltHeight, Digest};

use crate::deposits::records::ORDER_BITS;

const HEIGHT_BITS: u32 = 9;
const POSITION_BITS: u32 = HEIGHT_BITS + ORDER_BITS;
const NAMES_A_BLOCK: u64 = 1 << 52;

/// How far below the tip a cursor names its block. The rest of the heights that it can tell apart is the reader's time.
const NEAR_THE_TIP: u32 = 128;

/// Basalt as a node sees it: its tip, and a digest that changes if the deposits up to a height may have moved.
pub(crate) struct Cursors<F> {
    pub(crate) tip: BasaltHeight,
    pub(crate) digest_at: F,
}

impl<F: Fn(BasaltHeight) -> Digest> Cursors<F> {
    /// The cursor of the page that starts at `position`.
    pub(crate) fn encode(&self, position: u64) -> u64 {
        let height = BasaltHeight((position >> ORDER_BITS) as u32);
        if height.plus(NEAR_THE_TIP) < self.tip {
            return position;
        }
        let Digest([a, b, ..]) = (self.digest_at)(height);
        let hash = (u64::from(u16::from_be_bytes([a, b])) << POSITION_BITS) % NAMES_A_BLOCK;
        NAMES_A_BLOCK | hash | (position % (1 << POSITION_BITS))
    }

    /// The position at which to go on, unless the list must start over.
    pub(crate) fn decode(&self, cursor: u64) -> Option<u64> {
        if cursor < NAMES_A_BLOCK {
            return Some(cursor);
        }
        let depth = self.tip.0.wrapping_sub((cursor >> ORDER_BITS) as u32) % (1 << HEIGHT_BITS);
        let height = BasaltHeight(self.tip.0.checked_sub(depth)?);
        let position = (u64::from(height.0) << ORDER_BITS) | (cursor % (1 << ORDER_BITS));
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
    fn a_cursor_lasts_while_its_branch_grows_and_fits_a_javascript_number() {
        let position = (900_000 << ORDER_BITS) + 77;
        for tip in [900_000, 900_128, 900_129] {
            let cursor = on(0, tip).encode(position);
            assert!(cursor < 1 << 53);
            assert_eq!(on(0, tip + 383).decode(cursor), Some(position));
            assert_eq!(on(1, tip + 1).decode(cursor).is_some(), tip > 900_128);
        }
    }
}
