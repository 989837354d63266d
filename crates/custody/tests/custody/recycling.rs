//! The handover and the sweeps.

use std::collections::BTreeSet;

use chain::{BURIED_DEPTH, Params};
use cosign::protocol::message::Message;
use policy::tx::proposal::Terms;
use primitives::{Epoch, Millis, Sats};

use crate::bench::{Bench, COIN, devices, members};

/// Mines until the signers have nothing more to do, and says how many blocks that took.
pub(crate) fn finish(bench: &mut Bench) -> u32 {
    let start = bench.ledger.height();
    bench.run(Millis(600));
    while bench.mempool_len() > 0 {
        bench.mine(1);
        bench.run(Millis(600));
    }
    bench.ledger.height() - start
}

fn uneven(coins: u64) -> Vec<u64> {
    (1..=coins).map(|rank| 100 * COIN / rank).collect()
}

#[test]
fn nothing_is_swept_and_no_address_is_shown_until_the_handover_is_mined() {
    let mut bench = Bench::new(&uneven(300));
    bench.elect();
    bench.run(Millis(2_000));
    assert_eq!(bench.signed.len(), 1);
    assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(0)));

    bench.mine(1);
    assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(1)));
    assert_eq!(finish(&mut bench), 1);
    assert_eq!(bench.coins_at(0), [0; 0]);
}

#[test]
fn a_recycles_progress_outlasts_a_restart_and_no_late_payment_sets_it_back() {
    let mut bench = Bench::new(&[COIN; 300]);
    assert_eq!(bench.witness().addresses().recycle(), None);
    bench.hand_over();
    bench.run(Millis(600));
    let begun = bench.witness().addresses().recycle().unwrap();
    assert!(begun.coins > 200 && (begun.swept, begun.done_at) == (0, None), "{begun:?}");

    bench.stores.values().for_each(|disk| store::Store::sync(&**disk).unwrap());
    bench.restart_all(|disk| disk.after_crash());
    finish(&mut bench);
    let done = bench.witness().addresses().recycle().unwrap();
    assert!(done.swept == begun.coins && done.done_at.is_some(), "{done:?}");

    bench.send(&vec![bench.vault(0).output(Sats(COIN)); 25]);
    bench.mine(1);
    let later = bench.witness().addresses().recycle().unwrap();
    assert_eq!((later.swept, later.done_at), (done.swept, done.done_at));
}

#[test]
fn a_deposit_that_nobody_sweeps_is_called_late_until_it_is_swept_unless_it_is_too_small() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.hand_over();
    finish(&mut bench);
    bench.unsweepable = Some(primitives::Epoch::ZERO);
    let [large, _] = [COIN, 1_500].map(|sats| bench.deposit(0, &chain::testing::account(1), sats));
    let late = |bench: &Bench| Vec::from_iter(bench.witness().late_sweeps().deposits.keys().copied());

    bench.mine(25);
    assert_eq!(late(&bench), []);
    bench.mine(1);
    assert_eq!((late(&bench), bench.witness().late_sweeps().addresses.len()), (vec![large], 1));

    bench.unsweepable = None;
    bench.mine_slowly(4);
    assert_eq!(late(&bench), []);
}

#[test]
fn a_reorg_that_undoes_the_sweeps_undoes_their_progress() {
    let mut bench = Bench::new(&[COIN; 300]);
    bench.hand_over();
    bench.run(Millis(600));
    let (begun, height) = (bench.witness().addresses().recycle(), bench.ledger.height());
    finish(&mut bench);
    assert_ne!(bench.witness().addresses().recycle(), begun);

    bench.ledger.reorg(bench.ledger.height() - height).unwrap();
    bench.run(Millis(600));
    assert_eq!(bench.witness().addresses().recycle(), begun);
}

