//! The cursor of an account's requests. Among the saved ones it is a position in the index.
//!
//! Above those, a reorg can move a request up past the reader. So the cursor also names the highest block that the reader has yet to
//! finish, and the list starts over if that has left the best chain. It all fits a JavaScript number:
//!
//! | Bits, from the highest | In a block | In the mempool |
//! |---|---|---|
//! | 2 | `10` | `11` |
//! | 17 | part of the block's hash | part of the tip's hash |
//! | 34 | the last 18 bits of its height, and a place in it | the last 8 bits of its height, and part of an id |

use chain::Chain;
use chain::Lookup::Found;
use primitives::{Digest, Height, RequestId};

use crate::index;

/// The lowest position of a request in the mempool.
pub(super) const WAITING: u64 = 1 << 51;
const NAMES_A_BLOCK: u64 = 1 << 52;

const HASH_BITS: u32 = 17;
const HEIGHT_AND_PLACE_BITS: u32 = 34;
const PLACE_BITS_IN_A_BLOCK: u32 = 16;
const PLACE_BITS_IN_THE_MEMPOOL: u32 = 26;

/// Two requests may share one.
pub(super) fn waiting_position(RequestId([a, b, c, d, ..]): RequestId) -> u64 {
    WAITING | low(u32::from_be_bytes([a, b, c, d]).into(), PLACE_BITS_IN_THE_MEMPOOL)
}

/// The cursor of the page that starts at `position`.
pub(super) fn encode(chain: &Chain, position: u64) -> u64 {
    let (zone, height, place) = match (position.checked_sub(WAITING), index::height_of(position)) {
        (Some(place), _) => (WAITING, chain.tip().height, place),
        (None, height) if height > chain.sealed().height => {
            (0, height, position.saturating_sub(index::first_position(height)))
        }
        (None, _) => return position,
    };
    let hash = hash_at(chain, height);
    NAMES_A_BLOCK
        | zone
        | (hash << HEIGHT_AND_PLACE_BITS)
        | low((height.0 << place_bits(zone)) | place, HEIGHT_AND_PLACE_BITS)
}

/// The position at which to go on.
pub(super) fn decode(chain: &Chain, cursor: u64) -> u64 {
    if cursor < NAMES_A_BLOCK {
        return cursor;
    }
    let (zone, tip) = (cursor & WAITING, chain.tip().height);
    let bits = place_bits(zone);
    let height =
        tip.minus(low(tip.0.wrapping_sub(cursor >> bits), HEIGHT_AND_PLACE_BITS.saturating_sub(bits)));
    let position = low(cursor, bits).saturating_add(if zone == WAITING {
        WAITING
    } else {
        index::first_position(height)
    });
    if low(cursor >> HEIGHT_AND_PLACE_BITS, HASH_BITS) == hash_at(chain, height) {
        position
    } else {
        u64::MAX
    }
}

fn hash_at(chain: &Chain, height: Height) -> u64 {
    // A cursor whose block is not found starts the list over, which misses nothing.
    let block = if let Found(it) = chain.id_at(height) { Some(it) } else { None };
    let Digest([a, b, c, d, ..]) = Digest::of("requests-cursor", &block);
    low(u32::from_be_bytes([a, b, c, d]).into(), HASH_BITS)
}

fn place_bits(zone: u64) -> u32 {
    if zone == WAITING { PLACE_BITS_IN_THE_MEMPOOL } else { PLACE_BITS_IN_A_BLOCK }
}

fn low(number: u64, bits: u32) -> u64 {
    number & !(u64::MAX << bits)
}
