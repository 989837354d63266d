//! Sweeps and payouts share the reserve, and a stranger cannot starve either.

use chain::testing::account;
use chain::{BURIED_DEPTH, Params};
use policy::tx::delay::Delay;
use policy::tx::payout::PayoutTerms;
use policy::tx::proposal::Terms;
use policy::tx::refusal::Refusal;
use primitives::{Epoch, Millis, Sats};

use crate::bench::{Bench, COIN, devices};
use crate::burning::BY_SCRIPT;
use crate::hostile::POOLS;
use crate::recycling::finish;

fn reserve(bench: &Bench) -> u64 {
    bench.balance().reserve.0
}

fn recycle(bench: &mut Bench) {
    bench.elect();
    finish(bench);
}

/// A vault that has been through `epochs` recycles, with a stranger's 330 sat at each address that it has left.
fn with_specks(epochs: usize, reserve: u64) -> Bench {
    let mut bench = Bench::with(&[100 * COIN; 2], reserve, Params::default());
    (0..epochs).for_each(|_| recycle(&mut bench));
    let specks: Vec<_> = (0..epochs).map(|epoch| bench.vault(epoch).output(Sats(330))).collect();
    bench.send(&specks);
    bench.mine(1);
    bench
}

#[test]
fn a_speck_at_each_old_address_does_not_starve_the_recycle() {
    let epochs = 12;
    let mut bench = with_specks(epochs, 600_000);
    for _ in 0..8 {
        bench.deposit(epochs, &account(0), 100 * COIN);
    }
    bench.mine(7);
    bench.set_market(50);
    recycle(&mut bench);
    assert_eq!(bench.coins_at(epochs), [0; 0]);
}

#[test]
fn a_speck_at_each_old_address_does_not_take_the_dust_budget_from_the_others() {
    let epochs = 12;
    let mut bench = with_specks(epochs, COIN);
    bench.send(
        &[vec![bench.vault(epochs).output(Sats(400)); 60], vec![bench.vault(epochs).output(Sats(COIN))]]
            .concat(),
    );
    bench.mine(1);
    recycle(&mut bench);
    assert_eq!(bench.coins_at(epochs), [0; 0]);
}

#[test]
fn an_address_that_cannot_be_swept_leaves_the_others_a_budget() {
    let mut bench = Bench::with(&[COIN; 300], 600_000, Params::default());
    bench.unsweepable = Some(bench.vault(0).epoch());
    recycle(&mut bench);
    let stranded = bench.coins_at(0).len();
    assert!(stranded > 200);

    bench.send(&vec![bench.vault(1).output(Sats(20_000)); 5]);
    bench.mine(1);
    recycle(&mut bench);
    assert!(bench.coins_at(0).len() >= stranded);
    assert_eq!(bench.coins_at(1), [0; 0]);
}

const TARGET: u64 = 2_000_000;
const FLOOR: u64 = TARGET / 4;

/// Moving all its coins would cost twice the reserve.
fn stopped_at_the_floor() -> Bench {
    let params = Params { reserve_target: Sats(TARGET), ..Params::default() };
    let mut bench = Bench::with(&[COIN; 2_000], TARGET, params);
    bench.set_market(35);
    bench.elect();
    // What comes back from each round of sweeps can be spent again once it is buried.
    while finish(&mut bench) > 0 {
        bench.mine(BURIED_DEPTH);
    }
    bench
}

#[test]
fn sweeps_stop_at_the_floor_and_payouts_and_handovers_go_on() {
    let mut bench = stopped_at_the_floor();
    assert!((FLOOR - 20_000..FLOOR + 50_000).contains(&reserve(&bench)), "{}", reserve(&bench));
    assert!(bench.coins_at(0).len() > 300 && bench.witness().reserve().is_at_floor(&bench.chain));

    bench.save(&[COIN]);
    finish(&mut bench);
    assert_eq!(bench.paid(), bench.requested);
    for epoch in 2..5 {
        bench.send(&vec![bench.vault(epoch - 1).output(Sats(15_000)); 2]);
        recycle(&mut bench);
        assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(epoch)));
    }
    assert!(reserve(&bench) > FLOOR * 9 / 10, "{}", reserve(&bench));
}

#[test]
fn a_handover_takes_no_spare_coins_along_at_the_floor() {
    let params = Params { reserve_target: Sats(TARGET), ..Params::default() };
    let mut bench = Bench::with(&[COIN; 500], FLOOR, params);
    recycle(&mut bench);
    assert_eq!((bench.coins_at(0).len(), bench.coins_at(1).len()), (499, 1));
}

