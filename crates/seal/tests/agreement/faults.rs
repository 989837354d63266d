//! Crashes, losses and old disks cost time only, and little of it.

use seal::Message;
use signer::Phase;

use crate::fixture::Fixture;
use crate::network::{DELAY, Network};

fn is_vote(message: &Message, phase: Phase) -> bool {
    matches!(message, Message::Vote(vote) if vote.phase == phase)
}

fn round_of(network: &Network, device: usize) -> u32 {
    network.voter(device).status().unwrap().round
}

#[test]
fn a_dead_leader_costs_one_timeout_once() {
    let mut network = Network::standard();
    network.kill([0]);

    let (seal, took) = network.seal_a_block();
    assert_eq!((seal.round, took), (1, 400 + 6 * DELAY));
    for _ in 0..20 {
        assert_eq!(network.seal_a_block().1, 4 * DELAY);
    }
}

#[test]
fn the_leader_and_its_three_successors_dying_at_once_cost_under_two_seconds_once() {
    let mut network = Network::standard();
    let (seal, _) = network.seal_a_block();
    network.run_for(1_000);
    network.kill(seal.statement.proposer_order[..4].iter().map(|&device| device.into()));

    let (seal, took) = network.seal_a_block();
    assert_eq!((seal.round, took), (4, 400 + 150 + 200 + 250 + 12 * DELAY));
    assert_eq!(network.seal_a_block().1, 4 * DELAY);
}

#[test]
fn devices_that_have_gone_quiet_are_passed_over_when_the_leader_dies() {
    let mut network = Network::standard();
    network.kill(1..=3);
    for _ in 0..3 {
        network.seal_a_block();
    }
    network.kill([0]);

    let (seal, _) = network.seal_a_block();
    assert_eq!((seal.round, seal.statement.proposer_order[0]), (1, 4));
}

#[test]
fn lost_attestations_are_repeated() {
    let mut network = Network::standard();
    network.set_rule(|_, _, _| None);
    network.mine(1);
    network.run_for(5_000);
    network.clear_rule();

    network.run_until_sealed();
}

#[test]
fn a_statement_that_was_locked_is_sealed_even_if_every_device_restarts_and_its_leader_never_does() {
    let mut network = Network::standard();
    network.set_rule(|_, _, message| (!is_vote(message, Phase::Precommit)).then_some(0));
    network.mine(1);
    network.run_until(|network| (0..15).all(|device| network.voter(device).lock().is_some()));
    let locked = network.voter(1).lock();

    network.kill([0]);
    (1..15).for_each(|device| network.restart(device));
    assert_eq!(network.voter(1).lock(), locked);
    network.clear_rule();
    network.seal_a_block();

    let first = network.checker.seals.values().next().unwrap();
    assert_eq!((Some(first.block()), first.statement.proposer_order[0]), (locked, 0));
    network.run_for(1_000);
    assert_eq!(network.voter(1).lock(), None);
}

#[test]
fn a_lock_that_one_device_of_eleven_holds_alone_is_followed_at_once() {
    let mut network = Network::standard();
    network.kill(12..15);
    // Only device 9 sees the polka, and the last in line could not bring it up for a long time.
    network.set_rule(|from, to, message| match message {
        Message::Proposal(_) if to == 11 => None,
        Message::Vote(vote) if (vote.round, vote.phase, from) == (0, Phase::Prevote, 0) && to != 9 => None,
        _ => Some(0),
    });
    network.mine(1);
    network.run_until(|network| network.voter(9).lock().is_some());
    network.kill([0]);
    network.set_rule(|_, _, message| match message {
        Message::Proposal(proposal) if proposal.round == 0 => None,
        _ => Some(0),
    });
    network.run_until_sealed();

    let seal = network.last_seal().unwrap();
    assert_eq!((seal.round, seal.statement.proposer_order[0]), (1, 0));
}

#[test]
fn exactly_eleven_devices_in_three_different_rounds_find_each_other() {
    let mut network = Network::standard();
    let no_proposals = |_, _, message: &Message| (!matches!(message, Message::Proposal(_))).then_some(0);
    network.set_rule(no_proposals);
    network.mine(1);
    network.run_until(|network| round_of(network, 0) == 1);
    network.kill(0..2);
    network.run_until(|network| round_of(network, 2) == 3);
    network.kill(2..4);
    network.run_until(|network| round_of(network, 14) == 6);
    network.run_for(1);

    // Four devices that saw those rounds through are gone, and nobody remembers any vote but its own.
    network.kill(11..15);
    (0..11).for_each(|device| network.restart(device));
    network.clear_rule();
    network.run_until_sealed();
}

#[test]
fn a_few_devices_far_ahead_wait_for_the_many_that_lost_their_disks() {
    let mut network = Network::standard();
    network.set_rule(|_, _, message| (!matches!(message, Message::Proposal(_))).then_some(0));
    network.mine(1);
    network.run_until(|network| round_of(network, 0) == 5);

    // No vote from those rounds is still on its way when the many come back.
    network.kill(3..15);
    network.run_for(1_000);
    (3..11).for_each(|device| network.wipe(device));
    network.clear_rule();
    network.run_until_sealed();
}

#[test]
fn devices_that_all_came_back_with_old_disks_do_not_decide_an_old_number_again() {
    let mut network = Network::standard();
    network.seal_a_block();
    network.run_for(1_000);
    let old_disks: Vec<_> = (0..15).map(|device| network.disk(device)).collect();
    network.seal_a_block();
    network.run_for(1_000);
    network.sent.clear();
    network.mine(1);
    network.kill(0..15);
    network.run_for(1_000);
    let attestations = std::mem::take(&mut network.sent);
    assert!(!attestations.is_empty(), "with nothing to seal, the devices' silence would prove nothing");

    // The devices get the members' attestations, but not the seal that they have forgotten.
    for (device, disk) in old_disks.into_iter().enumerate() {
        network.restart_from(device, disk);
        network.nodes[device].side = 1;
    }
    network.run_for(1_000);
    (0..15)
        .for_each(|device| attestations.iter().for_each(|message| network.deliver(device, message.clone())));
    network.run_for(5_000);
    assert!(network.sent.iter().all(|message| matches!(message, Message::Attestation(_))));

    (0..15).for_each(|device| network.nodes[device].side = 0);
    network.run_until_sealed();
}

#[test]
fn a_lock_survives_a_stall_of_a_hundred_rounds() {
    let mut network = Network::new(Fixture::new(4, 3), 0);
    // Device 3 alone sees the polka of round 0, and no later proposal gets through.
    network.set_rule(|from, to, message| match message {
        Message::Proposal(proposal) if proposal.round > 0 || to == 1 => None,
        Message::Vote(vote) if (vote.round, vote.phase, from) == (0, Phase::Prevote, 3) => None,
        _ => Some(0),
    });
    network.mine(1);
    for round in 1..=100 {
        network.run_until(|network| round_of(network, 3) >= round);
    }
    assert!(network.voter(3).lock().is_some());

    network.clear_rule();
    network.run_until_sealed();
    assert_eq!(network.last_seal().unwrap().statement.proposer_order[0], 0);
}
