//! Every route of the OpenAPI document says `not_ready` at a node that is not, unless it is listed here. The examples name nothing final.

use api::{Encoded, PageQuery, Status, SyncState};
use bitcoin::consensus::encode::{deserialize_hex, serialize_hex};
use bitcoin::{ScriptBuf, TxOut};
use chain::Request;
use lab::cluster::NodeId;
use lab::scenario::AccountId;
use primitives::{Bech32Key, Sats};
use serde_json::{Value, json};
use tokio::net::TcpListener;

use crate::network::{Network, eventually};

const DEVICE: NodeId = NodeId::Device(3);
const PRODUCER: NodeId = NodeId::Producer(1);
const WITNESS: NodeId = NodeId::Device(0);

const IN_EVERY_STATE: [&str; 4] = ["get /v1/status", "get /v1/genesis", "get /v1/history", "post /v1/blocks"];

/// A well-formed value of each parameter and body. A route that needs another fails the tests until it is added.
async fn examples(network: &Network) -> Value {
    let (request, witness) = (network.withdrawal(), network.cluster.client(WITNESS).unwrap());
    let (account, hash) = (Bech32Key(request.account), "11".repeat(32));
    let blocks =
        eventually("it shows blocks", async || witness.raw_blocks(PageQuery::starting_at(1)).await.ok())
            .await;
    let block = Encoded::of(&blocks.items[0]);
    json!({
        "key": account, "spender": account, "id": hash, "txid": hash, "seq": "0", "epoch": "0", "first": "1", "last": "2", "amount": "100000",
        "from": "1000000", "addresses": "1", "count": "1", "reference": "order-1", "address": api::address_of(&taproot(network)),
        "post /v1/requests": request,
        "post /v1/requests/batch": [request],
        "post /v1/requests/lookup": {"ids": [hash]},
        "post /v1/accounts/{key}/references": {"references": ["order-1"]},
        "post /v1/accounts/{key}/deposit-address": {},
        "post /v1/deposits": {"account": account, "txid": hash},
        "post /v1/blocks": block,
    })
}

fn taproot(network: &Network) -> ScriptBuf {
    ScriptBuf::from_bytes([&[0x51, 0x20], &network.cluster.keyring().bystander().key().0[..]].concat())
}

/// Calls every public route of `node`. Returns the answers other than `not_ready`, but for those of the `exceptions`, which must succeed.
async fn wrong_answers(
    network: &Network,
    node: NodeId,
    examples: &Value,
    exceptions: &[&str],
) -> Vec<String> {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let base = network.cluster.client(node).unwrap().url();
    let document: Value =
        http.get(format!("{base}/v1/openapi.json")).send().await.unwrap().json().await.unwrap();
    let mut wrong = Vec::new();
    for (path, methods) in document["paths"].as_object().unwrap() {
        for (method, operation) in methods.as_object().unwrap() {
            let (route, mut url) = (format!("{method} {path}"), format!("{base}{path}?"));
            for parameter in operation["parameters"].as_array().into_iter().flatten() {
                let name = parameter["name"].as_str().unwrap();
                let value = || {
                    examples[name].as_str().unwrap_or_else(|| panic!("{route} needs an example of {name}"))
                };
                if parameter["in"] == "path" {
                    url = url.replace(&format!("{{{name}}}"), value());
                } else if parameter["required"] == true
                    || name == "reference"
                    || (name == "from" && path.starts_with("/v1/blocks"))
                {
                    url = format!("{url}{name}={}&", value());
                }
            }
            let call = if method == "post" { http.post(url).json(&examples[&route]) } else { http.get(url) };
            let answer = call.send().await.unwrap();
            let outcome = if answer.status().is_success() {
                json!("ok")
            } else {
                answer.json::<Value>().await.unwrap()["code"].take()
            };
            let is_exempt = IN_EVERY_STATE.iter().chain(exceptions).any(|it| *it == route);
            if outcome != if is_exempt { "ok" } else { "not_ready" } {
                wrong.push(format!("{route}: {outcome}"));
            }
        }
    }
    wrong
}

async fn until(network: &Network, node: NodeId, what: &str, holds: impl Fn(&Status) -> bool) -> Status {
    let client = network.cluster.client(node).unwrap();
    eventually(what, async || client.status().await.ok().filter(&holds)).await
}

/// Starts a dead node with a Basalt server that hangs up on every call.
async fn restart_without_basalt(network: &mut Network, node: NodeId) {
    let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", server.local_addr().unwrap());
    tokio::spawn(async move { while server.accept().await.is_ok() {} });
    network.reconfigure(node, |config| config.basalt = basalt_client::Settings::one(url, None));
    network.cluster.restart(node).unwrap();
}

#[tokio::test]
async fn a_node_that_is_cut_off_with_its_peers_only_relays_requests() {
    let mut network = Network::with_producers(&[0.6, 0.37, 0.01, 0.01, 0.01]).await;
    let (examples, nodes) = (examples(&network).await, Vec::from_iter(network.cluster.nodes()));
    let (rest, island) = nodes.split_at(6);

    network.cluster.partition(vec![rest.to_vec(), island.to_vec()]).unwrap();
    network.cluster.faults_in_force().await;
    until(&network, island[0], "it is cut off", |it| it.sync_state == SyncState::CutOff).await;
    let there = network.cluster.client(island[0]).unwrap();
    eventually("it has found the other two", async || there.relay(&network.withdrawal()).await.ok()).await;

    let outcomes = there.submit_batch(&[network.withdrawal()]).await.unwrap();
    assert_eq!(outcomes, [api::Outcome::Refused(api::Error::unconfirmed(network.withdrawal().id()))]);
    let exceptions = ["post /v1/requests/batch"];
    assert_eq!(wrong_answers(&network, island[0], &examples, &exceptions).await, [""; 0]);
}

