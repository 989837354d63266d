//! A device's API, alerts and dashboard say who can sign now, and why the others cannot.

use api::{Client, DelayCause, Layer, Signers, Status, SyncState};
use primitives::Weight;

use crate::alerts::{quiet_network, until_firing, until_quiet};
use crate::dashboard::shows;
use crate::network::{NODES, Network, Pace, until};

async fn order(network: &Network, node: &str, verb: &str) {
    let at = network.operator_url(node);
    network.run(&["signer", verb, "--node", &at, "--data-dir", node]).await.unwrap();
}

/// The cause for each signer of a layer, or `-` if it can sign.
fn causes(layer: &Layer) -> Vec<&str> {
    layer.signers.iter().map(|it| it.hindrance.as_ref().map_or("-", |it| it.cause.as_str())).collect()
}

async fn until_signers(node: &Client, what: &str, holds: impl Fn(&Signers) -> bool) -> Signers {
    until(what, async || node.signers().await.ok().filter(&holds)).await
}

fn blames(status: &Status, cause: DelayCause, words: &str) -> bool {
    status.delay.as_ref().is_some_and(|it| it.cause == cause && it.message.contains(words))
}

#[tokio::test]
async fn paused_signers_are_named_before_and_after_they_stop_the_payments() {
    let network = quiet_network().await;
    let node = network.client("device-1");

    order(&network, "device-4", "pause").await;
    order(&network, "producer-1", "pause").await;
    let Signers { devices, members, .. } = until_signers(&node, "it names both", |it| {
        causes(&it.devices) == ["-", "-", "-", "paused"] && causes(&it.members) == ["paused", "-", "-"]
    })
    .await;
    assert_eq!((devices.live, members.live), (Weight(3), Weight(60)));
    assert!(!devices.signers[3].live && !members.signers[0].live);
    until_firing(&network, &["QuorumMarginThin", "DeviceMissing"]).await;
    let words =
        ["3 of 4 devices can sign", "60% of the weight can sign", "Its operator has paused it", ">Paused<"];
    shows(&network, "device-1", "/", &words).await;

    order(&network, "device-3", "pause").await;
    let words = "has 2 of its 4 devices able to sign and needs 3 (2 paused)";
    network.until("device-1", "why", |it| blames(it, DelayCause::DevicesBelowQuorum, words)).await;
    until_firing(&network, &["QuorumLost"]).await;

    for node in ["device-3", "device-4", "producer-1"] {
        order(&network, node, "resume").await;
    }
    until_quiet(&network).await;
}

#[tokio::test]
async fn devices_whose_basalt_server_has_stalled_or_died_are_named() {
    let mut network = Network::running().await;
    let (node, stalled) = (network.client("device-1"), network.stalled_basalt().await);
    for device in ["device-3", "device-4"] {
        network.configure(device, |it| {
            it.basalt = basalt_client::Settings::one(format!("http://{stalled}"), None)
        });
        network.kill(device);
        network.start(device);
    }
    // They may not know that their server is behind.
    let is_stalled = |cause: &&str| ["no_basalt", "not_voting"].contains(cause);
    until_signers(&node, "it names the two", |it| {
        causes(&it.devices).iter().map(is_stalled).eq([false, false, true, true])
    })
    .await;

    network.kill("stalled");

    let signers = until_signers(&node, "it names the two", |it| {
        causes(&it.devices) == ["-", "-", "no_basalt", "no_basalt"]
    });
    assert_eq!(signers.await.devices.live, Weight(2));
    until_firing(&network, &["QuorumLost", "DeviceMissing"]).await;
}

