//! Nodes that only relay for their separate signers.

use std::collections::BTreeSet;
use std::fs;

use api::{ErrorCode, RoleKind, SyncState};
use lab::cluster::{Half, NodeId};
use serde_json::Value;
use tokio::process::Command;

use crate::network::{BINARY, Network, eventually};

const DEVICE: NodeId = NodeId::Device(0);

#[tokio::test]
async fn a_relay_keeps_no_store_and_still_shows_its_operator_how_the_signer_stands() {
    let mut network = Network::with_relays().await;
    let config = network.config(DEVICE);
    assert!(!config.data_dir.join("store").exists());
    assert!(config.signer.unwrap().data_dir.join("store").exists());
    it_answers_monitoring_and_no_client(&network).await;
    it_never_goes_backwards_and_refuses_an_unknown_parameter(&network).await;
    the_operators_commands_work(&network).await;

    network.cluster.pause_half(DEVICE, Half::Signer).unwrap();
    it_says_that_the_signer_is_silent(&network).await;
    network.cluster.kill_half(DEVICE, Half::Signer).unwrap();
    it_says_that_the_signer_is_silent(&network).await;
    network.cluster.kill(DEVICE).unwrap();
    let mut alone = crate::bad_disk::start(&network, "");
    it_says_that_the_signer_is_silent(&network).await;
    alone.kill().await.unwrap();
    network.cluster.restart(DEVICE).unwrap();
    is_ready(&network).await;

    // Every seal and every payout now needs this signer.
    network.cluster.kill(NodeId::Device(1)).unwrap();
    let follower = network.cluster.servers()[0];
    network.still_pays_through(follower).await;
}

#[tokio::test]
async fn a_signers_node_that_has_a_store_answers_clients_until_its_operator_deletes_that() {
    let mut network = Network::with_separate_signers().await;
    let (port, store) = (
        network.cluster.operator_port(DEVICE).unwrap().clone(),
        network.config(DEVICE).data_dir.join("store"),
    );
    network.cluster.kill(DEVICE).unwrap();
    network.reconfigure(DEVICE, |config| config.api = None);
    network.cluster.restart(DEVICE).unwrap();
    eventually("it still has blocks", async || port.blocks(Default::default()).await.ok()).await;

    network.cluster.kill(DEVICE).unwrap();
    fs::remove_dir_all(&store).unwrap();
    network.cluster.restart(DEVICE).unwrap();
    is_ready(&network).await;
    assert_eq!(port.blocks(Default::default()).await.unwrap_err().code(), Some(ErrorCode::NoSuchRoute));
    assert!(!store.exists());
}

async fn it_answers_monitoring_and_no_client(network: &Network) {
    is_ready(network).await;
    assert_eq!(get(network, "/healthz").await, (200, "ok\n".into()));
    let port = network.cluster.operator_port(DEVICE).unwrap();
    let status = port.status().await.unwrap();
    assert_eq!(status.role.unwrap().kind, RoleKind::Device);
    assert!(status.peers >= status.independent_peers && status.independent_peers > 0);
    assert_eq!(port.genesis().await.unwrap().hash(), status.genesis);
    assert_eq!(
        eventually("it lists the signers", async || port.signers().await.ok()).await.devices.signers.len(),
        4
    );

    let follower = network.cluster.operator_port(network.cluster.servers()[0]).unwrap();
    let (ours, theirs) = (port.metrics().await.unwrap(), follower.metrics().await.unwrap());
    let names =
        |page: &str| Vec::from_iter(page.lines().filter(|it| it.starts_with("# TYPE")).map(String::from));
    let own_names = BTreeSet::from_iter(names(&ours));
    assert_eq!(own_names.len(), names(&ours).len(), "a metric occurs twice");
    assert_eq!(names(&theirs).into_iter().find(|it| !own_names.contains(it)), None);
    assert!(ours.ends_with("# EOF\n") && ours.matches("# EOF").count() == 1);
    assert!(ours.contains("larkspur_signer_cpu_seconds_total") && !ours.contains("p2p_sent_bytes_total 0\n"));

    let refusal = port.submit(&network.withdrawal()).await.unwrap_err();
    assert!(refusal.to_string().contains("only relays"), "{refusal}");
    assert_eq!(get(network, "/v1/operator/pause").await.0, 401);
    let refusal =
        port.as_operator(&network.config(DEVICE).data_dir).unwrap().set_pause(true).await.unwrap_err();
    assert!(refusal.to_string().contains("own socket"), "{refusal}");
}

async fn it_never_goes_backwards_and_refuses_an_unknown_parameter(network: &Network) {
    let url = format!("http://{}/v1/federation", network.config(DEVICE).operator.listen);
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let ask = async |seen: &str| http.get(&url).header(api::SEEN_HEADER, seen).send().await.unwrap();
    let answer = eventually("it answers", async || ask("1-0").await.error_for_status().ok()).await;
    let seen: api::Seen = answer.headers()[api::SEEN_HEADER].to_str().unwrap().parse().unwrap();
    assert!(seen.sealed.0 >= 1);
    assert_eq!(ask("999999-0").await.status(), 503);
    assert_eq!(get(network, "/v1/committees?fromm=3").await.0, 400);
}

async fn the_operators_commands_work(network: &Network) {
    let config = network.config(DEVICE);
    let (port, signer) = (config.operator.listen.to_string(), config.signer.unwrap().data_dir);
    let run = async |args: &[&str]| {
        let run = async || {
            let output =
                Command::new(BINARY).args(args).args(["--json", "--node", &port]).output().await.unwrap();
            serde_json::from_slice::<Value>(&output.stdout).ok().filter(|_| output.status.success())
        };
        eventually(&args.join(" "), run).await
    };
    let key = network.file(DEVICE, "new.key");
    keyfile::write(&key, &[keyfile::generate()]).unwrap();
    let proposals = [
        ("amendment", run(&["amendment", "propose", "--fee-cap", "2000"]).await),
        ("device", run(&["device", "propose", "--seat", "1", "--key", key.to_str().unwrap()]).await),
    ];
    for (command, proposed) in proposals {
        let proposal = proposed["proposal"].as_str().unwrap();
        run(&[command, "approve", proposal, "--data-dir", signer.to_str().unwrap()]).await;
    }
    let signer = network.cluster.operator(DEVICE).unwrap();
    assert!(signer.approved_amendment().await.unwrap().amendment.is_some());
    assert!(signer.approval().await.unwrap().proposal.is_some());
}

async fn it_says_that_the_signer_is_silent(network: &Network) {
    let port = network.cluster.operator_port(DEVICE).unwrap();
    let is_silent = |it: &api::Status| it.reason.as_ref().is_some_and(|it| it.contains("its signer"));
    let status =
        eventually("it misses its signer", async || port.status().await.ok().filter(is_silent)).await;
    assert_eq!(status.sync_state, SyncState::CutOff);
    assert_eq!([get(network, "/readyz").await.0, get(network, "/healthz").await.0], [503; 2]);
    assert!(port.metrics().await.unwrap().contains("\nlarkspur_ready 0"));
}

async fn is_ready(network: &Network) {
    let url = format!("http://{}/readyz", network.config(DEVICE).operator.listen);
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    eventually("it is ready", async || http.get(&url).send().await.ok()?.error_for_status().ok()).await;
}

async fn get(network: &Network, path: &str) -> (u16, String) {
    let url = format!("http://{}{path}", network.config(DEVICE).operator.listen);
    let response = reqwest::Client::builder().no_proxy().build().unwrap().get(url).send().await.unwrap();
    (response.status().as_u16(), response.text().await.unwrap())
}
