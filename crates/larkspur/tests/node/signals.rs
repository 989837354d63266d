//! What a node does when it is signalled.

use std::process::Stdio;

use lab::cluster::NodeId;
use tokio::process::Command;

use crate::bad_disk::{NODE, start};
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

#[tokio::test]
async fn a_node_that_is_told_to_stop_gives_its_status_for_as_long_as_it_answers() {
    let mut network = Network::start().await;
    network.cluster.kill(NODE).unwrap();
    let client = network.cluster.client(NODE).unwrap();
    let mut node = start(&network, "");
    eventually("the node answers", async || client.status().await.ok()).await;
    let mut callers = tokio::task::JoinSet::new();
    let (count, mut calls) = tokio::sync::watch::channel(0);
    for (client, count) in vec![(client.clone(), count); 16] {
        callers.spawn(async move {
            loop {
                count.send_modify(|calls| *calls += 1);
                if let Err(error) = client.status().await {
                    return error;
                }
            }
        });
    }
    calls.wait_for(|&calls| calls > 200).await.unwrap();

    let stop = format!("kill -TERM {}", node.id().unwrap());
    assert!(Command::new("sh").args(["-c", &stop]).status().await.unwrap().success());

    for error in callers.join_all().await {
        assert!(matches!(error, api::ClientError::Unreachable(_)), "{error}");
    }
    assert!(node.wait().await.unwrap().success());
}
