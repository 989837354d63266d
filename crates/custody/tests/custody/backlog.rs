//! A backlog with hostile signers, pins, a rising market, estimates that are off and eager recipients is paid on time and near the market.

use attacks::Attack;
use basalt::{Entry, Rate, filler};
use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, ScriptBuf, TxOut, WPubkeyHash};
use chain::testing::Kept;
use chain::testing::{device, producer};
use chain::{BURIED_DEPTH, Params, SAVED_DEPTH};
use policy::tx::payout::PayoutTerms;
use policy::tx::proposal::Terms;
use policy::tx::refusal::Refusal;
use primitives::{Digest, FeeRate, Millis, Seq};

use crate::bench::{Bench, COIN, TICK, devices, open_script};
use crate::hostile::{POOLS, compromise};
use crate::pins::spending;
use crate::thrift::{HOSTILE_MEMBERS, sped_up, verdict};

const SPEED: u32 = 60;
const TICKS_AN_HOUR: u64 = 3_600_000 / SPEED as u64 / TICK.0;
/// One recipient in so many spends its payment as soon as it sees it.
const EAGER_ONE_IN: usize = 20;
/// What a payout by two keys holds of this mix of recipients.
const ROOM: u64 = 3_150;

#[derive(Clone, Copy, Debug)]
struct Storm {
    per_hour: u64,
    ticks: u64,
    attacks: &'static [Attack],
    has_pins: bool,
    is_rising: bool,
    has_eager_recipients: bool,
    /// In percent.
    spread: u64,
}

const FLOOD: Storm = Storm {
    per_hour: 25_000,
    ticks: TICKS_AN_HOUR,
    attacks: &Attack::WASTES,
    has_pins: true,
    is_rising: true,
    has_eager_recipients: true,
    spread: 10,
};

#[derive(Debug, Default)]
struct Outcome {
    withdrawals: u64,
    /// The blocks that they waited beyond those of a payer that signs at once and fills every payout.
    lost_blocks: u64,
    fees: u64,
    at_market: u64,
}

/// A number under `bound` that follows from `of`.
fn draw(of: (u64, &str, u64), bound: u64) -> u64 {
    let Digest([a, b, c, d, ..]) = Digest::of("backlog", &of);
    u64::from(u32::from_le_bytes([a, b, c, d])) % bound
}

fn pending(bench: &Bench) -> Option<Entry> {
    bench.ledger.mempool().spender(&bench.witness().basalt().baton()?.outpoint).cloned()
}

/// Has recipients of `payout` spend their payments in so many vB each at `rate`, until Basalt refuses one.
fn spend_from(bench: &mut Bench, payout: &Entry, vbytes: u64, rate: Rate) {
    for (vout, payment) in (0..).zip(&payout.tx.output).filter(|(_, it)| it.script_pubkey.is_p2wsh()) {
        let change = TxOut { value: payment.value - rate.fee(vbytes), ..payment.clone() };
        let outputs = vec![change, filler::padding(vbytes.saturating_sub(119))];
        if bench
            .ledger
            .submit(spending(&[OutPoint::new(payout.txid, vout)], &open_script(0), outputs))
            .is_err()
        {
            return;
        }
    }
}

