//! An elected set takes office in the first seal that it attests, and holds up nothing if it does not.

use chain::Seal;
use primitives::Epoch;
use seal::Message;

use crate::fixture::{EPOCH_BLOCKS, Fixture, NEWCOMERS};
use crate::network::{DELAY, Network};

const NEWCOMERS_NODE: usize = 15 + NEWCOMERS;

/// The next block makes the one that closes the first election deep.
fn at_the_boundary() -> Network {
    let mut network = Network::new(Fixture::with_epochs(15, 11, EPOCH_BLOCKS), 0);
    network.mine(EPOCH_BLOCKS as usize - 1);
    network.run_until_sealed();
    network.run_for(1_000);
    network
}

fn change_of_office(network: &Network) -> Option<&Seal> {
    network.checker.seals.values().find(|seal| seal.statement.changes_office())
}

#[test]
fn a_set_whose_attestations_come_a_moment_late_takes_office_in_the_first_seal_past_the_boundary() {
    let mut network = at_the_boundary();
    network.set_rule(|from, _, _| Some(if from == NEWCOMERS_NODE { 20 } else { 0 }));

    let (seal, took) = network.seal_a_block();
    assert_eq!((seal.statement.sitting, seal.statement.office, took), (Epoch(0), Epoch(1), 4 * DELAY + 20));

    network.kill(15..NEWCOMERS_NODE);
    assert_eq!(network.seal_a_block().0.statement.sitting, Epoch(1));
}

#[test]
fn an_absent_set_delays_one_seal_a_little_and_takes_office_when_it_returns_with_no_new_block() {
    let mut network = at_the_boundary();
    network.kill([NEWCOMERS_NODE]);
    assert_eq!(network.seal_a_block().1, 4 * DELAY + 50);
    let (last, took) = network.seal_a_block();
    assert_eq!((last.statement.office, took), (Epoch(0), 4 * DELAY));

    network.run_for(5_000);
    network.restart(NEWCOMERS_NODE);
    network.run_until(|network| change_of_office(network).is_some());
    assert_eq!(change_of_office(&network).unwrap().block(), last.block());
}

#[test]
fn a_leader_that_seals_every_block_but_leaves_out_the_change_of_office_loses_the_lead() {
    let mut network = at_the_boundary();
    network.set_rule(|from, to, message| {
        (!matches!((from, to, message), (NEWCOMERS_NODE, 0, Message::Attestation(_)))).then_some(0)
    });
    for _ in 0..10 {
        network.mine(1);
        network.run_for(150);
    }

    assert_eq!(change_of_office(&network).unwrap().statement.proposer_order[0], 1);
}
