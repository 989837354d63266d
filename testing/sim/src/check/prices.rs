//! Every block repeats a price that a payout posted. The oracle checks that users were charged that price.

use std::collections::BTreeSet;

use oracle::{Audit, Commitment};
use primitives::FeeRate;

use super::{Checker, Violation};
use crate::Cluster;

impl Checker {
    /// The price is that of the newest baton at the block's Basalt height. Only after a reorg of buried blocks may it be
    /// that of any payout that was ever signed.
    pub(super) fn check_prices(&self, audit: &Audit, cluster: &Cluster) -> Result<(), Violation> {
        let opening = (cluster.genesis().params.opening_price, 0);
        let signed = cluster.signed().iter().filter_map(|signed| Commitment::of(&signed.tx)).map(posted);
        let ever: BTreeSet<_> =
            signed.chain([opening]).filter(|_| cluster.has_undone_buried_blocks()).collect();
        for block in &self.blocks {
            let newest =
                audit.history.commitments().rfind(|(payout, _)| payout.height <= block.basalt_height);
            let stated = (block.price, block.paid);
            if stated != newest.map_or(opening, |(_, commitment)| posted(commitment))
                && !ever.contains(&stated)
            {
                return Err(Violation::WrongPrice(block.height));
            }
        }
        Ok(())
    }
}

/// A commitment's price, and how far the queue is paid.
fn posted(commitment: Commitment) -> (FeeRate, u64) {
    (FeeRate::from_sat_per_kvb(commitment.price.into()), commitment.paid)
}
