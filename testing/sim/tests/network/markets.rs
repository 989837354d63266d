//! Whatever Basalt's market does, the queue moves while the signers are there and the reserve can pay.

use basalt::Rate;
use primitives::{Millis, Sats, Seq};
use rayon::prelude::*;
use sim::{Cluster, HostId, Topology, Trial};

use crate::{chain, seconds};

const SEEDS: u64 = 3;
/// A sweep and its payout, or the allowance for a pin, and the blocks that come too quickly for anyone to sign between them.
const MOST_BLOCKS: u32 = 12;
const MARKET: u64 = 5;

/// It hands over every minute or so, and a few of its withdrawals are larger than a handover's float.
fn network(seed: u64, cramped: bool) -> Trial {
    let topology =
        Topology { cramped, coins: 120, epoch_blocks: 150, signs_blocks: true, ..Topology::default() };
    let mut trial = Trial::new(topology, seed);
    trial.takes_deposits = false;
    trial.cluster.set_market_rate(MARKET);
    trial
}

/// How many withdrawals are paid, and how many are saved.
fn queue(cluster: &Cluster) -> (Seq, Seq) {
    let baton = cluster.replica(HostId(0)).unwrap().custody().basalt().baton();
    let (paid, chain) = (baton.map_or(Seq(0), |it| it.paid), chain(cluster, HostId(0)));
    (paid, paid.plus(chain.payable_by(chain.sealed(), paid)))
}

/// Lets users work while `strangers` get a turn at each beat, and fails if a saved withdrawal waits for long.
fn assert_moves(mut trial: Trial, mut strangers: impl FnMut(&mut Trial)) {
    let mut saved_at = Vec::new();
    while trial.cluster.now() < seconds(100) {
        strangers(&mut trial);
        trial.work_for(Millis(50)).unwrap();
        let ((paid, saved), height) = (queue(&trial.cluster), trial.cluster.ledger().height());
        saved_at.resize(saved.0 as usize, height);
        let since = saved_at.get(paid.0 as usize).unwrap_or(&height);
        assert!(height - since <= MOST_BLOCKS, "withdrawal {paid:?} has waited since block {since}");
    }
    assert!(saved_at.len() > 100);
    trial.cluster.set_market_rate(MARKET);
    trial.finish().unwrap();
}

/// Users ask for far more than the float when the baton has first moved.
fn outgrow_the_float(trial: &mut Trial, has_asked: &mut bool) {
    let baton = trial.cluster.replica(HostId(0)).unwrap().custody().basalt().baton();
    if baton.is_some_and(|it| it.holder.0 > 0) && !std::mem::replace(has_asked, true) {
        for account in (0..6).cycle().take(48) {
            trial.users.withdraw(&mut trial.cluster, HostId(0), account, Sats(100_000_000));
        }
    }
}

#[test]
fn in_blocks_that_stay_full_while_the_estimate_for_later_ones_stays_low() {
    (0..SEEDS).into_par_iter().for_each(|seed| {
        let mut has_asked = false;
        assert_moves(network(seed, true), |trial| {
            trial.users.crowd(&mut trial.cluster, Rate::from_sat_per_vb(20 * MARKET));
            outgrow_the_float(trial, &mut has_asked);
        });
    });
}

#[test]
fn with_bitcoin_core_30_and_children_that_have_other_parents() {
    (0..SEEDS).into_par_iter().for_each(|seed| {
        let (mut trial, mut market) = (network(seed, false), MARKET);
        trial.cluster.hide_chunks(&Vec::from_iter(trial.cluster.hosts()));
        assert_moves(trial, |trial| {
            let rate = Rate::from_sat_per_vb(market);
            if trial.cluster.now().0 % 10_000 < 500
                && trial.users.spend_with_a_stuck_parent(&mut trial.cluster, rate)
            {
                market += 2;
                trial.cluster.set_market_rate(market);
            }
        });
    });
}

#[test]
fn in_a_market_over_the_cap() {
    (0..SEEDS).into_par_iter().for_each(|seed| {
        let (mut trial, mut has_asked) = (network(seed, true), false);
        trial.cluster.set_market_rate(1_100);
        assert_moves(trial, |trial| outgrow_the_float(trial, &mut has_asked));
    });
}
