//! The bounds of `docs/security.md` on what spoiled sessions, and a coordinator that asks for the script, can cost.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use attacks::Attack;
use chain::Params;
use chain::testing::device;
use cosign::protocol::message::Message;
use policy::tx::proposal::Terms;
use primitives::{Key, Millis};
use vault::SpendPath;

use crate::bench::{Bench, COIN, SESSION_TIMEOUT, devices, members};
use crate::hostile::{POOLS, compromise};
use crate::recycling::finish;

/// The handover is signed, and the next block starts the sweeps.
fn before_a_recycle(coins: usize) -> Bench {
    let mut bench = Bench::with_committee(&POOLS, &vec![COIN; coins], COIN, Params::default());
    bench.elect();
    bench.run(Millis(50));
    bench.signed.clear();
    bench
}

/// Four devices, and six members with 47% of the weight.
fn ten_signers() -> BTreeSet<Key> {
    &devices([0, 3, 11, 12]) | &members([1, 2, 4, 5, 8, 10])
}

/// Mines the handover, and returns how long it takes until a sweep of every coin is in the mempool.
fn time_to_sweep(bench: &mut Bench) -> Millis {
    let began = bench.now.steady;
    bench.mine(1);
    let pending = |bench: &Bench| bench.ledger.mempool().entries().map(|it| it.tx.input.len()).sum::<usize>();
    while pending(bench) < bench.coins_at(0).len() {
        assert!(bench.now.steady.since(began) < Millis(60_000), "the recycle never ends");
        bench.run(Millis(250));
    }
    bench.now.steady.since(began)
}

fn vbytes_a_coin(bench: &Bench) -> u64 {
    bench.ledger.mempool().vbytes() / bench.coins_at(0).len() as u64
}

/// The worst that they can do: each goes along until it is the first of them in a session, so that they are found one by one.
fn stall_in_turn(bench: &mut Bench, stallers: BTreeSet<Key>) {
    let mut staller = None;
    let mut unmasked = BTreeSet::new();
    bench.intercepts = Box::new(move |from, message| match message {
        Message::NonceRequest(request) if request.count > 8 => {
            if !staller.is_some_and(|key| request.signers.contains(&key)) {
                staller = request.signers.iter().copied().find(|key| stallers.contains(key));
                unmasked.extend(staller);
            }
            false
        }
        Message::PartialSignatures { .. } => unmasked.contains(&from),
        _ => false,
    });
}

#[test]
fn ten_signers_that_stall_in_turn_cost_a_timeout_each_and_the_sweeps_still_use_two_keys() {
    let mut bench = before_a_recycle(40);
    stall_in_turn(&mut bench, ten_signers());
    let took = time_to_sweep(&mut bench);
    let stalled: BTreeSet<Key> = bench.intercepted.iter().map(|&(from, ..)| from).collect();
    println!("{} stallers took {took:?}, and a coin {} vB", stalled.len(), vbytes_a_coin(&bench));
    assert!(stalled.len() >= 8, "{}", stalled.len());
    assert!(took <= Millis(22_000));
    assert!(vbytes_a_coin(&bench) <= 340);
    assert_eq!(finish(&mut bench), 1);
}

#[test]
fn backups_that_stepped_in_while_the_stallers_were_being_found_do_not_sign_the_recycle_again() {
    let mut bench = before_a_recycle(600);
    let stallers = ten_signers();
    bench.intercepts =
        Box::new(move |from, it| stallers.contains(&from) && matches!(it, Message::Nonces { .. }));
    time_to_sweep(&mut bench);
    bench.run(Millis(15_000));
    let (signed, batches) = (bench.signed.len(), bench.mempool_len());
    assert!(batches < signed && signed < 2 * batches, "{signed} sweeps for {batches} batches");
}

#[test]
fn ten_signers_that_send_bad_nonces_and_bad_signatures_are_found_too() {
    let mut bench = before_a_recycle(300);
    let secrets = (0..15).map(device).chain((0..20).map(chain::testing::producer));
    compromise(&mut bench, secrets.filter(|secret| ten_signers().contains(&secret.key())), &[]);
    assert!(time_to_sweep(&mut bench) <= Millis(22_000));
    assert!(vbytes_a_coin(&bench) <= 340);
}

