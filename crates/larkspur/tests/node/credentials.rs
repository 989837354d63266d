//! Someone who can reach a test network's ports, but not its files, cannot work its controls.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use api::{ErrorCode, Fault};
use lab::cluster::NodeId;

use crate::network::{Network, eventually};

const NODE: NodeId = NodeId::Device(0);

#[tokio::test]
async fn fault_controls_obey_only_the_cookie_of_this_run_of_this_node() {
    let mut network = Network::start().await;
    let (stranger, harmless) =
        (network.cluster.operator_port(NODE).unwrap().clone(), Fault::SkewClock { millis: 0 });
    let neighbour = stranger.as_operator(&network.config(NodeId::Device(1)).data_dir).unwrap();
    let earlier = network.cluster.operator(NODE).unwrap();
    earlier.inject(&harmless).await.unwrap();

    network.cluster.kill(NODE).unwrap();
    network.cluster.restart(NODE).unwrap();
    eventually("the node answers", async || stranger.status().await.ok()).await;

    for client in [stranger, neighbour, earlier] {
        let refusal = client.inject(&Fault::Compromise).await.unwrap_err();
        assert_eq!(refusal.code(), Some(ErrorCode::Unauthorized));
    }
    network.cluster.operator(NODE).unwrap().inject(&harmless).await.unwrap();
    let cookie = fs::read_to_string(network.file(NODE, "data/cookie")).unwrap();
    assert!(!network.log(NODE).contains(&cookie));
}

#[tokio::test]
async fn the_credential_of_basalts_controls_does_not_follow_from_the_seed_and_only_its_owner_can_read_it() {
    let earlier = Network::start().await.cluster.basalt().credential().to_owned();
    let network = Network::start().await;

    let stranger = basalt::control::Client::new(network.cluster.basalt_address(), earlier).unwrap();
    assert!(matches!(stranger.mine(1).await, Err(basalt::control::Error::Refused(_))));
    network.cluster.basalt().mine(1).await.unwrap();
    let settings = network.cluster.acceptance_log().with_file_name("config.toml");
    assert_eq!(fs::metadata(settings).unwrap().permissions().mode() & 0o077, 0);
}