/// Seals and Basalt's blocks come at random, as `seed` says.
fn play(storm: Storm, seed: u64) -> Outcome {
    let mut bench =
        sped_up(Bench::with_committee(&POOLS, &[1_000 * COIN; 5], 10 * COIN, Params::default()), SPEED);
    if !storm.attacks.is_empty() {
        compromise(&mut bench, HOSTILE_MEMBERS.map(producer), &[]);
        compromise(&mut bench, [0, 1, 6, 11].map(device), storm.attacks);
        bench.dawdle = Millis(280);
    }
    bench.mine(6);
    let (mut outcome, mut seen, mut wants_pin) = (Outcome::default(), None, false);
    let mut ideal = 0;
    for tick in 0.. {
        let due = (storm.per_hour * tick.min(storm.ticks) / TICKS_AN_HOUR) as usize;
        for number in bench.requested.len()..due {
            let script = match number % EAGER_ONE_IN {
                0 => open_script(0).to_p2wsh(),
                _ => ScriptBuf::new_p2wpkh(&WPubkeyHash::all_zeros()),
            };
            bench.request(script, 2_000_000);
        }
        if draw((seed, "seal", tick), TICKS_AN_HOUR / 120) == 0 {
            bench.grow(1);
            if bench.chain.deep() != bench.chain.sealed() {
                bench.network.seal_deep(&mut bench.chain);
            }
        }
        if storm.is_rising && tick > 0 && tick < storm.ticks && tick % (TICKS_AN_HOUR / 4) == 0 {
            let market = bench.ledger.market_rate().sat_per_kvb();
            bench.ledger.set_market_rate(Rate::from_sat_per_kvb(market * 115 / 100));
        }
        let (market, height) = (bench.ledger.market_rate(), u64::from(bench.ledger.height()));
        for (number, &node) in (0..).zip(bench.nodes.keys()) {
            let error = draw((seed, "error", number << 32 | ((height + number) / 3)), 2 * storm.spread + 1);
            bench.skew.insert(node, 100 - storm.spread + error);
        }
        wants_pin |= storm.has_pins && tick < storm.ticks && tick % (TICKS_AN_HOUR / 6) == 1;
        if let Some(payout) = pending(&bench).filter(|_| tick % 2 == 0) {
            if seen.replace(payout.txid) != Some(payout.txid) && storm.has_eager_recipients {
                spend_from(&mut bench, &payout, 120, market);
            }
            let taken: u64 = bench.ledger.mempool().cluster(payout.txid).iter().map(|it| it.vbytes).sum();
            if let Some(room) = 100_700u64.checked_sub(taken).filter(|&room| wants_pin && room > 1_000) {
                spend_from(&mut bench, &payout, room.min(99_900), Rate::from_sat_per_vb(1));
                wants_pin = false;
            }
        }
        let is_block = draw((seed, "block", tick), TICKS_AN_HOUR / 6) == 0;
        let payout = pending(&bench);
        if is_block {
            bench.ledger.mine();
        }
        bench.run(TICK);
        if is_block {
            let Seq(saved) = bench.chain.recorded_at(bench.chain.sealed()).unwrap();
            let Seq(paid) = bench.witness().basalt().baton().unwrap().paid;
            ideal = saved.min(ideal + ROOM);
            outcome.lost_blocks += ideal.saturating_sub(paid);
            if let Some(payout) = payout.filter(|it| bench.ledger.mempool().get(&it.txid).is_none()) {
                outcome.fees += payout.fee.to_sat();
                outcome.at_market += market.fee(payout.vbytes).to_sat();
            }
            if tick >= storm.ticks && paid == due as u64 {
                outcome.withdrawals = paid;
                break;
            }
        }
        assert!(tick < storm.ticks + 5 * TICKS_AN_HOUR, "the queue is held up");
    }
    outcome
}

/// What the pending payout pays, in percent of the market.
fn percent_of_market(bench: &Bench) -> u64 {
    let payout = pending(bench).unwrap();
    100 * payout.fee.to_sat() / bench.ledger.market_rate().fee(payout.vbytes).to_sat()
}

/// A vault whose posted price has been buried in this market.
fn vault(market: u64) -> Bench {
    let mut bench = Bench::with(&[100 * COIN; 5], 10 * COIN, Params::default());
    bench.set_market(market);
    bench.save(&[60_000]);
    bench.mine(BURIED_DEPTH + 1);
    bench
}

fn request(bench: &mut Bench, count: usize) {
    (0..count).for_each(|_| bench.request(open_script(0).to_p2wsh(), 2_000_000));
}

/// Spreads the devices' estimates evenly over 1 ± 0.1. The leader has the lowest.
fn spread_estimates(bench: &mut Bench) {
    bench.skew = (0..15).map(|number| (device(number).key(), 90 + number as u64 * 20 / 14)).collect();
    bench.run(Millis(1_200));
}