#[test]
fn payments_that_are_mined_with_the_handover_are_swept_with_the_rest() {
    // The handover takes 48 of these along, and the others all but fill ten sweeps.
    let mut bench = Bench::new(&[COIN; 1_025]);
    bench.elect();
    bench.run(Millis(600));
    bench.send(&vec![bench.vault(0).output(Sats(COIN / 10)); 25]);
    bench.mine(1);
    assert_eq!(finish(&mut bench), 1);
    assert_eq!(bench.coins_at(0), [0; 0]);
}

#[test]
fn a_backup_sweeps_even_if_each_fee_output_is_out_of_date_before_its_turn_comes() {
    let mut bench = Bench::new(&[COIN; 30]);
    let devices = bench.network.genesis.federation.devices();
    bench.mute.extend(devices.last());
    // An epoch here is shorter than the time between two of a backup's looks at Basalt.
    for _ in 0..6 {
        bench.hand_over();
        bench.run(Millis(1_000));
        bench.mine(1);
        bench.run(Millis(1_500));
    }
    assert_eq!(bench.coins_at(0), [0; 0]);
}

#[test]
fn withdrawals_signed_for_the_old_address_are_paid_once_whichever_payout_wins() {
    for old_payout_wins in [false, true] {
        let mut bench = Bench::new(&uneven(100));
        bench.save(&[70_000; 300]);
        let without_handover = bench.ledger.plan_block(0);
        bench.elect();
        bench.save(&[80_000; 50]);
        if old_payout_wins {
            bench.ledger.adopt(&without_handover).unwrap();
        }
        finish(&mut bench);
        assert_eq!(bench.paid(), bench.requested);
        assert_eq!(bench.coins_at(0), [0; 0]);
    }
}

#[test]
fn sweeps_share_no_coin_and_no_cluster_with_payouts_and_bid_below_them() {
    let mut bench = Bench::new(&uneven(600));
    bench.hand_over();
    bench.run(Millis(600));
    bench.save(&[COIN; 10]);

    let mempool = bench.ledger.mempool();
    let (payouts, sweeps): (Vec<_>, Vec<_>) = mempool.entries().partition(|entry| entry.tx.output.len() > 1);
    assert_eq!((payouts.len(), sweeps.len() > 2), (1, true));
    for sweep in sweeps {
        assert_eq!(mempool.cluster(sweep.txid).len(), 1);
        assert!(sweep.rate() < payouts[0].rate());
    }
    assert_eq!(bench.signed.len(), bench.mempool_len() + 1, "nothing was signed in vain");
}

