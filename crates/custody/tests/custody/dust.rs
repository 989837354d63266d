//! Coins that are worth less than their inputs, and the budget that pays for sweeping them.

use books::coins::FORWARDING_SETS;
use chain::testing::account;
use chain::{BURIED_DEPTH, Params};
use primitives::{Epoch, Millis, Sats};

use crate::bench::{Bench, COIN, EPOCH_BLOCKS, devices, members};
use crate::deposits::credited;
use crate::forwarding::{LIMIT, mine, pay};
use crate::hostile::POOLS;
use crate::recycling::finish;

const DEADLINE: u32 = 10;

/// With these an epoch takes 144 Basalt blocks, as on a real network.
fn daily_epochs() -> Params {
    Params { block_seconds: 144 * 600 / EPOCH_BLOCKS, ..Params::default() }
}

fn budget() -> u64 {
    Params::default().dust_budget.0
}

/// A vault that has left its first address empty, with the market at 10 sat/vB.
fn after_one_recycle() -> Bench {
    let mut bench = Bench::with(&[COIN; 3], 2 * COIN, daily_epochs());
    bench.set_market(10);
    next_epoch(&mut bench);
    bench
}

fn next_epoch(bench: &mut Bench) {
    bench.elect();
    finish(bench);
}

fn spray(bench: &mut Bench, epoch: usize, amounts: impl IntoIterator<Item = u64>) {
    let vault = bench.vault(epoch);
    let outputs: Vec<_> = amounts.into_iter().map(|sats| vault.output(Sats(sats))).collect();
    outputs.chunks(1_000).for_each(|outputs| _ = bench.send(outputs));
    bench.mine(1);
}

fn reserve(bench: &Bench) -> u64 {
    bench.balance().reserve.0
}

#[test]
fn late_dust_with_no_coin_beside_it_is_swept_after_the_next_handover_within_the_budget() {
    let mixed = (0..3_000).map(|index| 330 + index * 670 / 2_999).collect();
    for amounts in [vec![330; 3_000], mixed, vec![700]] {
        let mut bench = after_one_recycle();
        let before = reserve(&bench);
        spray(&mut bench, 0, amounts);
        finish(&mut bench);
        assert!(!bench.coins_at(0).is_empty(), "dust waits for the dust budget");

        next_epoch(&mut bench);
        assert_eq!(bench.coins_at(0), [0; 0]);
        assert!(reserve(&bench) + budget() > before, "{} is left of {before}", reserve(&bench));
    }
}

#[test]
fn dust_at_several_addresses_shares_the_budget_and_is_gone_in_the_end() {
    let mut bench = after_one_recycle();
    spray(&mut bench, 0, [330; 3_000]);
    spray(&mut bench, 1, [330; 3_000]);
    let without_dust = |bench: &Bench| {
        reserve(bench)
            - (0..2).flat_map(|epoch| bench.coins_at(epoch)).filter(|&sats| sats == 330).sum::<u64>()
    };
    for left in [1..3_000, 0..1] {
        let before = without_dust(&bench);
        next_epoch(&mut bench);
        assert!(left.contains(&[0, 1].iter().map(|&epoch| bench.coins_at(epoch).len()).sum::<usize>()));
        assert!(without_dust(&bench) + budget() > before);
    }
}

#[test]
fn dust_does_not_hold_back_a_small_coin_beside_it_and_does_not_ride_on_its_fee_output() {
    let mut bench = after_one_recycle();
    spray(&mut bench, 0, [330; 500].into_iter().chain([2_800]));
    finish(&mut bench);
    assert_eq!(bench.coins_at(0), [330; 500]);
}

#[test]
fn a_coin_that_is_a_little_more_than_dust_leaves_at_a_handover_even_without_the_signers_of_the_key_path() {
    for sats in [1_000, 2_000, 3_000] {
        let mut bench = after_one_recycle();
        bench.down = devices([0, 3, 5, 9]);
        spray(&mut bench, 0, [sats]);
        next_epoch(&mut bench);
        assert_eq!(bench.coins_at(0), [0; 0]);
    }
}

