//! What shows that a chain without seals is the present one.
//!
//! Anyone with a rig can put fresh blocks on an old seal, and name any producer in them. But an honest rig never mines on a chain that lacks
//! its node's final block. So rigs stand in for the seal, with the share of the weight that an emergency asks of members.

use std::collections::{BTreeMap, BTreeSet};

use chain::{Chain, Header, RigId};
use primitives::Height;

use crate::VaultHistory;

/// The rigs that made the last epoch's worth of final blocks, and those that have mined on top of it lately.
#[derive(Clone)]
pub struct Miners {
    weights: BTreeMap<RigId, u128>,
    present: BTreeSet<RigId>,
}

impl Miners {
    /// All of `chain` must be final, or a liar would choose the weights. If it has no block, the rigs count by their ceilings.
    pub(crate) fn of(chain: &Chain) -> Self {
        let (genesis, tip) = (chain.genesis(), chain.tip().height.0);
        let mut weights = BTreeMap::new();
        let heights = tip.saturating_sub(genesis.params.epoch_blocks) + 1..=tip;
        for header in heights.filter_map(|height| chain.header_at(Height(height))) {
            *weights.entry(header.rig).or_default() += 1;
        }
        if weights.is_empty() {
            weights.extend(genesis.rigs.iter().zip(0..).map(|(rig, id)| (RigId(id), rig.ceiling.0.into())));
        }
        Self { weights, present: BTreeSet::new() }
    }

    /// Counts the block's rig, if it was made once all that is buried in `basalt` was.
    pub fn note(&mut self, header: &Header, basalt: &VaultHistory) {
        if basalt.is_known_to(header) {
            self.present.insert(header.rig);
        }
    }

    /// Whether those rigs have over a third of the weight.
    pub fn are_enough(&self) -> bool {
        let present: u128 = self.present.iter().filter_map(|rig| self.weights.get(rig)).sum();
        3 * present > self.weights.values().sum()
    }
}

#[cfg(test)]
mod tests {
    use chain::testing::Network;

    use super::*;

    #[test]
    fn rigs_count_by_their_final_blocks_and_a_third_is_too_little() {
        let network = Network::default();
        let mut chain = network.chain();
        network.grow(&mut chain, [0, 0, 0, 1, 1, 2]);
        let suffice = |rigs: &[u32]| {
            Miners { present: rigs.iter().copied().map(RigId).collect(), ..Miners::of(&chain) }.are_enough()
        };

        assert!(suffice(&[0]) && suffice(&[1, 2]));
        assert!(!suffice(&[]) && !suffice(&[1]) && !suffice(&[1, 3]));
    }
}
