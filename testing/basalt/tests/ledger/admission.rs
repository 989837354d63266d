//! What the mempool turns away, each beside the nearest thing that it lets in.

use bitcoin::absolute::LockTime;
use bitcoin::script::PushBytesBuf;
use bitcoin::{Amount, OutPoint, ScriptBuf, Sequence, Transaction, TxOut};

use crate::kit::{COIN, World, anyone, first_output, output, spend};

fn changed(tx: &Transaction, change: impl FnOnce(&mut Transaction)) -> Transaction {
    let mut tx = tx.clone();
    change(&mut tx);
    tx
}

fn op_return(bytes: usize) -> TxOut {
    let data = PushBytesBuf::try_from(vec![7; bytes]).unwrap();
    TxOut { value: Amount::ZERO, script_pubkey: ScriptBuf::new_op_return(data) }
}

#[test]
fn a_malformed_or_nonstandard_transaction_is_refused_in_cores_words() {
    let mut world = World::new();
    let honest = world.at_rate(world.coin(0), 2, 10);
    let mut refusal = |change: fn(&mut Transaction)| world.refusal(changed(&honest, change));

    assert_eq!(refusal(|tx| tx.input.clear()), "bad-txns-vin-empty");
    assert_eq!(refusal(|tx| tx.output.clear()), "bad-txns-vout-empty");
    assert_eq!(refusal(|tx| tx.input.push(tx.input[0].clone())), "bad-txns-inputs-duplicate");
    assert_eq!(refusal(|tx| tx.input[0].previous_output = OutPoint::null()), "coinbase");
    assert_eq!(refusal(|tx| tx.input[0].previous_output.vout = 200), "bad-txns-inputs-missingorspent");
    assert_eq!(refusal(|tx| tx.output[0].value = Amount::MAX), "bad-txns-vout-toolarge");
    assert_eq!(refusal(|tx| tx.output[0].value = Amount::MAX_MONEY), "bad-txns-txouttotal-toolarge");
    assert_eq!(refusal(|tx| tx.output[0] = output(COIN)), "bad-txns-in-belowout");
    assert_eq!(refusal(|tx| tx.version.0 = 4), "version");
    assert_eq!(refusal(|tx| tx.output[1].script_pubkey = anyone()), "scriptpubkey");
    assert_eq!(refusal(|tx| tx.output[1] = output(329)), "dust");
    assert_eq!(refusal(|tx| tx.input[0].script_sig = vec![0x76].into()), "scriptsig-not-pushonly");
    assert_eq!(refusal(|tx| tx.input[0].witness.clear()), "mandatory-script-verify-flag-failed");

    let at_the_limits =
        changed(&honest, |tx| tx.output.splice(1.., [output(330), op_return(10_000)]).for_each(drop));
    world.ledger.submit(at_the_limits).unwrap();
}

#[test]
fn an_operator_can_limit_the_size_of_op_return() {
    let rules = basalt::Rules { max_op_return_bytes: 83, ..Default::default() };
    let mut world = World::with(rules, vec![output(COIN)]);
    let coin = world.coin(0);
    let carrying = |bytes| spend(&[coin], vec![output(COIN - 10_000), op_return(bytes)]);
    assert_eq!(world.ledger.submit(carrying(81)).unwrap_err().to_string(), "datacarrier");
    world.ledger.submit(carrying(80)).unwrap();
}

#[test]
fn a_transaction_may_measure_100_000_vbytes_and_no_more() {
    let mut world = World::new();
    let (fits, too_large) = (world.at_rate(world.coin(0), 2324, 1), world.at_rate(world.coin(0), 2325, 1));
    assert!(fits.vsize() <= 100_000 && too_large.vsize() > 100_000);
    assert_eq!(world.refusal(too_large), "tx-size");
    world.ledger.submit(fits).unwrap();
}

#[test]
fn a_tenth_of_a_satoshi_per_vbyte_is_the_least_that_is_relayed() {
    let mut world = World::new();
    assert_eq!(world.paying(world.coin(0), 1, 0).vsize(), 96);
    assert_eq!(world.refusal(world.paying(world.coin(0), 1, 9)), "min relay fee not met");
    world.ledger.submit(world.paying(world.coin(0), 1, 10)).unwrap();
}

#[test]
fn a_coin_is_spent_once() {
    let mut world = World::new();
    let (first, second) = (world.at_rate(world.coin(0), 1, 1), world.at_rate(world.coin(0), 1, 50));
    world.ledger.submit(first.clone()).unwrap();
    assert_eq!(world.refusal(first.clone()), "txn-already-in-mempool");
    world.ledger.mine();
    assert_eq!(world.refusal(first), "txn-already-known");
    assert_eq!(world.refusal(second), "bad-txns-inputs-missingorspent");
}

#[test]
fn a_coin_that_is_mined_away_while_the_scripts_run_is_not_spent_again() {
    let mut world = World::new();
    let slow = world.ledger.prepare(world.at_rate(world.coin(0), 1, 50)).unwrap();
    world.send(world.coin(0), 1, 1);
    world.ledger.mine();
    assert_eq!(
        world.ledger.accept(slow.verify_scripts().unwrap()).err(),
        Some(basalt::Reject::MissingInputs)
    );
}

