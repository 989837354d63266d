//! Whose deposit addresses a node that has started waits for, and for how long.

use super::*;
use crate::timeouts::{REFILL_PATIENCE, REFILL_SILENCE};
use crate::wire::{Payments, Progress};

const MORE: Addresses =
    Addresses::Watch { number: 1, is_awaited: false, is_shared: false, addresses: vec![] };
const ALL_SENT: Addresses = Addresses::AllSent { number: 1 };
const NO_PAYMENTS: Payments = Payments::Seen { number: 1, sightings: vec![], progress: Progress::AllOfMine };

/// Lets `time` pass at a node that has read both chains, while it is sent these messages each second. Returns whether it has refilled.
fn has_refilled_after(harness: &mut Harness, time: Millis, messages: &[(PeerId, Addresses)]) -> bool {
    for _ in 0..time.0 / 1_000 {
        harness.now = harness.now + Millis(1_000);
        let Replica { relay, cx, .. } = &mut harness.replica;
        for (peer, message) in messages {
            relay.addresses.handle(cx, *peer, message.clone(), harness.now);
            relay.payments.handle(cx, *peer, NO_PAYMENTS, harness.now);
        }
        relay.refill.step(cx, true, harness.now);
    }
    harness.replica.has_refilled()
}

fn with_a_listed_peer() -> Harness {
    let mut harness = Harness::new(vec![]);
    harness.step(Event::Listed(PEER));
    harness
}

#[test]
fn a_stranger_neither_ends_nor_prolongs_the_wait_for_a_listed_peer() {
    let harness = &mut with_a_listed_peer();
    assert!(!has_refilled_after(harness, REFILL_SILENCE.times(2), &[(PEER, MORE), (OTHER_PEER, ALL_SENT)]));

    harness.step(Event::Connected(OTHER_PEER));
    assert!(has_refilled_after(harness, Millis(1_000), &[(PEER, ALL_SENT), (OTHER_PEER, MORE)]));
}

#[test]
fn a_peer_that_is_silent_or_gone_is_waited_for_only_for_a_while() {
    for is_gone in [false, true] {
        let harness = &mut with_a_listed_peer();
        has_refilled_after(harness, Millis(1_000), &[(PEER, MORE), (OTHER_PEER, ALL_SENT)]);
        if is_gone {
            harness.step(Event::Disconnected(PEER));
        }
        assert!(!has_refilled_after(harness, Millis(5_000), &[]));
        assert!(has_refilled_after(harness, REFILL_SILENCE, &[]));
    }
}

#[test]
fn an_endless_list_is_given_up_and_no_peer_can_start_the_wait_again() {
    let harness = &mut with_a_listed_peer();
    assert!(has_refilled_after(harness, REFILL_PATIENCE, &[(PEER, MORE)]));

    let harness = &mut with_a_listed_peer();
    assert!(has_refilled_after(harness, Millis(1_000), &[(PEER, ALL_SENT)]));
    harness.step(Event::Listed(OTHER_PEER));
    assert!(has_refilled_after(harness, Millis(1_000), &[(OTHER_PEER, MORE)]));
}
