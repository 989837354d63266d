//! Producers do not need the federation's hosts to hear each other.

use lab::cluster::NodeId;

use crate::stage::{Play, Stage, devices, pools};

const POOLS: usize = 6;

/// Each pool in turn does all the mining, and every other must follow it.
async fn each_hears_the_others(stage: &mut Stage) {
    for miner in 0..POOLS {
        stage.set_hashrates(&[(miner, 1.0)]).await;
        let tip = stage.until_at(NodeId::Producer(miner), "it answers", |_| true).await.tip.height;
        for node in pools(0..POOLS) {
            let heard =
                |status: &api::Status| status.tip.height >= tip.plus(3) && status.configured_peers == 2;
            let status = stage.until_at(node, "it hears the other producers", heard).await;
            assert!((2..POOLS).contains(&status.independent_peers));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn producers_hear_each_others_blocks_while_every_host_is_hung_or_refuses_them() {
    let mut stage =
        Stage::open(Play { pools: vec![vec![1.0 / POOLS as f64]; POOLS], ..Play::default() }).await;

    stage.hang(devices(0..15));
    each_hears_the_others(&mut stage).await;

    // The producers start afresh, so they cannot rely on what the hosts told them while they were still honest.
    stage.faults().partition(vec![pools(0..POOLS), devices(0..15)]).unwrap();
    stage.kill(pools(0..POOLS));
    stage.revive([devices(0..15), pools(0..POOLS)].concat());
    each_hears_the_others(&mut stage).await;

    stage.faults().heal().unwrap();
    stage.pays(10).await;
    stage.close().await;
}
