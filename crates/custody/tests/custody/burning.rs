//! Whatever all the devices do, fees come from the reserve alone, and no faster than the daily limit.

use basalt::faucet::Faucet;
use basalt::filler::padding;
use basalt::{Rate, Rules};
use bitcoin::Transaction;
use chain::testing::account;
use chain::{Amended, BURIED_DEPTH, FeeSettings, Params};
use custody::testing;
use policy::tx::delay::Delay;
use policy::tx::payout::PayoutTerms;
use policy::tx::proposal::Terms;
use policy::tx::refusal::Refusal;
use policy::tx::sweep::SweepTerms;
use primitives::{FeeRate, Millis, Sats};
use vault::{SpendPath, Tier};

use crate::bench::{Bench, COIN, devices};
use crate::deposits::{amend, credited};
use crate::hostile::POOLS;
use crate::recycling::finish;

pub(crate) const BY_SCRIPT: SpendPath = SpendPath::Script { tier: Tier::Normal, members: 3 };

/// Every sweep of the first address that honest members would sign now, each burning all that it may.
pub(crate) fn most_expensive_sweeps(bench: &Bench, spend_path: SpendPath) -> Vec<Transaction> {
    let terms = (0..).map_while(|batch| bench.most_expensive_sweep(0, batch, spend_path).ok());
    terms.map(|terms| bench.signed_for(Terms::Sweep(terms)).unwrap()).collect()
}

/// The payout that takes the most from the reserve, of those that honest members would sign now.
fn dearest_payout(bench: &Bench) -> Result<Transaction, Refusal> {
    let mut terms = bench.payout_terms();
    terms.rate = terms.rate.scaled(5, 4);
    terms.fee = testing::most_fee(bench.witness(), &bench.chain, &Terms::Payout(terms))?;
    loop {
        match bench.signed_for(Terms::Payout(terms)) {
            Err(Refusal::FeeTooHigh) => terms.fee = Sats(terms.fee.0 * 15 / 16),
            verdict => return verdict,
        }
    }
}

fn submit(bench: &mut Bench, transactions: impl IntoIterator<Item = Transaction>) {
    transactions.into_iter().for_each(|tx| _ = bench.ledger.submit(tx));
}

#[test]
fn late_deposits_arrive_whole_when_the_market_rises_and_their_sweep_is_replaced() {
    let mut bench = Bench::new(&[COIN; 300]);
    bench.elect();
    bench.run(Millis(50));
    let amounts = [251_609, 90_000, COIN];
    let due = amounts.map(|sats| sats - bench.deposit_fee().0);
    amounts.iter().for_each(|&sats| _ = bench.deposit(0, &account(1), sats));
    // The deposits follow the handover, and are late.
    bench.mine(1);
    bench.run(Millis(600));
    bench.set_market(500);
    bench.run(Millis(4_000));
    finish(&mut bench);
    bench.mine(BURIED_DEPTH);

    let mut credits = credited(&bench);
    credits.sort_by_key(|credit| due.iter().position(|it| it == credit));
    assert_eq!((credits, bench.coins_at(0)), (due.to_vec(), vec![]));
}

#[test]
fn a_sweep_that_burns_all_it_may_and_is_never_mined_does_not_strand_its_fee_output() {
    for takes_the_coin in [true, false] {
        let mut bench = Bench::new(&[COIN; 3]);
        bench.elect();
        finish(&mut bench);
        bench.unsweepable = Some(bench.vault(0).epoch());
        bench.send(&[bench.vault(0).output(Sats(COIN))]);
        bench.mine(1);
        bench.set_market(20);
        bench.run(Millis(4_000));
        bench.mine(1);
        let with_coin = most_expensive_sweeps(&bench, BY_SCRIPT);

        // The coin paid too little to be mined again, which leaves its fee output alone.
        bench.mute = devices(0..15);
        bench.ledger.reorg(2).unwrap();
        bench.mine(1);
        let sweep = if takes_the_coin { with_coin } else { most_expensive_sweeps(&bench, BY_SCRIPT) };
        bench.ledger.submit(sweep[0].clone()).unwrap();
        bench.set_market(120);
        bench.mine(1);
        assert_eq!(bench.coins_at(0).len(), 1);

        (bench.unsweepable, bench.mute) = Default::default();
        bench.mine_slowly(5);
        assert_eq!(bench.coins_at(0), [0; 0]);
    }
}

