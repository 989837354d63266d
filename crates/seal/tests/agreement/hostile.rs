//! A leader that answers, but badly, loses the lead. Silent ones are in `faults`.

use seal::Message;

use crate::fixture::Fixture;
use crate::network::{DELAY, Network};

fn leader(network: &Network) -> u8 {
    network.last_seal().unwrap().statement.proposer_order[0]
}

#[test]
fn a_leader_that_splits_the_devices_between_two_proposals_loses_the_lead() {
    let mut network = Network::standard();
    let twin = network.compromise(0);
    network.run_for(1_000);
    network.set_rule(move |from, to, _| (![(0, 0), (twin, 1)].contains(&(from, to % 2))).then_some(0));

    let (seal, _) = network.seal_a_block();
    assert_eq!((seal.round, leader(&network)), (1, 1));
}

#[test]
fn a_leader_caught_equivocating_loses_the_lead_even_though_its_first_proposal_was_sealed() {
    let mut network = Network::standard();
    let twin = network.compromise(0);
    network.run_for(1_000);
    network.set_rule(move |from, _, _| Some(if from == twin { 5 } else { 0 }));
    network.seal_a_block();
    assert_eq!(leader(&network), 0);

    network.kill([twin]);
    let (_, took) = network.seal_a_block();
    assert_eq!((leader(&network), took), (1, 7 * DELAY));
}

#[test]
fn a_leader_that_keeps_proposing_stale_blocks_loses_the_lead() {
    let mut network = Network::standard();
    // It falls further behind with each block, yet proposes often enough that no timer runs out.
    network.set_rule(|_, to, message| match message {
        Message::Attestation(attestation) if to == 0 => Some(100 * attestation.block.height.0),
        _ => Some(0),
    });
    for _ in 0..25 {
        network.mine(1);
        network.run_for(150);
    }

    assert_eq!(network.checker.seals.values().next().unwrap().statement.proposer_order[0], 0);
    assert_eq!(leader(&network), 1);
}

#[test]
fn a_leader_whose_statement_is_sealed_only_in_a_later_round_loses_the_lead() {
    let mut network = Network::standard();
    network.kill(12..15);
    // It lets one device see a polka, which binds the next leader to the same statement.
    network.set_rule(|from, to, message| match message {
        Message::Proposal(_) if (from, to) == (0, 11) => None,
        Message::Vote(vote) if (vote.round, from) == (0, 0) && to != 9 => None,
        _ => Some(0),
    });
    let (seal, _) = network.seal_a_block();
    assert_eq!((seal.round, leader(&network)), (1, 0));

    network.clear_rule();
    network.seal_a_block();
    assert_ne!(leader(&network), 0);
}

#[test]
fn a_leader_that_has_just_failed_is_not_waited_for_when_its_turn_comes_again() {
    let mut network = Network::new(Fixture::new(4, 3), 0);
    let silent_until = |round| {
        move |_, _, message: &Message| {
            (!matches!(message, Message::Proposal(it) if it.round < round)).then_some(0)
        }
    };
    network.set_rule(silent_until(1));
    network.seal_a_block();
    network.run_for(1_000);

    // Round 3 is device 0's, and would take 1,000 ms.
    network.set_rule(silent_until(4));
    let (seal, took) = network.seal_a_block();
    assert_eq!((seal.round, took), (4, 400 + 600 + 800 + 12 * DELAY));
}
