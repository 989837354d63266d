//! Blocks that only the holder of the block key can make.

use basalt_headers::BlockSignature;
use bitcoin::Block;
use primitives::SecretKey;

use crate::kit::{World, output};

fn miner() -> SecretKey {
    SecretKey::from_seed(b"miner")
}

fn is_signed(block: &Block) -> bool {
    BlockSignature::of(block).is_some_and(|it| it.is_by(miner().key()))
}

#[test]
fn every_kind_of_block_is_signed_and_is_still_bitcoins() {
    let mut world = World::new();
    assert!(!is_signed(&world.ledger.mine()));
    world.ledger.sign_blocks(Some(miner()));
    world.send(world.coin(0), 1, 2);
    let grant = world.ledger.plan_grant(vec![output(1)]).blocks().map(|(_, it)| it.clone()).collect();

    for block in [grant, vec![world.ledger.mine()], world.ledger.reorg(1).unwrap()].concat() {
        assert!(is_signed(&block) && block.check_witness_commitment());
        block.header.validate_pow(block.header.target()).unwrap();
        assert!(!BlockSignature::of(&block).unwrap().is_by(SecretKey::from_seed(b"other").key()));
    }
}

#[test]
fn no_part_of_a_signed_block_can_be_changed() {
    let mut world = World::new();
    world.ledger.sign_blocks(Some(miner()));
    world.send(world.coin(0), 1, 2);
    let signed = world.ledger.mine();
    let changes: [fn(&mut Block); 8] = [
        |it| it.header.nonce += 1,
        |it| it.header.time += 1,
        |it| it.header.prev_blockhash = it.block_hash(),
        |it| it.txdata[0].input[0].sequence.0 -= 1,
        |it| it.txdata[0].output.insert(0, output(1)),
        |it| it.txdata[0].output.last_mut().unwrap().value += bitcoin::Amount::ONE_SAT,
        |it| it.txdata[1].output.push(output(1)),
        |it| it.txdata.truncate(1),
    ];
    for (number, change) in changes.into_iter().enumerate() {
        let mut forged = Block::clone(&signed);
        change(&mut forged);
        forged.header.merkle_root = forged.compute_merkle_root().unwrap();
        assert!(!is_signed(&forged), "{number}");
    }
}

#[test]
fn thousands_of_blocks_at_once_stay_within_two_hours_of_the_clock() {
    let (mut ledger, now) = (World::new().ledger, 1_800_000_000);
    for _ in 0..8_000 {
        let median = ledger.known_block(&ledger.tip()).unwrap().median_time;
        ledger.adopt(&ledger.plan_block(now)).unwrap();
        let time = ledger.known_block(&ledger.tip()).unwrap().header.time;
        assert!(median < time && time <= now + 7_200);
    }
}