#[test]
fn a_withdrawal_larger_than_the_handover_brought_waits_for_the_sweeps() {
    let mut bench = Bench::new(&[COIN; 300]);
    bench.hand_over();
    bench.save(&[200 * COIN, 30_000]);
    assert_eq!(
        bench.witness().payouts().delay(&bench.chain, bench.now),
        Some(policy::tx::delay::Delay::AwaitingSweeps)
    );
    finish(&mut bench);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn a_market_that_jumps_in_the_middle_of_a_recycle_is_followed() {
    let mut bench = Bench::new(&uneven(300));
    bench.hand_over();
    bench.save(&[COIN]);
    bench.run(Millis(600));
    bench.set_market(450);
    bench.mine(1);
    assert_eq!(bench.paid(), bench.requested);
    // The fee outputs pay for a part of their batches at the new price, and the next ones for the rest.
    assert!(finish(&mut bench) <= 4);
    assert_eq!(Sats(bench.coins_at(0).iter().sum()), bench.balance().fee_outputs);

    // One that was too small for the new price goes home when the market falls.
    bench.set_market(5);
    bench.run(Millis(3_000));
    finish(&mut bench);
    assert_eq!(bench.coins_at(0), [0; 0]);
}

#[test]
fn a_reorg_that_undoes_the_handover_loses_no_coin() {
    let mut bench = Bench::new(&uneven(200));
    bench.elect();
    finish(&mut bench);
    bench.deposit(1, &chain::testing::account(1), COIN);
    bench.mine(1);
    bench.ledger.reorg(3).unwrap();
    bench.save(&[COIN]);
    finish(&mut bench);

    assert_eq!(bench.paid(), bench.requested);
    let balance = bench.balance();
    assert_eq!(balance.held.0, bench.held());
    assert_eq!(
        (bench.coins_at(0).len(), bench.witness().basalt().credits(), balance.uncredited),
        (0, 1, Sats::ZERO)
    );
}

#[test]
fn when_the_sweeping_device_hangs_another_sweeps() {
    let mut bench = Bench::new(&uneven(200));
    bench.hung = &devices([14]) | &members([3]);
    bench.hand_over();
    bench.run(Millis(8_000));
    finish(&mut bench);
    assert_eq!(bench.coins_at(0), [0; 0]);
}

#[test]
fn only_one_quorum_signs_a_sweep() {
    let mut bench = Bench::new(&uneven(300));
    bench.elect();
    finish(&mut bench);
    let signers =
        |tx: &bitcoin::Transaction| bench.vault(0).signers_of(&tx.input[0].witness).unwrap().1.len();
    assert_eq!(bench.coins_at(0), [0; 0]);
    assert_eq!(bench.answers.len(), bench.signed.iter().map(|tx| signers(tx)).sum::<usize>());
}

#[test]
fn when_that_quorum_has_a_hung_and_a_lying_signer_the_others_are_asked() {
    let mut bench = Bench::new(&uneven(300));
    bench.elect();
    bench.run(Millis(50));
    (bench.hung, bench.garbled) = (devices([2]), devices([3]));
    bench.mine(1);
    bench.run(Millis(2_500));
    assert_eq!(finish(&mut bench), 1);
    assert_eq!(bench.coins_at(0), [0; 0]);
}

#[test]
fn a_withdrawal_cannot_take_the_coins_that_the_next_fee_outputs_are_made_from() {
    let mut bench = Bench::new(&[COIN; 20]);
    bench.unsweepable = Some(bench.vault(0).epoch());
    bench.hand_over();
    bench.save(&[bench.coins_at(1)[0] - 10_000]);
    bench.mine(1);
    assert_eq!(
        bench.delay(),
        Some(policy::tx::delay::Delay::AwaitingSweeps),
        "it would leave the baton too little"
    );

    bench.unsweepable = None;
    // The first fee output is too small for this price.
    bench.set_market(900);
    bench.mine_slowly(6);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn dust_is_swept_only_within_its_budget_and_the_rest_stays_listed() {
    let mut bench = Bench::new(&uneven(100));
    let dust = vec![bench.vault(0).output(Sats(400)); 1_000];
    bench.send(&dust);
    bench.send(&dust);
    bench.mine(1);
    bench.set_market(50);
    let reserve = |bench: &Bench| bench.balance().reserve.0;
    let before = reserve(&bench);
    bench.elect();
    finish(&mut bench);

    let left = bench.coins_at(0);
    assert_eq!(left.iter().collect::<BTreeSet<_>>(), BTreeSet::from([&400]));
    let swept = 2_000 - left.len() as u64;
    assert!(
        swept > 300 && swept * 58 * 50 <= bench.network.genesis.params.dust_budget.0,
        "{swept} were swept"
    );
    assert_eq!(bench.witness().addresses().coins(&bench.vault(0)).count(), left.len());
    let honest_cost = 100 * 550 * 52;
    assert!(before - reserve(&bench) < honest_cost + bench.network.genesis.params.dust_budget.0);
}

#[test]
fn a_coin_is_not_held_back_by_the_small_ones_that_shared_its_sweep_before_the_market_rose() {
    let mut bench = Bench::with(&[COIN; 2], COIN, Params { dust_budget: Sats::ZERO, ..Params::default() });
    bench.send(&vec![bench.vault(0).output(Sats(3_000)); 100]);
    bench.mine(1);
    bench.hand_over();
    bench.run(Millis(600));
    assert_eq!(bench.mempool_len(), 2, "they are two batches");

    bench.set_market(10);
    bench.run(Millis(4_000));
    bench.mine(1);
    assert!(bench.coins_at(0).iter().all(|&sats| sats == 3_000));
}

#[test]
fn a_late_deposit_does_not_pay_for_sweeping_other_people_s_dust() {
    let mut bench = Bench::new(&[COIN; 3]);
    bench.elect();
    finish(&mut bench);
    bench.set_market(30);
    bench.send(&vec![bench.vault(0).output(Sats(400)); 100]);
    let posted = bench.deposit_fee().0;
    bench.deposit(0, &chain::testing::account(1), COIN);
    bench.mine(1);
    let owed = |bench: &Bench| bench.balance().owed;
    let before = owed(&bench);
    finish(&mut bench);
    assert_eq!(owed(&bench), before + Sats(COIN - posted));
}

#[test]
fn a_withdrawal_that_waits_for_sweeps_which_the_reserve_cannot_pay_says_so_and_is_paid_after_a_top_up() {
    let mut bench = Bench::with(&[COIN; 100], 15_000, Params::default());
    bench.elect();
    finish(&mut bench);
    bench.save(&[90 * COIN]);
    assert_eq!(
        bench.witness().payouts().delay(&bench.chain, bench.now),
        Some(policy::tx::delay::Delay::ReserveEmpty)
    );

    bench.send(&[bench.vault(1).output(Sats(COIN))]);
    bench.mine(BURIED_DEPTH);
    finish(&mut bench);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn slow_signers_get_one_sweep_at_a_time_and_quick_ones_several() {
    let mut bench = Bench::new(&[COIN; 1_400]);
    bench.unsweepable = Some(Epoch(0));
    bench.hand_over();
    bench.intercepts = Box::new(|_, message| matches!(message, Message::PartialSignatures { .. }));
    bench.unsweepable = None;
    bench.restart_all(|disk| disk.after_crash());

    // Signers answer after `delay`. This returns how many more batches they were asked for meanwhile.
    let mut asked = BTreeSet::new();
    let mut round = |delay| {
        bench.run(delay);
        let before = asked.len();
        asked.extend(bench.proposals.iter().filter_map(|proposal| match proposal.terms {
            Terms::Sweep(terms) => Some(terms.batch),
            _ => None,
        }));
        for (from, to, message) in std::mem::take(&mut bench.intercepted) {
            bench.post(from, &to, &message);
        }
        asked.len() - before
    };
    assert_eq!([Millis(1_800); 3].map(&mut round), [1, 1, 1]);
    assert_eq!([Millis(100); 3].map(&mut round), [1, 2, 4]);
}

#[test]
fn a_set_that_hangs_for_longer_than_a_block_lasts_does_not_keep_another_from_being_swept() {
    let mut bench = Bench::new(&[5 * COIN]);
    bench.hand_over();
    bench.send(&vec![bench.vault(1).output(Sats(COIN / 5)); 140]);
    bench.mine(1);
    bench.unsweepable = Some(Epoch(1));
    bench.hand_over();
    // These are smaller, so the hung set's sweeps come first.
    bench.send(&vec![bench.vault(0).output(Sats(COIN / 10)); 3]);
    for _ in 0..10 {
        bench.mine(1);
        bench.run(Millis(1_400));
    }
    assert_eq!(bench.coins_at(0), [0; 0]);
}

#[test]
fn the_handover_funds_every_sweep_of_twenty_four_thousand_coins() {
    let mut bench = Bench::new(&vec![COIN; 24_000]);
    bench.elect();
    bench.run(Millis(50));
    let old = bench.vault(0);
    let sent_back = bench.signed[0].output.iter().filter(|it| it.script_pubkey == *old.script_pubkey());
    assert!(sent_back.count() * 98 >= 24_000);
}
