//! A hostile minority makes withdrawals neither late nor dear, and the devices' refusals shut no honest coordinator out.

use attacks::Attack;
use chain::testing::{Network, device, producer};
use chain::{BURIED_DEPTH, Genesis, Params, SAVED_DEPTH};
use cosign::protocol::message::Message;
use policy::tx::forward::ForwardTerms;
use policy::tx::payout::PayoutTerms;
use policy::tx::proposal::Terms;
use policy::tx::refusal::Refusal;
use policy::tx::sweep::SweepTerms;
use primitives::{FeeRate, Key, Millis, Sats};
use store::MemoryStore;
use vault::{SpendPath, Tier};

use crate::bench::{Bench, COIN, TICK, devices, members, open_script};
use crate::burning::BY_SCRIPT;
use crate::forwarding::{LIMIT, mine, most_expensive_forward, pay};
use crate::forwards_attacked::has_arrived;
use crate::hostile::{POOLS, compromise};

/// Six members with 40% of the weight.
pub(crate) const HOSTILE_MEMBERS: [usize; 6] = [1, 3, 5, 7, 8, 10];
/// How many seals come before each Basalt block.
const GAPS: [usize; 4] = [8, 30, 3, 19];
/// That is 2,500 an hour.
const WITHDRAWALS_A_SEAL: usize = 21;
/// That is 20 times the real speed.
const SEAL_EVERY: Millis = Millis(1_500);

#[derive(Debug)]
struct Service {
    first_block_percent: usize,
    percent_of_market: u64,
}

pub(crate) fn sped_up(mut bench: Bench, speed: u32) -> Bench {
    bench.network = Network::with(Genesis { speed, ..Genesis::clone(&bench.network.genesis) });
    bench.chain = bench.network.chain();
    bench.restart_all(|_| MemoryStore::shared());
    bench
}

/// Plays the peak load while the first four coordinators play `attacks`. If they `take_turns`, only one does so before each block.
fn peak(gaps: &[usize], attacks: &[Attack], take_turns: bool) -> Service {
    let mut bench = sped_up(Bench::with_committee(&POOLS, &[10 * COIN; 5], COIN, Params::default()), 20);
    compromise(&mut bench, HOSTILE_MEMBERS.map(producer), &[]);
    let record = |bench: &mut Bench| {
        (0..WITHDRAWALS_A_SEAL).for_each(|_| bench.request(open_script(0).to_p2wsh(), 50_000));
        bench.grow(1);
    };
    (1..SAVED_DEPTH).for_each(|_| record(&mut bench));
    let (mut saved, mut on_time, mut fees, mut vbytes) = (0, 0, 0, 0);
    for (turn, &seals) in gaps.iter().enumerate() {
        for number in 0..4 {
            let is_idle = take_turns && number != turn % 4;
            compromise(&mut bench, [device(number)], if is_idle { &[] } else { attacks });
        }
        for _ in 0..seals {
            record(&mut bench);
            bench.network.seal_deep(&mut bench.chain);
            bench.run(SEAL_EVERY);
        }
        let pending = bench.ledger.mempool().entries().next().map(|it| (it.fee.to_sat(), it.vbytes));
        bench.ledger.mine();
        if let Some((fee, size)) = pending.filter(|_| bench.mempool_len() == 0) {
            (fees, vbytes) = (fees + fee, vbytes + size);
        }
        bench.run(TICK);
        on_time += bench.paid().len().saturating_sub(saved);
        saved += seals * WITHDRAWALS_A_SEAL;
    }
    Service {
        first_block_percent: 100 * on_time / saved,
        percent_of_market: 100 * fees / (5 * vbytes).max(1),
    }
}

/// What a swept UTXO takes in vB and costs in satoshis, while the first sweeper and three other devices play `attacks`.
fn recycle(coins: usize, attacks: &[Attack]) -> (u64, u64) {
    let mut bench = Bench::with_committee(&POOLS, &vec![COIN; coins], 10 * COIN, Params::default());
    bench.elect();
    bench.run(TICK);
    compromise(
        &mut bench,
        [0, 1, 6, 14].map(device).into_iter().chain(HOSTILE_MEMBERS.map(producer)),
        attacks,
    );
    bench.mine(1);
    let left = bench.coins_at(0).len() as u64;
    for _ in 0..120 {
        bench.run(Millis(1_000));
        let sweeps = || bench.ledger.mempool().entries().filter(|it| it.fee.to_sat() >= 5 * it.vbytes);
        if sweeps().map(|it| it.tx.input.len() as u64).sum::<u64>() >= left {
            let (vbytes, fees) =
                sweeps().fold((0, 0), |sum, it| (sum.0 + it.vbytes, sum.1 + it.fee.to_sat()));
            return (vbytes / left, fees / left);
        }
    }
    panic!("the recycle never ends");
}

