//! Whatever a recipient hangs on a payout either gets it mined, or costs less than market × cluster limit to evict.

use basalt::{Ledger, Rate, Rules};
use bitcoin::{OutPoint, Txid};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::kit::{COIN, World, output, spend};

const MARKET: u64 = 100;

type Coin = (OutPoint, u64);

/// Spends `coins` into `count` equal outputs and returns them, unless Basalt refuses.
fn split(ledger: &mut Ledger, coins: &[Coin], count: u32, fee: u64) -> Option<Vec<Coin>> {
    let each = coins.iter().map(|coin| coin.1).sum::<u64>().checked_sub(fee)? / u64::from(count);
    let inputs: Vec<_> = coins.iter().map(|coin| coin.0).collect();
    let txid = ledger.submit(spend(&inputs, vec![output(each); count as usize])).ok()?;
    Some((0..count).map(|vout| (OutPoint::new(txid, vout), each)).collect())
}

/// A ledger with a payout that is a little under the market, its payments, and some coins of the attacker's own.
fn with_payout() -> (Ledger, Vec<Coin>, Vec<Coin>) {
    let world = World::with(Rules::default(), vec![output(100_000 * COIN); 8]);
    let mut own: Vec<Coin> = (0..8).map(|vout| (world.coin(vout), 100_000 * COIN)).collect();
    let mut ledger = world.ledger;
    ledger.set_market_rate(Rate::from_sat_per_vb(MARKET));
    let payments = split(&mut ledger, &own.split_off(7), 22, 90_000).unwrap();
    (ledger, payments, own)
}

/// What it costs to evict the payout after a block, as a share of market × cluster limit. `None` if it was mined.
fn eviction_cost(mut ledger: Ledger, payout: Txid) -> Option<f64> {
    ledger.mine();
    ledger.mempool().get(&payout)?;
    let fees: u64 = ledger.mempool().with_descendants(payout).iter().map(|entry| entry.fee.to_sat()).sum();
    Some(fees as f64 / (MARKET * ledger.rules().max_cluster_vbytes) as f64)
}

#[test]
fn a_cheap_child_with_rich_grandchildren_gets_the_payout_mined() {
    // No grandchild's ancestor set pays the market rate, so mining by ancestor fee rate would leave them all.
    let (mut ledger, payments, _) = with_payout();
    let child = split(&mut ledger, &payments[..1], 2_180, 10_000).unwrap();
    for &coin in &child[..62] {
        split(&mut ledger, &[coin], 1, 9_300_000).unwrap();
    }
    assert_eq!(eviction_cost(ledger, payments[0].0.txid), None);
}

/// Up to 63 transactions, large and small, rich and poor, of which some join the attacker's unrelated ones to the payout.
fn random_cluster(seed: u64) -> Option<f64> {
    let mut dice = ChaCha8Rng::seed_from_u64(seed);
    let (mut ledger, payments, own) = with_payout();
    let mut free = [&payments[..4], &own].concat();
    let steps = if dice.random_ratio(1, 4) { dice.random_range(1..64) } else { dice.random_range(1..12) };
    // The fees add up to about the bound, since that is where it could fail.
    let richest = dice.random_range(1..=4 * MARKET * 101_000) / steps + 1;
    let mut outputs_left: u32 = 2_250;
    for step in 0..steps {
        let mut inputs = vec![free.swap_remove(if step == 0 { 0 } else { dice.random_range(0..free.len()) })];
        if dice.random_ratio(1, 3) {
            inputs.push(free.swap_remove(dice.random_range(0..free.len())));
        }
        let is_large = step < 3 && outputs_left > 2 && dice.random();
        let count = if is_large { outputs_left - dice.random_range(0..=outputs_left / 2) } else { 2 };
        let fee = 10_000 + if is_large && dice.random() { 0 } else { dice.random_range(0..richest) };
        outputs_left = outputs_left.saturating_sub(count);
        match split(&mut ledger, &inputs, count, fee) {
            Some(made) => free.extend(made.into_iter().take(40)),
            None => free.extend(inputs),
        }
    }
    eviction_cost(ledger, payments[0].0.txid)
}

fn check_random_clusters(count: u64) {
    let costs: Vec<f64> = (0..count).into_par_iter().filter_map(random_cluster).collect();
    let worst = costs.iter().copied().fold(0.0, f64::max);
    println!("{} of {count} payouts were not mined; the worst cost {worst:.4} of the bound", costs.len());
    assert!(worst < 1.0);
    assert!(worst > 0.5, "the clusters must come near the bound to test it");
}

#[test]
fn no_random_cluster_costs_more_to_evict_than_the_bound() {
    check_random_clusters(1_000);
}

#[test]
#[ignore = "takes minutes of CPU"]
fn none_of_a_hundred_thousand_random_clusters_costs_more_to_evict_than_the_bound() {
    check_random_clusters(100_000);
}
