//! A bare quorum on long links that lose packets.

use crate::fixture::Fixture;
use crate::network::Network;

/// Round trips take 240 to 300 ms, and 1% of packets are lost.
fn far_apart(seed: u64, down: usize) -> Network {
    let mut network = Network::new(Fixture::new(15, 11), seed);
    network.delay = 120..=150;
    network.kill(15 - down..15);
    network.tcp_loss = Some(0.01);
    seals(&mut network, 5);
    network
}

/// The round and the time of each.
fn seals(network: &mut Network, count: usize) -> Vec<(u32, u64)> {
    let seal = |_| {
        let (seal, took) = network.seal_a_block();
        network.run_for(3_000);
        (seal.round, took)
    };
    (0..count).map(seal).collect()
}

#[test]
fn a_lost_packet_does_not_cost_a_distant_leader_its_round() {
    assert!(seals(&mut far_apart(0, 4), 30).iter().all(|&(round, _)| round == 0));
}

#[test]
#[ignore = "a measurement"]
fn print_the_rounds_and_the_failover() {
    for seed in 1..4 {
        let made = seals(&mut far_apart(seed, 4), 150);
        let late = made.iter().filter(|&&(round, _)| round > 0).count();
        let mean = made.iter().map(|&(_, took)| took).sum::<u64>() / 150;
        let mut network = far_apart(seed, 0);
        network.kill([network.voter(5).status().unwrap().leader.into()]);
        println!(
            "{late} of 150 after round 0, mean {mean} ms, with a dead leader {} ms",
            network.seal_a_block().1
        );
    }
}
