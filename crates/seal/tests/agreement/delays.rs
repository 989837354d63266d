//! Not a test: prints how long a block waits for its seal, in simulated time.
//!
//! `cargo test -p seal delays -- --ignored --nocapture`

use primitives::Height;
use rand::Rng;

use crate::network::{DELAY, Network};

const BLOCKS: usize = 2_000;
const MEAN_GAP_MS: f64 = 300.0;

/// For each block, the time from depth 12 until some device has decided a seal that covers it, sorted.
fn waits(network: &mut Network) -> Vec<u64> {
    let (mut deep_at, mut waits) = (Vec::new(), Vec::new());
    while waits.len() < BLOCKS {
        if network.rng.random_bool(1.0 / MEAN_GAP_MS) {
            network.mine(1);
            deep_at.push(network.now);
        }
        network.run_for(1);
        let sealed = network.last_seal().map_or(Height::ZERO, |seal| seal.block().height);
        waits.extend(deep_at[waits.len()..sealed.0 as usize].iter().map(|at| network.now - at));
    }
    waits.sort_unstable();
    waits
}

fn row(down: usize, loss: f64) -> String {
    let mut network = Network::standard();
    (network.delay, network.loss) = (DELAY..=DELAY + 5, loss);
    network.kill(0..down);
    let waits = waits(&mut network);
    let [median, p99, worst] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    let seals = &network.checker.seals;
    let late = seals.values().filter(|seal| seal.round > 0).count();
    format!("{down} | {loss} | {median} ms | {p99} ms | {worst} ms | {} | {late}", seals.len())
}

#[test]
#[ignore = "a measurement"]
fn print_the_wait_for_a_seal() {
    let cases = [(0, 0.0), (4, 0.0), (0, 0.02), (4, 0.02)];
    let rows = cases.map(|(down, loss)| std::thread::spawn(move || row(down, loss)));
    println!("devices down | loss | median | p99 | worst | seals | of them after round 0");
    rows.into_iter().for_each(|row| println!("{}", row.join().unwrap()));
}