#[tokio::test]
async fn a_device_with_a_separate_signer_answers_no_client_for_as_long_as_it_is_cold() {
    let mut network = Network::with_separate_signers().await;
    let examples = examples(&network).await;
    let is_cold =
        |it: &Status| it.reason.as_ref().is_some_and(|it| it.contains("is cold") || it.contains("votes nil"));

    network.cluster.reboot(DEVICE).unwrap();
    network.cluster.restart(DEVICE).unwrap();
    until(&network, DEVICE, "it is cold", is_cold).await;

    loop {
        let wrong = wrong_answers(&network, DEVICE, &examples, &["get /v1/signers"]).await;
        if !is_cold(&until(&network, DEVICE, "it answers", |_| true).await) {
            break;
        }
        assert_eq!(wrong, [""; 0]);
    }
    network.still_pays_through(DEVICE).await;
}

#[tokio::test]
async fn a_halted_node_answers_no_client() {
    let network = Network::start().await;
    let (examples, account, amount) =
        (examples(&network).await, chain::testing::account(1).key(), Sats(1_000_000));
    let (basalt, node) = (network.cluster.basalt(), network.cluster.client(PRODUCER).unwrap());
    let height = async || basalt.rpc::<u32>("getblockcount", json!([])).await.unwrap();
    let vault =
        eventually("it has an address", async || node.vault().await.ok()?.addresses.pop()).await.script;
    let pay = |script_pubkey, value: Sats| TxOut { value: value.into(), script_pubkey };
    let outputs = vec![pay(vault, amount), pay(chain::deposit_memo(&[(account, amount)]), Sats::ZERO)];
    basalt.pause().await.unwrap();
    let (fork, txid) = (height().await, basalt.faucet(outputs, None).await.unwrap());
    let deposit: String = basalt.rpc("getrawtransaction", json!([txid])).await.unwrap();
    basalt.resume().await.unwrap();
    eventually("it is saved", async || {
        node.account(account).await.ok().filter(|it| it.saved.balance > Sats::ZERO)
    })
    .await;

    basalt.pause().await.unwrap();
    basalt.reorg(height().await - fork).await.unwrap();
    let rival = basalt::faucet::double_spend(&deserialize_hex(&deposit).unwrap());
    basalt.rpc::<Value>("sendrawtransaction", json!([serialize_hex(&rival), 0])).await.unwrap();
    basalt.resume().await.unwrap();
    until(&network, PRODUCER, "it halts", |it| it.sync_state == SyncState::Halted).await;

    assert_eq!(wrong_answers(&network, PRODUCER, &examples, &[]).await, [""; 0]);
}

#[tokio::test]
async fn a_wiped_node_answers_no_client_before_it_has_read_basalt() {
    let mut network = Network::start().await;
    let examples = examples(&network).await;

    network.cluster.kill(PRODUCER).unwrap();
    network.cluster.wipe(PRODUCER).unwrap();
    restart_without_basalt(&mut network, PRODUCER).await;
    let tip = until(&network, WITNESS, "it answers", |_| true).await.tip.height;
    until(&network, PRODUCER, "it follows the seals", |it| it.sealed.height > tip.plus(20)).await;

    assert_eq!(wrong_answers(&network, PRODUCER, &examples, &[]).await, [""; 0]);
}

#[tokio::test]
async fn a_device_and_its_separate_signer_show_accounts_and_take_requests_after_a_restart_without_basalt() {
    let mut network = Network::with_separate_signers().await;

    network.cluster.kill(DEVICE).unwrap();
    restart_without_basalt(&mut network, DEVICE).await;

    let (node, request) = (network.cluster.client(DEVICE).unwrap(), network.withdrawal());
    eventually("it takes a request", async || node.submit(&request).await.ok()).await;
    eventually("it shows that as saved", async || {
        node.account(request.account).await.ok().filter(|it| it.saved.nonce == 1)
    })
    .await;
    assert_eq!(node.vault().await.unwrap_err().code(), Some(api::ErrorCode::NotReady));
}

#[tokio::test]
async fn a_node_without_basalt_takes_a_withdrawal_to_taproot_after_a_change_of_office() {
    let mut network = Network::with_epochs_of(40).await;
    network.cluster.kill(DEVICE).unwrap();
    let before = until(&network, WITNESS, "it answers", |_| true).await.office;

    restart_without_basalt(&mut network, DEVICE).await;
    until(&network, DEVICE, "a later set takes office", |it| it.office > before).await;

    let (node, account) =
        (network.cluster.client(DEVICE).unwrap(), network.cluster.keyring().account(AccountId(0)));
    let request =
        Request::withdraw(network.cluster.genesis().hash(), &account, 0, taproot(&network), Sats(10_000));
    assert_eq!(eventually("it is taken", async || node.submit(&request).await.ok()).await.id, request.id());
}