#[test]
fn no_attack_of_four_coordinators_makes_withdrawals_late_or_dear() {
    let alone = [Attack::Pad, Attack::Outbid, Attack::ShrinkWitness, Attack::FalseReport];
    for attacks in alone.chunks(1).chain([&Attack::WASTES[..]]) {
        let service = peak(&[8, 12, 6], attacks, false);
        assert!(
            service.first_block_percent >= 97 && service.percent_of_market <= 130,
            "{attacks:?}: {service:?}"
        );
    }
}

#[test]
fn shrunk_witnesses_do_not_add_up_to_a_rate_above_the_band() {
    let service = peak(&[4], &[Attack::ShrinkWitness], true);
    assert!(service.first_block_percent == 100 && service.percent_of_market <= 145, "{service:?}");
}

#[test]
#[should_panic(expected = "one device has inflated")]
fn a_device_cannot_raise_a_payouts_rate_by_leaving_room_in_the_witness_empty() {
    let service = peak(&[4], &[Attack::ShrinkWitness], true);
    assert!(service.percent_of_market <= 115, "one device has inflated it: {service:?}");
}

#[test]
fn four_coordinators_in_a_row_cannot_put_a_payout_off_for_twice_as_long_as_one() {
    let [one, four] = [1, 4].map(|idle| {
        let mut bench = Bench::new(&[10 * COIN; 5]);
        bench.hung = devices(0..idle);
        bench.record(&[50_000]);
        bench.network.seal_deep(&mut bench.chain);
        let is_unpaid = |_: &_| {
            bench.run(TICK);
            bench.mempool_len() == 0
        };
        (0..200).take_while(is_unpaid).count()
    });
    assert!(one < four && four < 2 * one, "{one} and {four} ticks");
}

/// How many ticks a payout takes at 100 times the real speed, while the first `liars` devices say that they are making it, and play
/// `attacks`. Basalt mines the payout before it after `block_at` ticks.
fn ticks_behind(liars: usize, attacks: &[Attack], block_at: usize) -> usize {
    let mut bench = sped_up(Bench::new(&[10 * COIN; 5]), 100);
    bench.save(&[50_000]);
    bench.run(Millis(1_000));
    compromise(&mut bench, (0..liars).map(device), &[&[Attack::FalseReport], attacks].concat());
    bench.signed.clear();
    bench.save(&[50_000]);
    let is_unpaid = |&tick: &_| {
        if tick == block_at {
            bench.ledger.mine();
        }
        bench.run(TICK);
        bench.signed.is_empty()
    };
    (0..400).take_while(is_unpaid).count()
}

#[test]
fn four_coordinators_that_say_they_are_signing_put_a_payout_off_for_less_than_twice_as_long_as_one() {
    let one = ticks_behind(1, &[], usize::MAX);
    for four in [usize::MAX, one / 2, one].map(|block_at| ticks_behind(4, &[], block_at)) {
        assert!(one < four && four < 2 * one, "{one} and {four} ticks");
    }
}

#[test]
fn those_whose_payouts_are_refused_as_wasteful_get_less_time_than_one_that_asks_for_none() {
    assert!(ticks_behind(4, &[Attack::Pad], usize::MAX) < ticks_behind(1, &[], usize::MAX) / 2);
}

/// What a device says when `coordinator` proposes `terms`.
pub(crate) fn verdict(bench: &mut Bench, coordinator: usize, terms: Terms) -> Result<(), Refusal> {
    verdict_of(bench, device(7).key(), coordinator, terms)
}

