//! Blocks and seals that no process made. The simulation holds every key, and the spare rig.

use chain::testing::device;
use chain::{Attestation, Block, BlockId, Chain, Hashrate, Height, Now, Seal, Statement, precommit_digest};
use rand::seq::IndexedRandom;

use crate::{Blueprint, Dice};

/// `length` blocks with freshly drawn producers, on the block at `base`. `None` if they cannot be won by `now`.
pub(crate) fn branch(
    blueprint: &Blueprint,
    chain: &Chain,
    base: Height,
    length: u64,
    now: Now,
    dice: &mut Dice,
) -> Option<Vec<Block>> {
    let (genesis, (rig, owner)) = (chain.genesis(), blueprint.spare_rig());
    let mut parent = chain.header_at(base)?;
    let next = |_| {
        let slots = parent.slot.next()..=genesis.slot_at(now.wall);
        let ticket = chain.lottery().next_win(rig, Hashrate::MAX, slots)?;
        let block = chain.lottery().mine(&parent, ticket, *genesis.advertised.choose(dice)?, &owner);
        parent = block.header;
        Some(block)
    };
    (0..length).map(next).collect()
}

/// The next seal for `chain`, of any block at all, signed by every device and every member.
pub(crate) fn seal(blueprint: &Blueprint, chain: &Chain, block: BlockId) -> Seal {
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
    let precommit = |secret: vault::SecretKey| {
        Some((chain.genesis().federation.index_of(&secret.key())?, secret.sign(&digest)))
    };
    let commit = (0..blueprint.federation.devices).map(device).filter_map(precommit).collect();
    let producers =
        blueprint.outfits().into_iter().skip(blueprint.federation.devices).flat_map(|outfit| outfit.keys);
    let attestations = producers.map(|secret| Attestation::sign(network, &secret, block, last)).collect();
    Seal { statement, round: 0, commit, attestations }
}
