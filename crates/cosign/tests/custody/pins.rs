//! Nobody can hold up the queue with a pin or with full blocks, and what they make it cost is bounded.

use basalt::{Ledger, Rate, filler};
use bitcoin::hashes::Hash;
use bitcoin::{
    Amount, OutPoint, PubkeyHash, ScriptBuf, Transaction, TxIn, TxOut, Witness, absolute, transaction,
};
use chain::testing::device;
use chain::{Millis, Params};
use cosign::hostile::{Traitor, Trick};
use cosign::{BumpCause, Delay, Message, PayoutTerms, Price, Refusal, Terms, testing};
use store::MemoryStore;
use vault::{FeeRate, Path, Sats, Way};

use crate::bench::{Bench, COIN, devices, open_script};

/// What the allowance grows by with each missed block, at the market rate.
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

fn delay(bench: &Bench) -> Option<Delay> {
    bench.witness().delay(&bench.chain, bench.now)
}

fn output(script_pubkey: ScriptBuf, sats: u64) -> TxOut {
    TxOut { value: Amount::from_sat(sats), script_pubkey }
}

fn spending(coins: &[OutPoint], script: &ScriptBuf, output: Vec<TxOut>) -> Transaction {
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
    let baton = bench.witness().baton().unwrap().outpoint;
    let mempool = bench.ledger.mempool();
    let payouts =
        std::iter::successors(mempool.spender(&baton), |it| mempool.spender(&OutPoint::new(it.txid, 0)));
    OutPoint::new(payouts.last().unwrap().txid, 2)
}

