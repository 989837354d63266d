//! Prices are in consensus, so a moving market and reorgs of the commitment must cost no more than time.

use chain::testing::Kept;
use chain::{Block, Obstacle, Peg, RequestError};
use primitives::{Height, Sats};
use sim::{Cluster, HostId, Topology, Trial};

use crate::{chain, run_until, seconds};

/// A reorg that undoes a credit rightly halts the network, so these users only withdraw.
fn network_without_deposits() -> Trial {
    let mut trial = Trial::new(Topology::default(), 0);
    trial.takes_deposits = false;
    trial.work_for(seconds(20)).unwrap();
    trial
}

/// Whether the host's tip has a price that its Basalt no longer shows.
fn has_undone_price(cluster: &Cluster, host: HostId) -> bool {
    let (tip, peg) = (chain(cluster, host).tip_header(), cluster.replica(host).unwrap().custody().peg());
    peg.price(tip.basalt_height).is_some_and(|price| price != (tip.price, tip.paid))
}

#[test]
fn the_price_follows_the_market_up_and_down() {
    let mut trial = crate::busy_network(Topology::default());
    for market in [500, 50, 1] {
        trial.cluster.set_market_rate(market);
        trial.work_for(seconds(5)).unwrap();
        run_until(&mut trial.cluster, |cluster| {
            let price = chain(cluster, HostId(0)).tip_header().price.sat_per_kvb();
            (market * 1_000..market * 1_300).contains(&price)
        });
        trial.work_for(seconds(2)).unwrap();
    }
    trial.finish().unwrap();
}

#[test]
fn producers_take_mined_payouts_off_the_backlog_and_reorgs_of_those_undo_no_fee() {
    let mut trial = Trial::new(Topology { free_backlog: 24, signs_blocks: true, ..Topology::default() }, 0);
    for depth in [1, 2, 3, 5, 1, 4] {
        trial.work_for(seconds(5)).unwrap();
        trial.cluster.reorg_basalt(depth);
    }
    trial.finish().unwrap();

    let blocks = Vec::from_iter(chain(&trial.cluster, HostId(0)).blocks_from(Height(1)));
    let saves_a_fee = |it: &Block| {
        let backlog = |paid| it.header.withdrawals.since(paid);
        backlog(it.header.paid) > 24
            && it.body.mined().is_some_and(|mined| backlog(mined) < backlog(it.header.paid))
    };
    assert!(blocks.iter().any(saves_a_fee));
}

#[test]
fn withdrawals_go_on_through_reorgs_of_sealed_prices() {
    let mut trial = network_without_deposits();
    // A reorg may miss every price that a sealed block has taken, and the test then proves nothing yet.
    let undoes_a_sealed_price = |_| {
        for market in [40, 300, 8] {
            trial.cluster.set_market_rate(market);
            trial.cluster.reorg_basalt(9);
            trial.work_for(seconds(15)).unwrap();
        }
        trial.finish().unwrap();
        let chain = chain(&trial.cluster, HostId(0));
        let mut headers =
            (0..chain.sealed().height.0).filter_map(|height| chain.header_at(Height(height)).kept());
        let peg = trial.cluster.replica(HostId(0)).unwrap().custody().peg();
        headers.any(|it| peg.price(it.basalt_height) != Some((it.price, it.paid)))
    };
    assert!((0..4).any(undoes_a_sealed_price), "no price was undone");
}

#[test]
fn withdrawals_that_wait_and_are_repriced_are_paid_once_whichever_version_wins() {
    let mut trial = network_without_deposits();
    let tight = Sats(1_000);
    trial.users.first_offer = tight;
    let mut waited = false;
    for market in [200, 5, 200] {
        trial.cluster.set_market_rate(market);
        trial.cluster.reorg_basalt(9);
        for _ in 0..25 {
            trial.work_for(seconds(1)).unwrap();
            let chain = chain(&trial.cluster, HostId(0));
            let mut obstacles = chain.pending().filter_map(|request| chain.obstacle(request.id()));
            waited |= obstacles.any(|it| matches!(it, Obstacle::Refused(RequestError::FeeTooLow { .. })));
        }
    }
    trial.finish().unwrap();

    let blocks = chain(&trial.cluster, HostId(0)).blocks_from(Height(1));
    let offers = Vec::from_iter(blocks.flat_map(|block| block.body.requests).map(|it| it.action.max_fee()));
    let mut since_the_first_tight_one = offers.iter().skip_while(|&&offer| offer != Some(tight));
    assert!(waited && since_the_first_tight_one.any(|&offer| offer == Some(Sats::MAX)));
}

#[test]
fn a_price_that_every_producer_saw_and_half_the_devices_never_will_does_not_stop_the_seals() {
    let mut trial = network_without_deposits();
    let cluster = &mut trial.cluster;
    let (blind, producer) = (Vec::from_iter(cluster.devices().take(2)), cluster.producers().next().unwrap());
    let newest = cluster.ledger().height();
    cluster.hide_basalt(&blind);
    run_until(cluster, |cluster| chain(cluster, producer).tip_header().basalt_height.0 >= newest);

    // The payouts that were buried are now under the market.
    cluster.set_market_rate(40);
    cluster.reorg_basalt(cluster.ledger().height() - newest + 6);
    cluster.hide_basalt(&[]);

    trial.work_for(seconds(10)).unwrap();
    trial.finish().unwrap();
    assert!(trial.cluster.hosts().all(|host| !has_undone_price(&trial.cluster, host)));
}
