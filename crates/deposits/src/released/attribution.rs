//! For how long a sighting can still name a released credit's customer.

use chain::Chain;
use chain::Lookup::Found;
use primitives::Height;
use vault::RECLAIM_AFTER_BLOCKS;

/// Under version 3, a sighting names a credit's customer in the feed only within this many Basalt blocks. A forgotten payment can be
/// found for half as long.
const ATTRIBUTED_WITHIN_BLOCKS: u32 = 2 * RECLAIM_AFTER_BLOCKS as u32;

/// Whether a sighting in the block `sighted_in` is in time for a credit in the block `credited_in`. A node that lacks one assumes so.
pub(crate) fn may_attribute(chain: &Chain, credited_in: Height, sighted_in: Height) -> bool {
    let [Found(credited), Found(sighted)] = [credited_in, sighted_in].map(|it| chain.header_at(it)) else {
        return true;
    };
    !chain.rules_at(sighted_in).names_payments()
        || sighted.basalt_height <= credited.basalt_height.plus(ATTRIBUTED_WITHIN_BLOCKS)
}