#[test]
fn a_late_deposit_arrives_whole_by_the_most_expensive_sweep_there_is() {
    let mut bench = Bench::new(&[COIN; 3]);
    bench.elect();
    finish(&mut bench);
    bench.unsweepable = Some(bench.vault(0).epoch());
    let due = 20_000 - bench.deposit_fee().0;
    bench.deposit(0, &account(1), 20_000);
    bench.mine(2);

    let terms = bench.most_expensive_sweep(0, 0, BY_SCRIPT).unwrap();
    let greedier = SweepTerms { fee: terms.fee + Sats(1), ..terms };
    assert_eq!(bench.signed_for(Terms::Sweep(greedier)), Err(Refusal::OverBudget));
    let sweeps = most_expensive_sweeps(&bench, BY_SCRIPT);
    assert_eq!(sweeps[0].output[0].value.to_sat(), 20_000 + 370, "only room for a replacement is left");
    submit(&mut bench, sweeps);
    bench.mine(BURIED_DEPTH);
    assert_eq!(credited(&bench), [due]);
}

/// Each block brings late deposits that are a satoshi larger than the last, so that every sweep is for other coins.
#[test]
fn sweeps_that_are_kept_back_and_broadcast_together_never_touch_what_is_owed() {
    const RESERVE: u64 = 1_000_000;
    let params = Params { reserve_target: Sats(RESERVE), ..Params::default() };
    let mut bench = Bench::with(&[COIN; 150], RESERVE, params);
    bench.unsweepable = Some(bench.vault(0).epoch());
    bench.hand_over();
    let mut kept_back = Vec::new();
    for block in 0..12 {
        (0..40).for_each(|_| _ = bench.deposit(0, &account(1), 2 * COIN + block));
        bench.mine(1);
        kept_back.extend(
            [SpendPath::KeyPath, BY_SCRIPT]
                .into_iter()
                .flat_map(|spend_path| most_expensive_sweeps(&bench, spend_path)),
        );
    }
    let before = bench.balance();
    assert!(kept_back.len() >= 12);

    for sweep in kept_back.into_iter().rev() {
        submit(&mut bench, [sweep]);
        bench.mute = devices(0..15);
        bench.mine(1);
    }
    let after = bench.balance();
    assert!(after.held < before.held && after.fee_outputs < before.fee_outputs);
    assert!(after.reserve >= before.reserve && after.shortfall == Sats::ZERO);
    assert_eq!(after.owed + after.uncredited, before.owed + before.uncredited);
}

/// Basalt's blocks are about a hundredth of their size here, so that the sweeps fill more of them than an estimate looks at.
#[test]
fn the_vaults_own_sweeps_raise_the_estimate_and_not_what_they_may_burn() {
    let rules = Rules { max_block_vbytes: 12_000, ..Rules::default() };
    let params = Params { max_tx_size: primitives::VBytes(10_000), ..Params::default() };
    let mut bench = Bench::with_rules(rules, &POOLS, &[COIN; 520], 6 * COIN, params);
    bench.unsweepable = Some(bench.vault(0).epoch());
    bench.hand_over();
    bench.mute = devices(0..15);
    let (before, estimate) = (bench.balance(), |bench: &Bench| bench.ledger.estimate_rate(25));
    let market = estimate(&bench);
    let spend_path = SpendPath::Script { tier: Tier::Normal, members: 2 };
    for _ in 0..2 {
        let sweeps = most_expensive_sweeps(&bench, spend_path);
        submit(&mut bench, sweeps);
        bench.run(Millis(600));
        assert!(estimate(&bench) > market);
    }
    while bench.mempool_len() > 0 {
        bench.ledger.mine();
    }
    bench.run(Millis(100));
    // The largest input is 1,000 vB, there is one fee output to eight coins, and they are reckoned at 7 sat/vB.
    let burnt = before.held.saturating_sub(bench.balance().held);
    assert!(burnt <= before.fee_outputs && burnt <= Sats(600 * 1_000 * 7), "{burnt}");
}

const LIMIT: u64 = 14_400_000;

fn with_a_small_limit(coins: usize, market: u64) -> Bench {
    let params = Params { daily_fee_limit: Sats(LIMIT), ..Params::default() };
    let mut bench = Bench::with(&vec![COIN; coins], 20 * COIN, params);
    bench.set_market(market);
    bench.mine(BURIED_DEPTH + 1);
    bench
}

