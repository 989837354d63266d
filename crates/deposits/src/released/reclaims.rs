//! When a reclaim is final, and what it may show.

use books::ledger::Books;
use books::stored::deposit_rules_at;
use chain::Chain;
use chain::Lookup::Found;
use primitives::{BasaltHeight, Height, Sats};
use store::Store;
use vault::RECLAIM_AFTER_BLOCKS;

use crate::records::Records;
use crate::spenders::{MISREAD, Reclaim, Spenders};

/// Release 0.1.0 knew no reclaim from a numbered address, and went on reading Basalt after the other nodes were upgraded.
pub fn doubt_reclaims(store: &dyn Store) {
    MISREAD.put(store, &(), &());
}

/// Whether a sighting after `block` comes too late for a payment that was reclaimed at `height`.
///
/// Release 0.1.0 has shown its reclaimed payments in full and could not sight them, so it is never too late for those.
pub(crate) fn ends_sightings(chain: &Chain, block: Height, height: BasaltHeight) -> bool {
    has_buried(chain, block, height) && chain.buried_before_the_upgrade() < Some(height)
}

pub(crate) fn has_buried(chain: &Chain, block: Height, height: BasaltHeight) -> bool {
    matches!(chain.header_at(block), Found(it) if it.basalt_height >= height)
}

impl Spenders {
    /// Whether an earlier release stored `reclaim`, and so has shown it without waiting for a seal.
    pub(crate) fn is_inherited(&self, reclaim: &Reclaim) -> bool {
        self.amount(reclaim).is_none()
    }

    /// What was paid, if `reclaim` was mined under the second rules. Release 0.2.0 may have called any other final without an amount.
    pub(crate) fn amount_to_show(&self, reclaim: &Reclaim) -> Option<Sats> {
        let amount = self.amount(reclaim);
        amount.filter(|_| {
            deposit_rules_at(&*self.store, reclaim.spent.mined.height).settles_unsighted_reclaims()
        })
    }

    /// After a migration, has every block read again that could hold a reclaim from a numbered address. None was paid before the upgrade.
    pub fn end_doubts(&mut self, chain: &Chain, books: &Books, records: &Records) {
        if !std::mem::take(&mut self.has_doubts) {
            return;
        }
        if let Some(upgrade) = chain.buried_before_the_upgrade() {
            let heights = (upgrade.plus(RECLAIM_AFTER_BLOCKS.into()).0..=books.height().0).map(BasaltHeight);
            heights.filter_map(|height| records.source_at(books, height)).for_each(|block| self.add(block));
        }
        MISREAD.remove(&*self.store, &());
    }
}
