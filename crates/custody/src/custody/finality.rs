//! What payouts demand of Larkspur's chain.

use books::settlement::Settlement;
use chain::Chain;
use chain::Lookup::Absent;
use policy::tx::spend::Spend;
use primitives::{BlockId, Height, Now};
use vault::{SpendPath, Tier};

use super::{Awaits, Custody};

/// The blocks that payouts have made final, or may yet.
#[derive(Clone, Copy)]
pub struct Finality<'a> {
    custody: &'a Custody,
}

impl Custody {
    /// The blocks that payouts have made final, or may yet.
    pub fn finality(&self) -> Finality<'_> {
        Finality { custody: self }
    }
}

impl Finality<'_> {
    /// The unsealed blocks that Basalt may yet settle. A device votes for no block that conflicts with one of them.
    pub fn must_agree(self, chain: &Chain) -> Vec<BlockId> {
        let mined = self.custody.basalt().baton().map(|baton| baton.relies_on);
        let mined = mined.filter(|block| block.height > chain.sealed().height);
        mined.into_iter().chain(self.custody.signer.signer.pledged(chain)).collect()
    }

    /// Whether a pledge for a fork that has lost bars this device's votes, or a rewind that its operator has accepted has yet to end the alarm
    /// at other nodes. Without seals only a buried payout ends either, and nobody may be able to ask for one.
    pub(super) fn needs_a_settlement(self, chain: &Chain) -> bool {
        self.custody.recovery().is_some_and(|it| it.awaits == Awaits::Seal)
            || self
                .custody
                .signer
                .signer
                .pledged(chain)
                .into_iter()
                .any(|block| matches!(chain.on_best_chain(block), Absent))
    }

    /// The block that the mined baton relies on. No chain without it can be paid any more.
    pub fn preferred(self) -> Option<BlockId> {
        self.custody.basalt().baton().map(|baton| baton.relies_on)
    }

    /// The block that the buried baton relies on. Both layers held it to be final when they signed.
    pub fn paid_from(self) -> Option<BlockId> {
        self.custody.follower.buried_baton().map(|baton| baton.relies_on)
    }

    /// The block that a buried emergency payout has made final.
    pub fn settled(self) -> Option<BlockId> {
        self.custody.follower.buried_baton().filter(|baton| baton.by_emergency).map(|baton| baton.relies_on)
    }

    /// The payout that made the sealed block of `chain` final, if neither a seal nor Basalt can show that any longer.
    pub fn undone_settlement(self, chain: &Chain) -> Option<Settlement> {
        let shown = chain.last_seal().map(chain::Seal::block).into_iter().chain(self.settled());
        let is_shown = shown.map(|block| block.height).max() >= Some(chain.sealed().height);
        self.custody.follower.settlement(chain.sealed()).filter(|_| !is_shown)
    }

    /// Whether both layers have signed `settlement`, at an address whose deadline has passed and that the baton has not left.
    ///
    /// Funds are lost if any other address counts. Its keys may have been sold, or its reduced quorum may not be one yet. So a node
    /// that has yet to read Basalt to its tip believes none.
    pub fn is_signed(self, settlement: &Settlement, now: Now) -> bool {
        let spend = self.custody.follower.current(now.steady).and_then(|_| self.spend_of(settlement));
        spend.is_some_and(|it| it.leaf().is_satisfied_by(&settlement.witness, &it.tx, &it.spent()))
    }

    /// Whether it [awaits a settlement](Custody::await_settlement_at) at this height or a greater one.
    pub fn awaits_settlement_at(self, height: Height) -> bool {
        self.custody.awaited_settlement >= Some(height)
    }

    /// Whether a block may be final at other nodes that neither chain shows to be.
    pub fn may_have_missed_a_settlement(self, chain: &Chain) -> bool {
        self.custody.awaited_settlement > Some(chain.sealed().height)
    }

    pub(super) fn spend_of(self, settlement: &Settlement) -> Option<Spend> {
        let (books, home) = (self.custody.follower.books()?, self.custody.addresses().home()?);
        let vault = self.custody.vaults.at(settlement.from).filter(|vault| vault.epoch() >= home.epoch())?;
        (books.height() >= vault.signers().deadline()).then(|| {
            let coins = Vec::from_iter(settlement.inputs.iter().map(|it| (it.outpoint, it.amount)));
            let spend_path = SpendPath::Script { tier: Tier::Emergency, members: 0 };
            Spend::new(vault, spend_path, &coins, settlement.outputs.clone())
        })
    }
}