#[test]
fn devices_that_burn_all_they_can_take_the_daily_limit_and_no_more() {
    let mut bench = with_a_small_limit(2_000, 200);
    bench.mute = devices(0..15);
    bench.elect();
    let (opening, mut reserves) = (bench.balance().reserve, Vec::new());
    for block in 0..40 {
        reserves.push(bench.balance().reserve.0);
        bench.save(&[50_000]);
        let sweeps = most_expensive_sweeps(&bench, SpendPath::KeyPath);
        // A payout in every other block has the larger allowance.
        let payout = dearest_payout(&bench).ok().filter(|_| block % 2 == 0);
        submit(&mut bench, sweeps.into_iter().chain(payout));
        bench.mine(1);
    }
    for (from, before) in reserves.iter().enumerate() {
        for (blocks, after) in (0..).zip(&reserves[from..]) {
            assert!(before.saturating_sub(*after) <= LIMIT + LIMIT * blocks / 144);
        }
    }
    assert!(opening.saturating_sub(bench.balance().reserve) > Sats(LIMIT), "they came near it");
}

#[test]
fn what_devices_have_burnt_still_counts_once_the_limit_is_amended() {
    for amended in [LIMIT + 1_000, LIMIT / 10] {
        let daily_fee_limit = Sats(LIMIT);
        let params = Params { daily_fee_limit, device_change_delay_seconds: 1, ..Params::default() };
        let Params { fee_cap, reserve_target, .. } = params;
        let mut bench = Bench::newest(&[COIN; 50], 20 * COIN, params);
        bench.set_market(500);
        bench.mine(BURIED_DEPTH + 1);
        bench.mute = devices(0..15);
        bench.save(&[50_000]);
        let payout = dearest_payout(&bench).unwrap();
        submit(&mut bench, [payout]);
        bench.mine(1);
        bench.mute.clear();
        bench.set_market(5);

        amend(
            &mut bench,
            Amended::Fees(FeeSettings { fee_cap, daily_fee_limit: Sats(amended), reserve_target }),
        );
        bench.grow(chain::SAVED_DEPTH);
        bench.network.seal_deep(&mut bench.chain);
        assert_eq!(bench.chain.params_at(bench.chain.sealed().height).daily_fee_limit, Sats(amended));

        // The signers reckon so before a payout has posted the limit, and the books afterwards.
        for _ in 0..2 {
            let (left, _) = bench.witness().reserve().fee_limit_left(&bench.chain).unwrap();
            assert!(left < Sats(amended / 8), "{left} of a limit of {amended} may be burnt again");
            assert!(left > Sats::ZERO, "nothing of a limit of {amended} has been restored");
            bench.save(&[50_000]);
            bench.mine_slowly(2);
        }
        assert_eq!(bench.paid(), bench.requested[1..]);
    }
}

#[test]
fn payments_wait_while_the_limit_is_used_up_and_go_on_as_it_is_restored() {
    let mut bench = with_a_small_limit(50, 500);
    bench.mute = devices(0..15);
    bench.save(&[50_000]);
    let payout = dearest_payout(&bench).unwrap();
    submit(&mut bench, [payout]);
    bench.mine(1);
    bench.mute.clear();
    bench.save(&[50_000]);
    assert_eq!(bench.delay(), Some(Delay::FeeLimit));

    bench.run(Millis(6_000));
    bench.mine(4);
    assert_eq!(bench.paid(), bench.requested[1..]);
}

#[test]
fn a_top_up_raises_neither_the_limit_nor_until_it_is_buried_what_a_payout_may_spend() {
    let params = Params { daily_fee_limit: Sats(LIMIT), ..Params::default() };
    let mut bench = Bench::with(&[COIN; 5], 100_000, params);
    bench.mute = devices(0..15);
    bench.save(&[50_000]);
    let most_fee = |bench: &Bench| {
        testing::most_fee(bench.witness(), &bench.chain, &Terms::Payout(bench.payout_terms())).unwrap().0
    };
    let user_fee = bench.chain.tip_header().fees.0;
    bench.send(&[bench.vault(0).output(Sats(100 * COIN))]);
    for _ in 1..BURIED_DEPTH {
        bench.mine(1);
        assert_eq!(most_fee(&bench), 50_000 + user_fee);
    }
    bench.mine(1);
    assert_eq!(most_fee(&bench), LIMIT / 2 + user_fee);
}

