//! Nobody can hold up the queue with a pin or with full blocks, and what they make it cost is bounded.

use std::collections::BTreeSet;

use attacks::{Adversary, Attack};
use basalt::{Ledger, Rate, filler};
use bitcoin::hashes::Hash;
use bitcoin::{
    Amount, OutPoint, PubkeyHash, ScriptBuf, Transaction, TxIn, TxOut, Witness, absolute, transaction,
};
use chain::testing::{device, producer};
use chain::{BURIED_DEPTH, Params, SAVED_DEPTH};
use cosign::signer::costly::Costliness;
use policy::tx::delay::Delay;
use policy::tx::payout::PayoutTerms;
use policy::tx::proposal::Terms;
use policy::tx::refusal::Refusal;
use policy::view::mempool::BumpCause;
use primitives::{Millis, Sats};
use store::{MemoryStore, Store};

use crate::bench::{Bench, COIN, devices, members, open_script};

/// What the allowance grows by with each block that holds no payout, at the market rate.
const ALLOWANCE_VBYTES: u64 = 25_250;
const CLUSTER_VBYTES: u64 = 101_000;

fn vault(market: u64) -> Bench {
    vault_with_reserve(market, 10 * COIN)
}

fn vault_with_reserve(market: u64, reserve: u64) -> Bench {
    let mut bench = Bench::with(&[100 * COIN; 5], reserve, Params::default());
    bench.set_market(market);
    // The payout that posts the new price is no part of these stories.
    bench.mine(1);
    bench.signed.clear();
    bench
}

fn output(script_pubkey: ScriptBuf, sats: u64) -> TxOut {
    TxOut { value: Amount::from_sat(sats), script_pubkey }
}

pub(crate) fn spending(coins: &[OutPoint], script: &ScriptBuf, output: Vec<TxOut>) -> Transaction {
    let witness = Witness::from_slice(&[script]);
    let input = coins.iter().map(|&previous_output| TxIn {
        previous_output,
        witness: witness.clone(),
        ..TxIn::default()
    });
    Transaction {
        version: transaction::Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: input.collect(),
        output,
    }
}

/// Spends a pending coin of [`open_script`] in about `vbytes`, and returns the change, which has the same script.
fn spend(ledger: &mut Ledger, coin: OutPoint, vbytes: u64, fee: u64) -> OutPoint {
    let spent = ledger.transaction(&coin.txid).unwrap().output[coin.vout as usize].clone();
    let script = (0..).map(open_script).find(|script| script.to_p2wsh() == spent.script_pubkey).unwrap();
    let outputs = vec![
        output(spent.script_pubkey, spent.value.to_sat() - fee),
        filler::padding(vbytes.saturating_sub(119)),
    ];
    OutPoint::new(ledger.submit(spending(&[coin], &script, outputs)).unwrap(), 0)
}

fn newest_payment(bench: &Bench) -> OutPoint {
    OutPoint::new(
        bench.ledger.mempool().spender(&bench.witness().basalt().baton().unwrap().outpoint).unwrap().txid,
        2,
    )
}

/// A recipient of the newest payout hangs a child and a grandchild on it that leave room in the cluster only for a tiny transaction.
pub(crate) fn pin(bench: &mut Bench, fee: u64) -> OutPoint {
    let payment = newest_payment(bench);
    let taken: u64 = bench.ledger.mempool().cluster(payment.txid).iter().map(|entry| entry.vbytes).sum();
    // No one transaction may be that large. Both pay the same rate.
    let (vbytes, ledger) = (CLUSTER_VBYTES - taken - 300, &mut bench.ledger);
    let first = spend(ledger, payment, 1_000, fee * 1_000 / vbytes);
    spend(ledger, first, vbytes - 1_000, fee - fee * 1_000 / vbytes)
}

/// Gives the signers time to react, and mines a block.
fn next_block(bench: &mut Bench) {
    bench.run(Millis(1_200));
    bench.mine(1);
}

/// How many blocks it takes until all is paid.
pub(crate) fn blocks_until_paid(bench: &mut Bench) -> u64 {
    let paid_after = |_: &u64| {
        next_block(bench);
        bench.paid() == bench.requested
    };
    (1..=12).find(paid_after).expect("the queue is held up")
}