#[test]
fn what_recipients_spend_from_small_payouts_does_not_raise_the_rate_of_the_large_one_that_they_grow_into() {
    for attacks in [&[][..], &[Attack::Outbid]] {
        let mut bench = vault(5);
        compromise(&mut bench, (0..4).map(device).filter(|_| !attacks.is_empty()), attacks);
        let arrivals = [&[20; 5][..], &[400; 2], &[0; SAVED_DEPTH as usize]].concat();
        for count in arrivals {
            request(&mut bench, count);
            bench.grow(1);
            if bench.chain.deep() != bench.chain.sealed() {
                bench.network.seal_deep(&mut bench.chain);
            }
            bench.run(Millis(600));
            if let Some(payout) = pending(&bench) {
                spend_from(&mut bench, &payout, 120, Rate::from_sat_per_vb(5));
            }
        }
        assert!(percent_of_market(&bench) <= 125, "{attacks:?}: {}%", percent_of_market(&bench));
        bench.mine(1);
        assert_eq!(bench.paid(), bench.requested, "{attacks:?}");
    }
}

/// Saves a few withdrawals at a time beside a large pending payout. Returns how many of the 12 seals a payout followed, and the last one's
/// percent of the market.
fn trickle_into_a_large_payout(mut bench: Bench, has_eager_recipients: bool) -> (usize, u64) {
    bench.set_market(5);
    bench.save(&[60_000]);
    bench.mine(BURIED_DEPTH + 1);
    request(&mut bench, 2_000);
    bench.save(&[]);
    let is_followed = |_: &u8| {
        let before = pending(&bench).unwrap();
        if has_eager_recipients {
            spend_from(&mut bench, &before, 120, Rate::from_sat_per_vb(5));
        }
        bench.run(Millis(600));
        request(&mut bench, 3);
        bench.save(&[]);
        pending(&bench).unwrap().txid != before.txid
    };
    let followed = (0..12).filter(is_followed).count();
    (followed, percent_of_market(&bench))
}

#[test]
fn a_few_withdrawals_do_not_wait_for_more_before_they_join_a_large_payout() {
    let bench = Bench::newest(&[100 * COIN; 5], 10 * COIN, Params::default());
    let (followed, percent) = trickle_into_a_large_payout(bench, false);
    assert_eq!(followed, 12);
    // The bid is 105%, and each replacement adds less than 0.1 sat/vB.
    assert!(percent <= 105 + 12 * 2, "{percent}%");
}

#[test]
fn they_do_wait_if_children_must_be_evicted_or_devices_of_an_older_release_would_refuse() {
    let (coins, reserve) = ([100 * COIN; 5], 10 * COIN);
    let benches = [Bench::newest, Bench::with].map(|found| found(&coins, reserve, Params::default()));
    for (bench, has_eager_recipients) in benches.into_iter().zip([true, false]) {
        let (followed, percent) = trickle_into_a_large_payout(bench, has_eager_recipients);
        assert!(followed < 12 && percent <= 120, "{followed} payouts, {percent}%");
    }
}

#[test]
fn a_payout_that_the_market_has_only_just_passed_is_not_raised_fourfold_although_estimates_are_low() {
    let mut bench = vault(100);
    spread_estimates(&mut bench);
    bench.save(&[60_000]);
    bench.mute = devices(0..15);
    bench.skew.values_mut().for_each(|percent| *percent -= 2);
    bench.set_market(113);
    bench.mine(2);
    bench.mute.clear();
    bench.run(Millis(4_000));
    assert!((100..=115).contains(&percent_of_market(&bench)), "{}%", percent_of_market(&bench));
}

#[test]
fn blocks_that_left_out_a_payout_under_the_estimate_are_no_reason_to_bid_far_over_it() {
    let mut bench = vault(5);
    bench.save(&[60_000]);
    bench.mute = devices(0..15);
    bench.set_market(6);
    bench.mine(2);
    bench.mute.clear();
    bench.run(Millis(4_000));
    assert!((100..=110).contains(&percent_of_market(&bench)), "{}%", percent_of_market(&bench));
}