#[test]
fn what_sweeps_do_not_need_returns_to_the_reserve_at_once_and_to_the_limit_when_it_is_buried() {
    let mut bench = with_a_small_limit(300, 5);
    let (before, left) =
        (bench.balance(), |bench: &Bench| bench.witness().reserve().fee_limit_left(&bench.chain).unwrap().1);
    bench.hand_over();
    let sent = bench.balance().fee_outputs;
    assert!(sent > Sats(1_500_000) && bench.balance().reserve + sent < before.reserve);

    assert_eq!(finish(&mut bench), 1);
    let cost = before.held.saturating_sub(bench.balance().held);
    assert!(cost < Sats(100_000) && bench.balance().reserve + cost == before.reserve);
    bench.mine(BURIED_DEPTH - 2);
    assert!(left(&bench) < Sats(LIMIT / 2 - 1_000_000));
    bench.mine(1);
    assert_eq!(left(&bench), Sats(LIMIT / 2));
}

#[test]
fn a_larger_fee_changes_the_batons_amount_and_nothing_else() {
    let mut bench = Bench::with(&[COIN / 100; 200], COIN / 10, Params::default());
    bench.mute = devices(0..15);
    bench.mine(4);
    bench.save(&[COIN / 100; 50]);
    let terms = bench.payout_terms();
    let [plain, expensive] = [0, 500_000]
        .map(|fee| bench.signed_for(Terms::Payout(PayoutTerms { fee: Sats(fee), ..terms })).unwrap());
    assert_eq!((plain.input.len(), &plain.output[1..]), (expensive.input.len(), &expensive.output[1..]));
    assert_eq!(plain.output.len(), 53);
}

#[test]
fn a_sweep_that_pays_too_little_is_replaced_from_its_own_fee_output() {
    let mut bench = Bench::new(&[COIN; 300]);
    bench.mute = devices(0..15);
    bench.elect();
    bench.run(Millis(50));
    let handover = bench.signed_for(Terms::Payout(bench.payout_terms())).unwrap();
    submit(&mut bench, [handover]);
    bench.mine(1);
    for batch in 0..3 {
        let terms =
            SweepTerms { fee: Sats::ZERO, ..bench.most_expensive_sweep(0, batch, BY_SCRIPT).unwrap() };
        let size = testing::draft(bench.witness(), &bench.chain, Terms::Sweep(terms)).unwrap().load.size;
        let fee = FeeRate::from_sat_per_kvb(4_500).fee_for(size);
        let sweep = bench.signed_for(Terms::Sweep(SweepTerms { fee, ..terms })).unwrap();
        bench.ledger.submit(sweep).unwrap();
    }
    bench.mute.clear();
    bench.run(Millis(6_000));
    bench.mine(1);
    assert_eq!(bench.coins_at(0), [0; 0]);
}

#[test]
fn a_stuck_sweep_that_burns_its_whole_fee_output_is_replaced_from_a_larger_one() {
    let mut bench = Bench::new(&[COIN; 300]);
    bench.unsweepable = Some(bench.vault(0).epoch());
    bench.hand_over();
    let sweeps = most_expensive_sweeps(&bench, BY_SCRIPT);
    submit(&mut bench, sweeps);
    bench.unsweepable = None;
    bench.set_market(20);
    bench.mine_slowly(6);
    assert_eq!(bench.coins_at(0), [0; 0]);
}

/// Transactions under the market fee rate are never mined, so they cost their sender nothing.
#[test]
fn a_mempool_full_of_cheap_transactions_does_not_keep_payouts_out() {
    let rules = Rules { max_mempool_vbytes: 500_000, ..Rules::default() };
    let mut bench = Bench::with_rules(rules, &[8, 6, 4, 2], &[COIN; 5], COIN / 20, Params::default());
    let (mut faucet, rate) = (Faucet::default(), Some(Rate::from_sat_per_vb(1)));
    for size in [99_000, 1_000, 1] {
        for _ in 0..200 {
            _ = bench.ledger.submit(faucet.pay(&bench.ledger, &[padding(size)], rate).unwrap());
        }
    }
    assert!(bench.ledger.mempool().vbytes() > 499_800);
    bench.save(&[50_000]);
    bench.mine(1);
    assert_eq!(bench.paid(), bench.requested);
}