#[test]
fn the_sender_of_a_bad_partial_signature_is_left_out_without_waiting_for_a_timeout() {
    let mut bench = before_a_recycle(300);
    bench.garbled = devices([3]);
    assert!(time_to_sweep(&mut bench) < Millis(2_000));
    assert!(bench.signed.iter().all(|tx| matches!(bench.spend_path_of(0, tx), SpendPath::OneKey(_))));
}

#[test]
fn the_sender_of_a_bad_partial_signature_is_not_shown_as_having_signed() {
    let mut bench = before_a_recycle(300);
    bench.garbled = devices([3]);
    time_to_sweep(&mut bench);

    let answers = bench.nodes.values().flat_map(|it| it.coordination().last_answers(bench.now));
    let blamed =
        answers.filter(|it| it.response == cosign::coordinator::answers::Response::Invalid).map(|it| it.key);
    assert_eq!(bench.garbled, blamed.collect());
}

#[test]
fn two_bad_partial_signatures_that_cancel_make_a_good_sweep() {
    let mut bench = before_a_recycle(300);
    let pair = devices([2, 3]);
    bench.intercepts =
        Box::new(move |from, it| pair.contains(&from) && matches!(it, Message::PartialSignatures { .. }));
    bench.mine(1);
    bench.run(Millis(600));
    bench.intercepts = Box::new(|_, _| false);
    // Each sends the other's, which is invalid, and the sum stays the same.
    let mut held = std::mem::take(&mut bench.intercepted);
    // Both answer the sessions in the same order.
    let (first, second): (Vec<_>, Vec<_>) = held.drain(..).partition(|(from, ..)| *from == device(2).key());
    held.extend(first.into_iter().zip(second).flat_map(|(a, b)| [a, b]));
    for pair in held.chunks_mut(2) {
        let [
            (_, _, Message::PartialSignatures { signatures: a, .. }),
            (_, _, Message::PartialSignatures { signatures: b, .. }),
        ] = pair
        else {
            unreachable!()
        };
        std::mem::swap(a, b);
    }
    held.iter().for_each(|(from, to, message)| bench.post(*from, to, message));
    bench.run(Millis(50));
    assert_eq!(
        bench.signed.iter().map(|tx| bench.spend_path_of(0, tx)).collect::<Vec<_>>(),
        [SpendPath::KeyPath; 3]
    );
}

#[test]
fn when_every_session_is_stalled_the_script_takes_over_at_the_deadline() {
    let mut bench = before_a_recycle(20);
    bench.stall_every_session();
    let took = time_to_sweep(&mut bench);
    assert!((Millis(30_000)..=Millis(35_000)).contains(&took), "{took:?}");
    assert!(bench.signed.iter().all(|tx| matches!(bench.spend_path_of(0, tx), SpendPath::Script { .. })));
    assert_eq!(finish(&mut bench), 1);
}

#[test]
fn a_coordinator_that_is_cut_off_for_a_moment_blames_nobody() {
    let mut bench = before_a_recycle(300);
    bench.intercepts = Box::new(|_, message| matches!(message, Message::Nonces { .. }));
    bench.mine(1);
    bench.run(Millis(3_000));
    bench.intercepts = Box::new(|_, _| false);
    bench.run(Millis(3_000));
    assert!(
        !bench.signed.is_empty()
            && bench.signed.iter().all(|tx| bench.spend_path_of(0, tx) == SpendPath::KeyPath)
    );
}

#[test]
fn stallers_hold_a_payout_for_one_timeout_and_no_longer() {
    let mut bench = Bench::with_committee(&POOLS, &[COIN; 5], COIN, Params::default());
    let stallers = ten_signers();
    bench.intercepts =
        Box::new(move |from, it| stallers.contains(&from) && matches!(it, Message::PartialSignatures { .. }));
    for payouts in 1..=12 {
        bench.save(&[50_000]);
        bench.run(SESSION_TIMEOUT);
        assert_eq!(bench.signed.len(), payouts);
        bench.mine(1);
    }
    assert_eq!(bench.paid(), bench.requested);
    assert!(matches!(bench.spend_path_of(0, &bench.signed[0]), SpendPath::Script { .. }));
    assert!(
        bench.signed.iter().any(|tx| matches!(bench.spend_path_of(0, tx), SpendPath::TwoKeys { .. })),
        "they were left out"
    );
}

