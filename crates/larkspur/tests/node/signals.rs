//! What a node does when it is signalled.

use std::process::Stdio;

use lab::cluster::NodeId;
use tokio::process::Command;

use crate::network::{BINARY, Network, eventually};

#[tokio::test]
async fn a_hangup_is_logged_and_the_node_goes_on_signing() {
    let (mut network, member) = (Network::with_producers(&[0.8, 0.2]).await, NodeId::Producer(0));
    network.cluster.kill(member).unwrap();
    let process = Command::new(BINARY)
        .args(["node", "--exit-with-stdin", "--config"])
        .arg(network.file(member, "config.toml"))
        .stdin(Stdio::piped())
        .stderr(std::fs::File::create(network.file(member, "log")).unwrap())
        .spawn()
        .unwrap();
    let logs = async |text| eventually(text, async || network.log(member).find(text)).await;
    logs("the node is running").await;

    let hangup = format!("kill -HUP {}", process.id().unwrap());
    assert!(Command::new("sh").args(["-c", &hangup]).status().await.unwrap().success());

    logs("ignored SIGHUP").await;
    network.still_pays_through(NodeId::Device(0)).await;
}
