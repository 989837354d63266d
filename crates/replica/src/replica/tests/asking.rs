//! Which device a busy node asks for the words, and how often devices call.

use super::*;
use crate::{Needs, Progress, Read};

/// The seats that a node with an eager client asks, if each device answers after the time that `delay` gives for its seat.
fn seats_asked(harness: &mut Harness, steps: u64, delay: impl Fn(u8) -> Millis) -> Vec<u8> {
    let (mut answers, mut asked) = (Vec::<(Millis, _, _)>::new(), Vec::new());
    for step in 0..steps {
        harness.now = harness.now + Millis(10);
        let status = Direct::Status(Status { has_lease: true, ..harness.status() }).encode();
        for from in harness.replica.cx.peers.devices().into_iter().filter(|_| step % 100 == 0) {
            harness.replica.handle(Event::Direct { from, bytes: status.clone() }, harness.now);
        }
        for (_, from, challenge) in answers.extract_if(.., |(due, ..)| *due <= harness.now.steady) {
            let words = (0..8).map(|seat| word(harness, (seat, seat.into()), challenge, 0)).collect();
            let bytes = Direct::RollCall(RollCall::Answer { challenge, path: vec![], words }).encode();
            harness.replica.handle(Event::Direct { from, bytes }, harness.now);
        }
        harness.replica.call_roll(harness.now);
        for (to, message) in sent(&harness.replica.flush(harness.now).unwrap()) {
            let Direct::RollCall(RollCall::Ask(challenge)) = message else { continue };
            for (id, seat) in to.iter().filter_map(|id| Some((*id, harness.replica.cx.peers[id].device?))) {
                answers.push((harness.now.steady + delay(seat), id, challenge));
                asked.push(seat);
            }
        }
    }
    asked
}

/// A node that met a device at the back of the order first, and has had its answers.
fn latecomer() -> Harness {
    let mut harness = Harness::new(vec![]);
    harness.meet_devices([3]);
    seats_asked(&mut harness, 50, |_| Millis(10));
    harness.meet_devices([7, 8, 12]);
    harness
}

#[test]
fn a_busy_node_comes_to_ask_the_device_in_the_middle_seat() {
    let asked = seats_asked(&mut latecomer(), 200, |_| Millis(10));
    assert_eq!(asked[asked.len() - 100..], [7; 100]);
}

#[test]
fn it_keeps_to_a_nearer_device_and_tries_a_far_or_silent_one_ever_more_seldom() {
    for delay in [Millis(80), Millis(60_000)] {
        let asked = seats_asked(&mut latecomer(), 800, |seat| if seat == 7 { delay } else { Millis(10) });
        let tries = asked.iter().filter(|&&seat| seat == 7).count();
        assert!((1..=10).contains(&tries), "{tries} tries");
        assert!(asked[asked.len() - 100..].iter().filter(|&&seat| seat == 8).count() >= 99);
    }
}

#[test]
fn it_leaves_a_device_that_slows_down_by_degrees() {
    let mut harness = latecomer();
    let mut asked = seats_asked(&mut harness, 100, |_| Millis(10));
    assert_eq!(asked.pop(), Some(7));
    for delay in [100, 200, 300].map(Millis) {
        asked = seats_asked(&mut harness, 100, |seat| if seat == 7 { delay } else { Millis(10) });
    }
    assert!(asked.iter().rev().take(20).filter(|&&seat| seat == 7).count() <= 1, "{asked:?}");
}

#[test]
fn a_read_waits_three_seconds_for_a_slow_roll_call_and_is_then_refused() {
    let (mut harness, delay) = (latecomer(), Millis(3_200));
    seats_asked(&mut harness, 700, |_| delay);

    let read = Read::of(Needs::LARKSPUR, |_, _| ()).advance(&mut harness.replica, harness.now);
    let Progress::Waits(read, awaited) = read else { panic!("it holds no roll call") };
    assert_eq!(awaited.until, harness.now.steady + Millis(3_000));

    seats_asked(&mut harness, 300, |_| delay);
    let Progress::Done(answer) = read.advance(&mut harness.replica, harness.now) else {
        panic!("it waits on")
    };
    assert!(answer.if_current().is_err());
}