#[test]
fn coins_that_a_withdrawal_needs_are_swept_below_the_floor_and_no_other_batch() {
    let mut bench = stopped_at_the_floor();
    let (left, at_home) = (bench.coins_at(0).len(), bench.coins_at(1).iter().sum::<u64>());
    bench.save(&[at_home + 5 * COIN + COIN / 2]);
    assert_eq!(bench.witness().payouts().delay(&bench.chain, bench.now), Some(Delay::AwaitingSweeps));
    bench.run(Millis(4_000));
    finish(&mut bench);
    assert_eq!(bench.paid(), bench.requested);
    assert!((left - 99..=left - 6).contains(&bench.coins_at(0).len()), "one batch at most");
}

#[test]
fn a_top_up_lets_the_recycle_finish() {
    let mut bench = stopped_at_the_floor();
    bench.send(&[bench.vault(1).output(Sats(COIN))]);
    bench.mine(BURIED_DEPTH);
    finish(&mut bench);
    assert_eq!(bench.coins_at(0), [0; 0]);
}

#[test]
fn a_top_up_that_the_next_handover_overtakes_lets_the_recycle_finish() {
    let mut bench = stopped_at_the_floor();
    bench.elect();
    bench.run(Millis(600));
    let top_up = bench.witness().addresses().home().unwrap().output(Sats(COIN));
    bench.mine(1);
    bench.send(&[top_up]);
    bench.mine(BURIED_DEPTH);
    bench.mine_slowly(20);

    let left = (bench.coins_at(0).len(), bench.witness().reserve().is_at_floor(&bench.chain));
    assert_eq!(left, (0, false), "with a reserve of {}", bench.balance().reserve);
}

/// The floor would be gone before its turn came by size.
#[test]
fn even_if_it_is_the_smallest_coin_there() {
    let mut bench = stopped_at_the_floor();
    bench.send(&[bench.vault(0).output(Sats(COIN / 2))]);
    bench.mine_slowly(BURIED_DEPTH + 2);
    assert!(!bench.coins_at(0).contains(&(COIN / 2)) && bench.coins_at(0).len() > 100);
}

#[test]
fn a_fee_output_is_used_when_the_market_has_risen_by_less_than_a_factor_of_two() {
    let outcomes = [6, 8, 9, 10].map(|market| {
        let mut bench = Bench::with(&[COIN; 100], 56_000, Params::default());
        bench.unsweepable = Some(Epoch(0));
        bench.hand_over();
        bench.set_market(market);
        bench.unsweepable = None;
        bench.save(&[20 * COIN]);
        bench.mine_slowly(20);
        (market, bench.paid().len(), bench.delay(), bench.balance().fee_outputs, bench.balance().reserve)
    });
    assert!(outcomes.iter().all(|it| it.1 == 1), "{outcomes:?}");
}

#[test]
fn a_small_daily_limit_does_not_keep_a_fee_output_from_being_used() {
    let params = Params { daily_fee_limit: Sats(1_000_000), ..Params::default() };
    let mut bench = Bench::with(&[COIN; 100], COIN, params);
    bench.set_market(100);
    bench.mine(150);
    bench.unsweepable = Some(Epoch(0));
    bench.hand_over();
    bench.set_market(190);
    bench.unsweepable = None;
    bench.save(&[20 * COIN]);
    bench.mine(200);
    bench.mine_slowly(10);
    assert_eq!(
        bench.paid().len(),
        1,
        "{:?} {:?}",
        bench.delay(),
        bench.witness().reserve().fee_limit_left(&bench.chain)
    );
}

#[test]
fn below_the_floor_only_the_batch_that_a_withdrawal_lacks_is_swept() {
    let params = Params { reserve_target: Sats(COIN), ..Params::default() };
    let mut bench = Bench::with(&[COIN; 2_000], COIN / 5, params);
    bench.elect();
    finish(&mut bench);
    bench.deposit(1, &account(0), 1_000 * COIN);
    bench.mine(BURIED_DEPTH);
    let left = bench.coins_at(0).len();
    bench.save(&[1_005 * COIN]);
    bench.mine_slowly(4);
    assert_eq!(bench.paid(), bench.requested);
    assert!(left - bench.coins_at(0).len() <= 99, "{} were swept", left - bench.coins_at(0).len());
}

/// A full-size vault and the settings of `deploy/network.toml`, with every signer honest and there. By the key path the whole run costs
/// 3.8 BTC, of which the daily limit allows 2.5 at once and the rest within a day.
#[test]
fn a_run_that_uses_up_the_daily_limit_waits_for_it_and_does_not_empty_the_reserve() {
    let params = Params { reserve_target: Sats(10 * COIN), ..Params::default() };
    let mut bench = Bench::with_committee(&POOLS, &[375_000_000; 8_000], 10 * COIN, params);
    bench.set_market(800);
    bench.save(&[5_980 * COIN; 5]);
    while bench.witness().basalt().baton().unwrap().paid.0 < 5 && bench.ledger.height() < 4 * 144 {
        bench.mine(1);
    }
    let by_script = bench.signed.iter().filter(|tx| tx.input[0].witness.len() > 1).count();
    let (delay, left) = (bench.delay(), reserve(&bench));
    assert_eq!(
        bench.paid().len(),
        5,
        "{delay:?}, with {left} sat left after {by_script} payouts by the script"
    );
    assert!(left > 5 * COIN, "{left}");
}