#[test]
fn a_reserve_at_its_floor_pays_for_no_dust() {
    let params = Params { reserve_target: Sats(4 * COIN), ..Params::default() };
    let mut bench = Bench::with(&[COIN], COIN / 2, params);
    spray(&mut bench, 0, [330]);
    next_epoch(&mut bench);
    assert_eq!((bench.witness().addresses().home(), bench.coins_at(0)), (Some(&bench.vault(1)), vec![330]));
}

#[test]
fn an_address_whose_signers_are_gone_soon_gets_no_more_fee_outputs() {
    let mut bench = after_one_recycle();
    bench.unsweepable = Some(Epoch::ZERO);
    spray(&mut bench, 0, [330; 10].into_iter().chain([40_000]));
    let sent: Vec<_> = (0..5)
        .map(|_| {
            bench.mine(4);
            next_epoch(&mut bench);
            bench.balance().fee_outputs
        })
        .collect();
    // They double until one is about enough to sweep the eleven coins by the script.
    assert!(sent[3] == sent[4] && sent[4] <= Sats(3 * 12 * 1_000 * 14), "{sent:?}");
}

/// The first committee is down to 40% of its weight and past its deadline. The market never moves.
#[test]
fn a_fee_output_that_is_too_small_to_go_home_alone_leaves_with_a_later_recycle() {
    let params = Params { emergency_delay_blocks: 2, ..Params::default() };
    let mut bench = Bench::with_committee(&[1, 1, 1, 1, 6], &[10 * COIN; 3], 10 * COIN, params);
    next_epoch(&mut bench);
    bench.down = members([4]);
    spray(&mut bench, 0, [2_500]);
    bench.mine_slowly(5);
    for _ in 0..8 {
        next_epoch(&mut bench);
        bench.mine_slowly(5);
    }
    assert_eq!(bench.coins_at(0), [0; 0], "{:?}", bench.balance());
}

/// The sender gets each deposit back on Larkspur, less the deposit fee.
#[test]
fn late_deposits_do_not_make_the_reserve_pay_more_than_the_budget_for_the_dust_beside_them() {
    let mut bench = after_one_recycle();
    spray(&mut bench, 0, [330; 3_000]);
    bench.set_market(100);
    for _ in 0..40 {
        bench.deposit(0, &account(1), COIN / 100);
        bench.mine(1);
        finish(&mut bench);
    }
    let swept = 3_000 - bench.coins_at(0).len() as u64;
    // No input is smaller than 57 vB.
    let lost = swept * (57 * 100 - 330);
    assert!(lost <= budget(), "{swept} specks were swept with no handover, at a loss of {lost} sat");
}

/// The first fee output is too small once the market has risen, so a larger one moves the coins and the first is left over.
#[test]
fn a_fee_output_that_the_market_has_outgrown_is_swept_in_the_end() {
    let mut bench = Bench::with(&[COIN; 3], 2 * COIN, Params::default());
    bench.set_market(2);
    next_epoch(&mut bench);
    bench.send(&[bench.vault(0).output(Sats(COIN / 10))]);
    bench.mine(1);
    bench.run(Millis(600));
    bench.ledger.mine();
    bench.ledger.set_market_rate(basalt::Rate::from_sat_per_vb(100));
    bench.mine_slowly(12);
    assert!(bench.coins_at(0).iter().all(|&sats| sats < COIN / 10));

    for _ in 0..FORWARDING_SETS + 3 {
        next_epoch(&mut bench);
        bench.mine_slowly(BURIED_DEPTH);
    }
    let at_risk = bench.witness().addresses().safe_to_forget(&bench.chain).unwrap().except;
    let at_risk = Vec::from_iter(at_risk.into_iter().filter(|&(epoch, _)| epoch <= Epoch(1)));
    assert_eq!((bench.coins_at(0), at_risk), (vec![], vec![]));
}

/// No set takes office while elections are void, or after five devices are lost. Its owner cannot reclaim what was forwarded.
#[test]
fn a_small_late_deposit_that_was_forwarded_is_credited_even_if_no_handover_comes() {
    for (down, sats) in [(devices([]), 5_500), (devices([0, 3, 5, 9]), 11_000)] {
        let mut bench = after_one_recycle();
        bench.down = down;
        let deposit = pay(&mut bench, 0, 1, sats, LIMIT);
        mine(&mut bench, 2);
        assert!(bench.ledger.coin(&deposit.outpoint).is_none(), "it was not forwarded");

        for _ in 0..5 {
            (0..144).for_each(|_| _ = bench.ledger.mine());
            bench.run(Millis(10_000));
            bench.save(&[50_000]);
            bench.mine_slowly(2 * BURIED_DEPTH);
        }
        assert_eq!(bench.paid(), bench.requested);
        assert_eq!((credited(&bench).len(), bench.coins_at(0)), (1, vec![]), "a deposit of {sats} sat");
    }
}

