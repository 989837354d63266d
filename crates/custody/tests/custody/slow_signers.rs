//! Signers that need longer than every timeout, and than a Basalt block, still get payouts, sweeps and forwards signed.

use chain::Params;
use cosign::protocol::message::{Message, SessionProposal};
use policy::tx::proposal::Terms;
use primitives::Millis;
use vault::SpendPath;

use crate::bench::{Bench, COIN, SESSION_TIMEOUT, TICK, devices, members};
use crate::forwarding::{LIMIT, pay};

/// The time for one job, and the time between Basalt's blocks. A round times out after 2 s.
const PACES: [(Millis, Millis); 3] =
    [(Millis(3_000), Millis(60_000)), (Millis(1_500), Millis(1_000)), (Millis(10_000), Millis(5_000))];

/// Lets both chains grow until `is_done`, and says whether that happened within the time of 300 jobs.
fn gets_done(bench: &mut Bench, block_time: Millis, is_done: impl Fn(&Bench) -> bool) -> bool {
    let end = bench.now.steady + bench.job_time.times(300);
    while !is_done(bench) && bench.now.steady < end {
        bench.run(block_time);
        bench.ledger.mine();
    }
    is_done(bench)
}

#[test]
fn slow_signers_pay_a_withdrawal() {
    for (job_time, block_time) in PACES {
        let mut bench = Bench::new(&[COIN; 20]);
        bench.job_time = job_time;
        bench.save(&[15 * COIN]);
        assert!(gets_done(&mut bench, block_time, |it| it.paid() == it.requested), "{job_time:?}");
    }
}

/// Signers refuse a payout that relies on a block more than six seals back.
#[test]
fn slow_signers_pay_a_withdrawal_although_seals_overtake_each_round() {
    let mut bench = Bench::new(&[COIN; 20]);
    bench.job_time = Millis(3_000);
    bench.save(&[15 * COIN]);
    while bench.signed.is_empty() {
        assert!(bench.now.steady < Millis(300_000), "nothing was signed");
        bench.grow(3);
        bench.network.seal_deep(&mut bench.chain);
        bench.run(Millis(1_000));
    }
}

#[test]
fn slow_signers_forward_deposits_and_sweep_an_old_address() {
    for (job_time, block_time) in PACES {
        let mut bench = Bench::with(&[COIN; 20], COIN, Params::default());
        bench.elect();
        bench.run(Millis(50));
        bench.ledger.mine();
        bench.job_time = job_time;
        bench.run(Millis(100));
        let deposits = Vec::from_iter((1..4).map(|owner| pay(&mut bench, 1, owner, COIN, LIMIT)));
        bench.mine(1);
        // Deposits are announced and gathered by the clock of the chain, which is not sped up here.
        bench.run(crate::forwarding::GATHERING);
        let is_done = |bench: &Bench| {
            let is_forwarded = deposits.iter().all(|it| bench.ledger.confirmed(&it.outpoint).is_none());
            is_forwarded && bench.coins_at(0).is_empty()
        };
        assert!(gets_done(&mut bench, block_time.max(Millis(25_000)), is_done), "{job_time:?}");
    }
}

#[test]
fn slow_signers_sweep_although_basalts_blocks_come_faster_than_a_round() {
    let mut bench = Bench::with(&[COIN; 20], COIN, Params::default());
    bench.elect();
    bench.run(Millis(50));
    bench.job_time = Millis(1_500);
    assert!(gets_done(&mut bench, Millis(1_000), |it| it.coins_at(0).is_empty()));
}

/// No coordinator is slow itself, so only the members' late answers can tell it.
#[test]
fn quick_devices_wait_for_slow_members() {
    let mut bench = Bench::with(&[COIN; 20], COIN, Params::default());
    (bench.job_time, bench.quick) = (Millis(3_000), devices(0..15));
    bench.save(&[5 * COIN]);
    bench.elect();
    let is_done = |it: &Bench| it.paid() == it.requested && it.coins_at(0).is_empty();
    assert!(gets_done(&mut bench, Millis(5_000), is_done));
}

