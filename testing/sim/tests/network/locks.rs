//! A seal that was begun and can never be finished does not freeze the funds.

use chain::Hashrate;
use sim::{Cluster, FederationSize, HostId, Topology};

use crate::{busy_network, chain, run_until, seconds};

const LOCKED: HostId = HostId(0);
const DYING: HostId = HostId(2);
const PRODUCER: HostId = HostId(3);

/// Gives a producer a branch from the sealed block that is heavier than its own.
fn fork_at_the_seal(cluster: &mut Cluster) {
    let (genesis, (rig, owner)) = (cluster.genesis().clone(), cluster.topology().spare_rig());
    cluster.call(PRODUCER, |replica, now| {
        let (chain, lottery) = (replica.chain(), replica.chain().lottery().clone());
        let (mut parent, goal) = (chain.header(chain.sealed()).unwrap(), chain.tip().height.plus(5));
        while parent.height < goal {
            let ticket = lottery.next_win(rig, Hashrate::MAX, parent.slot.next()..=genesis.slot_at(now.wall));
            let block = lottery.mine(&parent, ticket.unwrap(), genesis.advertised[0], &owner);
            parent = block.header;
            replica.submit_block(block, now).unwrap();
        }
    });
}

#[test]
fn producers_return_to_the_block_that_a_surviving_device_is_locked_on() {
    let federation = FederationSize { devices: 3, threshold: 3, emergency_threshold: 2 };
    let topology = Topology { federation, emergency_delay_blocks: 10, ..Topology::default() };
    let mut trial = busy_network(topology);
    let lock = |cluster: &Cluster, host| cluster.replica(host).unwrap().lock();
    run_until(&mut trial.cluster, |cluster| {
        let is_level = |host| chain(cluster, host).sealed() == chain(cluster, LOCKED).sealed();
        lock(cluster, LOCKED).is_some()
            && lock(cluster, DYING).is_none()
            && is_level(DYING)
            && is_level(PRODUCER)
    });
    let block = lock(&trial.cluster, LOCKED).unwrap();
    trial.cluster.crash(DYING);
    fork_at_the_seal(&mut trial.cluster);
    run_until(&mut trial.cluster, |cluster| !chain(cluster, LOCKED).on_best_chain(block));

    trial.work_for(seconds(60)).unwrap();

    let chain = chain(&trial.cluster, PRODUCER);
    assert!(
        chain.on_best_chain(block) && chain.sealed().height > block.height,
        "Basalt has settled its fork"
    );
}