/// All that the vault has paid Basalt's miners.
fn fees(bench: &Bench) -> u64 {
    let paid: u64 = bench.paid().iter().map(|payment| payment.value.to_sat()).sum();
    500 * COIN - paid - bench.coins_at(0).iter().sum::<u64>()
}

/// What a signer says to a payout that pays the top of the band around `market`, for `vbytes` more than its size.
fn verdict_on_extra(bench: &Bench, market: u64, vbytes: u64) -> Result<(), Refusal> {
    let verdict =
        |fee| bench.signed_for(Terms::Payout(PayoutTerms { fee: Sats(fee), ..bench.payout_terms() }));
    let size = verdict(0)?.vsize() as u64;
    verdict((size + vbytes) * (market * 5 + 4) / 4).map(drop)
}

#[test]
fn a_payout_at_the_market_is_not_rescued_from_a_dear_pin_and_later_withdrawals_wait_one_block() {
    let mut bench = vault(100);
    // Signers would allow it by now.
    bench.mine(4);
    bench.save(&[COIN]);
    pin(&mut bench, 500_000);
    bench.run(Millis(600));
    bench.save(&[60_000]);
    assert_eq!((bench.delay(), bench.signed.len()), (Some(Delay::Pinned), 1));
    assert_eq!(blocks_until_paid(&mut bench), 2);
}

#[test]
fn recipients_that_spend_their_payments_at_once_delay_nobody() {
    let mut bench = vault(100);
    for _ in 0..6 {
        bench.save(&[COIN]);
        let payment = newest_payment(&bench);
        spend(&mut bench.ledger, payment, 150, 15_000);
        bench.run(Millis(600));
    }
    assert_eq!(blocks_until_paid(&mut bench), 1);
}

#[test]
fn a_replacement_waits_eight_larkspur_blocks_before_it_pays_above_the_band_for_a_recipients_transaction() {
    let mut bench = vault(100);
    bench.request(open_script(0).to_p2wsh(), COIN);
    bench.grow(1);
    bench.request(open_script(1).to_p2wsh(), COIN);
    let signed_after = |bench: &mut Bench, blocks| {
        bench.grow(blocks);
        bench.network.seal_deep(&mut bench.chain);
        bench.run(Millis(600));
        bench.signed.len()
    };
    assert_eq!(signed_after(&mut bench, 11), 1);
    let payment = newest_payment(&bench);
    spend(&mut bench.ledger, payment, 1_000, 100_000);
    bench.run(Millis(600));
    assert_eq!([7, 1].map(|blocks| signed_after(&mut bench, blocks)), [1, 2]);
}

#[test]
fn a_trickle_of_withdrawals_in_a_long_gap_leaves_room_for_those_that_follow() {
    let mut bench = vault(5);
    bench.grow(SAVED_DEPTH);
    // Each replacement that adds one payment to 450 must raise the fee rate by nearly 0.1 sat/vB.
    let arrivals = [&[450][..], &[1; 40], &[450], &[0; SAVED_DEPTH as usize - 1]].concat();
    for &count in &arrivals {
        (0..count).for_each(|_| bench.request(open_script(0).to_p2wsh(), 60_000));
        bench.grow(1);
        bench.network.seal_deep(&mut bench.chain);
        bench.run(Millis(100));
    }
    bench.mine(1);
    assert_eq!(bench.paid().len(), arrivals.iter().sum::<usize>());
}

#[test]
fn any_pin_in_a_rising_market_is_over_in_five_blocks_and_costs_at_most_the_allowance() {
    for (pin_rate, blocks) in
        [(1, 1), (5, 2), (26, 2), (40, 3), (70, 4), (100, 5), (108, 5), (110, 2), (900, 2)]
    {
        let mut bench = vault(100);
        bench.save(&[COIN]);
        pin(&mut bench, pin_rate * 100_000);
        bench.set_market(109);
        bench.save(&[60_000]);
        assert_eq!(blocks_until_paid(&mut bench), blocks, "a pin at {pin_rate} sat/vB");
        assert!(fees(&bench) <= 109 * ((blocks - 1) * ALLOWANCE_VBYTES + 2_000));
    }
}

