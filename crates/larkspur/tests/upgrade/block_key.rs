//! The genesis of release 0.3.0 names no block key, so its operators must give their Basalt one.

use std::fs;

use crate::released::{NODES, Released, until};
use crate::withdraw;

fn edit(network: &Released, file: &str, change: impl FnOnce(String) -> String) {
    fs::write(network.path(file), change(network.read(file))).unwrap();
}

/// Has Basalt sign from now on, and returns the line for a node's settings that it prints.
async fn sign_blocks(network: &mut Released) -> String {
    network.kill("basalt").await;
    edit(network, "basalt.toml", |text| format!("block_key = \"{}\"\n{text}", "17".repeat(32)));
    network.start_basalt().await;
    let log = network.read("basalt.log");
    log[log.find("signed_blocks").unwrap()..].lines().next().unwrap().to_owned()
}

#[tokio::test]
async fn a_signer_does_not_run_on_blocks_that_it_cannot_check() {
    let mut network = Released::of("0.3.0").await;
    edit(&network, "device-1/node.toml", |text| text.splitn(3, '\n').last().unwrap().into());

    network.start("device-1");

    let log = async || Some(network.read("device-1.log")).filter(|it| it.contains("basalt.signed_blocks"));
    assert!(!until("the device says what to set", log).await.contains("the node is running"));
}

#[tokio::test]
async fn the_network_pays_with_a_key_from_some_height_on_and_refuses_what_another_server_mines() {
    let mut network = Released::of("0.3.0").await;
    let setting = sign_blocks(&mut network).await;
    for node in NODES {
        let add = |text: String| text.replace("basalt = {", &format!("basalt = {{ {setting},"));
        edit(&network, &format!("{node}/node.toml"), add);
    }
    network.basalt().mine(1).await.unwrap();
    network.upgrade().await;
    withdraw(&network, "0.01btc", "after-the-key").await;

    network.kill("basalt").await;
    fs::remove_dir_all(network.path("basalt-data")).unwrap();
    edit(&network, "basalt.toml", |text| text.split_once('\n').unwrap().1.into());
    let height = network.until("device-1", "status", |_| true).await["basalt_height"].as_u64().unwrap();
    network.start_basalt().await;
    network.basalt().mine(height as u32 + 10).await.unwrap();

    let is_refused = |it: &serde_json::Value| it["basalt_problem"].to_string().contains("is not signed");
    network.until("device-1", "status", is_refused).await;
}