/// A recipient of the newest payout hangs a child and a grandchild on it that leave room in the cluster only for a tiny transaction.
fn pin(bench: &mut Bench, fee: u64) -> OutPoint {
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
fn blocks_until_paid(bench: &mut Bench) -> u64 {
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

fn honest_terms(bench: &Bench) -> PayoutTerms {
    let Terms::Payout(terms) = bench.proposals.last().unwrap().terms else { panic!("not a payout") };
    terms
}

/// What a signer says to a replacement of the pending payout that pays `fee`.
fn verdict_on_fee(bench: &mut Bench, fee: u64) -> Result<(), Refusal> {
    let terms = PayoutTerms {
        parent: bench.witness().baton().unwrap().outpoint,
        relies_on: bench.chain.sealed(),
        way: Way::Script { path: Path::Normal, members: 2 },
        price: Price { rate: FeeRate::ZERO, evicts: Sats(fee) },
        ..honest_terms(bench)
    };
    let draft = testing::draft(bench.witness(), &bench.chain, Terms::Payout(terms)).unwrap();
    bench.verdict(&draft.proposal)
}

#[test]
fn a_payout_at_the_market_is_not_rescued_however_cheap_its_pin_and_later_withdrawals_wait_one_block() {
    let mut bench = vault(100);
    bench.save(&[COIN]);
    pin(&mut bench, 10_200);
    bench.run(Millis(600));
    bench.save(&[60_000]);
    assert_eq!((delay(&bench), bench.signed.len()), (Some(Delay::Pinned), 1));
    assert_eq!(blocks_until_paid(&mut bench), 2);
}

#[test]
fn a_recipient_that_spends_its_payment_at_once_delays_nobody_and_is_not_evicted() {
    let mut bench = vault(100);
    bench.save(&[COIN]);
    let payment = newest_payment(&bench);
    let child = spend(&mut bench.ledger, payment, 150, 15_000);
    bench.run(Millis(600));
    bench.save(&[60_000]);
    assert_eq!(blocks_until_paid(&mut bench), 1);
    assert!(bench.ledger.locate(&child.txid).is_some());
}

#[test]
fn a_cluster_that_is_filled_through_the_pin_s_other_parent_is_known_to_be_full() {
    let mut bench = vault(100);
    bench.save(&[COIN]);
    let own = bench.send(&[output(open_script(0).to_p2wsh(), COIN)]);
    let own = spend(&mut bench.ledger, own, 500, 100);
    let large = spend(&mut bench.ledger, own, 99_700, 10_000);
    let child = spending(
        &[newest_payment(&bench), large],
        &open_script(0),
        vec![output(open_script(0).to_p2wsh(), 2 * COIN - 11_000)],
    );
    bench.ledger.submit(child).unwrap();
    bench.run(Millis(600));
    bench.save(&[60_000]);
    assert_eq!((delay(&bench), bench.signed.len()), (Some(Delay::Pinned), 1));
}

#[test]
fn any_pin_in_a_rising_market_is_over_in_five_blocks_and_costs_at_most_the_allowance() {
    for (pin_rate, blocks) in [(1, 2), (26, 2), (40, 3), (70, 4), (100, 5), (108, 5), (110, 2), (900, 2)] {
        let mut bench = vault(100);
        bench.save(&[COIN]);
        pin(&mut bench, pin_rate * 100_000);
        bench.set_market(109);
        bench.save(&[60_000]);
        assert_eq!(blocks_until_paid(&mut bench), blocks, "a pin at {pin_rate} sat/vB");
        assert!(fees(&bench) <= 109 * ((blocks - 1) * ALLOWANCE_VBYTES + 2_000));
    }
}

#[test]
fn so_is_that_of_a_hostile_coordinator_who_underpays_and_is_the_recipient() {
    for pin_rate in [1, 40, 99] {
        let mut bench = vault(100);
        bench.traitors.insert(device(0).key(), Traitor::new(vec![device(0)], &[Trick::Underpay]));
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

#[test]
fn a_payout_that_is_a_hair_under_the_market_is_not_signed() {
    let mut bench = vault(100);
    bench.mute = devices(0..15);
    bench.save(&[COIN]);
    let mut verdict = |sat_per_kvb| {
        let terms = PayoutTerms {
            parent: bench.witness().baton().unwrap().outpoint,
            relies_on: bench.chain.sealed(),
            way: Way::KeyPath,
            price: Price { rate: FeeRate::from_sat_per_kvb(sat_per_kvb), evicts: Sats::ZERO },
            ..honest_terms(&bench)
        };
        let draft = testing::draft(bench.witness(), &bench.chain, Terms::Payout(terms)).unwrap();
        bench.verdict(&draft.proposal)
    };
    assert_eq!((verdict(99_990), verdict(100_000)), (Err(Refusal::FeeTooLow), Ok(())));
}

/// The first coordinator has padded a payout, pinned it, and had it rescued, out of a reserve that pays for four of those.
fn padded_and_pinned() -> Bench {
    let mut bench = vault_with_reserve(200, COIN);
    bench.traitors.insert(device(0).key(), Traitor::new(vec![device(0)], &[Trick::Underpay]));
    assert_eq!(pin_the_next_payout(&mut bench), 5);
    bench
}

/// Returns how many blocks it took to mine the payout, with a pin just under the market of 200 sat/vB.
fn pin_the_next_payout(bench: &mut Bench) -> u64 {
    // The honest device that last stepped in stops going first.
    bench.run(Millis(16_000));
    bench.save(&[COIN]);
    let baton = bench.witness().baton().unwrap().outpoint;
    let is_pending = |_| {
        bench.run(Millis(50));
        bench.ledger.mempool().spender(&baton).is_some()
    };
    assert!((0..40).any(is_pending));
    pin(bench, 198 * 100_000);
    blocks_until_paid(bench)
}

#[test]
fn a_coordinator_that_pads_its_payout_and_pins_it_costs_the_reserve_one_rescue_and_no_more() {
    let mut bench = padded_and_pinned();
    for _ in 0..5 {
        assert_eq!(pin_the_next_payout(&mut bench), 1);
    }
    assert!(fees(&bench) <= 200 * (4 * ALLOWANCE_VBYTES + 5_000));
}

#[test]
fn a_banned_coordinator_is_served_again_when_nobody_else_pays() {
    let mut bench = padded_and_pinned();
    bench.traitors.clear();
    bench.mute = devices(1..15);
    bench.intercepts = Box::new(|_, message| matches!(message, Message::SessionProposal(_)));
    bench.save(&[COIN]);
    assert!(bench.answers.contains(&(device(7).key(), Err(Refusal::PaddedBefore))));
    assert_eq!(blocks_until_paid(&mut bench), 2);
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
fn a_reserve_that_cannot_evict_a_pin_is_reported_before_any_pin_and_a_top_up_ends_the_hold() {
    let mut bench = vault_with_reserve(490, COIN);
    assert_eq!(bench.witness().outgrown_rescue_rate(&bench.chain), None);
    bench.set_market(500);
    assert!(bench.witness().outgrown_rescue_rate(&bench.chain).is_some());

    bench.save(&[COIN]);
    pin(&mut bench, 510 * 100_000);
    bench.set_market(545);
    (0..8).for_each(|_| next_block(&mut bench));
    assert_eq!((bench.paid(), delay(&bench)), (vec![], Some(Delay::ReserveEmpty)));

    bench.send(&[bench.vault(0).output(Sats(COIN / 5))]);
    assert_eq!(blocks_until_paid(&mut bench), 2);
    assert!(bench.witness().outgrown_rescue_rate(&bench.chain).is_some(), "the rescue took half");
}

#[test]
fn the_allowance_grows_with_each_missed_block_up_to_four() {
    let (mut bench, _) = held_by_a_pin();
    bench.mute = devices(0..15);
    for missed in 0..=5 {
        let allowance = 109 * ALLOWANCE_VBYTES * u64::min(missed, 4);
        assert_eq!(verdict_on_fee(&mut bench, allowance + 80_000), Ok(()));
        assert_eq!(verdict_on_fee(&mut bench, allowance + 110_000), Err(Refusal::FeeTooHigh));
        next_block(&mut bench);
    }
}

#[test]
fn blocks_in_which_there_was_nothing_to_pay_earn_no_allowance() {
    let (mut bench, _) = held_by_a_pin();
    bench.mine(3);
    bench.set_market(100);
    bench.mine(10);
    bench.save(&[60_000]);
    bench.set_market(109);
    bench.mute = devices(0..15);
    bench.save(&[60_000]);
    assert_eq!(verdict_on_fee(&mut bench, 80_000), Ok(()));
    assert_eq!(verdict_on_fee(&mut bench, 200_000), Err(Refusal::FeeTooHigh));
}

#[test]
fn signers_that_restart_go_on_counting() {
    let (mut bench, _) = held_by_a_pin();
    bench.mine(3);
    bench.restart_all(|_| MemoryStore::shared());
    assert_eq!(blocks_until_paid(&mut bench), 2);
}

#[test]
fn a_recipient_that_pays_for_its_pin_at_the_last_moment_cannot_hold_the_next_payout_for_four_blocks_more() {
    let (mut bench, change) = held_by_a_pin();
    bench.save(&[COIN]);
    bench.mine(3);
    spend(&mut bench.ledger, change, 150, 2_000_000);
    bench.mine(1);
    assert_eq!(bench.paid().len(), 1);

    pin(&mut bench, 11_000_000);
    bench.set_market(119);
    assert_eq!(blocks_until_paid(&mut bench), 1);
}

#[test]
fn the_block_that_a_withdrawal_waits_behind_a_pinned_payout_counts_toward_its_own_rescue() {
    let mut bench = vault(100);
    bench.save(&[COIN]);
    pin(&mut bench, 10_200);
    bench.save(&[COIN]);
    next_block(&mut bench);

    pin(&mut bench, 10_000_000);
    bench.save(&[60_000]);
    assert_eq!(verdict_on_fee(&mut bench, 200_000), Err(Refusal::FeeTooHigh), "it is at the market");
    bench.set_market(109);
    assert_eq!(blocks_until_paid(&mut bench), 4);
}

#[test]
fn an_allowance_that_was_spent_is_not_passed_on() {
    let (mut bench, _) = held_by_a_pin();
    bench.mine(4);
    pin(&mut bench, 10_200);
    bench.run(Millis(600));
    bench.save(&[60_000]);
    next_block(&mut bench);
    assert_eq!(bench.paid().len(), 1);

    // Only the block that has just left the second withdrawal out still counts.
    bench.mute = devices(0..15);
    bench.set_market(119);
    assert_eq!(verdict_on_fee(&mut bench, 119 * ALLOWANCE_VBYTES + 80_000), Ok(()));
    assert_eq!(verdict_on_fee(&mut bench, 119 * ALLOWANCE_VBYTES + 200_000), Err(Refusal::FeeTooHigh));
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

/// Saves a withdrawal at each of `seals` seals. The recipient of each new payout spends its payment at 1 sat/vB, which
/// is never mined. Returns the change of those children.
fn hang_a_child_on_each_payout(bench: &mut Bench, seals: usize) -> Vec<OutPoint> {
    let mut children = Vec::new();
    for _ in 0..seals {
        bench.save(&[COIN]);
        bench.run(Millis(300));
        let payment = newest_payment(bench);
        if bench.ledger.mempool().spender(&payment).is_none() {
            children.push(spend(&mut bench.ledger, payment, 125, 130));
        }
        bench.run(Millis(1_200));
    }
    children
}

#[test]
fn tiny_children_make_the_vault_buy_one_more_payout_a_block_and_not_one_a_seal() {
    let mut bench = vault(100);
    hang_a_child_on_each_payout(&mut bench, 8);
    assert_eq!((delay(&bench), bench.witness().pending().len()), (Some(Delay::Pinned), 2));
    assert_eq!(blocks_until_paid(&mut bench), 2);
}

/// A hostile coordinator chains ten payouts, each with a tiny child. Returns the change of the children.
fn chain_ten_payouts(bench: &mut Bench) -> Vec<OutPoint> {
    bench.traitors.insert(device(0).key(), Traitor::new(vec![device(0)], &[Trick::Chain]));
    bench.mute = devices(1..15);
    let children = hang_a_child_on_each_payout(bench, 10);
    assert_eq!(bench.witness().pending().len(), 10);
    bench.traitors.clear();
    bench.mute.clear();
    children
}

/// The last of those is pinned, the market has risen, and a withdrawal waits behind them.
fn held_by_a_pinned_chain() -> (Bench, Vec<OutPoint>) {
    let mut bench = vault(100);
    let mut children = chain_ten_payouts(&mut bench);
    let last = children.pop().unwrap();
    let size = CLUSTER_VBYTES - cluster(&bench, last).0 - 1_500;
    children.push(spend(&mut bench.ledger, last, size, size * 145));
    bench.set_market(150);
    bench.save(&[COIN]);
    (bench, children)
}

/// The size and the fees of the cluster that `coin` is in.
fn cluster(bench: &Bench, coin: OutPoint) -> (u64, u64) {
    let entries = bench.ledger.mempool().cluster(coin.txid);
    (entries.iter().map(|it| it.vbytes).sum(), entries.iter().map(|it| it.fee.to_sat()).sum())
}

#[test]
fn a_pinned_chain_that_is_released_one_payout_a_block_is_over_in_five_blocks() {
    let (mut bench, children) = held_by_a_pinned_chain();
    for &child in &children[..5] {
        assert_ne!(bench.paid(), bench.requested);
        // This has the first payout mined, and makes the whole cluster cost more than any allowance.
        let fee = (150 * (CLUSTER_VBYTES + 2_000)).saturating_sub(cluster(&bench, child).1).max(200_000);
        spend(&mut bench.ledger, child, 125, fee);
        bench.run(Millis(3_000));
        bench.ledger.mine();
    }
    assert_eq!(bench.paid(), bench.requested);
    assert!(fees(&bench) <= 150 * (4 * ALLOWANCE_VBYTES + 10_000));
}

/// This is a known limit. See "Delay and cost" in `docs/security.md`.
#[test]
fn a_chain_whose_cluster_is_kept_full_through_its_first_payout_takes_a_block_for_each_payout() {
    let mut bench = vault(100);
    let children = chain_ten_payouts(&mut bench);
    bench.mute = devices(0..15);
    bench.save(&[60_000; 200]);
    bench.set_market(150);
    for child in children {
        let change = spend(&mut bench.ledger, child, 125, 3_000_000);
        let size = (CLUSTER_VBYTES - cluster(&bench, change).0 - 100).min(99_900);
        spend(&mut bench.ledger, change, size, size * 148);
        bench.mute.clear();
        bench.run(Millis(3_000));
        bench.ledger.mine();
    }
    assert_eq!((bench.paid().len(), blocks_until_paid(&mut bench)), (10, 1));
}

#[test]
fn the_blocks_behind_a_pinned_chain_still_count_when_it_is_mined_all_at_once() {
    let (mut bench, children) = held_by_a_pinned_chain();
    bench.mine(3);
    spend(&mut bench.ledger, children[9], 150, 2_000_000);
    bench.mine(1);
    assert_eq!(bench.paid().len(), 10);

    bench.run(Millis(1_200));
    pin(&mut bench, 15_000_000);
    bench.set_market(164);
    assert_eq!(blocks_until_paid(&mut bench), 1);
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
            assert_eq!(delay(&bench), Some(Delay::PassedOver { blocks }), "filled at {filled_at}");
        }
        assert_eq!(bench.witness().bump().unwrap().cause, BumpCause::PassedOver);
        mine_above(&mut bench, filled_at);
        assert_eq!(bench.paid(), bench.requested, "filled at {filled_at}");
        assert_eq!(bench.signed.len() as u32, missed, "one bump for each block after the first");
    }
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
    assert_eq!(bench.witness().baton().unwrap().paid.0, 1);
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
