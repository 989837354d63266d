//! A payout does what the queue needs before what would be nice to sweep, and a top-up always finds its way to the reserve.

use chain::testing::account;
use chain::{BURIED_DEPTH, Params};
use itertools::iproduct;
use policy::tx::delay::Delay;
use primitives::{Epoch, Sats};

use crate::bench::{Bench, COIN, devices, members};
use crate::deposits::credited;
use crate::forwarding::{LIMIT, mine, pay};

const CENT: u64 = COIN / 100;

/// A vault of a small baton and `coins`, which the handover leaves behind. Its reserve is the floor, once it has the fees of `deposits`.
fn at_the_floor(coins: &[u64], reserve: u64, deposits: usize) -> Bench {
    let floor = reserve + deposits as u64 * Params::default().account_fee.0;
    let params = Params { reserve_target: Sats(4 * floor), ..Params::default() };
    let mut bench = Bench::with(&[&[2 * reserve], coins].concat(), reserve, params);
    bench.set_market(1);
    bench.hand_over();
    bench
}

/// One block's income. It keeps the reserve just far enough over its floor for the smallest of fee outputs.
fn trickle(bench: &mut Bench, market: u64) {
    let home = bench.witness().addresses().home().unwrap().clone();
    bench.send(&[home.output(Sats(1_000 * market + 1_000))]);
}

/// Deposits `coins` at the baton's address, and has them credited.
fn fill_home(bench: &mut Bench, coins: &[u64]) {
    for some in coins.chunks(20) {
        some.iter().for_each(|&coin| _ = bench.deposit(1, &account(0), coin));
        bench.ledger.mine();
    }
    bench.mine(BURIED_DEPTH + 1);
    bench.grow(1);
}

/// What the cheapest series of sweeps and payouts costs that pays `amount`, worked out from Basalt's coins alone.
fn cheapest_series(bench: &Bench, amount: u64, market: u64) -> Option<u64> {
    let mut coins = [bench.coins_at(0), bench.coins_at(1)].concat();
    coins.sort_unstable();
    let wanted = amount + bench.balance().reserve.0;
    let enough = |count: &usize| coins.iter().rev().take(*count).sum::<u64>() >= wanted;
    let inputs = (1..=coins.len()).find(enough)? as u64;
    Some(market * (58 * inputs + 300 * inputs.div_ceil(98) + 600))
}

/// The vaults differ in where their large and small coins lie, in their reserves, and in whether they have income.
#[test]
fn if_half_of_the_reserve_can_pay_for_some_series_of_payouts_and_sweeps_the_withdrawal_is_paid() {
    let (small, large) = (vec![CENT; 200], vec![COIN; 2]);
    let layouts = [(&small, &[][..]), (&large, &small[..]), (&[&large[..], &small].concat(), &small[..100])];
    let (market, mut judged, mut unpaid) = (20, 0, Vec::new());
    for ((layout, (old, home)), reserve, amount, has_income) in
        iproduct!(layouts.iter().enumerate(), [150_000, 900_000], [60 * CENT, 180 * CENT], [false, true])
    {
        let mut bench = at_the_floor(old, reserve, home.len());
        fill_home(&mut bench, home);
        bench.set_market(market);
        for _ in 0..=BURIED_DEPTH {
            if has_income {
                trickle(&mut bench, market);
            }
            bench.mine(1);
        }
        if cheapest_series(&bench, amount, market).is_none_or(|cost| 2 * cost > bench.balance().reserve.0) {
            continue;
        }
        judged += 1;
        bench.save(&[amount]);
        for _ in 0..12 {
            if has_income {
                trickle(&mut bench, market);
            }
            if bench.paid().is_empty() {
                bench.mine_slowly(1);
            }
        }
        if bench.paid() != bench.requested {
            unpaid.push((layout, reserve, amount, has_income, bench.delay()));
        }
    }
    assert_eq!(unpaid, []);
    assert!(judged >= 18, "only {judged} could be paid for");
}

