//! What a device's anchor does for its operator: after a power cut, and when its key runs twice.

use api::{Status, SyncState};

use crate::network::{NODES, Network, RECIPIENT, free_port, until};

const COMMAND: &str = "larkspur device confirm-disk";

fn says(words: &str) -> impl Fn(&Status) -> bool {
    move |status| status.reason.iter().any(|reason| reason.contains(words))
}

async fn confirm(network: &Network, url: &str, data_dir: &str) -> Result<serde_json::Value, api::Error> {
    network.run(&["device", "confirm-disk", "--node", url, "--data-dir", data_dir]).await
}

async fn until_metric_is(network: &Network, device: &str, value: u8) {
    let (port, line) = (
        api::Client::new(network.operator_url(device)),
        format!("\nlarkspur_device_needs_confirmation {value}"),
    );
    until(&line, async || port.metrics().await.ok().filter(|text| text.contains(&line))).await;
}

/// Writes `copy.toml`, for a second node with the key of `device-4`, and returns the address of its operator's port.
async fn configure_a_copy(network: &Network) -> String {
    let port = free_port();
    network.run(&["keygen", "copy.identity"]).await.unwrap();
    network.write("copy.toml", &network.read("device-4.toml"));
    network.configure("copy", |config| {
        (config.data_dir, config.keys.identity) = ("copy".into(), "copy.identity".into());
        config.p2p.listen.set_port(free_port());
        config.api.get_or_insert_default().listen.set_port(free_port());
        config.operator.listen.set_port(port);
    });
    format!("http://127.0.0.1:{port}")
}

#[tokio::test]
async fn after_a_power_cut_at_both_layers_the_status_the_log_and_a_metric_name_the_command_that_resumes_payments()
 {
    let (mut network, devices) = (Network::running().await, &NODES[..4]);
    network.run(&["wallet", "withdraw", "0.01btc", RECIPIENT, "--new", "--wait"]).await.unwrap();
    NODES.iter().for_each(|node| network.kill(node));
    network.clear_memory();
    std::fs::remove_dir_all(network.path("device-4")).unwrap();
    NODES.iter().for_each(|node| network.start(node));

    for device in devices {
        network.until(device, "what to run", says(COMMAND)).await;
        until_metric_is(&network, device, 1).await;
        until("its log says so", async || network.read(&format!("{device}.log")).find(COMMAND)).await;
    }
    network.until("device-1", "why the members are no help", says("have started without an anchor")).await;
    let member = ["device", "status", "--node", &network.operator_url(NODES[4]), "--data-dir", NODES[4]];
    assert_eq!(network.run(&member).await.unwrap()["in_doubt"], true);
    let refusal = confirm(&network, &network.operator_url("device-4"), "device-4").await.unwrap_err();
    assert!(refusal.message.contains("no record"), "{refusal}");
    for device in &devices[..3] {
        confirm(&network, &network.operator_url(device), device).await.unwrap();
    }
    for device in devices {
        network.until(device, "it is ready", |status| status.sync_state == SyncState::Ready).await;
        until_metric_is(&network, device, 0).await;
    }
    network.run(&["wallet", "withdraw", "0.02btc", RECIPIENT, "--new", "--wait"]).await.unwrap();
}

#[tokio::test]
async fn after_such_a_power_cut_a_node_that_is_no_device_says_why_a_withdrawal_waits() {
    let (mut network, watcher) = (Network::running().await, NODES[4]);
    network.kill_between_seals(["device-3", "device-4"]).await;
    network.run(&["wallet", "withdraw", "0.01btc", RECIPIENT, "--new"]).await.unwrap();
    let recorded =
        network.until(watcher, "it is recorded", |it| it.withdrawals.recorded == 1).await.tip.height;
    network.until(watcher, "it is deep", |it| it.tip.height > recorded.plus(12)).await;
    NODES.iter().filter(|node| !["device-3", "device-4"].contains(node)).for_each(|node| network.kill(node));
    network.clear_memory();
    NODES.iter().for_each(|node| network.start(node));

    let names_the_cause =
        |it: &api::Alarm| it.name == "devices_silent" && it.message.contains("4 of them are cold");
    network.until(watcher, "it names the cause", |it| it.alarms.iter().any(names_the_cause)).await;

    for device in &NODES[..4] {
        network.until(device, "what to run", says(COMMAND)).await;
    }
    for device in &NODES[..3] {
        confirm(&network, &network.operator_url(device), device).await.unwrap();
    }
    network.until(watcher, "it is paid", |it| it.withdrawals.paid == 1 && it.alarms.is_empty()).await;
}

#[tokio::test]
async fn a_second_node_with_a_devices_key_does_not_start_on_its_machine_and_stays_cold_on_another() {
    let mut network = Network::running().await;
    let url = configure_a_copy(&network).await;
    let (ran, text) = network.output(network.command(&["node", "--config", "copy.toml"])).await;
    assert!(!ran && text.contains(".anchor"), "{text}");

    network.configure("copy", |config| {
        (config.testing, config.faults.machine_memory) = (true, Some("another-machine".into()));
    });
    network.start("copy");
    for device in &NODES[..3] {
        let has_alarm = |status: &Status| status.alarms.iter().any(|it| it.name == "key_in_use_elsewhere");
        network.until(device, "that a key runs twice", has_alarm).await;
    }
    let copy = api::Client::new(&url);
    until("the copy says why it waits", async || copy.status().await.ok().filter(says("holds its key")))
        .await;
    assert!(confirm(&network, &url, "copy").await.is_err());
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    assert_eq!(http.get(format!("{url}/readyz")).send().await.unwrap().status(), 503);
    network.run(&["wallet", "withdraw", "0.01btc", RECIPIENT, "--new", "--wait"]).await.unwrap();
}

#[tokio::test]
async fn a_copy_that_has_the_devices_identity_too_raises_the_alarm() {
    let mut network = Network::running().await;
    configure_a_copy(&network).await;
    network.write("copy.identity", &network.read("device-4.identity"));
    network.configure("copy", |config| {
        (config.testing, config.faults.machine_memory) = (true, Some("another-machine".into()));
    });
    network.start("copy");
    for device in &NODES[..3] {
        let has_alarm = |status: &Status| status.alarms.iter().any(|it| it.name == "key_in_use_elsewhere");
        network.until(device, "that a key runs twice", has_alarm).await;
    }
    assert!(!network.read("copy.log").contains("this device is warm"));
}
