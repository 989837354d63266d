//! What it costs to move 24,000 UTXOs in a flat market, in simulated time. It is a measurement, and runs like `rising-recycle.rs`.
//!
//! `VERSION=5` founds a network that does not consolidate, and `DOWN=1` takes four devices and six members down before the boundary.

use basalt::Rules;
use chain::Params;
use chain::testing::BITCOIN_POOLS;
use primitives::Millis;

use crate::bench::{Bench, COIN, devices, members};

#[test]
#[ignore]
fn measure() {
    let var = |name: &str, default: u32| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let coins = Vec::from_iter((0..24_000).map(|rank| 10_000 * COIN / (10 + rank)));
    let coins = [&coins[..1], &[330; 4], &coins[1..]].concat();
    let weights = BITCOIN_POOLS.map(|share| (share * 2_880.0).ceil() as u32);
    let version = var("VERSION", chain::CHAIN_VERSION);
    let mut bench = Bench::founded(version, Rules::default(), &weights, &coins, 700 * COIN, Params::default());
    let opening = bench.held();
    bench.mine_slowly(18);
    let (left, before) = (bench.coins_at(0).len(), opening - bench.held());
    if var("DOWN", 0) == 1 {
        bench.down = &devices([0, 1, 6, 11]) | &members([1, 3, 5, 7, 8, 10]);
    }
    bench.elect();
    let mut blocks = 0;
    while bench.coins_at(0).iter().any(|&it| it > 330) && blocks < 30 {
        bench.run(Millis(4_000));
        bench.ledger.mine();
        blocks += 1;
    }
    println!("RESULT left {left} before {before} blocks {blocks} in all {}", opening - bench.held());
}
