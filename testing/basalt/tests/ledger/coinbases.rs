//! Payments from a coinbase, which must mature and do not survive a reorg.

use basalt::{COINBASE_MATURITY, CoinbasePayment, Rules};
use bitcoin::{Amount, OutPoint, ScriptBuf, TxOut};

use crate::kit::{COIN, World, first_output, mined, output};

/// Mines a coinbase that pays one coin.
fn reward(world: &mut World) -> OutPoint {
    let payment = world.ledger.pay_by_coinbase(&[output(COIN)]).unwrap();
    OutPoint::new(world.ledger.mine().txdata[0].compute_txid(), payment.vout)
}

#[test]
fn the_next_coinbase_alone_pays_what_was_asked_for() {
    let mut world = World::new();
    let memo = TxOut { value: Amount::ZERO, script_pubkey: ScriptBuf::new_op_return(b"memo") };
    let first = world.ledger.pay_by_coinbase(&[output(5), memo.clone()]);
    let second = world.ledger.pay_by_coinbase(&[output(7)]);
    assert_eq!(first, Ok(CoinbasePayment { height: 1, vout: 0 }));
    assert_eq!(second, Ok(CoinbasePayment { height: 1, vout: 2 }));

    let block = world.ledger.mine();
    assert!(block.txdata[0].output.starts_with(&[output(5), memo, output(7)]));
    assert!(block.check_merkle_root() && block.check_witness_commitment());
    assert!(!world.ledger.mine().txdata[0].output.contains(&output(5)));
}

#[test]
fn a_coinbase_is_spent_only_once_it_has_a_hundred_confirmations() {
    let mut world = World::new();
    let coin = reward(&mut world);
    let spend = world.at_rate(coin, 1, 2);
    (0..COINBASE_MATURITY - 3).for_each(|_| drop(world.ledger.mine()));
    assert_eq!(mined(&world.ledger.mine_privately([spend.clone()])), []);
    let refusal = world.ledger.submit(spend.clone()).unwrap_err().to_string();
    assert_eq!(refusal, "bad-txns-premature-spend-of-coinbase, tried to spend coinbase at depth 99");

    world.ledger.mine();
    let txid = world.ledger.submit(spend).unwrap();
    assert_eq!(mined(&world.ledger.mine()), [txid]);
}

#[test]
fn a_reorg_destroys_a_coinbase_and_what_descends_from_it() {
    let mut world = World::new();
    let coin = reward(&mut world);
    (1..COINBASE_MATURITY).for_each(|_| drop(world.ledger.mine()));
    let (child, unrelated) = (world.send(coin, 1, 2), world.send(world.coin(0), 1, 2));
    world.ledger.mine();
    world.send(first_output(child), 1, 2);

    world.ledger.reorg(COINBASE_MATURITY + 1).unwrap();
    assert_eq!(world.ledger.transaction(&coin.txid), None);
    assert_eq!(world.ledger.coin(&coin), None);
    assert_eq!(world.pending(), [unrelated]);
}

#[test]
fn a_reorg_that_comes_first_makes_the_payment_at_the_promised_height() {
    let mut world = World::new();
    world.ledger.mine();
    let payment = world.ledger.pay_by_coinbase(&[output(5)]).unwrap();
    world.ledger.reorg(1).unwrap();
    world.ledger.mine();
    let pays = |height| world.ledger.block_at(height).unwrap().txdata[0].output.contains(&output(5));
    assert_eq!(Vec::from_iter((1..=3).filter(|height| pays(*height))), [payment.height]);
}

#[test]
fn a_coinbase_takes_its_room_from_the_block() {
    let mut world = World::with(Rules { max_block_vbytes: 1000, ..Rules::default() }, vec![output(COIN)]);
    let waiting = world.send(world.coin(0), 5, 2);
    world.ledger.pay_by_coinbase(&vec![output(1); 15]).unwrap();
    assert_eq!(world.ledger.pay_by_coinbase(&vec![output(1); 2]).unwrap_err().reason(), "bad-blk-length");
    assert_eq!(mined(&world.ledger.mine()), []);
    assert_eq!(mined(&world.ledger.mine()), [waiting]);
}
