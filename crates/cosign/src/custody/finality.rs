//! What payouts demand of Larkspur's chain.

use chain::Chain;
use primitives::BlockId;

use super::Custody;

impl Custody {
    /// The unsealed blocks that Basalt may yet settle. A device votes for no block that conflicts with one of them.
    pub fn must_agree(&self, chain: &Chain) -> Vec<BlockId> {
        let mined = self.baton().map(|baton| baton.relies_on);
        let mined = mined.filter(|block| block.height > chain.sealed().height);
        mined.into_iter().chain(self.signer.signer.pledged(chain)).collect()
    }

    /// The block that the mined baton relies on. No chain without it can be paid any more.
    pub fn preferred(&self) -> Option<BlockId> {
        self.baton().map(|baton| baton.relies_on)
    }

    /// The block that the buried baton relies on. Both layers held it to be final when they signed.
    pub fn paid_from(&self) -> Option<BlockId> {
        self.follower.buried_baton().map(|baton| baton.relies_on)
    }

    /// The block that a buried emergency payout has made final.
    pub fn settled(&self) -> Option<BlockId> {
        self.follower.buried_baton().filter(|baton| baton.by_emergency).map(|baton| baton.relies_on)
    }
}