/// With seven devices lost for good, there is never another handover.
#[test]
fn a_small_late_deposit_is_swept_and_credited_in_an_emergency_that_never_ends() {
    let params = Params { emergency_delay_blocks: DEADLINE, ..daily_epochs() };
    let mut bench = Bench::with_committee(&POOLS, &[10 * COIN; 3], 10 * COIN, params);
    bench.set_market(50);
    bench.elect();
    finish(&mut bench);
    bench.mine(DEADLINE + BURIED_DEPTH);
    bench.down = devices(8..15);
    // Its input by the emergency leaf costs under 40,000 sat.
    bench.deposit(0, &account(1), 130_000);
    bench.mine_slowly(10);
    for _ in 0..3 {
        bench.mine(144);
        bench.mine_slowly(10);
    }
    assert_eq!((bench.witness().basalt().credits(), bench.coins_at(0)), (1, vec![]), "{:?}", bench.balance());
}

/// There is a payout in every other block for three days, and the handover is a day late after two.
#[test]
fn dust_gets_one_budget_a_day_in_an_emergency() {
    let params = Params { emergency_delay_blocks: DEADLINE, ..daily_epochs() };
    let (budget, mut bench) = (params.dust_budget, Bench::with(&[10 * COIN; 3], 10 * COIN, params));
    bench.elect();
    finish(&mut bench);
    bench.down = devices(8..15);
    bench.set_market(50);
    bench.mine(DEADLINE + BURIED_DEPTH);
    (0..5).for_each(|_| _ = bench.send(&vec![bench.vault(0).output(Sats(330)); 2_000]));
    let start = bench.ledger.height();
    while bench.ledger.height() < 3 * 144 + 10 {
        bench.record(&[50_000]);
        bench.mine(2);
    }
    let mined =
        (start..=bench.ledger.height()).flat_map(|height| &bench.ledger.block_at(height).unwrap().txdata);
    let dusty = bench.vault(0).script_pubkey().to_owned();
    let outputs = mined.flat_map(|tx| &tx.output).filter(|it| it.script_pubkey == dusty);
    let sent: Sats = outputs.map(|it| Sats::from(it.value)).filter(|&it| it > Sats(330)).sum();
    assert!(sent > budget && sent <= budget.saturating_mul(2), "{sent}");
}

#[test]
fn coins_beside_the_dust_of_several_addresses_do_not_take_a_handover_over_the_dust_budget() {
    let mut bench = after_one_recycle();
    (0..5).for_each(|_| next_epoch(&mut bench));
    bench.set_market(100);
    finish(&mut bench);
    bench.mute = devices(0..15);
    (0..6).for_each(|epoch| spray(&mut bench, epoch, [330; 90].into_iter().chain([COIN / 10])));
    bench.elect();
    bench.mute.clear();
    bench.mine_slowly(8);
    let left = Vec::from_iter((0..6).flat_map(|epoch| bench.coins_at(epoch)));
    assert!(left.iter().all(|&sats| sats == 330), "{left:?}");
    let lost = (6 * 90 - left.len() as u64) * 57 * 100;
    assert!(lost > 0 && lost <= budget(), "{lost}");
}

/// Each deposit gets a fee output that is still unspent when the handover is signed. The sender gets the deposits back on Larkspur.
#[test]
fn a_stranger_who_times_deposits_to_an_old_address_does_not_keep_the_dust_budget_from_it() {
    let mut bench = after_one_recycle();
    spray(&mut bench, 0, [330; 2]);
    (0..10).for_each(|_| _ = bench.deposit(0, &account(1), COIN / 100));
    bench.mine(2);
    assert!(bench.balance().fee_outputs > Sats::ZERO);
    next_epoch(&mut bench);
    bench.mine_slowly(BURIED_DEPTH);
    assert_eq!(bench.coins_at(0), [0; 0]);
}
