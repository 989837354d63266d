//! A deep reorg undoes the emergency payout that had made a withdrawal final.

use std::fs;

use api::{PageQuery, Status};
use chain::BURIED_DEPTH;
use serde_json::json;

use crate::network::{EMERGENCY_DELAY, Network, RECIPIENT, until};
use crate::no_stale_blocks;

const SURVIVORS: [&str; 2] = ["device-1", "device-2"];
const DOWN: [&str; 2] = ["device-3", "device-4"];
const WIPED: &str = "producer-3";

fn is_saved(status: &Status) -> bool {
    status.withdrawals.saved == 1
}

async fn with_an_undone_settlement() -> Network {
    let mut network = Network::running().await;
    let basalt = network.basalt();
    let height = async || basalt.rpc::<u32>("getblockcount", json!([])).await.unwrap();
    DOWN.into_iter().for_each(|node| network.kill(node));
    basalt.mine(EMERGENCY_DELAY).await.unwrap();
    let before = height().await;
    network.run(&["wallet", "withdraw", "1btc", RECIPIENT, "--new"]).await.unwrap();
    for node in SURVIVORS.into_iter().chain(["producer-1", "producer-2", WIPED]) {
        network.until(node, "it is saved", is_saved).await;
    }

    basalt.pause().await.unwrap();
    let depth = height().await - before;
    assert!(depth >= BURIED_DEPTH);
    basalt.reorg(depth).await.unwrap();
    network
}

/// Basalt stands still after the reorg, and no three devices run at once. So only a peer's settlement can make the block final.
#[tokio::test(flavor = "multi_thread")]
async fn an_undone_settlement_reaches_a_wiped_node_and_the_devices_that_were_down() {
    let mut network = with_an_undone_settlement().await;
    let basalt = network.basalt();
    network.kill(WIPED);
    fs::remove_dir_all(network.path(WIPED)).unwrap();
    network.start(WIPED);
    network.until(WIPED, "it is saved, after the wipe", is_saved).await;

    SURVIVORS.into_iter().for_each(|node| network.kill(node));
    DOWN.into_iter().for_each(|node| network.start(node));
    for node in DOWN {
        network.until(node, "it is saved", is_saved).await;
    }
    // The survivors may have left a payout for a later block in the mempool. The others then rightly answer nothing until that is final.
    basalt.resume().await.unwrap();
    let client = network.client(DOWN[0]);
    let page = until("it answers", async || client.withdrawals(PageQuery::default()).await.ok()).await;
    assert!(page.items[0].is_saved());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_device_whose_server_lacks_the_stale_blocks_raises_an_alarm_until_it_has_one_with_them() {
    let mut network = with_an_undone_settlement().await;
    let (node, basalt) = (DOWN[0], network.basalt());
    let has_alarm = |status: &Status| status.alarms.iter().any(|it| it.name == "settlement_unconfirmed");
    network.kill(SURVIVORS[1]);
    let url = no_stale_blocks::start(basalt.clone()).await;
    network.configure(node, |config| config.basalt.url = url.into());
    network.start(node);
    network.until(node, "it raises the alarm", has_alarm).await;

    network.kill(node);
    network.configure(node, |config| config.basalt.url = format!("http://{}", basalt.address()).into());
    network.start(node);

    network.until(node, "the alarm has ended", |status| is_saved(status) && !has_alarm(status)).await;
}
