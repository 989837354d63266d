//! What a seal costs when nothing is wrong. All times are simulated, so they count message delays exactly.

use primitives::Height;
use seal::Message;

use crate::fixture::Fixture;
use crate::network::{DELAY, Network};

#[test]
fn a_seal_takes_four_message_delays_and_one_round() {
    let mut network = Network::standard();
    for _ in 0..5 {
        network.sent.clear();
        let (seal, took) = network.seal_a_block();
        network.run_for(1_000);

        assert_eq!((took, seal.round), (4 * DELAY, 0));
        let from_devices = network.sent.iter().filter(|message| !matches!(message, Message::Attestation(_)));
        assert_eq!(from_devices.count(), 1 + 15 + 15);
    }
}

#[test]
fn a_seal_carries_no_more_signatures_than_it_needs() {
    let mut network = Network::standard();
    let (seal, _) = network.seal_a_block();

    assert_eq!((seal.commit.len(), seal.attestations.len()), (11, 2));
}

#[test]
fn an_idle_network_says_nothing_and_sets_no_timer() {
    let mut network = Network::standard();
    network.seal_a_block();
    network.run_for(1_000);
    network.sent.clear();
    network.run_for(60_000);

    assert_eq!(network.sent, []);
    assert!((0..15).all(|device| network.voter(device).next_wake().is_none()));
    assert_eq!(network.seal_a_block().1, 4 * DELAY);
}

#[test]
fn blocks_that_come_during_a_seal_are_all_taken_by_the_next() {
    let mut network = Network::standard();
    for _ in 0..8 {
        network.mine(1);
        network.run_for(10);
    }
    network.run_until_sealed();

    let sealed: Vec<_> = network.checker.seals.values().map(|seal| seal.block().height).collect();
    assert_eq!(sealed, [Height(1), Height(8)]);
    assert_eq!(network.now, 1_000 + 4 * DELAY + 3 * DELAY);
}

#[test]
fn the_quorum_is_exactly_the_federations_threshold() {
    for (devices, threshold) in [(15, 11), (4, 3), (7, 5), (6, 5), (9, 6), (3, 3)] {
        let mut network = Network::new(Fixture::new(devices, threshold), 0);
        network.kill(threshold - 1..devices);
        network.mine(1);
        network.run_for(10_000);
        assert_eq!(network.last_seal(), None, "one short of {threshold} of {devices}");

        network.restart(threshold - 1);
        network.run_until_sealed();
    }
}

#[test]
fn half_the_weight_seals_nothing_and_starts_no_round() {
    let mut network = Network::standard();
    network.kill([15, 16]);
    network.mine(1);
    network.run_for(10_000);
    assert!(network.sent.iter().all(|message| matches!(message, Message::Attestation(_))));

    network.restart(16);
    network.run_until_sealed();
}