#[test]
fn small_income_does_not_slow_the_sweeps_that_a_withdrawal_waits_for() {
    let mut bench = at_the_floor(&[CENT; 400], COIN / 10, 0);
    bench.set_market(5);
    for block in 0..3 * BURIED_DEPTH {
        if block == 2 * BURIED_DEPTH {
            bench.save(&[300 * CENT]);
        }
        trickle(&mut bench, 5);
        bench.mine_slowly(1);
    }
    assert_eq!(bench.paid(), bench.requested, "{} coins are left", bench.coins_at(0).len());
}

#[test]
fn one_large_coin_is_swept_if_the_many_small_ones_at_home_cost_too_much() {
    let mut bench = at_the_floor(&[5 * COIN], 100_000, 200);
    fill_home(&mut bench, &[CENT; 200]);
    bench.set_market(100);
    bench.save(&[150 * CENT]);
    bench.mine_slowly(BURIED_DEPTH);
    assert_eq!(bench.paid(), bench.requested, "{:?}", bench.delay());
}

/// The baton holds the withdrawal and its cushion, and not the fee outputs as well. The signers of the old address are gone.
#[test]
fn fee_outputs_that_nobody_waits_for_do_not_take_the_next_withdrawals_coins() {
    let mut bench =
        Bench::with(&[COIN; 100], COIN / 10, Params { reserve_target: Sats(CENT), ..Params::default() });
    bench.unsweepable = Some(Epoch(0));
    bench.hand_over();
    bench.mine(3);
    bench.mute = devices(0..15);
    bench.set_market(20);
    bench.save(&[bench.coins_at(1)[0] - bench.balance().reserve.0 / 2 - 20_000]);
    let before = bench.balance().fee_outputs;
    bench.mute.clear();
    bench.mine_slowly(1);
    assert_eq!(bench.paid(), bench.requested, "{:?}", bench.delay());
    assert!(bench.balance().fee_outputs > before, "the cushion pays for the fee outputs");
}

/// Gathering takes over half of the reserve, and the other address's fee outputs would take half. Its signers are gone.
#[test]
fn sweeps_that_nobody_waits_for_leave_what_gathering_will_cost() {
    let params = Params { reserve_target: Sats(4_000), ..Params::default() };
    let mut bench = Bench::with(&[COIN], 400_000, params);
    bench.set_market(1);
    bench.hand_over();
    fill_home(&mut bench, &[CENT; 200]);
    (bench.mute, bench.unsweepable) = (devices(0..15), Some(Epoch(0)));
    bench.send(&vec![bench.vault(0).output(Sats(50_000)); 1_000]);
    bench.mine(1);
    let market = secure_reserve(&bench) * 6 / 10 / (200 * 58);
    bench.set_market(market);
    bench.save(&[bench.coins_at(1).iter().sum::<u64>() - 3 * CENT]);
    bench.mute.clear();
    bench.mine_slowly(2 * BURIED_DEPTH);
    assert_eq!(bench.paid(), bench.requested, "{:?}", bench.delay());
}

/// A handover at 20 sat/vB has left less than `reserve`, and a top-up of 1 BTC was mined just after it.
fn with_an_overtaken_top_up(reserve: u64) -> Bench {
    let mut bench = Bench::with(&[COIN], reserve, Params { reserve_target: Sats(COIN), ..Params::default() });
    bench.set_market(20);
    bench.hand_over();
    assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(1)));
    bench.send(&[bench.vault(0).output(Sats(COIN))]);
    bench.mine(1);
    bench
}

fn secure_reserve(bench: &Bench) -> u64 {
    bench.witness().reserve().secure(&bench.chain).unwrap().0
}