/// What each of four payouts costs the reserve, if its recipient pins it for nothing and the market then rises from 100 sat/vB to `risen`.
fn costs_of_repeated_pins(bench: &mut Bench, risen: u64) -> [u64; 4] {
    [(); 4].map(|()| {
        bench.set_market(100);
        let before = bench.held();
        bench.save(&[COIN]);
        pin(bench, 2_400_000);
        bench.set_market(risen);
        blocks_until_paid(bench);
        before - bench.held() - COIN
    })
}

fn newest_vault() -> Bench {
    let mut bench = Bench::newest(&[100 * COIN; 5], 10 * COIN, Params::default());
    bench.set_market(100);
    bench.mine(1);
    bench
}

#[test]
fn a_recipient_who_pins_every_payout_gets_one_pin_evicted_while_the_market_only_wobbles() {
    let mut bench = newest_vault();
    let [first, later @ ..] = costs_of_repeated_pins(&mut bench, 108);
    assert!(first > 2_400_000 && later.iter().all(|&it| it < 50_000), "{first}, and then {later:?}");

    bench.set_market(100);
    bench.mine(144);
    bench.save(&[COIN]);
    assert_eq!(pending_rate(&bench), 102, "payouts still bid ahead a day later");
}

/// The fee rate of the pending payout, in sat/vB.
fn pending_rate(bench: &Bench) -> u64 {
    let payout = bench.ledger.mempool().cluster(newest_payment(bench).txid)[0];
    payout.fee.to_sat() / payout.vbytes
}

#[test]
fn a_pin_that_new_withdrawals_evict_at_no_cost_to_the_reserve_raises_no_later_bid() {
    let mut bench = newest_vault();
    bench.save(&[COIN]);
    pin(&mut bench, 264_000);
    bench.run(Millis(600));
    bench.save(&[60_000; 120]);
    assert_eq!(blocks_until_paid(&mut bench), 1);

    bench.save(&[COIN]);
    assert_eq!(pending_rate(&bench), 102);
}

#[test]
fn bidding_ahead_of_pins_leaves_a_large_payout_room_to_grow_after_the_market_falls_by_a_quarter() {
    let mut bench = newest_vault();
    costs_of_repeated_pins(&mut bench, 108);
    bench.set_market(100);
    bench.save(&[60_000; 290]);
    assert!(pending_rate(&bench) > 102);

    bench.set_market(75);
    bench.save(&[60_000; 50]);

    assert_eq!(blocks_until_paid(&mut bench), 1);
}

#[test]
fn devices_that_have_forgotten_that_pin_keep_no_withdrawal_from_the_next_block() {
    for forgetful in [1..2, 1..6, 0..1] {
        let mut bench = newest_vault();
        bench.down = devices(11..15);
        costs_of_repeated_pins(&mut bench, 108);
        for secret in forgetful.map(device) {
            let disk = bench.stores[&secret.key()].clone();
            bench.restart(secret, disk);
        }
        bench.run(Millis(1_200));
        bench.save(&[COIN]);
        bench.run(Millis(3_000));
        assert_eq!(blocks_until_paid(&mut bench), 1);
    }
}

/// The harm begins just above the lead, which is a tenth.
#[test]
#[should_panic(expected = "each pin is evicted")]
fn nor_does_it_get_more_evicted_if_the_market_rises_further_each_time() {
    for risen in [112, 133] {
        let [_, later @ ..] = costs_of_repeated_pins(&mut newest_vault(), risen);
        assert!(later.iter().all(|&it| it < 100_000), "each pin is evicted at {risen}: {later:?}");
    }
}

#[test]
fn the_pin_of_a_hostile_coordinator_who_underpays_and_is_the_recipient_is_over_in_five_blocks() {
    for pin_rate in [3, 40, 99] {
        let mut bench = vault(100);
        bench.adversaries.insert(device(0).key(), Adversary::new(vec![device(0)], &[Attack::PadWitness]));
        bench.save(&[COIN]);
        // It waits for every signature, to pad the witness with.
        bench.run(Millis(100));
        pin(&mut bench, pin_rate * 100_000);
        bench.save(&[60_000]);
        let blocks = blocks_until_paid(&mut bench);
        assert!((2..=5).contains(&blocks), "{blocks} blocks for a pin at {pin_rate} sat/vB");
        assert!(fees(&bench) <= 100 * ((blocks - 1) * ALLOWANCE_VBYTES + 2_000));
    }
}