#[test]
fn a_height_lock_opens_when_the_tip_reaches_it() {
    let mut world = World::new();
    let locked =
        changed(&world.at_rate(world.coin(0), 1, 1), |tx| tx.lock_time = LockTime::from_consensus(2));
    world.ledger.mine();
    assert_eq!(world.refusal(locked.clone()), "non-final");
    world.ledger.mine();
    world.ledger.submit(locked).unwrap();
}

#[test]
fn a_time_lock_opens_when_the_median_time_passes_it() {
    let mut world = World::new();
    let time = 1_900_000_000;
    let locked =
        changed(&world.at_rate(world.coin(0), 1, 1), |tx| tx.lock_time = LockTime::from_consensus(time));
    (0..11).for_each(|_| drop(world.ledger.mine()));
    for _ in 0..6 {
        assert_eq!(world.refusal(locked.clone()), "non-final");
        world.ledger.adopt(&world.ledger.plan_block(time + 1)).unwrap();
    }
    world.ledger.submit(locked).unwrap();
}

#[test]
fn a_relative_lock_counts_from_the_block_of_its_coin() {
    let mut world = World::new();
    let coin = first_output(world.send(world.coin(0), 1, 1));
    let locked = changed(&world.at_rate(coin, 1, 1), |tx| tx.input[0].sequence = Sequence::from_height(2));
    for _ in 0..2 {
        assert_eq!(world.refusal(locked.clone()), "non-BIP68-final");
        world.ledger.mine();
    }
    world.ledger.submit(locked).unwrap();
}

#[test]
fn a_cluster_holds_64_transactions_whatever_its_shape() {
    let mut world = World::new();
    let mut chain_of =
        |vout, length| (0..length).fold(world.coin(vout), |coin, _| first_output(world.send(coin, 1, 1)));
    let (left, right, longer_right) = (chain_of(0, 32), chain_of(1, 31), chain_of(2, 32));
    assert_eq!(world.refusal(spend(&[left, longer_right], vec![output(COIN)])), "too-large-cluster");
    world.ledger.submit(spend(&[left, right], vec![output(COIN)])).unwrap();
}

#[test]
fn a_cluster_holds_101_000_vbytes() {
    let mut world = World::new();
    let parent = first_output(world.send(world.coin(0), 2000, 1));
    let room = 101_000 - world.ledger.mempool().vbytes() as usize;
    let (fits, too_large) = (world.at_rate(parent, 346, 1), world.at_rate(parent, 347, 1));
    assert!(fits.vsize() <= room && too_large.vsize() > room);
    assert_eq!(world.refusal(too_large), "too-large-cluster");
    world.ledger.submit(fits).unwrap();
}

/// A world whose mempool has room for three of the smallest transactions.
fn cramped() -> World {
    let vbytes = World::new().paying(World::new().coin(0), 1, 0).vsize() as u64;
    let rules =
        basalt::Rules { max_mempool_vbytes: 3 * vbytes, max_tx_vbytes: 2 * vbytes, ..Default::default() };
    World::with(rules, vec![output(COIN); 5])
}

#[test]
fn a_full_mempool_evicts_its_cheapest_transaction_for_one_that_pays_more() {
    let mut world = cramped();
    let [rich, cheap, fair] =
        [(0, 9), (1, 2), (2, 5)].map(|(vout, rate)| world.send(world.coin(vout), 1, rate));
    assert_eq!(world.refusal(world.at_rate(world.coin(3), 1, 2)), "mempool full");

    let newcomer = world.send(world.coin(3), 1, 3);

    let is_pending = |txid| world.pending().contains(&txid);
    assert_eq!([rich, cheap, fair, newcomer].map(is_pending), [true, false, true, true]);
}

#[test]
fn a_full_mempool_evicts_whole_chunks_so_a_rich_child_protects_its_parent() {
    let mut world = cramped();
    let parent = world.send(world.coin(0), 1, 1);
    let child = world.send(first_output(parent), 1, 9);
    world.send(world.coin(1), 1, 3);

    let first = world.send(world.coin(2), 1, 6);
    assert!([parent, child, first].iter().all(|txid| world.pending().contains(txid)));

    let second = world.send(world.coin(3), 1, 6);
    assert_eq!(world.pending(), [first.min(second), first.max(second)]);
}

#[test]
fn a_transaction_that_pays_the_estimate_gets_into_a_full_mempool() {
    let mut world = cramped();
    world.ledger.set_market_rate(basalt::Rate::from_sat_per_vb(1));
    for (vout, rate) in [(0, 9), (1, 2), (2, 5)] {
        world.send(world.coin(vout), 1, rate);
    }

    let vbytes = world.paying(world.coin(3), 3, 0).vsize() as u64;
    let estimate = world.ledger.estimate_rate(25);

    assert_eq!(estimate, basalt::Rate::from_sat_per_vb(5).just_above());
    world.ledger.submit(world.paying(world.coin(3), 3, estimate.fee(vbytes).to_sat())).unwrap();
}
