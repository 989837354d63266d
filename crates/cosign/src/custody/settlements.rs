//! Showing and checking the payouts that settled a block before a deep reorg undid them.

use chain::Chain;
use ledger::books::settlement::Settlement;
use ledger::sender::Sender;
use ledger::tx::spend::Spend;
use primitives::{Height, Now};
use vault::{SpendPath, Tier};

use super::Custody;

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
        spend.is_some_and(|it| it.leaf().is_satisfied_by(&settlement.witness, &it.tx, &it.spent()))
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

    /// Another device has shown a [signed](Self::is_signed) settlement at `height`, which this one cannot confirm. It [may have
    /// missed](Self::may_have_missed_a_settlement) that one until a block as high is final, for which it makes a payout if it must.
    pub fn await_settlement_at(&mut self, height: Height) {
        self.awaited_settlement = self.awaited_settlement.max(Some(height));
    }

    /// Whether it has been told so of this height or a greater one.
    pub fn awaits_settlement_at(&self, height: Height) -> bool {
        self.awaited_settlement >= Some(height)
    }

    /// Whether a block may be final at other nodes that neither chain shows to be.
    pub fn may_have_missed_a_settlement(&self, chain: &Chain) -> bool {
        self.awaited_settlement > Some(chain.sealed().height)
    }

    fn spend_of(&self, settlement: &Settlement) -> Option<Spend> {
        let (books, home) = (self.follower.books()?, self.addresses().home()?);
        let vault = self.vaults.at(settlement.from).filter(|vault| vault.epoch() >= home.epoch())?;
        (books.height() >= vault.signers().deadline()).then(|| {
            let coins = Vec::from_iter(settlement.inputs.iter().map(|it| (it.outpoint, it.amount)));
            let spend_path = SpendPath::Script { tier: Tier::Emergency, members: 0 };
            Spend::new(vault, spend_path, &coins, settlement.outputs.clone())
        })
    }
}
