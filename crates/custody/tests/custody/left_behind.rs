//! Coins that a recycle could leave at an old address.

use chain::testing::account;
use chain::{BURIED_DEPTH, Params};
use primitives::{Millis, Sats};

use crate::bench::{Bench, COIN};
use crate::deposits::credited;
use crate::recycling::finish;

/// A deposit of `sats` lies at the first address, and the payout that funds its sweep has just been mined.
fn with_a_funded_sweep(sats: u64) -> Bench {
    let mut bench = Bench::with(&[3 * COIN], COIN, Params::default());
    bench.hand_over();
    finish(&mut bench);
    bench.deposit(0, &account(1), sats);
    bench.mine_slowly(2);
    bench.run(Millis(4_000));
    assert_eq!((bench.coins_at(0).len(), bench.mempool_len()), (2, 1));
    bench
}

#[test]
fn a_deposit_whose_sweep_is_mined_with_a_handover_catches_up_although_every_second_block_has_one() {
    let mut bench = with_a_funded_sweep(COIN);
    for _ in 0..BURIED_DEPTH {
        bench.elect();
        bench.mine_slowly(2);
    }
    assert_eq!(credited(&bench).len(), 1);
}

#[test]
fn if_that_sweep_misses_the_block_the_fee_output_for_it_is_not_left_behind() {
    let mut bench = with_a_funded_sweep(COIN);
    bench.elect();
    bench.run(Millis(4_000));
    let handover = bench.signed.last().unwrap().as_ref().clone();
    bench.ledger.mine_privately([handover]);
    bench.mine_slowly(2 * BURIED_DEPTH);
    assert_eq!((credited(&bench).len(), bench.coins_at(0), bench.coins_at(1)), (1, vec![], vec![]));
}

#[test]
fn a_stuck_sweep_that_costs_more_to_replace_than_it_holds_is_replaced_after_the_next_handover() {
    let mut bench = with_a_funded_sweep(5_000);
    bench.set_market(100);
    bench.mine_slowly(BURIED_DEPTH);
    assert!(bench.coins_at(0).contains(&5_000));

    bench.elect();
    bench.mine_slowly(2 * BURIED_DEPTH);
    assert_eq!(credited(&bench).len(), 1);
}

/// The reserve is at a fifth of its target, and two handovers have passed. The market has moved to `market` as the second was mined.
fn recycled_under_the_target_at(market: u64) -> Bench {
    let params = Params { reserve_target: Sats(10 * COIN), ..Params::default() };
    let mut bench = Bench::with(&[COIN; 300], 2 * COIN, params);
    bench.elect();
    finish(&mut bench);
    assert!(bench.witness().reserve().is_at_floor(&bench.chain));
    bench.elect();
    bench.run(Millis(4_000));
    bench.ledger.mine();
    bench.ledger.set_market_rate(basalt::Rate::from_sat_per_vb(market));
    bench.mine_slowly(BURIED_DEPTH);
    assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(2)));
    bench
}

#[test]
fn a_reserve_that_is_ample_for_the_market_pays_for_an_overdue_recycle_whatever_its_target() {
    assert_eq!(recycled_under_the_target_at(5).coins_at(0).len(), 0);
}

#[test]
fn the_first_payout_of_a_spike_keeps_to_the_floor_of_the_new_price() {
    let bench = recycled_under_the_target_at(500);
    assert!(bench.balance().reserve > Sats(2 * COIN - COIN / 200), "{:?}", bench.balance());
    assert!(bench.witness().reserve().is_at_floor(&bench.chain));
}

/// Without a floor a recycle could empty the reserve, and stop all payments.
#[test]
fn in_a_dear_market_an_overdue_recycle_waits_at_the_floor_for_a_top_up_while_withdrawals_are_paid() {
    let mut bench = recycled_under_the_target_at(50);
    bench.save(&[COIN]);
    bench.mine_slowly(3);
    assert!(bench.paid() == bench.requested && !bench.coins_at(0).is_empty());

    bench.send(&[bench.vault(2).output(Sats(COIN))]);
    bench.mine_slowly(2 * BURIED_DEPTH);
    assert_eq!(bench.coins_at(0), [0; 0]);
}

/// By the key path it would take about a hundredth of the reserve.
#[test]
#[should_panic(expected = "its coins stay under the old keys")]
fn an_overdue_recycle_that_the_reserve_could_easily_pay_for_is_finished_below_the_floor() {
    assert!(recycled_under_the_target_at(50).coins_at(0).is_empty(), "its coins stay under the old keys");
}

/// Anyone can send more dust than any budget moves.
#[test]
fn a_recycle_leaves_only_dust_beyond_its_budget_and_the_next_ones_move_that() {
    let mut bench = Bench::with(&[&[10 * COIN][..], &[330; 700]].concat(), COIN, Params::default());
    bench.set_market(100);
    let left = [(); 3].map(|()| {
        bench.elect();
        bench.mine_slowly(BURIED_DEPTH);
        bench.coins_at(0)
    });

    assert!((1..700).contains(&left[0].len()) && left[0].iter().all(|&sats| sats == 330), "{left:?}");
    assert_eq!(left[2], [0; 0]);
}