/// Returns how many blocks it took to mine the payout, with a pin just under the market of 200 sat/vB.
fn pin_the_next_payout(bench: &mut Bench) -> u64 {
    // The honest device that last stepped in stops going first.
    bench.run(Millis(16_000));
    bench.save(&[COIN]);
    let baton = bench.witness().basalt().baton().unwrap().outpoint;
    let is_pending = |_| {
        bench.run(Millis(50));
        bench.ledger.mempool().spender(&baton).is_some()
    };
    assert!((0..40).any(is_pending));
    pin(bench, 198 * 100_000);
    blocks_until_paid(bench)
}

#[test]
fn a_device_can_underpay_and_pin_only_by_padding_the_witness_and_only_once() {
    for (attack, blocks) in [(Attack::Underpay, [1, 1]), (Attack::PadWitness, [5, 1])] {
        let mut bench = vault(200);
        bench.adversaries.insert(device(0).key(), Adversary::new(vec![device(0)], &[attack]));
        assert_eq!([(); 2].map(|()| pin_the_next_payout(&mut bench)), blocks, "{attack:?}");
    }
}

#[test]
fn a_device_that_underpays_and_pins_again_and_again_is_named_and_can_be_refused() {
    let (mut bench, culprit) = (vault(200), device(0).key());
    bench.adversaries.insert(culprit, Adversary::new(vec![device(0)], &[Attack::PadWitness]));
    for _ in 0..2 {
        assert_eq!(pin_the_next_payout(&mut bench), 5);
        // The devices forget what they have seen.
        for forgetful in (1..15).map(device) {
            let disk = bench.stores[&forgetful.key()].after_crash();
            bench.restart(forgetful, disk);
        }
    }
    assert!(fees(&bench) <= 200 * 2 * (4 * ALLOWANCE_VBYTES + 2_000));
    let member = &bench.nodes[&producer(0).key()];
    let costly = |why| member.payouts().costly().filter(move |it| it.why == why);
    assert_eq!(Vec::from_iter(costly(Costliness::LeftOut).map(|it| it.coordinator)), [culprit; 8]);
    assert_eq!(BTreeSet::from_iter(costly(Costliness::AboveBand).map(|it| it.txid)).len(), 2, "the rescues");

    for signer in members([0, 1]) {
        bench.nodes.get_mut(&signer).unwrap().refuse_coordinators(vec![culprit]);
    }
    assert_eq!(pin_the_next_payout(&mut bench), 1);
}

/// The market has risen above a pinned payout, which takes the whole allowance to replace.
fn held_by_a_pin() -> (Bench, OutPoint) {
    let mut bench = vault(100);
    bench.save(&[COIN]);
    let change = pin(&mut bench, 10_000_000);
    bench.set_market(109);
    (bench, change)
}

#[test]
fn two_payouts_that_a_reorg_returns_to_the_mempool_are_not_called_a_pin() {
    let mut bench = Bench::new(&[COIN; 5]);
    for _ in 0..2 {
        bench.save(&[50_000]);
        bench.mine(1);
    }
    assert_eq!(bench.paid().len(), 2);
    bench.ledger.reorg(2).unwrap();

    let is_blamed = (0..100).any(|_| {
        bench.run(Millis(100));
        let bump = bench.witness().payouts().bump();
        bench.delay() == Some(Delay::Pinned) || bump.is_some_and(|it| it.cause == BumpCause::Pin)
    });
    assert!(!is_blamed, "a recipient is blamed");
}

#[test]
fn a_node_that_restarts_after_a_reorg_does_not_call_the_returned_payouts_a_pin() {
    assert_no_pin_after_a_restart(false);
}

#[test]
fn a_node_that_is_wiped_after_a_reorg_does_not_call_the_returned_payouts_a_pin() {
    assert_no_pin_after_a_restart(true);
}

fn assert_no_pin_after_a_restart(is_wiped: bool) {
    let mut bench = Bench::new(&[COIN; 5]);
    for _ in 0..2 {
        bench.save(&[50_000]);
        bench.mine(1);
    }
    assert_eq!(bench.paid().len(), 2);
    // No device replaces the two payouts, so they stay in the mempool.
    bench.mute = devices(0..15);
    bench.ledger.reorg(2).unwrap();
    bench.run(Millis(1_200));
    let disk = bench.stores[&device(7).key()].clone();
    disk.sync().unwrap();
    bench.restart(device(7), if is_wiped { MemoryStore::shared() } else { disk.after_crash() });
    for _ in 0..2 {
        bench.run(Millis(35_000));
        bench.ledger.mine_privately([]);
    }
    bench.run(Millis(1_200));

    let elsewhere = bench.nodes[&device(8).key()].payouts().delay(&bench.chain, bench.now);
    assert!(matches!(elsewhere, Some(Delay::PassedOver { .. })), "{elsewhere:?}");
    assert_ne!(bench.delay(), Some(Delay::Pinned), "a recipient is blamed");
}

