//! A node says what it is, and a device that is missing is known by its name.

use api::{Client, RoleKind, SyncState};
use primitives::{Bech32Key, Sats, Weight};
use reqwest::Method;

use crate::deposits::{address, pay, with_basalt_paused};
use crate::http::{answer, call};
use crate::network::{EMERGENCY_DELAY, NODES, Network, until};

async fn metrics_show(network: &Network, node: &str, lines: &[&str]) -> String {
    let client = Client::new(network.operator_url(node));
    let has_all = |metrics: &String| lines.iter().all(|line| metrics.contains(line));
    until(&format!("{node} exports {lines:?}"), async || client.metrics().await.ok().filter(has_all)).await
}

/// Waits until `/readyz` says `words`, and returns its status code and the node's role.
async fn readiness(network: &Network, node: &str, words: &str) -> (u16, RoleKind) {
    network.until(node, "it is in sync", |status| status.sync_state == SyncState::Ready).await;
    let url = network.operator_url(node);
    let says =
        async || Some(call(Method::GET, format!("{url}/readyz"), "").await).filter(|it| it.1.contains(words));
    let (code, _) = until(&format!("{node}'s /readyz says {words}"), says).await;
    (code, Client::new(url).status().await.unwrap().role.unwrap().kind)
}

#[tokio::test]
async fn a_node_shows_its_role_seat_and_version_but_a_member_shows_them_only_to_its_operator() {
    let network = Network::running().await;
    let release = env!("CARGO_PKG_VERSION");

    let status = network.client("device-2").status().await.unwrap();
    let role = status.role.unwrap();
    assert_eq!((role.kind, role.seats[0].number), (RoleKind::Device, 1));
    assert_eq!((role.seats[0].name.as_deref(), status.version.release.as_str()), (Some("device-2"), release));
    assert_eq!(larkspurd::VERSION, format!("{release} (commit {})", status.version.commit));
    let build = format!("larkspur_build_info{{release=\"{release}\"");
    let seat = "larkspur_seat_weight{seat=\"1\",name=\"device-2\"} 1";
    metrics_show(&network, "device-2", &[&build, seat, "larkspur_role{role=\"device\"} 1"]).await;
    let log = network.read("device-2.log");
    assert!(log.contains("role=device seats=[1]") && log.contains(release), "{log}");

    let role = Client::new(network.operator_url("producer-1")).status().await.unwrap().role.unwrap();
    assert_eq!((role.kind, role.seats[0].key), (RoleKind::Member, network.key("producer-1")));
    let public = network.client("producer-1");
    assert_eq!(public.status().await.unwrap().role, None);
    let mut events = until("the stream opens", async || public.events(None).await.ok()).await;
    let event = events.next().await.unwrap().unwrap();
    assert!(matches!(&event, api::Event::Status(status) if status.role.is_none()), "{event:?}");
}

#[tokio::test]
async fn a_signer_with_the_wrong_key_is_not_ready_but_a_follower_and_an_expected_device_are() {
    let mut network = Network::founded().await;
    network.configure("device-4", |config| config.keys.signing.clear());
    network.configure("producer-3", |config| config.keys.signing = vec!["rig-3.key".into()]);
    NODES.into_iter().for_each(|node| network.start(node));

    assert_eq!(readiness(&network, "device-4", "holds no device's key").await, (503, RoleKind::Follower));
    assert_eq!(readiness(&network, "producer-3", "has been advertised").await, (503, RoleKind::Unseated));
    metrics_show(&network, "device-4", &["larkspur_ready 0", "larkspur_owed_sats"]).await;
    until("it warns", async || network.read("device-4.log").contains("holds no device's key").then_some(()))
        .await;

    network.run(&["keygen", "new.key"]).await.unwrap();
    let expected = (Bech32Key(network.key("new")), "New".to_owned().try_into().unwrap());
    network.configure("device-4", |config| {
        config.keys.signing = vec!["new.key".into()];
        config.device_names.extend([expected]);
    });
    network.configure("producer-3", |config| (config.keys.signing, config.rigs) = Default::default());
    for (node, role) in [("device-4", RoleKind::IncomingDevice), ("producer-3", RoleKind::Follower)] {
        network.kill(node);
        network.start(node);
        assert_eq!(readiness(&network, node, "ready\n").await, (200, role));
    }
}

#[tokio::test]
async fn a_device_that_also_holds_a_members_key_is_not_ready() {
    let mut network = Network::founded().await;
    network.configure("device-4", |config| config.keys.signing.push("producer-3.key".into()));
    // On one machine, the second node with that key would not even start.
    network.configure("producer-3", |it| {
        (it.testing, it.faults.machine_memory) = (true, Some("elsewhere".into()))
    });
    NODES.into_iter().for_each(|node| network.start(node));

    assert_eq!(readiness(&network, "device-4", "run them on separate nodes").await, (503, RoleKind::Device));
}