/// The seats that each roll call goes to, and when, if one client waits for this long and no device answers.
fn unanswered(harness: &mut Harness, millis: u64) -> Vec<(u64, Vec<u8>)> {
    let mut calls = Vec::new();
    harness.replica.call_roll(harness.now);
    for waited in 0..millis {
        for (to, message) in sent(&harness.replica.flush(harness.now).unwrap()) {
            if let Direct::RollCall(RollCall::Ask(_)) = message {
                calls
                    .push((waited, to.iter().filter_map(|id| harness.replica.cx.peers[id].device).collect()));
            }
        }
        harness.now = harness.now + Millis(1);
    }
    calls
}

#[test]
fn when_its_device_falls_silent_it_soon_asks_a_second_and_then_no_more_often_than_ever() {
    let mut harness = latecomer();
    seats_asked(&mut harness, 200, |_| Millis(10));

    let calls = unanswered(&mut harness, 1_000);

    let second = calls.iter().position(|(_, seats)| seats != &[7]).unwrap();
    assert!(calls[second].0 <= 80 && calls[second].1.len() == 2, "{calls:?}");
    assert!(calls[second..].is_sorted_by(|a, b| a.0 + 250 <= b.0), "{calls:?}");
}

/// How many roll calls a device holds in a second, if it is asked without pause and answered at once. The `others` each call at their
/// interval, and `meanwhile` runs every millisecond.
fn calls_in_a_second(others: &[u64], mut meanwhile: impl FnMut(&mut Harness, u64)) -> usize {
    let mut harness = Harness::new(vec![device(0)]);
    harness.meet_devices(1..=14);
    let (devices, mut calls) = (harness.replica.cx.peers.devices(), 0);
    for step in 0..1_500 {
        harness.now = harness.now + Millis(1);
        for (&from, _) in devices.iter().zip(others).filter(|&(_, interval)| step % interval == 0) {
            let bytes = Direct::RollCall(RollCall::Call(Digest([0; 32]))).encode();
            harness.replica.handle(Event::Direct { from, bytes }, harness.now);
        }
        meanwhile(&mut harness, step);
        harness.replica.call_roll(harness.now);
        for (_, message) in sent(&harness.replica.flush(harness.now).unwrap()) {
            let Direct::RollCall(RollCall::Call(challenge)) = message else { continue };
            calls += usize::from(step >= 500);
            for (seat, &from) in (1..=7).zip(&devices) {
                let word = word(&harness, (seat, seat.into()), challenge, 0);
                harness.direct(from, &Direct::RollCall(RollCall::Word { challenge, word }));
            }
        }
    }
    calls
}

/// Fourteen peers ask, besides the device's own client.
fn many_ask(harness: &mut Harness, step: u64) {
    for from in harness.replica.cx.peers.devices().into_iter().filter(|_| step.is_multiple_of(5)) {
        let bytes = Direct::RollCall(RollCall::Ask(Digest([0; 32]))).encode();
        harness.replica.handle(Event::Direct { from, bytes }, harness.now);
    }
}

#[test]
fn devices_that_are_all_asked_share_one_rate_of_roll_calls() {
    let others: [&[u64]; 4] = [&[], &[20], &[50; 4], &[100; 14]];
    assert_eq!(others.map(|others| calls_in_a_second(others, many_ask)), [100, 50, 20, 10]);
}

#[test]
fn a_device_that_seldom_calls_leaves_the_rest_of_that_rate_and_an_eager_one_takes_only_half() {
    assert_eq!([100, 1].map(|interval| calls_in_a_second(&[interval], many_ask)), [91, 50]);
}

#[test]
fn a_device_with_one_challenge_to_serve_calls_twice_as_often() {
    assert_eq!(calls_in_a_second(&[], |_, _| {}), 200);
}

#[test]
fn a_device_rests_from_roll_calls_after_a_seal_as_it_does_after_a_block() {
    let calls = |seals: bool| {
        calls_in_a_second(&[], |harness, step| {
            let message = match step {
                0..12 => Direct::Block(harness.grow(1).remove(0)),
                700 if seals => Direct::Seal(harness.network.seal_deep(&mut harness.theirs)),
                _ => return,
            };
            harness.replica.handle(Event::Direct { from: PEER, bytes: message.encode() }, harness.now);
        })
    };
    assert!(calls(true) < calls(false));
}