#[test]
fn an_overtaken_top_up_arrives_however_low_the_reserve_is() {
    for (reserve, withdrawals) in iproduct!([20_000, 30_000, 50_000, 100_000], [0, 1]) {
        let mut bench = with_an_overtaken_top_up(reserve);
        for _ in 0..3 * BURIED_DEPTH {
            bench.save(&vec![100_000; withdrawals]);
            bench.mine_slowly(1);
        }
        assert!(secure_reserve(&bench) > COIN / 2, "{} is left of {reserve}", secure_reserve(&bench));
        assert_eq!(bench.paid(), bench.requested, "with {reserve}");
    }
}

#[test]
fn it_arrives_by_the_script_once_a_withdrawal_needs_it() {
    let mut bench = with_an_overtaken_top_up(100_000);
    bench.stall_every_session();
    for _ in 0..5 * BURIED_DEPTH {
        bench.save(&[100_000]);
        bench.mine_slowly(1);
    }
    assert!(secure_reserve(&bench) > COIN / 2, "{}", secure_reserve(&bench));
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn a_gift_whose_signers_are_gone_does_not_make_a_vault_short_that_can_still_pay() {
    let mut bench = with_an_overtaken_top_up(200_000);
    bench.unsweepable = Some(Epoch(0));
    bench.mine_slowly(3 * BURIED_DEPTH);
    assert_eq!(bench.witness().reserve().deficit(&bench.chain), Sats::ZERO);
    bench.save(&[100_000]);
    bench.mine_slowly(1);
    assert_eq!(bench.paid(), bench.requested);
}

/// The other address's batches are worth more than the top-up, and the income always buys one of them a small fee output.
#[test]
fn small_income_does_not_keep_a_top_up_waiting_behind_another_address() {
    let mut bench = at_the_floor(&[COIN; 600], 2_000_000, 0);
    bench.hand_over();
    bench.set_market(5);
    for block in 0..4 * BURIED_DEPTH {
        if block == 2 * BURIED_DEPTH {
            bench.send(&[bench.vault(1).output(Sats(COIN / 2))]);
        }
        trickle(&mut bench, 5);
        bench.mine_slowly(1);
    }
    assert!(!bench.coins_at(1).contains(&(COIN / 2)));
}

#[test]
fn a_withdrawal_whose_coins_the_market_has_outgrown_is_not_said_to_await_sweeps() {
    let mut bench = Bench::with(&[&[2_000_000][..], &[20_000; 200]].concat(), 2_000_000, Params::default());
    bench.set_market(400);
    bench.save(&[3_500_000]);
    bench.mine_slowly(2);
    assert_eq!((bench.paid().len(), bench.delay()), (0, Some(Delay::ReserveEmpty)));
}

#[test]
fn a_device_names_the_reserve_if_those_coins_are_too_small_only_for_the_spend_path_that_is_left() {
    let mut bench = Bench::with(&[&[2_000_000][..], &[7_000; 200]].concat(), 2_000_000, Params::default());
    bench.down = devices([0, 3, 5, 9]);
    bench.set_market(100);
    bench.save(&[1_020_000]);
    bench.mine_slowly(2);
    assert_eq!((bench.paid().len(), bench.delay()), (0, Some(Delay::ReserveEmpty)));
}

#[test]
fn fee_outputs_for_coins_that_a_handover_spends_do_not_sweep_dust_beyond_its_budget() {
    let mut bench = Bench::with(&[&[COIN; 950][..], &[330; 1_500]].concat(), 5 * COIN, Params::default());
    bench.set_market(100);
    bench.record(&[940 * COIN]);
    bench.hand_over();
    assert_eq!(bench.paid(), bench.requested);
    let before = bench.held();
    bench.mine_slowly(4);
    let (burnt, left) = (before - bench.held(), bench.coins_at(0).len());
    assert!(burnt <= Params::default().dust_budget.0 && left < 1_500, "{burnt} sat, with {left} coins left");
}

/// Its first address holds 300 larger coins, which stay there.
fn under_the_floor(reserve: u64, params: Params) -> Bench {
    let mut bench = Bench::with(&[COIN; 300], reserve, Params { reserve_target: Sats(10 * COIN), ..params });
    bench.hand_over();
    bench
}

#[test]
fn deposits_to_the_last_set_are_credited_while_the_reserve_is_under_its_floor() {
    let mut bench = under_the_floor(COIN / 10, Params::default());
    pay(&mut bench, 0, 1, CENT, LIMIT);
    bench.deposit(0, &account(2), 50_000);
    mine(&mut bench, 3 * BURIED_DEPTH);
    assert_eq!(credited(&bench).len(), 2);
    assert!(bench.coins_at(0).len() > 200, "the other coins wait for a top-up");
}

#[test]
fn a_deposit_is_forwarded_while_the_daily_limit_for_sweeps_is_used_up() {
    let params = Params { daily_fee_limit: Sats(200_000), ..Params::default() };
    let mut bench = Bench::with(&[COIN; 2_000], COIN, params);
    bench.unsweepable = Some(Epoch(0));
    bench.hand_over();
    assert!(bench.witness().reserve().fee_limit_left(&bench.chain).unwrap().1 < Sats(5_000));
    bench.unsweepable = None;
    let deposit = pay(&mut bench, 0, 1, CENT, LIMIT);
    mine(&mut bench, 2);
    assert!(bench.ledger.coin(&deposit.outpoint).is_none());
}

#[test]
fn a_deposit_that_the_reserve_could_not_sweep_stays_reclaimable_while_no_joint_forward_is_signed() {
    let mut bench = under_the_floor(100_000, Params::default());
    bench.unsweepable = Some(Epoch(1));
    let deposit = pay(&mut bench, 0, 1, CENT, LIMIT);
    mine(&mut bench, 3);
    assert!(bench.ledger.coin(&deposit.outpoint).is_some());

    bench.send(&[bench.vault(1).output(Sats(CENT))]);
    mine(&mut bench, 4 * BURIED_DEPTH);
    assert_eq!(credited(&bench).len(), 1);
}

#[test]
fn a_strangers_late_deposits_neither_use_up_the_reserve_nor_hold_up_a_withdrawals_sweeps() {
    let mut bench = under_the_floor(60_000, Params::default());
    for _ in 0..60 {
        bench.deposit(0, &account(1), 20_000);
        bench.mine_slowly(1);
    }
    bench.save(&[50_000]);
    bench.mine_slowly(1);
    assert_eq!(bench.paid(), bench.requested);

    let mut bench = under_the_floor(COIN / 10, Params::default());
    for block in 0..3 * BURIED_DEPTH {
        if block == 2 * BURIED_DEPTH {
            bench.save(&[250 * COIN]);
        }
        (0..20).for_each(|_| _ = bench.deposit(0, &account(1), 20_000));
        bench.mine_slowly(1);
    }
    assert_eq!(bench.paid(), bench.requested);
}

/// The first set's heaviest member mines no block, so it has no seat in the second set, and leaves.
#[test]
fn a_gift_to_a_set_that_has_left_is_not_fetched_during_a_spike() {
    for amounts in [&[][..], &[100_000]] {
        let params = Params { reserve_target: Sats(COIN), ..Params::default() };
        let mut bench = Bench::with_committee(&[10, 10, 10, 10, 60], &[COIN], 200_000, params);
        bench.hand_over();
        assert_eq!(bench.witness().addresses().home(), Some(&bench.vault(1)));
        bench.down = members([4]);
        bench.set_market(400);
        bench.send(&[bench.vault(0).output(Sats(COIN))]);
        bench.mine_slowly(3);
        bench.save(amounts);
        bench.mine_slowly(2 * BURIED_DEPTH);
        assert!(bench.witness().reserve().outgrown_rescue_rate(&bench.chain).is_some());

        bench.set_market(5);
        bench.save(&[100_000]);
        bench.mine_slowly(2);
        assert_eq!(bench.paid(), bench.requested, "{:?}", bench.delay());
    }
}
