//! Showing and checking the payouts that settled a block before a deep reorg undid them.

use chain::Chain;
use primitives::Now;
use vault::{SpendPath, Tier};

use super::Custody;
use crate::books::settlement::Settlement;
use crate::deposits::announcement::Sender;
use crate::tx::spend::Spend;

impl Custody {
    /// The payout that made the sealed block of `chain` final, if neither a seal nor Basalt can show that any longer.
    pub fn undone_settlement(&self, chain: &Chain) -> Option<Settlement> {
        let shown = chain.last_seal().map(chain::Seal::block).into_iter().chain(self.settled());
        let is_shown = shown.map(|block| block.height).max() >= Some(chain.sealed().height);
        self.follower.settlement(chain.sealed()).filter(|_| !is_shown)
    }

    /// Whether both layers have signed `settlement`, at an address whose deadline has passed and that the baton has not left.
    ///
    /// Funds are lost if any other address counts. Its keys may have been sold, or its reduced quorum may not be one yet. So a node
    /// that has yet to read Basalt to its tip believes none.
    pub fn is_signed(&self, settlement: &Settlement, now: Now) -> bool {
        let spend = self.follower.current(now.steady).and_then(|_| self.spend_of(settlement));
        spend.is_some_and(|spend| {
            spend.sighashes().first().is_some_and(|it| spend.leaf().is_satisfied_by(&settlement.witness, it))
        })
    }

    /// Whether this node's Basalt server has shown that a [signed](Self::is_signed) `settlement` was once buried. If it has not, it is
    /// asked, so the answer may differ when `from` shows it again.
    pub fn was_buried(&mut self, from: Sender, settlement: &Settlement) -> bool {
        let payout = self.spend_of(settlement).map(|spend| spend.txid);
        payout.is_some_and(|payout| self.burials.check(from, payout, settlement.buried_by))
    }

    /// Stores a peer's `settlement` whose block is about to be made final here, so that this node can show it in turn.
    pub fn keep_settlement(&self, settlement: &Settlement) {
        self.follower.keep(settlement);
    }

    fn spend_of(&self, settlement: &Settlement) -> Option<Spend> {
        let (books, home) = (self.follower.books()?, self.home()?);
        let vault = self.vaults.at(settlement.from).filter(|vault| vault.epoch() >= home.epoch())?;
        (books.height() >= vault.signers().deadline()).then(|| {
            let coins = Vec::from_iter(settlement.inputs.iter().map(|it| (it.outpoint, it.amount)));
            let spend_path = SpendPath::Script { tier: Tier::Emergency, members: 0 };
            Spend::new(vault, spend_path, &coins, settlement.outputs.clone())
        })
    }
}
