//! Blocks and seals that no process made. The simulation holds every key, and the spare rig.

use chain::testing::Kept;
use chain::testing::device;
use chain::{Attestation, Block, Chain, Hashrate, Seal, Statement, precommit_digest};
use primitives::{BlockId, Height, Now};
use rand::seq::IndexedRandom;

use crate::{SeededRng, Topology};

/// `length` blocks with freshly drawn producers, on the block at `base`. `None` if they cannot be won by `now`.
pub(crate) fn branch(
    topology: &Topology,
    chain: &Chain,
    base: Height,
    length: u64,
    now: Now,
    rng: &mut SeededRng,
) -> Option<Vec<Block>> {
    let (genesis, (rig, owner)) = (chain.genesis(), topology.spare_rig());
    let mut parent = chain.header_at(base).at_hand()?;
    let next = |_| {
        let slots = parent.slot.next()..=genesis.slot_at(now.wall);
        let ticket = chain.lottery().next_win(rig, Hashrate::MAX, slots)?;
        let block = chain.lottery().mine(&parent, ticket, *genesis.advertised.choose(rng)?, &owner);
        parent = block.header;
        Some(block)
    };
    (0..length).map(next).collect()
}

/// The next seal for `chain`, of any block at all, signed by every device and every member.
pub(crate) fn seal(topology: &Topology, chain: &Chain, block: BlockId) -> Seal {
    let (network, office, last) = (chain.network(), chain.office(), chain.last_seal_number());
    let statement = Statement {
        number: last.next(),
        block,
        sitting: office.epoch(),
        office: office.epoch(),
        proposer_order: chain.proposer_order(),
        basalt_height: office.basalt_height,
    };
    let digest = precommit_digest(network, statement.number, 0, statement.id());
    let precommit = |secret: primitives::SecretKey| {
        Some((chain.federation().index_of(&secret.key())?, secret.sign(&digest)))
    };
    let commit = (0..topology.device_hosts()).map(device).filter_map(precommit).collect();
    let producers = topology
        .outfits()
        .into_iter()
        .skip(topology.device_hosts())
        .flat_map(|process_config| process_config.keys);
    let attestations = producers.map(|secret| Attestation::sign(network, &secret, block, last)).collect();
    Seal { statement, round: 0, commit, attestations }
}
