//! A device's key in two hands.

use primitives::StatementId;
use seal::Message;
use signer::{Phase, Vote};

use super::*;
use crate::wire::Recall;

fn peer_of(harness: &Harness, seat: u8) -> PeerId {
    harness.replica.cx.peers.ids_where(|_, peer| peer.device == Some(seat))[0]
}

#[test]
fn two_processes_with_one_devices_key_are_noticed_even_under_one_identity() {
    let mut harness = Harness::new(vec![device(0)]);
    harness.meet_devices(0..=2);
    for _ in 0..10 {
        assert!(!harness.replica.signers().seats_in_use_twice().contains(&1));
        harness.now = harness.now + Millis(1_000);
        for (seat, run) in [(0, 1), (1, 1), (1, 2), (2, 1)] {
            let status = Status { timestamp: Timestamp { run, at: harness.now.steady }, ..harness.status() };
            harness.direct(peer_of(&harness, seat), &Direct::Status(status));
        }
    }
    let mut seats = harness.replica.signers().seats_in_use_twice();
    seats.sort();
    assert_eq!(seats, [0, 1]);
}

/// Lets a second pass, in which device 1 sends a status and asks for a testimony. Returns whether it got one, and whether it was told of a copy.
fn ask(harness: &mut Harness, run: u64, is_redialled: bool) -> (bool, bool) {
    harness.now = harness.now + Millis(1_000);
    let (peer, timestamp) = (peer_of(harness, 1), Timestamp { run, at: harness.now.steady });
    if is_redialled {
        harness.step(Event::Redialled(peer));
    }
    harness.direct(peer, &Direct::Status(Status { timestamp, ..harness.status() }));
    let replies =
        sent(&harness.direct(peer, &Direct::Recall(Recall::Ask(timestamp, primitives::Digest([1; 32])))));
    let has = |wanted: fn(&Direct) -> bool| replies.iter().any(|(_, message)| wanted(message));
    (has(|it| matches!(it, Direct::Recall(Recall::Answer { .. }))), has(|it| matches!(it, Direct::RunsTwice)))
}

#[test]
fn a_copy_whose_connections_are_refused_is_noticed_and_gets_no_testimony_when_the_first_process_stalls() {
    let mut harness = Harness::new(vec![device(0)]);
    harness.meet_devices([1]);
    assert_eq!(ask(&mut harness, 1, false), (true, false));
    (0..10).for_each(|_| assert!(!ask(&mut harness, 1, true).0));
    assert_eq!(harness.replica.signers().seats_in_use_twice(), [1]);

    (0..25).for_each(|_| assert_eq!(ask(&mut harness, 2, false), (false, true)));
    assert!((0..20).any(|_| ask(&mut harness, 2, false) == (true, false)));
}

#[test]
fn a_copy_gets_no_testimony_although_the_first_process_stalls_before_the_alarm() {
    let mut harness = Harness::new(vec![device(0)]);
    harness.meet_devices([1]);
    (0..3).for_each(|_| _ = ask(&mut harness, 1, true));
    harness.now = harness.now + Millis(10_000);
    (0..15).for_each(|_| assert!(!ask(&mut harness, 2, false).0));
}

#[test]
fn a_device_that_dials_while_its_dead_connection_lingers_is_no_copy() {
    let mut harness = Harness::new(vec![device(0)]);
    harness.meet_devices([1]);
    for _ in 0..10 {
        harness.now = harness.now + Millis(1_000);
        harness.step(Event::Redialled(peer_of(&harness, 1)));
    }
    ask(&mut harness, 2, false);
    (0..10).for_each(|_| assert_eq!(ask(&mut harness, 2, false), (true, false)));
    assert!(harness.replica.signers().seats_in_use_twice().is_empty());
}

#[test]
fn a_device_whose_link_is_reset_again_and_again_is_no_copy() {
    // Its dials are refused while its dead connection lingers. One can also cross the dial that makes the next connection.
    for (lingers_for_seconds, do_dials_cross) in [(1, false), (10, false), (1, true)] {
        let mut harness = Harness::new(vec![device(0)]);
        harness.meet_devices([1]);
        for _ in 0..5 {
            for second in 0..5 {
                let (has_testimony, is_accused) = ask(&mut harness, 1, do_dials_cross && second == 0);
                assert!(!is_accused && harness.replica.signers().seats_in_use_twice().is_empty());
                assert!(has_testimony || second < 2);
            }
            let peer = peer_of(&harness, 1);
            for _ in 0..lingers_for_seconds {
                harness.now = harness.now + Millis(1_000);
                harness.step(Event::Redialled(peer));
            }
            harness.step(Event::Disconnected(peer));
            harness.meet_devices([1]);
        }
    }
}

#[test]
fn two_conflicting_votes_convict_their_signer_at_every_device_and_no_forgery_or_nil_vote_does() {
    let [mut first, mut second] = [0, 1].map(|seat| Harness::new(vec![device(seat)]));
    first.meet_devices([2]);
    second.meet_devices([0]);
    let mut prevote = |key, round, statement: Option<u8>| {
        assert!(first.replica.signers().seats_that_voted_twice().is_empty());
        let statement = statement.map(|byte| StatementId([byte; 32]));
        let vote = Vote::sign(
            first.network.id(),
            (3, &device(key)),
            (SealNumber(9), round, Phase::Prevote),
            statement,
        );
        first.direct(peer_of(&first, 2), &Direct::Sealing(Message::Vote(vote)))
    };
    for (key, round, statement) in
        [(3, 0, Some(1)), (2, 0, Some(2)), (3, 1, Some(3)), (3, 1, None), (3, 1, Some(3))]
    {
        prevote(key, round, statement);
    }
    for (_, message) in sent(&prevote(3, 1, Some(4))) {
        second.direct(peer_of(&second, 0), &message);
    }
    assert_eq!([&first, &second].map(|it| it.replica.signers().seats_that_voted_twice()), [[3], [3]]);

    let genesis = first.network.genesis.clone();
    let config = Config {
        genesis,
        id: PeerId([0; 32]),
        keys: vec![],
        rigs: vec![],
        self_vote_seconds: None,
        entropy: [1; 32],
    };
    let record = signer::Storage::in_stores(MemoryStore::shared(), MemoryStore::shared());
    let restarted = Replica::open(config, first.store.clone(), record, first.now).unwrap();
    assert_eq!(restarted.signers().seats_that_voted_twice(), [3]);
}