/// One transaction holds 1,730 coins by the key path, at 58 vB each. A withdrawal that needs more is gathered in affordable steps.
#[test]
fn a_withdrawal_that_fits_in_one_transaction_is_paid_if_the_reserve_holds_twice_its_fee() {
    for coins in [1_800, 1_500] {
        let mut bench = Bench::with(&[COIN; 2_000], 2 * coins * 58 * 20, Params::default());
        bench.set_market(20);
        bench.save(&[coins * COIN, 50_000]);
        bench.mine_slowly(30);
        assert_eq!(bench.paid().len(), 2, "{coins} coins: {:?}, {} sat left", bench.delay(), reserve(&bench));
    }
}

/// Every signer is honest and there. The withdrawal's 150 inputs cost 0.087 BTC during the spike, and 0.0004 BTC after it.
#[test]
fn the_reserve_is_not_spent_on_gathering_for_a_withdrawal_that_it_cannot_pay_for() {
    let params = Params { reserve_target: Sats(TARGET), ..Params::default() };
    let mut bench = Bench::with(&[COIN; 400], TARGET, params);
    bench.save(&[50_000]);
    finish(&mut bench);
    bench.set_market(1_000);
    bench.save(&[150 * COIN]);
    bench.mine_slowly(12);
    let (paid_in_the_spike, after_the_spike) = (bench.paid().len() - 1, reserve(&bench));

    bench.set_market(5);
    bench.mine_slowly(2);
    assert_eq!(bench.paid(), bench.requested);
    bench.elect();
    bench.mine_slowly(2 * BURIED_DEPTH);
    let left = bench.coins_at(0).len();
    assert_eq!(left, 0, "the spike paid {paid_in_the_spike}, and left {after_the_spike} of {TARGET} sat");
}

/// The same for coins at an old address, whose sweeps may go below the floor.
#[test]
fn the_reserve_is_not_spent_on_sweeping_for_a_withdrawal_that_it_cannot_pay_for() {
    let mut bench = stopped_at_the_floor();
    bench.set_market(100);
    bench.mine_slowly(BURIED_DEPTH);
    let (before, at_home) = (reserve(&bench), bench.coins_at(1).iter().sum::<u64>());
    bench.save(&[at_home + 250 * COIN]);
    bench.mine_slowly(2 * BURIED_DEPTH);
    assert!(reserve(&bench) >= before, "{} is left of {before}", reserve(&bench));
    assert_eq!(bench.delay(), Some(Delay::ReserveEmpty));

    bench.set_market(5);
    bench.mine_slowly(BURIED_DEPTH);
    assert_eq!(bench.paid(), bench.requested);
}

/// It is first in every block, and pays so much that its payout cannot be replaced.
#[test]
fn a_hostile_device_cannot_have_every_step_gathered_by_the_script() {
    let mut bench = Bench::with(&[COIN; 2_000], 10 * COIN, Params::default());
    bench.mine(5);
    bench.record(&[1_900 * COIN]);
    bench.network.seal_deep(&mut bench.chain);
    let mut steps = 0;
    while bench.paid().is_empty() {
        let terms = PayoutTerms { spend_path: BY_SCRIPT, ..bench.payout_terms() };
        match bench.signed_for(Terms::Payout(terms)) {
            Ok(payout) => {
                steps += 1;
                bench.signed.push(payout.clone().into());
                bench.ledger.mine_privately([payout]);
                bench.run(Millis(100));
            }
            Err(refusal) => {
                assert_eq!(refusal, Refusal::Delayed(Delay::Gathering));
                bench.mine(1);
            }
        }
        assert!(bench.ledger.height() < 10, "{steps} steps were by the script");
    }
}

#[test]
fn coins_are_gathered_by_the_script_if_no_other_spend_path_is_signed() {
    let mut bench = Bench::with(&[COIN; 300], 10 * COIN, Params::default());
    bench.stall_every_session();
    bench.save(&[250 * COIN]);
    bench.mine_slowly(12);
    assert_eq!(bench.paid(), bench.requested);
}

/// Deposits to the first two addresses in turn, so that every block gives the next payout a fee output to make.
fn pester(bench: &mut Bench) {
    bench.deposit(bench.ledger.height() as usize % 2, &account(1), COIN / 10);
}

