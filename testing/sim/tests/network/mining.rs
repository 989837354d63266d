//! Rigs mine when they run, for the key that they are pointed at.

use chain::testing::Kept;
use chain::{Hashrate, Header};
use primitives::Height;
use sim::{Cluster, HostId, Topology};

use crate::{busy_network, chain, run_until, seconds};

const PRODUCER: HostId = HostId(4);

/// The headers of that producer's blocks, as it has them.
fn its_blocks(cluster: &Cluster) -> Vec<Header> {
    let (chain, rig) = (chain(cluster, PRODUCER), cluster.replica(PRODUCER).unwrap().rigs()[0].id);
    let headers = (1..=chain.tip().height.0).filter_map(|height| chain.header_at(Height(height)).kept());
    headers.filter(|header| header.rig == rig).collect()
}

#[test]
fn a_rig_pointed_at_a_new_key_gets_it_advertised_and_elected() {
    let mut trial = busy_network(Topology::default());
    let new_key = trial.cluster.keys(PRODUCER)[1];
    assert_eq!(chain(&trial.cluster, PRODUCER).candidacy(new_key), None);

    trial.cluster.steer(PRODUCER, None, Some(new_key));

    run_until(&mut trial.cluster, |cluster| {
        chain(cluster, HostId(0)).office().signers.seat_of(&new_key).is_some()
    });
    trial.work_for(seconds(5)).unwrap();
    trial.finish().unwrap();
}

#[test]
fn a_key_whose_rig_is_on_another_node_enrols_by_gossip_even_while_it_is_paused() {
    let mut trial = busy_network(Topology { signs_blocks: true, ..Topology::default() });
    let cluster = &mut trial.cluster;
    let (key, other) = (cluster.keys(PRODUCER)[0], HostId(PRODUCER.0 + 1));
    cluster.steer(PRODUCER, Some(Hashrate::ZERO), None);
    cluster.steer(other, None, Some(key));
    cluster.call(PRODUCER, |it, now| it.operator().pause(now)).unwrap();
    let epoch = chain(cluster, other).open_election().next();

    run_until(cluster, |cluster| chain(cluster, other).open_election() > epoch);

    assert!(chain(cluster, other).voters().epoch() == epoch && chain(cluster, other).is_voter(key));
}

#[test]
fn the_chain_goes_on_when_every_rig_is_pointed_at_a_key_that_is_not_advertised_yet() {
    let mut trial = busy_network(Topology::default());
    let cluster = &mut trial.cluster;
    let new_keys: Vec<_> = cluster.producers().map(|host| cluster.keys(host)[1]).collect();
    assert!(new_keys.iter().all(|&key| chain(cluster, PRODUCER).candidacy(key).is_none()));

    cluster.producers().zip(&new_keys).for_each(|(host, &key)| cluster.steer(host, None, Some(key)));

    run_until(cluster, |cluster| new_keys.contains(&chain(cluster, PRODUCER).tip_header().producer));
    trial.finish().unwrap();
}

#[test]
fn an_idle_rig_mines_nothing() {
    let mut trial = busy_network(Topology::default());
    trial.cluster.steer(PRODUCER, Some(Hashrate::ZERO), None);
    let before = its_blocks(&trial.cluster).len();

    trial.cluster.run_for(seconds(20));

    assert!((1..=before).contains(&its_blocks(&trial.cluster).len()));
}

#[test]
fn a_rig_does_not_mine_the_slots_that_passed_while_it_was_paused() {
    let mut trial = busy_network(Topology { producers: vec![1], ..Topology::default() });
    let genesis = trial.cluster.genesis().clone();
    let slot = |cluster: &Cluster| genesis.slot_at(genesis.start_ms + cluster.now());
    let paused = slot(&trial.cluster);
    trial.cluster.pause(PRODUCER);
    trial.cluster.run_for(seconds(10));
    trial.cluster.resume(PRODUCER);
    let resumed = slot(&trial.cluster);

    run_until(&mut trial.cluster, |cluster| chain(cluster, PRODUCER).tip_header().slot > resumed);

    assert!(its_blocks(&trial.cluster).iter().all(|header| header.slot <= paused || header.slot >= resumed));
}
