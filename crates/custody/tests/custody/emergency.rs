//! After the deadline, reduced thresholds free the funds and Basalt is the judge.

mod lost_keys;

use bitcoin::hashes::Hash;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{TapSighashType, Transaction, Witness};
use books::settlement::Settlement;
use chain::testing::Kept;
use chain::testing::{account, device, producer, recipient};
use chain::{BURIED_DEPTH, Body, Params, Request};
use primitives::{BlockId, Digest, Epoch, Millis, Sats, Sender};
use vault::Tier;

use crate::bench::{Bench, COIN, STRANGER, devices, members};
use crate::hostile::POOLS;
use crate::recycling::finish;

const DEADLINE: u32 = 10;

fn bench() -> Bench {
    Bench::with(&[COIN; 5], COIN / 10, Params { emergency_delay_blocks: DEADLINE, ..Params::default() })
}

#[test]
fn eight_devices_and_two_fifths_of_the_weight_pay_from_the_deadline_on() {
    let mut bench = bench();
    bench.down = &devices(0..7) | &members(1..4);
    bench.record(&[50_000; 3]);
    bench.mine(DEADLINE - 1);
    bench.run(Millis(6_000));
    assert!(bench.proposals.is_empty());

    bench.mine(2);
    assert_eq!(bench.paid(), bench.requested);
    for _ in 0..3 {
        bench.record(&[COIN, 50_000]);
        bench.run(Millis(50));
        bench.mine(1);
        assert_eq!(bench.paid(), bench.requested, "later payouts wait for no new deadline");
    }
}

#[test]
fn below_either_reduced_threshold_nothing_moves() {
    for down in [&devices(0..7) | &devices([8]), members([0, 1])] {
        let mut bench = bench();
        bench.down = down;
        bench.record(&[50_000]);
        bench.mine(DEADLINE + 2);
        bench.run(Millis(6_000));
        assert!(bench.signed.is_empty());
    }
}

#[test]
fn a_passed_deadline_changes_nothing_while_both_layers_are_there() {
    let mut bench = bench();
    bench.mine(DEADLINE + 2);
    bench.save(&[50_000]);
    bench.mine(7);
    assert_eq!(bench.paid(), bench.requested);
    assert!(!bench.witness().basalt().baton().unwrap().by_emergency);
    assert_eq!(bench.witness().finality().settled(), None);
}

#[test]
fn a_device_stands_by_an_emergency_payout_until_basalt_has_buried_it() {
    let mut bench = bench();
    bench.down = devices(0..5);
    bench.mine(DEADLINE);
    bench.record(&[50_000]);
    bench.run(Millis(50));
    let relied_on = bench.chain.deep();
    assert_eq!(bench.witness().finality().must_agree(&bench.chain), [relied_on]);

    bench.restart_all(store::MemoryStore::after_crash);
    assert_eq!(bench.witness().finality().must_agree(&bench.chain), [relied_on]);

    bench.mine(5);
    assert_eq!(bench.witness().finality().settled(), None);
    bench.mine(1);
    assert_eq!(bench.witness().finality().settled(), Some(relied_on));
    bench.chain.settle(relied_on).unwrap();
    assert_eq!(bench.witness().finality().must_agree(&bench.chain), []);
}

#[test]
fn payouts_go_on_after_a_miner_forks_below_a_pending_payout_and_floods_the_tree() {
    let mut bench = bench();
    bench.down = devices(0..5);
    bench.mine(DEADLINE);
    let fork = bench.chain.tip_header();
    bench.record(&[50_000]);
    bench.run(Millis(50));
    let relied_on = bench.chain.deep();

    // The miner of that block signs four longer branches with the same ticket, and then Basalt mines the payout.
    let network = bench.network.clone();
    for amount in 1_000..1_004 {
        let requests = vec![Request::withdraw(network.id(), &account(0), 0, recipient(0), Sats(amount))];
        let twin = network.block(&fork, 0, Body { requests, ..Body::default() });
        network.feed(&mut bench.chain, [&twin].into_iter().chain(&network.branch(&twin.header, [0; 12])));
    }
    bench.ledger.mine();
    bench.run(Millis(100));
    assert_eq!(bench.witness().finality().preferred(), Some(relied_on));

    bench.chain.prefer(Some(relied_on));
    assert!(bench.chain.on_best_chain(relied_on).found(), "no payout can follow on any other chain");
    bench.record(&[60_000]);
    bench.mine_slowly(1);
    assert_eq!(bench.paid(), bench.requested);
}

/// Only the emergency leaf of the first address is left, and the price rises by `new_market / 20` after the fee output is made.
fn late_coins_by_the_script(new_market: u64) -> Bench {
    let params = Params { emergency_delay_blocks: 2, ..Params::default() };
    let mut bench = Bench::with_committee(&POOLS, &[COIN; 3], COIN, params);
    bench.set_market(20);
    bench.elect();
    finish(&mut bench);
    bench.mine(BURIED_DEPTH);
    bench.down = devices(8..15);
    bench.unsweepable = Some(Epoch(0));
    bench.deposit(0, &account(1), 10 * COIN);
    bench.mine_slowly(2);
    assert!(bench.balance().fee_outputs > Sats::ZERO);
    bench.set_market(new_market);
    bench.save(&[50_000]);
    bench.mine_slowly(1);
    assert_eq!(bench.paid(), bench.requested);
    bench.unsweepable = None;
    bench.mine_slowly(8);
    bench
}