#[test]
fn the_first_large_payout_of_a_leader_whose_estimate_is_a_tenth_too_low_is_mined() {
    let mut bench = vault(100);
    spread_estimates(&mut bench);
    request(&mut bench, 1_000);
    bench.save(&[]);
    bench.mine(1);
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn devices_refuse_a_payout_under_their_middle_estimate() {
    let mut bench = vault(100);
    spread_estimates(&mut bench);
    bench.mute = devices(0..15);
    bench.save(&[60_000]);
    let verdicts = [95, 101].map(|rate| {
        let terms = PayoutTerms { rate: FeeRate::from_sat_per_vb(rate), ..bench.payout_terms() };
        verdict(&mut bench, 0, Terms::Payout(terms))
    });
    assert_eq!(verdicts, [Err(Refusal::Wasteful), Ok(())]);
}

#[test]
fn a_device_that_steps_in_for_a_long_queue_does_not_meet_the_saboteur_that_the_leader_has_left_out() {
    let (mut bench, saboteur) = (vault(5), device(3).key());
    bench.garbled = [saboteur].into();
    bench.save(&[60_000]);
    bench.run(Millis(1_200));
    bench.mine(1);
    (bench.mute, bench.answers) = (devices([0]), Vec::new());
    request(&mut bench, 1_000);
    bench.save(&[]);
    bench.run(Millis(3_000));
    assert!(pending(&bench).is_some());
    assert!(bench.answers.iter().all(|&(signer, _)| signer != saboteur));
}

#[test]
fn a_node_sees_each_payout_of_a_long_queue_at_once_and_counts_no_earlier_wait_against_the_signers() {
    let (mut bench, node) = (vault(5), producer(3).key());
    bench.job_time = TICK;
    request(&mut bench, 5_000);
    bench.save(&[]);
    for _ in 0..2 {
        bench.run(Millis(8_000));
        bench.ledger.mine();
        bench.run(TICK);
        assert_eq!(bench.nodes[&node].payouts().unsigned_for(Millis(8_000), bench.now), Millis::ZERO);
        while pending(&bench).is_none() {
            bench.run(TICK);
        }
        bench.run(Millis(200));
        let seen = bench.nodes[&node].payouts().pending().map(|it| it.txid);
        assert_eq!(seen, pending(&bench).map(|it| it.txid));
    }
}

/// `PER_HOUR` and `SEEDS` choose the runs, and `WITHOUT` lists the troubles to leave out.
#[test]
#[ignore = "a measurement: run it with --ignored --nocapture"]
fn measure_a_stormy_backlog() {
    let var = |name, default: &str| std::env::var(name).unwrap_or(default.into());
    let without = var("WITHOUT", "");
    let per_hour = var("PER_HOUR", "25000").parse().unwrap();
    let storm = Storm {
        per_hour,
        ticks: TICKS_AN_HOUR * if per_hour > 20_000 { 1 } else { 2 },
        attacks: if without.contains("attacks") { &[] } else { FLOOD.attacks },
        has_pins: !without.contains("pins"),
        is_rising: !without.contains("rises"),
        has_eager_recipients: !without.contains("eager"),
        spread: if without.contains("spread") { 0 } else { FLOOD.spread },
    };
    let seeds = var("SEEDS", "1,2,3,4");
    let outcomes = std::thread::scope(|scope| {
        let runs = seeds.split(',').map(|seed| scope.spawn(move || play(storm, seed.parse().unwrap())));
        Vec::from_iter(Vec::from_iter(runs).into_iter().map(|run| run.join().unwrap()))
    });
    for Outcome { withdrawals, lost_blocks, fees, at_market } in outcomes {
        println!(
            "+{:.3} blocks, {:.3} times the market",
            lost_blocks as f64 / withdrawals as f64,
            fees as f64 / at_market as f64
        );
    }
}