/// Two recycles have left two old addresses. The present one holds `coins` deposits of a tenth of a bitcoin.
fn with_many_deposits(coins: usize, reserve: u64, params: Params) -> Bench {
    let mut bench = Bench::with(&[COIN], reserve, Params { reserve_target: Sats(TARGET), ..params });
    (0..2).for_each(|_| recycle(&mut bench));
    for deposit in 0..coins {
        bench.deposit(2, &account(0), COIN / 10);
        if deposit % 20 == 19 {
            bench.ledger.mine();
        }
    }
    bench.mine(BURIED_DEPTH + 1);
    bench.grow(1);
    bench
}

/// A device is away. The reserve can pay for gathering by a one-key leaf, and not by the script.
#[test]
fn a_stranger_who_causes_fee_outputs_does_not_keep_a_one_key_leaf_from_gathering() {
    let mut bench = with_many_deposits(300, 20 * TARGET, Params::default());
    bench.set_market(600);
    bench.down = devices([0]);
    pester(&mut bench);
    bench.mine(1);
    bench.save(&[29 * COIN]);
    for _ in 0..20 {
        pester(&mut bench);
        bench.mine_slowly(1);
    }
    assert_eq!(bench.paid(), bench.requested, "{:?}", bench.delay());
}

/// The devices seal no more. All that they sign are payouts by the key path, which rely on the last seal and pay nobody.
#[test]
fn payouts_from_an_old_seal_do_not_keep_the_emergency_leaf_from_gathering() {
    let params = Params { emergency_delay_blocks: 10, ..Params::default() };
    let mut bench = with_many_deposits(300, COIN / 2, params);
    for _ in 0..2 {
        pester(&mut bench);
        bench.mine(1);
    }
    bench.down = devices(0..5);
    bench.record(&[29 * COIN]);
    for _ in 0..20 {
        bench.run(Millis(4_000));
        // They are last, and outbid nobody.
        if let Ok(payout) = bench.signed_for(Terms::Payout(bench.payout_terms())) {
            _ = bench.ledger.submit(payout);
        }
        pester(&mut bench);
        bench.mine(1);
    }
    assert_eq!(bench.paid(), bench.requested, "{:?}", bench.delay());
}

/// Four devices are away, so a two-key leaf is the cheapest spend path. By the key path the reserve could sweep all that the withdrawal needs.
#[test]
fn the_reserve_is_not_spent_on_sweeps_that_it_could_finish_only_by_the_key_path() {
    let mut bench = stopped_at_the_floor();
    bench.set_market(5);
    bench.down = devices([0, 3, 5, 9]);
    bench.mine_slowly(BURIED_DEPTH);
    let (before, at_home) = (reserve(&bench), bench.coins_at(1).iter().sum::<u64>());
    bench.save(&[at_home + 500 * COIN]);
    bench.mine_slowly(2 * BURIED_DEPTH);
    assert!(reserve(&bench) >= before, "{} is left of {before}", reserve(&bench));
    assert_eq!(bench.delay(), Some(Delay::ReserveEmpty));

    bench.down.clear();
    bench.mine_slowly(3 * BURIED_DEPTH);
    assert_eq!(bench.paid(), bench.requested);
}

/// The withdrawal lacks a few coins from the old address. Even after a whole batch it needs 100 at the baton's, which cost more than the reserve.
#[test]
fn the_reserve_is_not_spent_on_sweeps_after_which_it_could_not_pay_for_the_other_inputs() {
    let mut bench = stopped_at_the_floor();
    bench.set_market(1);
    for _ in 0..10 {
        (0..20).for_each(|_| _ = bench.deposit(1, &account(0), COIN));
        bench.mine(1);
    }
    bench.set_market(100);
    bench.mine_slowly(3 * BURIED_DEPTH);
    let (before, at_home) = (reserve(&bench), bench.coins_at(1).iter().sum::<u64>());
    bench.save(&[at_home + 5 * COIN]);
    bench.mine_slowly(2 * BURIED_DEPTH);
    assert!(bench.paid().is_empty() && reserve(&bench) >= before, "{} is left of {before}", reserve(&bench));
    assert_eq!(bench.delay(), Some(Delay::ReserveEmpty));
}

#[test]
fn a_device_says_so_if_the_reserve_could_pay_only_by_a_spend_path_whose_signers_are_away() {
    let mut bench = Bench::with(&[COIN; 100], 45_000, Params::default());
    bench.down = devices([0, 3, 5, 9]);
    bench.save(&[80 * COIN]);
    bench.mine_slowly(2);
    assert_eq!((bench.paid().len(), bench.delay()), (0, Some(Delay::ReserveEmpty)));

    bench.down.clear();
    bench.mine_slowly(BURIED_DEPTH);
    assert_eq!((bench.paid().len(), bench.delay()), (1, None));
}