#[test]
fn a_recipient_who_pins_a_payout_after_a_reorg_has_returned_it_is_still_named() {
    let mut bench = vault(100);
    bench.save(&[COIN]);
    bench.mine(1);
    bench.ledger.reorg(1).unwrap();
    bench.run(Millis(1_200));
    pin(&mut bench, 20_000_000);
    bench.run(Millis(600));
    bench.save(&[60_000]);
    assert_eq!(bench.delay(), Some(Delay::Pinned));
}

#[test]
fn a_reserve_that_cannot_evict_a_pin_is_reported_before_any_pin_and_a_top_up_ends_the_hold() {
    let mut bench = vault_with_reserve(240, COIN);
    assert_eq!(bench.witness().reserve().outgrown_rescue_rate(&bench.chain), None);
    bench.set_market(500);
    bench.mine(1);
    assert!(bench.witness().reserve().outgrown_rescue_rate(&bench.chain).is_some());

    bench.save(&[COIN]);
    pin(&mut bench, 510 * 100_000);
    bench.set_market(545);
    (0..8).for_each(|_| next_block(&mut bench));
    assert_eq!((bench.paid(), bench.delay()), (vec![], Some(Delay::ReserveEmpty)));

    bench.send(&[bench.vault(0).output(Sats(COIN / 5))]);
    assert_eq!(blocks_until_paid(&mut bench), u64::from(BURIED_DEPTH) + 1);
}

#[test]
fn the_allowance_grows_with_each_block_since_the_last_payout_up_to_four() {
    let mut bench = vault(100);
    bench.mute = devices(0..15);
    bench.save(&[COIN]);
    for allowance in [2_500, 25_250, 50_500, 75_750, 101_000, 101_000] {
        assert_eq!(verdict_on_extra(&bench, 100, allowance), Ok(()));
        assert_eq!(verdict_on_extra(&bench, 100, allowance + 1), Err(Refusal::FeeTooHigh));
        next_block(&mut bench);
    }
    bench.mute.clear();
    bench.run(Millis(3_000));
    bench.mine(1);
    bench.mute = devices(0..15);
    bench.save(&[COIN]);
    assert_eq!(
        verdict_on_extra(&bench, 100, 2_501),
        Err(Refusal::FeeTooHigh),
        "a payout starts the count again"
    );
}

#[test]
fn signers_that_lose_their_disks_have_the_same_allowance() {
    let (mut bench, _) = held_by_a_pin();
    bench.mine(3);
    bench.restart_all(|_| MemoryStore::shared());
    assert_eq!(blocks_until_paid(&mut bench), 2);
}

#[test]
fn a_withdrawal_that_waits_behind_one_pinned_payout_and_is_pinned_in_the_next_is_paid_in_six_blocks() {
    let mut bench = vault(100);
    bench.save(&[COIN]);
    pin(&mut bench, 500_000);
    bench.run(Millis(600));
    bench.save(&[COIN]);
    next_block(&mut bench);

    pin(&mut bench, 10_000_000);
    bench.set_market(109);
    assert_eq!(1 + blocks_until_paid(&mut bench), 6);
}

#[test]
fn a_block_that_came_before_a_withdrawal_could_be_signed_counts_toward_its_rescue() {
    let mut bench = vault(100);
    bench.mute = devices(0..15);
    bench.save(&[COIN]);
    bench.mine(1);
    bench.mute.clear();
    bench.run(Millis(3_000));

    pin(&mut bench, 10_000_000);
    bench.set_market(109);
    assert_eq!(blocks_until_paid(&mut bench), 4);
}

