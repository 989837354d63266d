//! Taking in the payouts that settled a block before a deep reorg undid them.

use books::settlement::Settlement;
use primitives::{Height, Sender};

use super::Custody;

impl Custody {
    /// Whether this node's Basalt server has shown that a [signed](super::Finality::is_signed) `settlement` was once buried. If it has not, it is
    /// asked, so the answer may differ when `from` shows it again.
    pub fn was_buried(&mut self, from: Sender, settlement: &Settlement) -> bool {
        let payout = self.finality().spend_of(settlement).map(|spend| spend.txid);
        payout.is_some_and(|payout| self.burials.check(from, payout, settlement.buried_by))
    }

    /// Stores a peer's `settlement` whose block is about to be made final here, so that this node can show it in turn.
    pub fn keep_settlement(&self, settlement: &Settlement) {
        self.follower.keep(settlement);
    }

    /// Another device has shown a [signed](super::Finality::is_signed) settlement at `height`, which this one cannot confirm. It [may have
    /// missed](super::Finality::may_have_missed_a_settlement) that one until a block as high is final, for which it makes a payout if it must.
    pub fn await_settlement_at(&mut self, height: Height) {
        self.awaited_settlement = self.awaited_settlement.max(Some(height));
    }
}