/// The reserve is far above its floor. It is the daily limit that leaves nothing for fee outputs.
#[test]
fn gifts_at_an_old_address_do_not_let_devices_pass_the_daily_limit() {
    let mut bench = with_a_small_limit(2_000, 500);
    bench.mute = devices(0..15);
    bench.elect();
    bench.run(Millis(50));
    let handover = dearest_payout(&bench).unwrap();
    submit(&mut bench, [handover]);
    bench.mine(1);
    bench.send(&vec![bench.vault(0).output(Sats(COIN / 4)); 30]);
    bench.mine(BURIED_DEPTH);
    let opening = bench.balance().reserve;
    for _ in 0..30 {
        bench.save(&[50_000]);
        let sweeps = most_expensive_sweeps(&bench, SpendPath::KeyPath);
        let payout = bench.signed_for(Terms::Payout(bench.payout_terms())).ok();
        submit(&mut bench, sweeps.into_iter().chain(payout));
        bench.mine(1);
    }
    let (lost, allowed) = (opening.saturating_sub(bench.balance().reserve), Sats(LIMIT + LIMIT * 30 / 144));
    assert!(lost <= allowed, "the reserve lost {lost} in 30 blocks, and the limit allows {allowed}");
}

/// What the last sweeps burnt sets the size of the next fee outputs, so such devices make each round larger than the last.
#[test]
fn devices_that_keep_sweeps_flowing_through_shallow_reorgs_do_not_pass_the_daily_limit() {
    const LIMIT: u64 = 3_000_000;
    let rules = Rules { max_block_vbytes: 9_000, ..Rules::default() };
    let params =
        Params { max_tx_size: primitives::VBytes(8_100), daily_fee_limit: Sats(LIMIT), ..Params::default() };
    let weights = chain::testing::Setup::default().weights;
    let mut bench = Bench::with_rules(rules, &weights, &[COIN; 2_000], 20 * COIN, params);
    bench.mine(BURIED_DEPTH + 1);
    bench.mute = devices(0..15);
    bench.elect();
    let (opening, mut funded_in_flow) = (bench.balance().reserve, 0);
    for block in 1..=20 {
        bench.save(&[50_000]);
        let terms = (0..8).map_while(|batch| bench.most_expensive_sweep(0, batch, SpendPath::KeyPath).ok());
        let sweeps = Vec::from_iter(terms.map(|it| bench.signed_for(Terms::Sweep(it)).unwrap()));
        let (payout, old) = (dearest_payout(&bench).ok(), bench.vault(0));
        let funds =
            payout.iter().flat_map(|tx| &tx.output).any(|it| it.script_pubkey == *old.script_pubkey());
        funded_in_flow += u32::from(funds && sweeps.len() == 8);
        submit(&mut bench, sweeps.into_iter().chain(payout));
        if block % 7 == 0 {
            bench.ledger.reorg(2).unwrap();
        }
        bench.mine(1);

        let (balance, blocks) = (bench.balance(), block + block / 7);
        assert!(opening.saturating_sub(balance.reserve).0 <= LIMIT + LIMIT * blocks / 144, "{balance:?}");
        assert_eq!(balance.shortfall, Sats::ZERO);
    }
    assert!(funded_in_flow > 0 && bench.balance().reserve + Sats(LIMIT / 2) < opening, "they came near it");
}

/// The chains do not show whether the key path would have worked, so the members sign.
#[test]
fn needless_sweeps_by_the_script_burn_their_fee_outputs_and_nothing_else() {
    let mut bench = Bench::new(&[COIN; 520]);
    bench.unsweepable = Some(bench.vault(0).epoch());
    bench.hand_over();
    bench.mute = devices(0..15);
    let (before, coins) = (bench.balance(), bench.coins_at(0).len());
    assert!(!most_expensive_sweeps(&bench, SpendPath::KeyPath).is_empty());

    let sweeps = most_expensive_sweeps(&bench, BY_SCRIPT);
    bench.ledger.mine_privately(sweeps);
    bench.mine(1);

    let after = bench.balance();
    let burnt = before.held.saturating_sub(after.held);
    assert!(bench.coins_at(0).len() < coins && Sats::ZERO < burnt && burnt <= before.fee_outputs, "{burnt}");
    assert!(after.owed == before.owed && after.reserve >= before.reserve, "{after:?}");
}