#[test]
fn tiny_children_at_every_seal_delay_nobody_and_cost_only_their_own_fees() {
    let mut bench = vault(100);
    let before = fees(&bench);
    for _ in 0..8 {
        bench.save(&[COIN]);
        let payment = newest_payment(&bench);
        spend(&mut bench.ledger, payment, 125, 130);
        bench.run(Millis(600));
    }
    assert_eq!(blocks_until_paid(&mut bench), 1);
    assert!(fees(&bench) - before <= 105 * bench.signed.last().unwrap().vsize() as u64);
}

#[test]
fn a_pin_whose_fee_is_raised_during_every_signing_round_is_evicted_all_the_same() {
    let (mut bench, change) = held_by_a_pin();
    let mut fee = 0;
    bench.before_broadcast = Some(Box::new(move |ledger| {
        if ledger.mempool().get(&change.txid).is_some() {
            fee += 100;
            spend(ledger, change, 150, fee);
        }
    }));
    assert_eq!(blocks_until_paid(&mut bench), 5);
}

/// Mines a block that takes nothing under `sat_per_vb`, as if it had filled up at the last moment. No estimate shows it.
fn mine_above(bench: &mut Bench, sat_per_vb: u64) {
    let market = bench.ledger.market_rate();
    bench.ledger.set_market_rate(Rate::from_sat_per_vb(sat_per_vb));
    bench.ledger.mine();
    bench.ledger.set_market_rate(market);
    bench.run(Millis(1_200));
}

#[test]
fn a_payout_that_blocks_keep_leaving_out_is_bumped_whatever_the_estimate_says() {
    for (filled_at, missed) in [(6, 2), (50, 3), (300, 4), (500, 5)] {
        let mut bench = vault(5);
        bench.save(&[COIN]);
        for blocks in 1..=missed {
            mine_above(&mut bench, filled_at);
            assert_eq!(bench.delay(), Some(Delay::PassedOver { blocks }), "filled at {filled_at}");
        }
        assert_eq!(bench.witness().payouts().bump().unwrap().cause, BumpCause::PassedOver);
        mine_above(&mut bench, filled_at);
        assert_eq!(bench.paid(), bench.requested, "filled at {filled_at}");
        assert_eq!(bench.signed.len() as u32, missed, "one bump for each block after the first");
    }
}

