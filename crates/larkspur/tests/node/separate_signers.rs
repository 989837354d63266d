//! Nodes whose keys are in a second process. One network serves for all of it, since it has twice the processes.

use std::fs;
use std::path::PathBuf;

use api::{ClientError, ErrorCode, RoleKind, SyncState};
use chain::Request;
use lab::cluster::{Half, NodeId};
use primitives::Bech32Key;
use serde_json::Value;
use tokio::io::AsyncWriteExt;
use tokio::net::{UnixListener, UnixStream};
use tokio::process::Command;
use tokio::time::timeout;

use crate::network::{BINARY, Network, TIMEOUT, eventually};

const DEVICE: NodeId = NodeId::Device(0);

#[tokio::test]
async fn a_signer_outlasts_a_hostile_node_and_the_loss_of_either_process_and_obeys_only_its_own_socket() {
    let mut network = Network::with_separate_signers().await;
    only_the_signer_takes_the_operators_calls(&network).await;

    network.cluster.kill_half(DEVICE, Half::Node).unwrap();
    play_a_hacked_node(&network).await;
    // The node needs no signing key, and the signer has read its own.
    let (key, aside) = (network.file(DEVICE, "signing.key"), network.file(DEVICE, "aside"));
    fs::rename(&key, &aside).unwrap();
    network.cluster.restart(DEVICE).unwrap();
    shows(&network, SyncState::Ready).await;
    fs::rename(aside, key).unwrap();

    network.cluster.pause_half(DEVICE, Half::Signer).unwrap();
    shows(&network, SyncState::CutOff).await;
    network.cluster.kill_half(DEVICE, Half::Signer).unwrap();
    network.cluster.restart(DEVICE).unwrap();
    shows(&network, SyncState::Ready).await;
    assert!(signer(&network, "status").await.contains("is paused"));
    assert!(signer(&network, "resume").await.contains("is not paused"));

    an_amendment_is_approved_at_the_signers_sockets(&network).await;
    a_free_advertisement_reaches_the_rig_behind_a_node(&mut network).await;
    a_signer_takes_retractions_while_its_node_is_down(&mut network).await;

    // Every seal and every payout now needs this signer.
    network.cluster.kill(NodeId::Device(1)).unwrap();
    network.still_pays_through(DEVICE).await;
}

#[tokio::test]
async fn a_node_whose_store_went_to_its_signer_counts_its_unsealed_addresses_and_denies_none() {
    let mut network = Network::with_separate_signers().await;
    let (client, port) = (
        network.cluster.client(DEVICE).unwrap().clone(),
        network.cluster.operator_port(DEVICE).unwrap().clone(),
    );
    let unsealed = async || {
        let page = eventually("the metrics are served", async || port.metrics().await.ok()).await;
        let value = page.lines().find_map(|it| it.strip_prefix("larkspur_unsealed_deposit_records "));
        value.map(|it| it.parse::<f64>().unwrap())
    };
    let account = network.withdrawal().account;
    let give = async || client.deposit_address(account, Default::default()).await.ok();
    let vault = async || client.vault().await.ok()?.addresses.pop();
    let unwatched = eventually("the vault has an address", vault).await.address;
    // Without blocks no watch is sealed.
    let producers = [0, 1].map(NodeId::Producer);
    producers.into_iter().for_each(|it| network.cluster.kill(it).unwrap());
    let given = eventually("an address is given out", give).await.address;

    network.cluster.kill(DEVICE).unwrap();
    let config = network.config(DEVICE);
    let signers_store = config.signer.unwrap().data_dir.join("store");
    fs::remove_dir_all(&signers_store).unwrap();
    fs::rename(config.data_dir.join("store"), signers_store).unwrap();
    network.cluster.restart(DEVICE).unwrap();
    shows(&network, SyncState::Ready).await;

    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let code_of = async |address: &str| {
        let url = format!("http://{}/v1/deposit-addresses/{address}", config.operator.listen);
        http.get(url).send().await.unwrap().status().as_u16()
    };
    assert_eq!(eventually("the signer is heard", unsealed).await, 1.0);
    eventually("the node answers", vault).await;
    assert_eq!(code_of(&given).await, 503);

    producers.into_iter().for_each(|it| network.cluster.restart(it).unwrap());
    eventually("the watch is sealed", async || unsealed().await.filter(|it| *it == 0.0)).await;
    for (address, code) in [(&given, 200), (&unwatched, 404)] {
        eventually("the node can tell", async || (code_of(address).await == code).then_some(())).await;
    }

    network.cluster.kill_half(DEVICE, Half::Signer).unwrap();
    shows(&network, SyncState::CutOff).await;
    eventually("the count is left out", async || unsealed().await.is_none().then_some(())).await;
}

async fn only_the_signer_takes_the_operators_calls(network: &Network) {
    let port = network.cluster.operator_port(DEVICE).unwrap();
    let node = port.as_operator(&network.config(DEVICE).data_dir).unwrap();
    let refusal = node.confirm_disk().await.unwrap_err();
    let is_referred =
        |it: &api::Error| it.code == ErrorCode::InvalidRequest && it.message.contains("own socket");
    assert!(matches!(&refusal, ClientError::Api(error) if is_referred(error)), "{refusal}");

    let role = eventually("the node shows its signer's role", async || port.status().await.ok()?.role).await;
    assert_eq!(role.kind, RoleKind::Device);
}