/// The same of any signer.
pub(crate) fn verdict_of(
    bench: &mut Bench,
    judge: Key,
    coordinator: usize,
    terms: Terms,
) -> Result<(), Refusal> {
    let draft = custody::testing::draft(bench.witness(), &bench.chain, terms).unwrap();
    let from = device(coordinator).key();
    let message = match draft.proposal.terms.spend_path() {
        SpendPath::Script { .. } => Message::Proposal(draft.proposal),
        _ => Message::SessionProposal(bench.second_round(from, judge, &draft.proposal)),
    };
    bench.post(from, &[judge], &message);
    bench.run(TICK);
    bench.answers.pop().unwrap().1
}

/// The handover is mined, and no coordinator is heard.
fn unswept(coins: usize) -> Bench {
    let mut bench = Bench::with_committee(&POOLS, &vec![COIN; coins], COIN, Params::default());
    bench.elect();
    bench.run(TICK);
    bench.mute = devices(0..15);
    bench.mine(1);
    bench
}

#[test]
fn a_device_gets_two_sweeps_by_the_script_while_aggregate_keys_would_do_and_burns_no_fee_output() {
    let mut bench = unswept(20);
    let burning = bench.most_expensive_sweep(0, 0, BY_SCRIPT).unwrap();
    let fair = SweepTerms {
        fee: Sats(5 * bench.signed_for(Terms::Sweep(burning)).unwrap().vsize() as u64),
        ..burning
    };
    let verdicts = [burning, fair, fair, fair].map(|terms| verdict(&mut bench, 0, Terms::Sweep(terms)));
    assert_eq!(verdicts, [Err(Refusal::Wasteful), Ok(()), Ok(()), Err(Refusal::Wasteful)]);
}

#[test]
fn the_same_goes_for_forwards_and_the_limits_of_their_deposits() {
    let mut bench = Bench::with_connector(&[COIN; 5]);
    bench.mute = devices(0..15);
    let deposit = pay(&mut bench, 0, 1, COIN, Sats(100_000));
    mine(&mut bench, 1);
    let burning = most_expensive_forward(&bench, 0, &[deposit], BY_SCRIPT);
    let fair = ForwardTerms { fee: Sats(5_000), ..burning.clone() };
    let verdicts =
        [&burning, &fair, &fair, &fair].map(|terms| verdict(&mut bench, 0, Terms::Forward(terms.clone())));
    assert_eq!(verdicts, [Err(Refusal::Wasteful), Ok(()), Ok(()), Err(Refusal::Wasteful)]);
}

/// A withdrawal is saved, and no coordinator is heard.
fn unpaid() -> Bench {
    let mut bench = Bench::with_committee(&POOLS, &[10 * COIN; 5], COIN, Params::default());
    bench.mute = devices(0..15);
    bench.save(&[50_000]);
    bench
}

/// What a device says when `coordinator` asks for a payout with room for this many `members`.
fn answer(bench: &mut Bench, coordinator: usize, members: u8, fee: u64) -> Result<(), Refusal> {
    let spend_path = SpendPath::Script { tier: Tier::Normal, members };
    let terms = Terms::Payout(PayoutTerms { spend_path, fee: Sats(fee), ..bench.payout_terms() });
    verdict(bench, coordinator, terms)
}

#[test]
fn a_needless_fee_is_signed_once_five_devices_have_asked_for_as_much_and_no_higher_one() {
    let mut bench = unpaid();
    for hostile in [0, 1, 2, 3, 0] {
        assert_eq!(answer(&mut bench, hostile, 2, 20_000), Err(Refusal::Wasteful));
    }
    assert_eq!(answer(&mut bench, 4, 2, 8_000), Ok(()));
    assert_eq!([8_100, 8_000].map(|fee| answer(&mut bench, 0, 2, fee)), [Err(Refusal::Wasteful), Ok(())]);
}

#[test]
fn the_rate_that_five_devices_asked_for_a_small_payout_is_not_granted_for_a_large_one() {
    let mut bench = unpaid();
    assert_eq!([0, 1, 2, 3, 4].map(|coordinator| answer(&mut bench, coordinator, 2, 8_000))[4], Ok(()));
    bench.save(&[50_000; 40]);
    assert_eq!([18_000, 16_000].map(|fee| answer(&mut bench, 0, 2, fee)), [Err(Refusal::Wasteful), Ok(())]);
}

