//! The unsealed blocks that a signer has signed emergency payouts for.
//!
//! Such a payout may be mined at any later time and then settles its block. If the devices regained their quorum
//! meanwhile and sealed a rival block, Basalt would pay one history while Larkspur kept another. So a device that
//! has signed one votes for no rival until Basalt has buried some spend of that baton. A payout needs more devices
//! than a seal can do without, so one of the two always fails.

use books::baton::Baton;
use borsh::{BorshDeserialize, BorshSerialize};
use chain::{Chain, Office, Relation};
use policy::rules::Pledge;
use primitives::BlockId;

/// A signer that has pledged this many forks signs for no other, so that its record has a bound and never drops one.
pub(crate) const MAX_PLEDGES: usize = 512;

/// At most one for each fork.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Pledges(Vec<Pledge>);

impl Pledges {
    /// Adds `pledge`, and says whether there was room for it.
    pub(crate) fn add(&mut self, mut pledge: Pledge, chain: &Chain) -> bool {
        self.0.retain(|earlier| {
            let same_fork = chain.relation(earlier.block, pledge.block) == Relation::Compatible;
            if same_fork {
                pledge.baton = pledge.baton.max(earlier.baton);
                pledge.from = pledge.from.max(earlier.from);
                pledge.block = std::cmp::max_by_key(pledge.block, earlier.block, |block| block.height);
            }
            !same_fork
        });
        let has_room = self.0.len() < MAX_PLEDGES;
        self.0.extend(has_room.then_some(pledge));
        has_room
    }

    /// Forgets the pledges that Basalt or a seal has decided, and says whether there were any. `home` is the office that has the `buried` baton.
    ///
    /// The baton's number alone would not do. A handover can beat the parent of a pledged payout, and the new set has
    /// no emergency in which to make the next baton, so the pledge would hold up seals until its deadline.
    pub(crate) fn release(&mut self, buried: &Baton, home: Option<&Office>, chain: &Chain) -> bool {
        let (before, sealed) = (self.0.len(), chain.sealed());
        self.0.retain(|pledge| {
            pledge.baton > buried.number
                && home.is_none_or(|home| home.epoch() <= pledge.from)
                && pledge.block.height > sealed.height
                && chain.relation(pledge.block, sealed) != Relation::Conflicting
        });
        self.0.len() < before
    }

    pub(crate) fn blocks(&self) -> impl Iterator<Item = BlockId> + '_ {
        self.0.iter().map(|pledge| pledge.block)
    }
}

#[cfg(test)]
mod tests {
    use chain::testing::Network;
    use primitives::{BlockHash, Digest, Epoch, Height};

    use super::*;

    #[test]
    fn a_pledge_ends_with_its_baton_a_handover_its_seal_or_a_rivals_and_with_nothing_else() {
        let network = Network::default();
        let mut chain = network.chain();
        let rival = network.branch(&network.genesis.header(), [1; 3]);
        network.feed(&mut chain, &rival);
        let ours = network.branch(&network.genesis.header(), [0; 12]);
        network.feed(&mut chain, &ours);
        network.seal_deep(&mut chain);
        let output = network.genesis.first_vault().unwrap().output(primitives::Sats(1_000));
        let buried = Baton::first(network.genesis.basalt.baton, &output, &network.genesis).unwrap();
        let ends = |pledge, chain: &Chain| {
            let mut pledges = Pledges(vec![pledge]);
            let has_ended = pledges.release(&buried, Some(chain.office()), chain);
            assert_eq!(pledges.0.is_empty(), has_ended);
            has_ended
        };
        let open = Pledge { block: ours[1].id(), baton: buried.number + 1, from: Epoch::ZERO };

        assert!(!ends(open, &chain) && ends(Pledge { baton: buried.number, ..open }, &chain));
        assert!(
            [chain.sealed(), rival[2].id()].into_iter().all(|block| ends(Pledge { block, ..open }, &chain))
        );
        network.replace_device(&mut chain, 3, 20);
        let before = Pledge { block: chain.tip(), ..open };
        assert!(ends(before, &chain) && !ends(Pledge { from: chain.office().epoch(), ..before }, &chain));
    }

    #[test]
    fn one_fork_too_many_is_refused_and_no_pledge_is_dropped_for_it() {
        let (network, mut pledges) = (Network::default(), Pledges::default());
        let mut chain = network.chain();
        let ours = network.grow(&mut chain, [0, 0]);
        let mut add = |block| pledges.add(Pledge { block, baton: 1, from: Epoch::ZERO }, &chain);
        let fork =
            |number: usize| BlockId { height: Height(1), hash: BlockHash(Digest::of("fork", &number).0) };

        assert!(add(ours[0].id()) && (1..MAX_PLEDGES).all(|number| add(fork(number))));
        assert!(!add(fork(0)) && add(ours[1].id()) && add(ours[0].id()));
        assert!(pledges.blocks().eq((1..MAX_PLEDGES).map(fork).chain([ours[1].id()])));
    }
}
