//! What goes into a block, in which order, and what the estimate makes of it.

use basalt::{Rate, Rules, filler};
use bitcoin::{Amount, ScriptBuf, Txid, Weight};

use crate::kit::{COIN, World, anyone, first_output, mined, output, spend};

/// Blocks with room for two transactions of 100 outputs, and a small one.
fn small_blocks() -> World {
    World::with(Rules { max_block_vbytes: 9_150, ..Rules::default() }, vec![output(COIN); 20])
}

#[test]
fn a_block_is_filled_from_the_highest_rate_down_and_skips_what_does_not_fit() {
    let mut world = small_blocks();
    let small = world.send(world.coin(0), 1, 2);
    let [third, first, second] =
        [(1, 3), (2, 9), (3, 5)].map(|(vout, rate)| world.send(world.coin(vout), 100, rate));
    assert_eq!(mined(&world.ledger.mine()), [first, second, small]);
    assert_eq!(mined(&world.ledger.mine()), [third]);
}

#[test]
fn a_rich_child_moves_its_parent_up_the_queue() {
    let mut world = small_blocks();
    let rival = world.send(world.coin(0), 100, 5);
    world.send(world.coin(1), 100, 4);
    let parent = world.send(world.coin(2), 100, 1);
    let child = world.send(first_output(parent), 1, 1000);
    assert_eq!(mined(&world.ledger.mine()), [parent, child, rival]);
}

#[test]
fn a_poor_child_does_not_ride_in_on_a_rich_parent() {
    let mut world = small_blocks();
    let parent = world.send(world.coin(0), 100, 100);
    world.send(first_output(parent), 100, 1);
    let rival = world.send(world.coin(1), 100, 2);
    assert_eq!(mined(&world.ledger.mine()), [parent, rival]);
}

#[test]
fn a_chunk_is_mined_only_if_it_pays_the_market_rate_as_a_whole() {
    let mut world = World::new();
    world.ledger.set_market_rate(Rate::from_sat_per_vb(10));
    let exact = world.send(world.coin(0), 1, 10);
    let below = world.ledger.submit(world.paying(world.coin(1), 1, 959)).unwrap();
    let child = world.send(first_output(below), 1, 10);
    assert_eq!(mined(&world.ledger.mine()), [exact]);

    let grandchild = world.send(first_output(child), 1, 11);
    assert_eq!(mined(&world.ledger.mine()), [below, child, grandchild]);
}

/// Five small transactions that together use all of a block's signature operations.
fn use_up_the_sigops(sat_per_vb: u64) -> (World, Vec<Txid>) {
    let (mut world, rate) = (World::new(), Rate::from_sat_per_vb(sat_per_vb));
    let fund = |vout| {
        let outputs = [filler::heavy_coins(rate), vec![output(COIN / 2)]].concat();
        world.ledger.submit(spend(&[world.coin(vout)], outputs)).unwrap()
    };
    let funding: Vec<Txid> = (0..filler::HEAVY_SPENDS_IN_A_BLOCK).map(fund).collect();
    world.ledger.mine();
    let txids =
        funding.iter().map(|&txid| world.ledger.submit(filler::heavy_spend(txid, rate)).unwrap()).collect();
    (world, txids)
}

#[test]
fn signature_operations_are_priced_as_size() {
    let (world, txids) = use_up_the_sigops(7);
    let entry = world.ledger.mempool().get(&txids[0]).unwrap();
    assert!(entry.tx.vsize() < 500);
    assert_eq!((entry.vbytes, entry.rate()), (80_000, Rate::from_sat_per_vb(7)));
}

#[test]
fn the_estimate_sees_a_block_that_is_full_of_signature_operations() {
    let (mut world, _) = use_up_the_sigops(7);
    let payout = |world: &World, sat_per_kvb| {
        let mut tx = world.paying(world.coin(25), 2, 0);
        tx.output[1].script_pubkey = ScriptBuf::new_p2pkh(&anyone().script_hash().to_raw_hash().into());
        let fee = Rate::from_sat_per_kvb(sat_per_kvb).fee(tx.vsize() as u64);
        tx.output[0].value -= fee;
        tx
    };
    let cheap = world.ledger.submit(payout(&world, 2_000)).unwrap();
    assert!(!mined(&world.ledger.clone().mine()).contains(&cheap));
    assert_eq!(world.ledger.estimate_rate(1), Rate::from_sat_per_kvb(7_001));

    let bumped = world.ledger.submit(payout(&world, 7_001)).unwrap();
    assert!(mined(&world.ledger.mine()).contains(&bumped));
}

#[test]
fn a_full_block_is_a_valid_bitcoin_block_whose_coinbase_collects_the_fees() {
    let mut world = World::new();
    (0..20).for_each(|_| drop(world.ledger.mine()));
    for vout in 0..200 {
        world.send(world.coin(vout), if vout < 10 { 2300 } else { 1 }, 2);
    }
    let block = world.ledger.mine();

    assert!(block.weight() <= Weight::MAX_BLOCK);
    // Sizes are rounded up one by one, and 300 vB are set aside for the header and the coinbase.
    let room_left = 1_000_000 - 300 - block.txdata[1..].iter().map(|tx| tx.vsize() as u64).sum::<u64>();
    assert!(world.ledger.mempool().entries().map(|entry| entry.vbytes).min().unwrap() > room_left);
    assert!(room_left < 200, "small transactions are left over, so the block must be full: {room_left}");
    assert!(block.check_merkle_root() && block.check_witness_commitment());
    block.header.validate_pow(block.header.target()).unwrap();
    assert_eq!(block.bip34_block_height(), Ok(21));
    let supply: Amount = world.ledger.coins().iter().map(|(_, coin)| coin.output.value).sum();
    assert_eq!(supply.to_sat(), 200 * COIN);
}

#[test]
fn the_estimate_is_the_market_rate_until_the_mempool_is_deeper_than_the_target() {
    let mut world = small_blocks();
    world.ledger.set_market_rate(Rate::from_sat_per_vb(3));
    for (vout, rate) in (0..).zip([9, 8, 7, 2, 2, 2]) {
        world.send(world.coin(vout), 100, rate);
    }
    // Outbidding the third would leave no room for anything but a tiny transaction.
    assert_eq!(world.ledger.estimate_rate(1), Rate::from_sat_per_kvb(8001));
    assert_eq!(world.ledger.estimate_rate(2), Rate::from_sat_per_vb(3));
}

#[test]
fn genesis_holds_exactly_its_outputs_even_beyond_the_size_of_a_block() {
    let outputs: Vec<_> = (0..100_000).map(|index| output(10_000 + index)).collect();
    let mut world = World::with(Rules::default(), outputs.clone());
    let genesis = basalt::genesis_block(&outputs);
    assert_eq!(world.ledger.tip(), genesis.block_hash());
    assert!(genesis.txdata.len() == 1 && genesis.txdata[0].output == outputs);
    world.send(world.coin(99_999), 1, 1);
}

#[test]
fn a_private_miner_takes_a_cheap_transaction_in_place_of_its_rich_rival_and_leaves_the_rest_pending() {
    let mut world = World::new();
    world.ledger.set_market_rate(Rate::from_sat_per_vb(5));
    let cheap = world.at_rate(world.coin(0), 1, 1);
    world.send(world.coin(0), 1, 50);
    let other = world.send(world.coin(1), 1, 50);

    let block = world.ledger.mine_privately([cheap.clone()]);

    assert_eq!(mined(&block), [cheap.compute_txid()]);
    assert_eq!(world.pending(), [other]);
}
