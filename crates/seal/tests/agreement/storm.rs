//! Every fault at once, from many seeds. The checker watches throughout; then a bare quorum must finish the work.
//!
//! `SEAL_SEEDS=2000 cargo test -p seal storm` runs more.

use rand::Rng;
use rand::seq::SliceRandom;

use crate::fixture::{EPOCH_BLOCKS, Fixture};
use crate::network::{DELAY, Network};

fn seeds(default: u64) -> std::ops::Range<u64> {
    0..std::env::var("SEAL_SEEDS").map_or(default, |count| count.parse().unwrap())
}

fn storm(devices: usize, threshold: usize, seed: u64) {
    println!("{threshold} of {devices}, seed {seed}");
    let mut network = Network::new(Fixture::with_epochs(devices, threshold, EPOCH_BLOCKS), seed);
    let mut shuffled: Vec<usize> = (0..devices).collect();
    shuffled.shuffle(&mut network.rng);
    let spare = &shuffled[threshold..];
    let hostile = network.rng.random_range(0..=spare.len());
    let twins: Vec<usize> = spare[..hostile].iter().map(|&device| network.compromise(device)).collect();

    network.delay = 1..=network.rng.random_range(20..600);
    network.loss = network.rng.random_range(0.0..0.4);
    for _ in 0..120 {
        inject_fault(&mut network);
        let pause = network.rng.random_range(0..300);
        network.run_for(pause);
    }

    let rounds: Vec<u32> = network.checker.seals.values().map(|seal| seal.round).collect();
    println!("sealed during the storm in rounds {rounds:?}");

    (network.delay, network.loss) = (1..=DELAY, 0.0);
    for node in 0..network.nodes.len() {
        (network.nodes[node].side, network.nodes[node].crashes_on_signing) = (0, false);
        if !network.nodes[node].up {
            network.restart(node);
        }
    }
    network.kill(spare.iter().copied().chain(twins));
    println!("recovered in {} ms", network.seal_a_block().1);
    let elected = network.fixture.testnet.genesis.params.epoch_closed_by(network.deep());
    network.run_until(|network| network.last_seal().unwrap().statement.office == elected);
}

fn inject_fault(network: &mut Network) {
    let node = network.rng.random_range(0..network.nodes.len());
    match network.rng.random_range(0..20) {
        0..6 => {
            let burst = network.rng.random_range(1..=2);
            network.mine(burst);
        }
        6..9 => network.restart(node),
        9..11 => network.nodes[node].crashes_on_signing = true,
        11..13 => network.kill([node]),
        13 => network.nodes.iter_mut().for_each(|node| node.side = network.rng.random_bool(0.3).into()),
        14..17 => network.nodes.iter_mut().for_each(|node| node.side = 0),
        _ => {
            let down: Vec<_> = (0..network.nodes.len()).filter(|&node| !network.nodes[node].up).collect();
            down.into_iter().for_each(|node| network.restart(node));
        }
    }
}

#[test]
fn eleven_of_fifteen_never_disagree_and_always_recover() {
    seeds(10).for_each(|seed| storm(15, 11, seed));
}

#[test]
fn five_of_seven_never_disagree_and_always_recover() {
    seeds(30).for_each(|seed| storm(7, 5, seed));
}

#[test]
fn three_of_four_never_disagree_and_always_recover() {
    seeds(100).for_each(|seed| storm(4, 3, seed));
}