/// Lets `jobs` times the time of a job pass in long steps, with a block every ten minutes, and says whether that was enough.
fn gets_done_in(bench: &mut Bench, jobs: u64, is_done: impl Fn(&Bench) -> bool) -> bool {
    for second in 1..=bench.job_time.times(jobs).0 / 1_000 {
        bench.now = bench.now + Millis(950);
        bench.run(Millis(50));
        assert!(bench.proposals.len() < 500, "the devices ask again and again");
        if second % 600 == 0 {
            bench.ledger.mine();
            if is_done(bench) {
                return true;
            }
        }
    }
    false
}

/// No answer comes soon enough to count as late, and the second payout finds the members still busy with other devices' proposals.
#[test]
fn quick_devices_wait_for_members_that_need_minutes_for_each_job() {
    let mut bench = Bench::with(&[COIN; 5], COIN, Params::default());
    (bench.job_time, bench.quick) = (Millis(330_000), devices(0..15));
    bench.down = devices(11..15);
    for _ in 0..2 {
        bench.save(&[50_000]);
        assert!(gets_done_in(&mut bench, 100, |it| it.paid() == it.requested));
    }
}

/// The largest member seems to be there, and would make a quorum with the second largest, which is quick.
#[test]
fn quick_devices_wait_for_slow_members_beside_one_that_hangs() {
    let mut bench = Bench::with(&[COIN; 5], COIN, Params::default());
    (bench.job_time, bench.quick) = (Millis(330_000), &devices(0..15) | &members([1]));
    (bench.down, bench.hung) = (devices(11..15), members([0]));
    bench.save(&[50_000]);
    assert!(gets_done_in(&mut bench, 100, |it| it.paid() == it.requested));
}

#[test]
fn quick_devices_wait_for_the_sweeps_of_slow_members() {
    let mut bench = Bench::with(&[COIN; 20], COIN, Params::default());
    bench.hand_over();
    (bench.job_time, bench.quick) = (Millis(330_000), devices(0..15));
    bench.deposit(0, &chain::testing::account(1), COIN);
    assert!(gets_done_in(&mut bench, 200, |it| it.coins_at(0).is_empty()));
}

/// They say so for ever. First one device more returns, and then the deadline comes.
#[test]
fn signers_that_pretend_to_be_signing_hold_up_only_what_they_could_refuse() {
    for has_deadline in [false, true] {
        let params = Params { emergency_delay_blocks: 10, ..Params::default() };
        let mut bench = Bench::with(&[COIN; 5], COIN, params);
        (bench.job_time, bench.quick) = (Millis(u32::MAX.into()), &devices(4..15) | &members(0..4));
        (bench.down, bench.mute) = (devices([14]), devices(0..4));
        bench.save(&[50_000]);
        bench.run(Millis(20_000));
        assert!(bench.signed.is_empty());

        match has_deadline {
            true => bench.mine(10),
            false => bench.down.clear(),
        }
        bench.mine_slowly(4);
        assert_eq!(bench.paid(), bench.requested, "{has_deadline}");
    }
}

/// The signers of an old address tell every device that they are still signing its sweep.
#[test]
fn signers_that_pretend_to_be_signing_a_sweep_hold_up_no_forward_of_another_address() {
    let mut bench = Bench::with(&[COIN; 20], COIN, Params::default());
    bench.down = devices(11..15);
    bench.intercepts = Box::new(|_, message| match message {
        Message::Proposal(proposal) | Message::SessionProposal(SessionProposal { proposal, .. }) => {
            matches!(proposal.terms, Terms::Sweep(_))
        }
        _ => false,
    });
    let pretend = |bench: &mut Bench, seconds| {
        for _ in 0..seconds {
            for (coordinator, signers, message) in bench.intercepted.clone() {
                let Message::Proposal(proposal) = message else { continue };
                let working = Message::Working { txid: proposal.txid };
                signers.into_iter().for_each(|signer| bench.post(signer, &[coordinator], &working));
            }
            bench.run(Millis(1_000));
        }
    };
    bench.hand_over();
    pretend(&mut bench, 150);
    let deposit = pay(&mut bench, 1, 1, COIN, LIMIT);
    for _ in 0..3 {
        bench.mine(1);
        pretend(&mut bench, 30);
    }
    assert!(bench.ledger.confirmed(&deposit.outpoint).is_none() && !bench.coins_at(0).is_empty());
}