#[tokio::test]
async fn winners_that_run_no_signer_raise_an_alarm_and_the_audit_warns_of_them() {
    let pace = Pace { epoch_blocks: 40, emergency_delay: 4_032, basalt_block_ms: 500 };
    // Under the newest rules, such a key wins only if its signer stops after it has enrolled.
    let mut network = Network::founded_at(pace).await.under_released_rules();
    network.run(&["keygen", "absent.key"]).await.unwrap();
    let absent = network.key("absent");
    // The sitting members go on signing, while their rigs mine for a key that no node holds.
    for producer in &NODES[4..] {
        network.configure(producer, |it| it.rigs[0].target = absent);
    }
    NODES.into_iter().for_each(|node| network.start(node));
    network.until("device-1", "it is ready", |it| it.sync_state == SyncState::Ready).await;
    let advertise = ["wallet", "advertise", "--wait", "--key", "absent.key"];
    network
        .run(&[
            "wallet",
            "transfer",
            "1btc",
            &primitives::Bech32Key(absent).to_string(),
            "--reference",
            "fees",
            "--wait",
        ])
        .await
        .unwrap();
    network.run(&advertise).await.unwrap();

    let is_raised = |it: &Status| it.alarms.iter().any(|it| it.name == "election_unseated");
    let office = network.until("device-1", "it raises the alarm", is_raised).await.office;
    network.until("producer-1", "it raises the alarm", is_raised).await;
    until_firing(&network, &["Alarm"]).await;
    let elected = until_signers(&network.client("device-1"), "it answers", |_| true).await.elected.unwrap();
    assert_eq!((elected.members.signers[0].key, causes(&elected.members)[0]), (absent, "unheard"));
    shows(&network, "device-1", "/", &["is not seated", "Below quorum"]).await;
    let audit = network.run(&["audit"]).await.unwrap();
    assert!(audit["figures"]["unseated_elections"][0].as_u64() > Some(office.0.into()), "{audit}");

    network.configure("producer-1", |it| it.keys.signing.push("absent.key".into()));
    network.kill("producer-1");
    network.start("producer-1");
    network.until("device-1", "the alarm ends", |it| it.office > office && !is_raised(it)).await;
}

#[tokio::test]
async fn a_signer_that_is_paused_while_it_is_stopped_starts_paused_and_only_once() {
    let mut network = Network::founded().await;
    let at = network.operator_url("device-1");
    let ask = async |network: &Network, verb| {
        network.run(&["signer", verb, "--node", &at, "--data-dir", "device-1"]).await
    };
    let is_paused_after_a_start = async |network: &mut Network| {
        network.start("device-1");
        network.until("device-1", "it runs", |_| true).await;
        !ask(network, "status").await.unwrap()["until_ms"].is_null()
    };
    assert!(!is_paused_after_a_start(&mut network).await);

    network.kill("device-1");
    assert!(ask(&network, "status").await.unwrap_err().message.contains("not running"));
    assert_eq!(ask(&network, "pause").await.unwrap()["pauses_at_start"], true);
    assert!(is_paused_after_a_start(&mut network).await);

    order(&network, "device-1", "resume").await;
    network.kill("device-1");
    assert!(!is_paused_after_a_start(&mut network).await);
}

#[tokio::test]
async fn the_pause_of_a_stopped_signer_outlasts_the_loss_of_either_its_directory_or_its_anchor() {
    for (signer, is_wiped) in
        [("device-1", true), ("producer-1", true), ("device-1", false), ("producer-1", false)]
    {
        let mut network = Network::founded().await;
        network.start(signer);
        network.until(signer, "it runs", |_| true).await;
        network.kill(signer);

        order(&network, signer, "pause").await;
        assert!(!network.path(signer).join("pause-at-start").exists(), "older releases read only the record");
        if is_wiped {
            std::fs::remove_dir_all(network.path(signer)).unwrap()
        } else {
            network.clear_memory()
        }
        network.start(signer);

        network.until(signer, "it runs", |_| true).await;
        let at = network.operator_url(signer);
        let pause = network.run(&["signer", "status", "--node", &at, "--data-dir", signer]).await.unwrap();
        assert!((1..=3 * 86_400).contains(&pause["seconds_left"].as_u64().unwrap()), "{pause}");
    }
}