#[test]
fn what_five_devices_have_asked_for_one_sweep_is_not_granted_for_another() {
    let mut bench = unswept(200);
    let [first, second] =
        [0, 1].map(|batch| bench.most_expensive_sweep(0, batch, SpendPath::KeyPath).unwrap());
    let verdicts = [0, 1, 2, 3, 4].map(|coordinator| verdict(&mut bench, coordinator, Terms::Sweep(first)));
    assert_eq!(verdicts[3..], [Err(Refusal::Wasteful), Ok(())]);
    let second = SweepTerms { fee: Sats(second.fee.0 / 2), ..second };
    assert_eq!(verdict(&mut bench, 0, Terms::Sweep(second)), Err(Refusal::Wasteful));
}

#[test]
fn the_fee_of_a_payout_by_the_script_is_no_reason_to_triple_the_rate_of_one_by_the_key_path() {
    let mut bench = unpaid();
    let by_script = bench
        .signed_for(Terms::Payout(PayoutTerms { spend_path: BY_SCRIPT, ..bench.payout_terms() }))
        .unwrap();
    let fee = Sats(5 * by_script.vsize() as u64 + 100);
    bench.ledger.submit(by_script).unwrap();
    bench.save(&[50_000]);
    let smaller = Terms::Payout(PayoutTerms { fee, ..bench.payout_terms() });
    assert_eq!(verdict(&mut bench, 0, smaller), Err(Refusal::Wasteful));
}

#[test]
fn a_lone_coordinator_gets_its_fee_once_two_blocks_have_paid_nobody() {
    let mut bench = unpaid();
    for expected in [Err(Refusal::Wasteful), Err(Refusal::Wasteful), Ok(())] {
        assert_eq!(answer(&mut bench, 0, 2, 20_000), expected);
        bench.mine(1);
        bench.run(Millis(3_000));
    }
}

#[test]
fn a_lone_coordinator_does_not_get_its_fee_for_blocks_that_came_before_another_could_step_in() {
    let mut bench = unpaid();
    for _ in 0..3 {
        assert_eq!(answer(&mut bench, 0, 2, 20_000), Err(Refusal::Wasteful));
        bench.mine(1);
    }
}

#[test]
fn a_lone_coordinator_does_not_get_its_fee_if_a_fair_payout_came_just_too_late_for_the_second_block() {
    let mut bench = unpaid();
    assert_eq!(answer(&mut bench, 0, 2, 20_000), Err(Refusal::Wasteful));
    bench.mine(1);
    let empty = bench.ledger.plan_block(0);
    bench.ledger.submit(bench.signed_for(Terms::Payout(bench.payout_terms())).unwrap()).unwrap();
    bench.ledger.adopt(&empty).unwrap();
    bench.run(Millis(3_000));
    assert_eq!(answer(&mut bench, 0, 2, 20_000), Err(Refusal::Wasteful));
}

#[test]
fn a_lone_coordinator_does_not_get_its_fee_for_blocks_in_which_only_dust_waited() {
    let mut bench = Bench::with_committee(&POOLS, &[10 * COIN; 5], COIN, Params::default());
    bench.hand_over();
    bench.mine(2);
    bench.send(&[bench.vault(0).output(Sats(340))]);
    bench.mine(1);
    for _ in 0..3 {
        // A price this high is worth posting, so the policy allows the payout.
        let (rate, fee) = (FeeRate::from_sat_per_kvb(7_250), Sats(15_000));
        let terms = PayoutTerms { rate, fee, ..bench.payout_terms() };
        assert_eq!(verdict(&mut bench, 0, Terms::Payout(terms)), Err(Refusal::Wasteful));
        bench.mine(1);
        bench.run(Millis(3_000));
    }
}

#[test]
fn the_fifth_device_steps_in_for_a_forward_although_blocks_come_faster_than_its_turn() {
    let mut bench = sped_up(Bench::new(&[COIN; 5]), 100);
    bench.save(&[50_000]);
    bench.mine_slowly(1);
    bench.mute = devices(11..15);
    let deposit = pay(&mut bench, 0, 1, COIN, LIMIT);
    for _ in 0..10 {
        bench.ledger.mine();
        bench.run(Millis(4_000));
    }
    assert!(has_arrived(&bench, &deposit));
}

