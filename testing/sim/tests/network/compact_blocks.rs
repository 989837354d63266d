//! A full block crosses the network as tags.

use chain::testing::Kept;
use chain::testing::{account, recipient};
use chain::{Hashrate, Request};
use primitives::{Millis, Sats};
use sim::{Cluster, HostId, Topology};

use crate::{chain, run_until, seconds};

const REQUESTS: usize = 600;

/// No withdrawal is shorter.
const REQUEST_BYTES: usize = 140;

fn submit(cluster: &mut Cluster, at: HostId, payer: usize, nonce: u64, amount: Sats) {
    let request = Request::withdraw(cluster.genesis().hash(), &account(payer), nonce, recipient(0), amount);
    cluster.call(at, |replica, _| replica.submit(request)).unwrap().unwrap();
}

#[test]
fn a_user_who_gives_each_node_another_request_makes_a_block_neither_slow_nor_long() {
    let mut cluster = Cluster::new(Topology { at_real_speed: true, ..Topology::default() }, 0);
    cluster.producers().for_each(|host| cluster.steer(host, Some(Hashrate::ZERO), None));
    run_until(&mut cluster, |it| it.hosts().all(|host| it.is_ready(host)));
    let miner = cluster.producers().next().unwrap();
    (1..REQUESTS as u64).for_each(|number| submit(&mut cluster, miner, 0, number - 1, Sats(50_000)));
    cluster.hosts().for_each(|host| submit(&mut cluster, host, 1, 0, Sats(50_000 + u64::from(host.0))));
    cluster.run_for(seconds(5));

    cluster.steer(miner, Some(Hashrate::MAX), None);
    let parent = chain(&cluster, miner).tip();
    let bytes_before = (0..seconds(3_600).0).find_map(|_| {
        let bytes = cluster.bytes_sent();
        cluster.run_for(Millis(1));
        (chain(&cluster, miner).tip() != parent).then_some(bytes)
    });
    cluster.steer(miner, Some(Hashrate::ZERO), None);
    let block = chain(&cluster, miner).block(chain(&cluster, miner).tip()).unwrap();
    assert_eq!(block.body.requests.len(), REQUESTS);
    cluster.run_for(Millis(60));

    assert!(cluster.hosts().all(|host| chain(&cluster, host).tip() == block.id()));
    let whole_blocks = (cluster.bytes_sent() - bytes_before.unwrap()) / (REQUESTS * REQUEST_BYTES);
    assert!(whole_blocks < 2 * cluster.hosts().count(), "{whole_blocks}");
}