#[test]
fn a_minority_that_answers_late_does_not_stretch_the_timeouts() {
    let mut bench = Bench::new(&[COIN; 5]);
    for late in 0..4 {
        let is_late = devices([late]);
        bench.intercepts = Box::new(move |from, it| {
            is_late.contains(&from) && matches!(it, Message::PartialSignatures { .. })
        });
        bench.save(&[50_000]);
        bench.run(SESSION_TIMEOUT);
        assert_eq!(bench.signed.len(), late + 1);
        bench.run(Millis(5_000));
        for (from, to, message) in std::mem::take(&mut bench.intercepted) {
            bench.post(from, &to, &message);
        }
        bench.mine(1);
    }
}

#[test]
fn the_usual_timeouts_return_once_the_signers_are_quick_again() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.job_time = Millis(3_000);
    bench.save(&[50_000]);
    assert!(gets_done(&mut bench, Millis(10_000), |it| it.paid() == it.requested));
    bench.job_time = Millis::ZERO;
    bench.run(Millis(200_000));

    bench.stall_every_session();
    bench.signed.clear();
    bench.save(&[50_000]);
    bench.run(Millis(1_200));
    assert!(matches!(bench.spend_path_of(0, &bench.signed[0]), SpendPath::Script { .. }));
}

/// Five devices keep their answers back for hours, and send them all as the deadline comes. Together they are a quorum that was late.
#[test]
fn answers_that_were_kept_back_do_not_put_off_the_emergency_leaf() {
    let params = Params { emergency_delay_blocks: 10, ..Params::default() };
    let (mut bench, hostile) = (Bench::with(&[COIN; 5], COIN, params), devices(0..5));
    bench.mute = hostile.clone();
    bench.intercepts = Box::new(move |from, it| {
        hostile.contains(&from) && matches!(it, Message::Answer { .. } | Message::PartialSignatures { .. })
    });
    bench.save(&[50_000]);
    bench.run(Millis(60_000));
    let kept_back = std::mem::take(&mut bench.intercepted);

    bench.down = devices(0..5);
    bench.now = bench.now + Millis(6 * 3_600_000);
    bench.run(Millis(1_000));
    bench.down.clear();
    for (from, to, message) in kept_back {
        bench.post(from, &to, &message);
    }
    bench.run(Millis(100));
    bench.mine_slowly(10 + 20);
    assert_eq!(bench.paid(), bench.requested);
}

/// As those behind a proxy are. Two round trips would outlast the leader's turn, and other devices would sign each payout again.
#[test]
fn members_that_are_over_a_second_away_go_on_sending_nonces_ahead() {
    const ROUND_TRIP: Millis = Millis(1_200);
    let mut bench = Bench::with(&[COIN; 20], COIN, Params::default());
    let (near, mut in_flight) = (devices(0..15), Vec::new());
    bench.intercepts = Box::new(move |from, _| !near.contains(&from));
    let mut run = |bench: &mut Bench, time: Millis| {
        for _ in 0..time.0 / TICK.0 {
            bench.run(TICK);
            let now = bench.now.steady;
            in_flight.extend(bench.intercepted.drain(..).map(|it| (now + ROUND_TRIP, it)));
            for (_, (from, to, message)) in in_flight.extract_if(.., |(due, _)| *due <= now) {
                bench.post(from, &to, &message);
            }
        }
    };
    let payouts = [(); 6].map(|()| {
        run(&mut bench, Millis(5_000));
        bench.ledger.mine();
        run(&mut bench, Millis(5_000));
        bench.save(&[COIN / 100]);
        run(&mut bench, Millis(1_450));
        bench.signed.len()
    });
    assert_eq!(payouts, [1, 2, 3, 4, 5, 6]);
    assert!(bench.signed.iter().all(|tx| bench.spend_path_of(0, tx) == SpendPath::KeyPath));
}