#[test]
fn a_late_deposit_is_swept_by_the_script_after_the_price_has_risen_a_little() {
    for market in [21, 24] {
        assert_eq!(late_coins_by_the_script(market).coins_at(0), [0; 0], "at {market} sat/vB");
    }
}

#[test]
fn a_sweep_reaches_the_emergency_leaf_although_blocks_come_sooner_than_silent_devices_time_out() {
    let mut bench = bench();
    bench.elect();
    finish(&mut bench);
    bench.mine(DEADLINE);
    bench.unsweepable = Some(Epoch(0));
    bench.deposit(0, &account(1), 10 * COIN);
    bench.mine_slowly(2);
    assert!(bench.balance().fee_outputs > Sats::ZERO);

    let silent = devices(8..15);
    bench.unsweepable = None;
    bench.intercepts = Box::new(move |from, _| silent.contains(&from));
    for _ in 0..60 {
        bench.mine(1);
        bench.run(Millis(700));
    }
    assert!(!bench.coins_at(0).contains(&(10 * COIN)));
}

fn is_signed(bench: &Bench, settlement: &Settlement) -> bool {
    bench.witness().finality().is_signed(settlement, bench.now)
}

/// An emergency payout has settled the block returned, and a deep reorg has undone it.
fn with_an_undone_settlement() -> (Bench, BlockId, Settlement) {
    undo_a_settlement(|_| {})
}

/// The same, and `meddle` runs while the payout is in the mempool.
fn undo_a_settlement(meddle: impl FnOnce(&mut Bench)) -> (Bench, BlockId, Settlement) {
    let mut bench = bench();
    bench.down = devices(0..5);
    bench.mine(DEADLINE);
    bench.record(&[50_000]);
    bench.run(Millis(50));
    meddle(&mut bench);
    bench.mine(BURIED_DEPTH + 1);
    let block = bench.witness().finality().settled().unwrap();
    bench.chain.settle(block).unwrap();
    assert_eq!(bench.witness().finality().undone_settlement(&bench.chain), None);

    bench.mute = devices(0..15);
    bench.ledger.reorg(BURIED_DEPTH + 1).unwrap();
    (0..BURIED_DEPTH + 2).for_each(|_| _ = bench.ledger.mine_privately([]));
    bench.run(Millis(600));
    let settlement = bench.witness().finality().undone_settlement(&bench.chain).unwrap();
    (bench, block, settlement)
}

#[test]
fn an_undone_payout_proves_its_block_to_others_only_as_it_was_signed_and_only_after_the_deadline() {
    let (bench, block, settlement) = with_an_undone_settlement();
    assert!(settlement.block() == Some(block) && is_signed(&bench, &settlement));

    let mut bytes = borsh::to_vec(&settlement).unwrap();
    let hash_at = bytes.windows(32).position(|it| it == block.hash.0).unwrap();
    bytes[hash_at] ^= 1;
    assert!(!is_signed(&bench, &borsh::from_slice(&bytes).unwrap()));
    assert!(!is_signed(&self::bench(), &settlement));
    // Honest nodes would pass it on, and their peers would charge them for each item.
    assert!(!is_signed(&bench, &custody::testing::with_padded_witness(settlement)));
}

/// Device 5 signs the pending payout's first input again, and gives Basalt that version. The quorum has no signer to spare.
fn sign_again(bench: &mut Bench, hash_type: TapSighashType) {
    let mut payout = Transaction::clone(bench.signed.last().unwrap());
    let spent = payout.input.iter().map(|it| bench.ledger.confirmed(&it.previous_output).unwrap().0);
    let (spent, mut items) = (Vec::from_iter(spent), payout.input[0].witness.to_vec());
    let leaf = bench.vault(0).leaf(Tier::Emergency).script().tapscript_leaf_hash();
    let sighash = SighashCache::new(&payout).taproot_script_spend_signature_hash(
        0,
        &Prevouts::All(&spent),
        leaf,
        hash_type,
    );
    let signature = device(5).sign(&Digest(sighash.unwrap().to_byte_array()));
    // The script and the control block come last, and device 0 before them.
    let seat = items.iter_mut().nth_back(2 + 5).filter(|it| !it.is_empty()).unwrap();
    *seat = [&signature.0[..], &[hash_type as u8]].concat();
    payout.input[0].witness = Witness::from_slice(&items);
    bench.ledger.clear_mempool();
    bench.ledger.submit(payout).unwrap();
}

