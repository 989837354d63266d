//! The hard hours' recycle in a fraction of its size and in simulated time. It is a measurement, and asserts nothing about speed.
//!
//! To run it, copy it into `crates/custody/tests/custody`, list it in `main.rs`, and make `Bench::founded` visible to the crate.
//! With `rising-recycle-switches.patch`, `OFF=window,wake` turns those changes off. `INTERVAL=600` turns the lead off.

use basalt::{Rate, Rules};
use chain::Params;
use chain::testing::{Setup, account};
use primitives::{Digest, Millis, VBytes};

use crate::bench::{Bench, COIN, TICK, devices};

const BATCHES: u64 = 122;
const BATCH: u64 = 21;

#[test]
#[ignore]
fn measure() {
    let var = |name: &str, default: u64| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    for seed in var("FIRST", 0)..var("FIRST", 0) + var("SEEDS", 6) {
        let sweep = var("SWEEP", 4_750);
        let block = 33 * sweep / 2 + 1_000;
        let params = Params {
            max_tx_size: VBytes(22_100),
            basalt_block_seconds: var("INTERVAL", 10),
            max_cluster_size: VBytes(block / 10),
            ..Params::default()
        };
        let coins = Vec::from_iter((0..BATCHES * BATCH).map(|rank| 1_000 * COIN / (10 + rank)));
        let coins = [&coins[..1], &[330; 4], &coins[1..]].concat();
        let rules = Rules { max_block_vbytes: block, ..Rules::default() };
        let mut bench =
            Bench::founded(chain::CHAIN_VERSION, rules, &Setup::default().weights, &coins, 50 * COIN, params);
        bench.down = devices([0, 1, 6, 11]);
        bench.elect();
        bench.run(Millis(600));
        bench.ledger.mine();
        bench.job_time = Millis(var("JOB", 50));
        let draw = |what: &str, n: u64| {
            (u32::from_le_bytes(Digest::of(what, &(seed, n)).0[..4].try_into().unwrap()) as f64 + 0.5)
                / 2f64.powi(32)
        };
        let originals = std::collections::BTreeSet::from_iter(coins.iter().copied().filter(|&it| it != 330));
        let (mut rate, mut next_rise, mut now, mut blocks) =
            (5_000.0, (15_000.0 * draw("rise", 0)) as u64, 0, 1);
        let (mut fees, mut at_market, mut size) = (0, 0.0, 0);
        while bench.coins_at(0).iter().any(|it| originals.contains(it)) && blocks < 40 {
            let next_block = now + (-10_000.0 * draw("block", blocks).ln()) as u64;
            while now < next_block {
                if now >= next_rise && rate < 45_000.0 {
                    (rate, next_rise) = (rate * 1.15, next_rise + 15_000);
                    bench.ledger.set_market_rate(Rate::from_sat_per_kvb(rate as u64));
                }
                bench.run(TICK);
                now += TICK.0;
            }
            if draw("late", blocks) < 0.6 {
                let fee = Rate::from_sat_per_kvb(rate as u64);
                bench.ledger.set_market_rate(Rate::from_sat_per_kvb(3 * rate as u64));
                bench.deposit(0, &account(1), 5_000_001 + blocks);
                bench.ledger.set_market_rate(fee);
            }
            let pending =
                Vec::from_iter(bench.ledger.mempool().entries().map(|it| (it.txid, it.fee.to_sat())));
            for tx in bench.ledger.mine().txdata.iter().filter(|tx| tx.output.len() == 1 && !tx.is_coinbase())
            {
                fees += pending.iter().find(|it| it.0 == tx.compute_txid()).unwrap().1;
                at_market += tx.vsize() as f64 * rate / 1_000.0;
                size += tx.vsize() as u64;
            }
            blocks += 1;
            let block = bench.ledger.block_at(bench.ledger.height()).unwrap();
            let mined = Vec::from_iter(
                block.txdata.iter().filter(|tx| tx.output.len() == 1).map(|tx| tx.input.len()),
            );
            let outputs = block.txdata.iter().map(|tx| tx.output.len()).max();
            let (signed, left, pending) = (bench.signed.len(), bench.coins_at(0).len(), bench.mempool_len());
            println!(
                "TRACE {seed} {now} rate {rate:.0} signed {signed} left {left} pending {pending} {outputs:?} {} {mined:?}",
                mined.len()
            );
        }
        let signed = bench.signed.iter().filter(|tx| tx.output.len() == 1).count();
        let refused = bench.answers.iter().filter(|it| it.1.is_err()).count();
        let (limit, over) = (1 + size.div_ceil(block - 1_000), fees as f64 / at_market);
        println!(
            "RESULT seed {seed} blocks {blocks} limit {limit} signed {signed} refused {refused} over {over:.3} fees {fees} size {size}"
        );
    }
}