/// The deadline has passed, and no coordinator is heard.
fn past_the_deadline() -> Bench {
    let params = Params { emergency_delay_blocks: 20, ..Params::default() };
    let mut bench = Bench::with_committee(&POOLS, &[10 * COIN; 5], COIN, params);
    bench.mine(20);
    bench.mute = devices(0..15);
    bench
}

#[test]
fn one_device_gets_no_wasteful_payout_after_the_deadline() {
    let mut bench = past_the_deadline();
    bench.save(&[50_000]);
    assert_eq!(answer(&mut bench, 0, 2, 20_000), Err(Refusal::Wasteful));
    assert_eq!(answer(&mut bench, 0, 2, 0), Ok(()));
}

#[test]
fn a_wasteful_emergency_payout_is_refused_until_two_blocks_have_paid_nothing() {
    let mut bench = past_the_deadline();
    bench.record(&[50_000]);
    let answer = |bench: &mut Bench, coordinator, fee| {
        let spend_path = SpendPath::Script { tier: Tier::Emergency, members: 2 };
        let terms = PayoutTerms { spend_path, fee, relies_on: bench.chain.deep(), ..bench.payout_terms() };
        verdict(bench, coordinator, Terms::Payout(terms))
    };
    assert_eq!(answer(&mut bench, 0, Sats(20_000)), Err(Refusal::Wasteful));
    assert_eq!(answer(&mut bench, 1, Sats::ZERO), Ok(()));

    bench.mine_slowly(1);
    assert_eq!(answer(&mut bench, 0, Sats(20_000)), Err(Refusal::Wasteful));
    bench.mine_slowly(1);
    bench.run(Millis(3_000));
    assert_eq!(answer(&mut bench, 0, Sats(20_000)), Ok(()));
}

/// The old set's heaviest member has left, so users' money would be spent on a gift that cannot arrive.
#[test]
fn devices_refuse_to_fetch_a_gift_from_a_set_that_has_left_however_long_four_of_them_ask() {
    let params = Params { reserve_target: Sats(COIN), ..Params::default() };
    let mut bench = Bench::with_committee(&[10, 10, 10, 10, 60], &[COIN], 200_000, params);
    bench.hand_over();
    bench.down = members([4]);
    bench.set_market(400);
    bench.send(&[bench.vault(0).output(Sats(COIN))]);
    bench.mine_slowly(2 * BURIED_DEPTH);
    bench.save(&[100_000]);
    assert_eq!(bench.witness().reserve().deficit(&bench.chain), Sats::ZERO);
    let fetch =
        |bench: &mut Bench, coordinator| verdict(bench, coordinator, Terms::Payout(bench.payout_terms()));

    for coordinator in 0..4 {
        assert_eq!(fetch(&mut bench, coordinator), Err(Refusal::Wasteful));
        bench.mine_slowly(2);
    }
    (bench.down, bench.mute) = (members([]), devices(0..15));
    bench.run(Millis(3_000));
    assert_eq!(fetch(&mut bench, 0), Ok(()));
}

#[test]
fn each_device_gets_three_payouts_with_room_for_every_member_and_more_once_five_have_needed_them() {
    let mut bench = unpaid();
    let mut granted =
        |coordinator| (0..5).take_while(|_| answer(&mut bench, coordinator, 19, 0).is_ok()).count();
    assert_eq!([0, 1, 2, 3, 0].map(&mut granted), [3, 3, 3, 3, 0]);
    assert_eq!([4, 0].map(&mut granted), [5, 3]);
}

#[test]
#[ignore = "a measurement: run it with --ignored --nocapture"]
fn measure_the_peak() {
    use Attack::*;
    let alone = [Pad, Underpay, Outbid, ShrinkWitness, PadWitness, FalseReport];
    for attacks in alone.chunks(1).chain([&[][..], &Attack::WASTES]) {
        println!("{attacks:?}: {:?}", peak(&GAPS, attacks, false));
    }
    for attack in [Pad, ShrinkWitness] {
        println!("{attack:?} in turns: {:?}", peak(&GAPS, &[attack], true));
    }
}

#[test]
#[ignore = "a measurement: run it with --ignored --nocapture"]
fn measure_a_recycle() {
    for attacks in [&[][..], &[Attack::ScriptSweep], &[Attack::BloatSweep], &Attack::WASTES] {
        println!("{attacks:?}: {:?}", recycle(1_500, attacks));
    }
}