/// A node sees a payment in the mempool only if it watches the address itself.
#[tokio::test]
async fn the_metric_and_readyz_both_wait_for_the_deposit_addresses() {
    let mut network = with_basalt_paused().await;
    let (shop, account) = (Client::new(network.operator_url("device-1")), network.key("wallet"));
    let mut newest = Vec::new();
    for hundred in 10..30_u64 {
        let give_out = |it| address(&shop, account, Some(Sats(100 * hundred + it)));
        newest = futures::future::join_all((0..100).map(give_out)).await;
    }
    let txid = pay(&network, &Vec::from_iter(newest.iter().map(|it| (&it.script, Sats(330))))).await;
    for node in NODES.map(|it| network.client(it)) {
        until("it has them", async || node.deposits(txid).await.ok().filter(|it| it.len() == newest.len()))
            .await;
    }
    network.kill("producer-3");
    std::fs::remove_dir_all(network.path("producer-3")).unwrap();
    network.start("producer-3");

    // The metric's description starts with the same words.
    metrics_show(&network, "producer-3", &["\nlarkspur_ready 1"]).await;
    let (_, reason) = call(Method::GET, format!("{}/readyz", network.operator_url("producer-3")), "").await;
    assert!(!reason.contains("deposit addresses"), "{reason}");
    let node = network.client("producer-3");
    let seen = answer(async || node.deposits(txid).await).await.map_or(0, |it| it.len());
    assert_eq!(seen, newest.len(), "it was ready before it had its addresses");
}

/// It may have forgotten a pledge. Basalt stays paused, so no payout can be buried, and a seal needs all three others.
#[tokio::test]
async fn in_an_emergency_a_replaced_machine_fails_readyz_until_a_younger_block_is_final() {
    let mut network = Network::running().await;
    network.kill_between_seals(["device-3", "device-4"]).await;
    network.basalt().pause().await.unwrap();
    network.basalt().mine(EMERGENCY_DELAY).await.unwrap();
    std::fs::remove_dir_all(network.path("device-3")).unwrap();
    network.configure("device-3", |it| {
        (it.testing, it.faults.machine_memory) = (true, Some("new-machine".into()))
    });
    network.start("device-3");

    network.until("device-3", "it runs", |_| true).await;
    let url = format!("{}/readyz", network.operator_url("device-3"));
    let is_verdict =
        |(code, reason): &(u16, String)| *code == 200 || reason.contains("cold after a deadline");
    let verdict = async || Some(call(Method::GET, url.clone(), "").await).filter(is_verdict);
    assert_eq!(until("nothing else holds it up", verdict).await.0, 503, "it passed with a new disk");

    network.start("device-4");
    assert_eq!(readiness(&network, "device-3", "ready\n").await, (200, RoleKind::Device));
}

#[tokio::test]
async fn a_node_does_not_start_with_a_key_file_that_has_been_emptied() {
    let network = Network::founded().await;
    network.write("device-1.key", "");

    let (ran, text) = network.output(network.command(&["node", "--config", "device-1.toml"])).await;
    assert!(!ran && text.contains("device-1.key: it holds no key"), "{text}");
}

#[tokio::test]
async fn missing_devices_are_named_even_below_quorum_and_a_member_never_is() {
    let mut network = Network::founded().await;
    let member = (Bech32Key(network.key("producer-1")), "A pool".to_owned().try_into().unwrap());
    network.configure("device-1", |config| config.device_names.extend([member]));
    NODES.into_iter().for_each(|node| network.start(node));
    let live = |number: u8, live: u8| {
        format!("larkspur_device_live{{seat=\"{}\",name=\"device-{number}\"}} {live}", number - 1)
    };

    let metrics = metrics_show(&network, "device-1", &[&live(2, 1), &live(3, 1), &live(4, 1)]).await;
    let signers = until("it answers", async || network.client("device-1").signers().await.ok()).await;
    assert!(!metrics.contains("A pool") && signers.members.signers.iter().all(|it| it.name.is_none()));
    assert_eq!(signers.devices.signers[3].name.as_deref(), Some("device-4"));

    ["device-3", "device-4"].into_iter().for_each(|node| network.kill(node));
    metrics_show(&network, "device-1", &[&live(2, 1), &live(3, 0), &live(4, 0)]).await;
}

#[tokio::test]
async fn a_members_public_port_does_not_give_away_which_member_it_is() {
    let mut network = Network::running().await;
    let member = network.client("producer-3");
    // Without these there is no seal, so a node that is no device hears of no member.
    ["producer-1", "producer-2"].into_iter().for_each(|node| network.kill(node));

    let has_no_quorum = |it: &api::Layer| it.live < it.needed;
    let members =
        until("the seals are old", async || Some(member.signers().await.ok()?.members).filter(has_no_quorum));
    let members = members.await;

    let live = Vec::from_iter(members.signers.iter().filter(|it| it.live).map(|it| it.key));
    assert_eq!(members.live, Weight(0), "it lists {live:?}, and its key is {:?}", network.key("producer-3"));
}