#[test]
fn in_a_backlog_no_device_steps_in_for_the_few_payments_that_a_stallers_smaller_witness_would_fit() {
    let mut bench = Bench::new(&[100 * COIN; 5]);
    let coordinators = Rc::new(RefCell::new(BTreeSet::new()));
    let (seen, staller) = (coordinators.clone(), device(10).key());
    bench.intercepts = Box::new(move |from, it| {
        seen.borrow_mut().extend(matches!(it, Message::SessionProposal(_)).then_some(from));
        from == staller && matches!(it, Message::PartialSignatures { .. })
    });
    bench.save(&[50_000; 4_000]);
    bench.run(Millis(10_000));
    bench.mine(2);
    assert_eq!(coordinators.take(), devices([0]));
    assert_eq!(bench.paid(), bench.requested);
}

#[test]
fn in_a_backlog_a_device_steps_in_to_fill_the_payout_of_a_leader_that_has_hung() {
    let mut bench = Bench::new(&[100 * COIN; 5]);
    bench.save(&[50_000; 2_250]);
    bench.hung = devices([0]);
    bench.save(&[50_000; 100]);
    bench.run(Millis(2_000));
    bench.mine(1);
    assert!((2_300..2_350).contains(&bench.paid().len()), "{}", bench.paid().len());
}

#[test]
fn a_stalled_session_for_what_another_device_has_paid_does_not_hold_up_the_next_seal() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.mute = devices(1..15);
    bench.stall_every_session();
    // The coordinator's next look at the mempool comes before it would try the script.
    bench.run(Millis(350));
    bench.save(&[50_000]);
    let by_another = bench.signed_for(Terms::Payout(bench.payout_terms())).unwrap();
    bench.ledger.submit(by_another).unwrap();
    bench.run(Millis(500));
    assert!(bench.signed.is_empty());
    bench.save(&[50_000]);
    assert_eq!(bench.signed.len(), 1);
}

#[test]
fn after_a_payout_by_the_script_its_replacements_do_not_shrink_and_so_raise_the_rate() {
    let mut bench = Bench::new(&[COIN; 5]);
    bench.stall_every_session();
    bench.save(&[50_000; 50]);
    bench.run(Millis(600));
    bench.intercepts = Box::new(|_, _| false);
    bench.save(&[50_000; 2]);
    bench.mine(1);
    bench.save(&[50_000]);
    let spend_paths: Vec<_> = bench.signed.iter().map(|tx| bench.spend_path_of(0, tx)).collect();
    assert!(
        matches!(spend_paths[..], [SpendPath::Script { .. }, SpendPath::Script { .. }, SpendPath::KeyPath]),
        "{spend_paths:?}"
    );
}

#[test]
fn five_coordinators_that_ask_for_the_script_burn_the_fee_outputs_and_no_more() {
    let mut bench = before_a_recycle(300);
    compromise(&mut bench, (10..15).map(device), &[Attack::ScriptSweep]);
    assert!(time_to_sweep(&mut bench) <= Millis(8_000));
    let before = bench.balance();
    assert_eq!(finish(&mut bench), 1);
    assert!(bench.adversaries.values().any(|it| it.scores()[&Attack::ScriptSweep].succeeded > 0));

    // The largest input is 1,000 vB, and fee outputs are reckoned at 7/5 of the price of 5 sat/vB.
    let burnt = before.held.saturating_sub(bench.balance().held);
    assert!(burnt <= before.fee_outputs && burnt.0 <= 300 * 1_000 * 7);
    assert_eq!(bench.coins_at(0), [0; 0]);
}

#[test]
fn a_signer_that_says_it_is_away_as_it_spoils_a_session_is_left_out_all_the_same() {
    let mut bench = before_a_recycle(40);
    let spoiler = device(3).key();
    bench.intercepts =
        Box::new(move |from, it| from == spoiler && matches!(it, Message::PartialSignatures { .. }));
    bench.mine(1);
    let mut spoiled = 0;
    while bench.signed.is_empty() {
        // It is away for one tick, and back before the next session is planned.
        for (from, to, mut message) in std::mem::take(&mut bench.intercepted) {
            let Message::PartialSignatures { signatures, .. } = &mut message else { unreachable!() };
            signatures.0[0].0[20] ^= 1;
            spoiled += 1;
            bench.down.insert(spoiler);
            bench.post(from, &to, &message);
        }
        bench.run(Millis(50));
        bench.down.clear();
    }
    assert_eq!(spoiled, 1);
}