/// Each lie costs the node its link, and the signer dials again. While the node reads nothing, the operator is still obeyed.
async fn play_a_hacked_node(network: &Network) {
    let path = network.config(DEVICE).signer.unwrap().socket;
    fs::remove_file(&path).unwrap();
    let short = api::SocketPath::new(&path).unwrap();
    let listener = UnixListener::bind(&short).unwrap();
    let frame = |body: Vec<u8>| borsh::to_vec(&body).unwrap();
    let hello = |genesis: [u8; 32]| frame(borsh::to_vec(&(2_u32, genesis, [7_u8; 32])).unwrap());
    let (ours, connected) = (hello(network.cluster.genesis().hash().0), |peer: u32| {
        frame(borsh::to_vec(&(0_u8, peer, [0_u8; 28])).unwrap())
    });
    let lies = [
        hello([1; 32]),
        [ours.clone(), u32::MAX.to_le_bytes().into()].concat(),
        [ours.clone(), frame(vec![200; 64])].concat(),
        ours.iter().copied().chain((0..5_000).flat_map(connected)).collect(),
    ];
    let dialled = async || -> UnixStream { timeout(TIMEOUT, listener.accept()).await.unwrap().unwrap().0 };
    // They stay open, so only the signer can have ended one before it dials the next.
    let mut links = Vec::new();
    for lie in lies.iter().chain([&ours]) {
        let mut link = dialled().await;
        _ = link.write_all(lie).await;
        links.push(link);
    }
    assert!(signer(network, "pause").await.contains("is paused"));
}

/// Three devices and the heavier member are a bare quorum, so it takes the approval of each.
async fn an_amendment_is_approved_at_the_signers_sockets(network: &Network) {
    let propose = async || amendment(network, DEVICE, &["propose", "--fee-cap", "2000"]).await.ok();
    let proposed = eventually("an amendment is proposed", propose).await;
    let proposal = proposed["proposal"].as_str().unwrap();
    let approve = async |node, data_dir: PathBuf| {
        amendment(network, node, &["approve", proposal, "--data-dir", data_dir.to_str().unwrap()]).await
    };

    let at_node =
        async || approve(DEVICE, network.config(DEVICE).data_dir).await.unwrap_err().find("own socket");
    eventually("the node refers its operator to the signer", at_node).await;

    for node in [0, 1, 2].map(NodeId::Device).into_iter().chain([NodeId::Producer(0)]) {
        let at_signer = async || approve(node, network.config(node).signer.unwrap().data_dir).await.ok();
        eventually(&format!("the signer of {node} approves"), at_signer).await;
    }
    let bystander = network.cluster.client(NodeId::Producer(1)).unwrap();
    let approved =
        eventually("it is approved", async || bystander.amendments().await.ok()?.approved.pop()).await;
    assert_eq!(serde_json::to_value(approved.amendment).unwrap(), proposed["amendment"]);
    assert_eq!(approved.in_force_at, None);
}

async fn a_signer_takes_retractions_while_its_node_is_down(network: &mut Network) {
    let propose = async || amendment(network, DEVICE, &["propose", "--fee-cap", "3000"]).await.ok();
    let proposed = eventually("another amendment is proposed", propose).await["amendment"].take();
    let proposed = Some(serde_json::from_value(proposed).unwrap());
    let data_dir = network.config(DEVICE).signer.unwrap().data_dir;
    let signer = network.cluster.operator_port(DEVICE).unwrap().as_operator(&data_dir).unwrap();
    eventually("it is approved", async || signer.approve_amendment(proposed).await.ok()).await;

    network.cluster.kill_half(DEVICE, Half::Node).unwrap();
    eventually("the signer is not ready", async || signer.approve_amendment(proposed).await.err()).await;
    assert!(signer.approved_amendment().await.unwrap().amendment.is_some());
    signer.approve_amendment(None).await.unwrap();
    assert!(signer.approved_amendment().await.unwrap().amendment.is_none());
    signer.approve(None).await.unwrap();
    assert!(signer.approval().await.unwrap().proposal.is_none());

    network.cluster.restart(DEVICE).unwrap();
    shows(network, SyncState::Ready).await;
}

async fn amendment(network: &Network, node: NodeId, args: &[&str]) -> Result<Value, String> {
    let mut command = Command::new(BINARY);
    let port = network.config(node).operator.listen.to_string();
    let output =
        command.arg("amendment").args(args).args(["--json", "--node", &port]).output().await.unwrap();
    match output.status.success() {
        true => Ok(serde_json::from_slice(&output.stdout).unwrap()),
        false => Err(String::from_utf8([output.stdout, output.stderr].concat()).unwrap()),
    }
}

async fn a_free_advertisement_reaches_the_rig_behind_a_node(network: &mut Network) {
    let (pool, newcomer) = (NodeId::Producer(1), keyfile::generate());
    network.cluster.kill(pool).unwrap();
    let text = fs::read_to_string(network.file(pool, "config.toml")).unwrap();
    let [old, new] =
        [network.config(pool).rigs[0].target, newcomer.key()].map(|it| Bech32Key(it).to_string());
    fs::write(network.file(pool, "config.toml"), text.replace(&old, &new)).unwrap();
    network.cluster.restart(pool).unwrap();

    let request = Request::advertise(network.cluster.genesis().hash(), &newcomer, 0, None);
    let client = network.cluster.client(pool).unwrap();
    eventually("the newcomer is advertised", async || {
        client.submit(&request).await.ok()?;
        client.account(newcomer.key()).await.ok().filter(|it| it.advertised)
    })
    .await;
}

async fn signer(network: &Network, verb: &str) -> String {
    let mut command = Command::new(BINARY);
    command.args(["signer", verb, "--data-dir"]).arg(network.config(DEVICE).signer.unwrap().data_dir);
    let output = command.output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

async fn shows(network: &Network, state: SyncState) {
    let client = network.cluster.client(DEVICE).unwrap();
    let is_shown = async || client.status().await.ok().filter(|it| it.sync_state == state);
    eventually(&format!("the node is {state:?}"), is_shown).await;
}
