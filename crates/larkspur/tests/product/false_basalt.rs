//! A Basalt server that has the network's first block, and a longer chain of its own.

use api::SyncState;
use basalt::server::{Config, Server};
use basalt_client::PerServer;
use serde_json::Value;

use crate::network::{Network, RECIPIENT};
use crate::proxy;

const UNSIGNED: &str = "is not signed by the block key";

/// Starts it, and returns its URL.
async fn forger(network: &Network) -> String {
    let config = Config {
        data_dir: network.path("forged"),
        credential: "forger".into(),
        genesis_outputs: toml::from_str::<Config>(&network.read("basalt.toml")).unwrap().genesis_outputs,
        ..Config::default()
    };
    let server = Server::bind(config).await.unwrap();
    let address = server.address();
    tokio::spawn(server.serve());
    basalt::control::Client::new(address, "forger").unwrap().mine(1_000).await.unwrap();
    format!("http://{address}")
}

fn restart(network: &mut Network, node: &'static str, change: impl FnOnce(&mut basalt_client::Settings)) {
    network.kill(node);
    network.configure(node, |config| change(&mut config.basalt));
    network.start(node);
}

#[tokio::test]
async fn a_device_names_the_rule_that_its_server_breaks_and_goes_on_with_its_next_server() {
    let mut network = Network::running().await;
    let (forged, honest) = (forger(&network).await, network.basalt().address());
    let has_problem = |words| move |it: &api::Status| it.basalt_problem.iter().any(|it| it.contains(words));

    restart(&mut network, "device-1", |it| *it = basalt_client::Settings::one(&forged, None));
    let status = network.until("device-1", "it refuses the chain", has_problem(UNSIGNED)).await;
    assert_ne!(status.sync_state, SyncState::Ready);

    restart(&mut network, "device-1", |it| {
        it.url = PerServer::Each(vec![forged, format!("http://{honest}")])
    });
    network.until("device-1", "it is ready", |it| it.sync_state == SyncState::Ready).await;
    network.run(&["wallet", "withdraw", "1btc", RECIPIENT, "--new", "--wait"]).await.unwrap();

    restart(&mut network, "device-1", |it| it.min_work_bits = Some(70));
    network.until("device-1", "it wants more work", has_problem("under the minimum of 2^70")).await;
}

#[tokio::test]
async fn the_audit_the_walk_and_a_receipt_take_no_forged_block() {
    let network = Network::running().await;
    let forged = forger(&network).await;
    network
        .run(&["wallet", "withdraw", "1btc", RECIPIENT, "--reference", "order-1", "--wait"])
        .await
        .unwrap();
    network.run(&["wallet", "receipt", "--reference", "order-1", "--out", "receipt.json"]).await.unwrap();

    let walk = ["wallet", "receipt", "--reference", "order-1", "--out", "forged.json"];
    for command in [&["audit"][..], &walk, &["wallet", "check-receipt", "receipt.json"]] {
        let command = [command, &["--genesis", "genesis.json", "--basalt", &forged]].concat();
        let (passed, said) = network.output(network.command(&command)).await;
        assert!(!passed && said.contains(UNSIGNED), "{command:?}: {said}");
    }
}

#[tokio::test]
async fn a_receipt_gains_no_confirmations_from_a_height_that_the_server_only_claims() {
    let network = Network::running().await;
    let paid =
        network.run(&["wallet", "withdraw", "1btc", RECIPIENT, "--reference", "order-1", "--wait"]).await;
    network
        .run(&["wallet", "receipt", paid.unwrap()["id"].as_str().unwrap(), "--out", "r.json"])
        .await
        .unwrap();
    let confirmations = async |invented: u64| {
        let boast = move |_: &str, _, answer: &mut Value| {
            for one in answer.as_array_mut().into_iter().flatten() {
                if let Some(height) = one["result"].as_u64() {
                    one["result"] = (height + invented).into();
                }
            }
        };
        let server = proxy::start(format!("http://{}", network.basalt().address()), boast).await;
        let command = ["wallet", "check-receipt", "r.json", "--genesis", "genesis.json", "--basalt", &server];
        network.run(&command).await.map(|it| it["confirmations"].as_u64().unwrap())
    };

    assert!(confirmations(0).await.unwrap() >= 1);
    confirmations(1_000_000).await.unwrap_err();
}