#[test]
fn a_child_that_pays_more_but_too_little_does_not_stop_those_bumps() {
    let mut bench = vault(2);
    bench.save(&[COIN]);
    bench.run(Millis(1_200));
    let payment = newest_payment(&bench);
    spend(&mut bench.ledger, payment, 200, 10_000);

    for _ in 0..8 {
        mine_above(&mut bench, 50);
    }

    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn replacing_it_at_every_seal_does_not_start_the_count_again() {
    let mut bench = vault(5);
    for _ in 0..3 {
        bench.save(&[60_000]);
        mine_above(&mut bench, 50);
    }
    mine_above(&mut bench, 50);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn blocks_that_are_full_of_signature_operations_do_not_keep_out_a_payment_that_has_one() {
    let (mut bench, rate) = (vault(5), Rate::from_sat_per_vb(50));
    let funding: Vec<_> =
        (0..filler::HEAVY_SPENDS_IN_A_BLOCK).map(|_| bench.send(&filler::heavy_coins(rate))).collect();
    bench.mine(1);
    bench.request(ScriptBuf::new_p2pkh(&PubkeyHash::all_zeros()), 546);
    bench.save(&[]);
    for coin in funding {
        bench.ledger.submit(filler::heavy_spend(coin.txid, rate)).unwrap();
    }
    next_block(&mut bench);
    assert_eq!(bench.witness().basalt().baton().unwrap().paid.0, 1);
}

/// A P2PKH output is the only one that the vault makes with a signature operation. It counts for 20 vB, and is 34 long.
#[test]
fn signature_operations_never_add_to_the_size_of_a_payout() {
    let mut bench = vault(5);
    (0..3_000).for_each(|_| bench.request(ScriptBuf::new_p2pkh(&PubkeyHash::all_zeros()), 546));
    bench.save(&[]);
    let fullest = bench.ledger.mempool().entries().max_by_key(|entry| entry.vbytes).unwrap();
    assert!(fullest.vbytes > 99_900);
    assert_eq!(fullest.vbytes, fullest.tx.vsize() as u64);
}

#[test]
fn a_node_that_never_read_the_undone_blocks_does_not_call_their_payouts_a_pin() {
    let mut bench = Bench::new(&[COIN; 5]);
    for _ in 0..2 {
        bench.save(&[50_000]);
        bench.mine(1);
    }
    bench.mute = devices(0..15);
    bench.ledger.reorg(2).unwrap();
    bench.restart(device(7), MemoryStore::shared());
    for _ in 0..2 {
        bench.run(Millis(35_000));
        bench.ledger.mine_privately([]);
    }
    bench.run(Millis(1_200));

    assert_ne!(bench.delay(), Some(Delay::Pinned), "a recipient is blamed");
}

#[test]
fn a_child_that_also_pays_for_another_parent_holds_nothing_up_at_bitcoin_core_30() {
    let mut bench = vault(5);
    bench.lacks_chunks = true;
    bench.save(&[COIN]);
    let (payment, script) = (newest_payment(&bench), open_script(0));
    let stuck = bench.send_at(&[output(script.to_p2wsh(), COIN), filler::padding(20_000)], Some(1));
    let change = output(script.to_p2wsh(), 2 * COIN - 90_000);
    bench.ledger.submit(spending(&[payment, stuck], &script, vec![change])).unwrap();
    bench.ledger.set_market_rate(Rate::from_sat_per_vb(8));
    bench.save(&[10_000; 400]);
    assert_eq!(blocks_until_paid(&mut bench), 1);
}

/// The withdrawal takes a few small coins, so the baton is left no more than its cushion.
fn pinned_over_the_cap(found: fn(&[u64], u64, Params) -> Bench) -> Bench {
    let mut bench = found(&[&[10 * COIN][..], &[COIN / 10; 300]].concat(), 10 * COIN, Params::default());
    bench.set_market(1_500);
    bench.mine(1);
    bench.save(&[12 * COIN]);
    pin(&mut bench, 95_000 * 1_500);
    bench.set_market(1_650);
    bench
}

#[test]
fn a_pin_is_evicted_in_a_market_over_the_cap_too() {
    assert!(blocks_until_paid(&mut pinned_over_the_cap(Bench::newest)) <= 5);
}

#[test]
fn under_older_rules_the_cushion_is_named_as_what_keeps_that_pin_in_place() {
    let mut bench = pinned_over_the_cap(Bench::with);
    (0..6).for_each(|_| next_block(&mut bench));
    assert_eq!(bench.delay(), Some(Delay::SmallCushion));

    crate::deposits::amend_the_rules(&mut bench, chain::Rules::FOURTH);
    assert_eq!(blocks_until_paid(&mut bench), 1);
}

#[test]
fn blocks_that_leave_out_a_price_which_is_no_longer_needed_raise_no_later_payout() {
    let mut bench = vault(20);
    bench.set_market(5);
    bench.set_market(20);
    (0..6).for_each(|_| next_block(&mut bench));
    assert_eq!(bench.mempool_len(), 1);
    for _ in 0..2 {
        bench.save(&[COIN]);
        bench.run(Millis(1_200));
        let payout = bench.ledger.mempool().entries().next().unwrap();
        assert!((20..22).contains(&(payout.rate().sat_per_kvb() / 1_000)), "{}", payout.rate());
    }
}

/// A replacement would have to pay the sweeps' fees again.
#[test]
#[should_panic(expected = "the withdrawal misses the block")]
fn a_withdrawal_is_in_the_next_block_although_a_reorg_has_returned_a_handover_with_its_sweeps() {
    let mut bench = Bench::newest(&[COIN; 600], 10 * COIN, Params::default());
    bench.hand_over();
    bench.run(Millis(4_000));
    bench.ledger.reorg(1).unwrap();
    bench.run(Millis(1_200));
    assert!(bench.mempool_len() > 5);

    bench.save(&[50_000]);
    next_block(&mut bench);

    assert!(bench.paid() == bench.requested, "the withdrawal misses the block");
}

/// No signature covers the witness, so the device can add members' signatures until the payout pays less than the market.
#[test]
#[should_panic(expected = "its pin holds the queue")]
fn a_device_cannot_underpay_by_padding_the_witness_even_once() {
    let mut bench = vault(200);
    bench.adversaries.insert(device(0).key(), Adversary::new(vec![device(0)], &[Attack::PadWitness]));
    assert!(pin_the_next_payout(&mut bench) == 1, "its pin holds the queue");
}