#[test]
fn it_proves_its_block_although_one_signer_has_signed_it_again_with_another_hash_type() {
    use TapSighashType::{All, AllPlusAnyoneCanPay, NonePlusAnyoneCanPay, Single, SinglePlusAnyoneCanPay};
    let none = TapSighashType::None;
    for hash_type in [All, none, Single, AllPlusAnyoneCanPay, NonePlusAnyoneCanPay, SinglePlusAnyoneCanPay] {
        let (bench, block, settlement) = undo_a_settlement(|bench| sign_again(bench, hash_type));
        assert!(is_signed(&bench, &settlement), "{hash_type}");

        // That signature need not cover the outputs, but the others still do.
        let mut bytes = borsh::to_vec(&settlement).unwrap();
        let hash_at = bytes.windows(32).position(|it| it == block.hash.0).unwrap();
        bytes[hash_at] ^= 1;
        assert!(!is_signed(&bench, &borsh::from_slice(&bytes).unwrap()), "{hash_type}");
    }
}

/// The keys of that address may have been sold since, and can have any payout of theirs buried with a UTXO of their own.
#[test]
fn a_node_that_is_still_reading_a_past_emergency_believes_no_payout_from_its_address() {
    let (mut bench, _, settlement) = with_an_undone_settlement();
    let disk = bench.stores[&device(7).key()].clone();
    store::Store::sync(&*disk).unwrap();
    let old_disk = disk.after_crash();
    (bench.down, bench.mute) = Default::default();
    bench.elect();
    bench.mine_slowly(BURIED_DEPTH);
    assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(1)));
    assert!(!is_signed(&bench, &settlement));

    bench.restart(device(7), old_disk);
    let custody = bench.nodes.get_mut(&device(7).key()).unwrap();
    custody::testing::tell(custody, &bench.chain, None, custody::Event::Tick);
    assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(0)));
    assert!(!is_signed(&bench, &settlement));
}

/// What a device says of each claim once it has had time to ask its server. Each comes from a peer of its own, again and again.
fn were_buried(bench: &mut Bench, claims: &[Settlement]) -> Vec<bool> {
    let mut verdicts = Vec::new();
    for _ in 0..2 * claims.len() {
        bench.run(Millis(600));
        let custody = bench.nodes.get_mut(&device(7).key()).unwrap();
        verdicts = (1..).zip(claims).map(|(peer, it)| custody.was_buried(Sender([peer; 32]), it)).collect();
    }
    verdicts
}

#[test]
fn only_six_confirmations_of_the_same_payout_on_a_nodes_own_server_show_its_burial() {
    let (mut bench, _, settlement) = with_an_undone_settlement();
    let bytes = borsh::to_vec(&settlement).unwrap();
    let sixth = bitcoin::consensus::deserialize(&bytes[bytes.len() - 32..]).unwrap();
    let fifth = bench.ledger.block(&sixth).unwrap().header.prev_blockhash;
    let secrets = Vec::from_iter((0..15).map(device).chain((0..20).map(producer)));
    let never_mined = custody::testing::relying_on(&settlement, bench.chain.tip(), &bench.vault(0), &secrets);
    assert!(is_signed(&bench, &never_mined));
    let buried_by = |block| custody::testing::buried_by(&settlement, block);
    let lies = [buried_by(fifth), buried_by(bench.ledger.tip()), never_mined];
    assert_eq!(were_buried(&mut bench, &lies), [false; 3]);

    bench.keeps_stale_blocks = false;
    assert_eq!(were_buried(&mut bench, std::slice::from_ref(&settlement)), [false]);

    // A liar's flood takes one turn.
    bench.keeps_stale_blocks = true;
    let custody = bench.nodes.get_mut(&device(7).key()).unwrap();
    (0..2_000).for_each(|_| _ = custody.was_buried(STRANGER, &lies[2]));
    assert_eq!(were_buried(&mut bench, &[lies[2].clone(), settlement]), [false, true]);

    // The node would store the wrong block with the payout, and its own peers could then not check it.
    assert_eq!(were_buried(&mut bench, &lies[..1]), [false]);
}

/// Roll calls fail until the other nodes have that block too, so no wallet can make the withdrawal that would settle it again.
#[test]
fn a_settlement_that_basalt_no_longer_shows_is_made_again_although_nobody_withdraws() {
    let mut bench = bench();
    bench.down = devices(0..5);
    bench.mine(DEADLINE);
    bench.grow(40);
    bench.mine_slowly(2);
    let (payouts, block) = (bench.witness().basalt().baton().unwrap().number, bench.chain.deep());
    assert!(bench.witness().basalt().baton().unwrap().relies_on.height < block.height);

    bench.chain.settle(block).unwrap();
    bench.grow(40);
    bench.mine_slowly(BURIED_DEPTH + 2);
    let settled = bench.witness().finality().settled().expect("nothing settles that block again");
    assert!(settled.height > block.height);

    bench.chain.settle(settled).unwrap();
    bench.grow(40);
    bench.mine_slowly(2);
    assert_eq!(bench.witness().basalt().baton().unwrap().number, payouts + 1, "one payout is enough");
}
