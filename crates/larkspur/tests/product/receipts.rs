//! Proving a payment, and checking a deposit address, without trusting a node. The crate `audit` tests the forgeries.

use api::DepositAddress;
use bitcoin::hashes::Hash;
use primitives::SecretKey;
use serde_json::{Value, from_value, json};
use vault::{AddressTerms, DepositAddresses};

use crate::network::{NODES, Network, RECIPIENT, until};
use crate::proxy;

async fn wallet(network: &Network, command: &str) -> Result<Value, api::Error> {
    network.run(&Vec::from_iter(["wallet"].into_iter().chain(command.split(' ')))).await
}

async fn after_a_handover() -> Network {
    let network = Network::running().await;
    let node = network.client("device-1");
    until("the baton has moved", async || node.vault().await.ok().filter(|it| it.forwarding.len() > 1)).await;
    network
}

#[tokio::test]
async fn a_receipt_proves_a_payment_with_genesis_and_one_block_while_no_node_runs() {
    let mut network = after_a_handover().await;
    let mut paid = Value::Null;
    for order in 1..=3 {
        paid = wallet(&network, &format!("withdraw 50000sat {RECIPIENT} --reference order-{order} --wait"))
            .await
            .unwrap();
    }
    let payment = &paid["withdrawal"]["payment"];
    wallet(&network, "receipt --reference order-3 --out receipt.json").await.unwrap();
    NODES.into_iter().for_each(|node| network.kill(node));
    let hash_at =
        async |height: u64| network.basalt().rpc::<String>("getblockhash", json!([height])).await.unwrap();
    let height = payment["basalt_height"].as_u64().unwrap();
    let check = async |more: String| {
        wallet(&network, &format!("check-receipt receipt.json --genesis genesis.json{more}")).await
    };

    for trust in [String::new(), format!(" --block {} --basalt no://server", hash_at(height).await)] {
        let proven = check(trust).await.unwrap();
        assert_eq!(proven["output"], format!("{}:{}", payment["txid"].as_str().unwrap(), payment["vout"]));
        assert_eq!([&proven["reference"], &proven["address"]], ["order-3", RECIPIENT]);
        assert_eq!(proven["amount"], 50_000);
    }
    let too_early = check(format!(" --block {}", hash_at(height - 1).await)).await.unwrap_err();
    assert!(too_early.message.contains("proves nothing"), "{too_early}");
}

#[tokio::test]
async fn a_node_cannot_pass_off_another_payments_receipt_or_state() {
    let network = Network::running().await;
    let order = |more: &str| format!("withdraw 50000sat {RECIPIENT} --reference {more}");
    let paid = wallet(&network, &order("paid --wait")).await.unwrap();
    let held = wallet(&network, &order("held --max-fee 1sat")).await.unwrap();
    let id = held["id"].as_str().unwrap();

    for is_renamed in [false, true] {
        let (path_of_held, mut lie) = (format!("/v1/requests/{id}"), paid.clone());
        if is_renamed {
            lie["id"] = json!(id);
        }
        let swap = move |path: &str, _, answer: &mut Value| {
            if path.starts_with(&path_of_held) {
                *answer = lie.clone();
            }
        };
        let liar = proxy::start(network.operator_url("device-1"), swap).await;
        for name in ["--reference held", id] {
            let written = wallet(&network, &format!("receipt {name} --out r.json --node {liar}")).await;
            assert!(written.is_err() && !network.path("r.json").exists(), "{name}: {written:?}");
        }
        if !is_renamed {
            wallet(&network, &format!("status {id} --node {liar}")).await.unwrap_err();
        }
    }
}

#[tokio::test]
async fn a_reclaim_reads_the_genesis_that_it_is_given() {
    let network = Network::running().await;
    let mut other: Value = serde_json::from_str(&network.read("genesis.json")).unwrap();
    other["name"] = json!("another");
    network.write("other.json", &other.to_string());

    let refusal = wallet(&network, &format!("reclaim {RECIPIENT} --scan --genesis other.json")).await;

    assert!(refusal.unwrap_err().message.contains("on another network than other.json"));
}

/// Passes off the vault of a thief as the signers'.
fn steal(path: &str, answer: &mut Value) {
    let (internal_key, merkle_root) = (SecretKey::from_seed(b"thief").key(), [7; 32]);
    let thiefs = DepositAddresses::new(internal_key, merkle_root).unwrap();
    let vault = thiefs.vault_script();
    if path.starts_with("/v1/committees") {
        answer["items"].as_array_mut().unwrap().iter_mut().for_each(|set| set["script"] = json!(vault));
    } else if path.contains("deposit-addresses") {
        (answer["internal_key"], answer["merkle_root"]) = (json!(internal_key), json!("07".repeat(32)));
    } else if path.contains("deposit-address") {
        let to @ DepositAddress { account, max_fee, customer, .. } = from_value(answer.clone()).unwrap();
        let script = thiefs.script_of(AddressTerms { account, max_fee, customer });
        let (address, merkle_root) = (api::address_of(&script).unwrap(), Hash::from_byte_array(merkle_root));
        *answer = json!(DepositAddress { address, script, internal_key, merkle_root, ..to });
    }
}

#[tokio::test]
async fn given_genesis_the_wallet_takes_the_vaults_addresses_and_no_thiefs_whatever_the_node_says() {
    let network = after_a_handover().await;
    let thief = proxy::start(network.operator_url("device-1"), |path, _, answer| steal(path, answer)).await;
    for command in ["deposit", "addresses 1-2"] {
        wallet(&network, &format!("{command} --genesis genesis.json")).await.unwrap();
        wallet(&network, command).await.unwrap();
        let forgetful = wallet(&network, &format!("{command} --node {thief}")).await;
        assert!(forgetful.expect_err("it has stopped checking").message.contains("does not show"));
        std::fs::remove_file(network.path("wallet.key.walk")).unwrap();
        wallet(&network, &format!("{command} --node {thief}"))
            .await
            .expect("nothing else gives the thief away");

        let refusal = wallet(&network, &format!("{command} --node {thief} --genesis genesis.json")).await;

        assert!(refusal.unwrap_err().message.contains("your Basalt server does not show"), "{command}");
    }

    for waypoints in
        [json!([]), json!([{"basalt_height": 3}, {"basalt_height": 2}, {"basalt_height": 1 << 30}])]
    {
        let mislead = move |path: &str, _, answer: &mut Value| {
            if path.contains("waypoints") {
                answer["items"] = waypoints.clone();
            }
        };
        let liar = proxy::start(network.operator_url("device-1"), mislead).await;
        network.write("wallet.key.walk", "damaged");

        wallet(&network, &format!("deposit --node {liar} --genesis genesis.json")).await.unwrap();
    }
}

#[tokio::test]
async fn a_walk_leaves_the_file_alone_that_another_command_is_reading() {
    let network = Network::running().await;
    network.write("wallet.key.walk", "the earlier walk");
    let opened = std::fs::File::open(network.path("wallet.key.walk")).unwrap();

    wallet(&network, "deposit --genesis genesis.json").await.unwrap();

    let replaced = network.path("wallet.key.walk").metadata().unwrap();
    assert_eq!(replaced.permissions(), opened.metadata().unwrap().permissions());
    assert_eq!(std::io::read_to_string(opened).unwrap(), "the earlier walk");
    wallet(&network, "deposit").await.unwrap();
}

/// To the wallet, a reorg has put another block where its last walk ended.
#[tokio::test]
async fn the_wallet_goes_on_checking_addresses_without_genesis_after_a_reorg() {
    let network = Network::running().await;
    let forge = |path: &str, _, answer: &mut Value| {
        if path == "/v1/genesis" {
            answer["name"] = "the thief's".into();
        }
    };
    let forger = proxy::start(network.operator_url("device-1"), forge).await;
    let thief = proxy::start(network.operator_url("device-1"), |path, _, answer| steal(path, answer)).await;
    wallet(&network, "deposit --genesis genesis.json").await.unwrap();
    let mut checkpoint: Value = serde_json::from_str(&network.read("wallet.key.walk")).unwrap();
    checkpoint["block"] = "07".repeat(32).into();
    let after_a_reorg = async |node: &str| {
        network.write("wallet.key.walk", &checkpoint.to_string());
        wallet(&network, &format!("deposit --node {node}")).await
    };

    after_a_reorg(&network.operator_url("device-1")).await.expect("the reorg has ended the walk");
    assert!(after_a_reorg(&forger).await.unwrap_err().message.contains("does not fit"));
    assert!(after_a_reorg(&thief).await.unwrap_err().message.contains("does not show"));
}

/// A thief's own network is as valid as the true one, so nothing else could give it away.
#[tokio::test]
async fn a_wallet_says_that_it_trusts_its_node_for_an_address_until_it_has_been_given_genesis_once() {
    let network = after_a_handover().await;
    let thief = proxy::start(network.operator_url("device-1"), |path, _, answer| steal(path, answer)).await;
    let ask_the_thief =
        async || network.output(network.command(&["wallet", "deposit", "--node", &thief])).await;
    let (succeeds, shown) = ask_the_thief().await;
    assert!(succeeds && shown.contains("only against this node"), "{shown}");

    wallet(&network, "deposit --genesis genesis.json").await.unwrap();
    let (succeeds, shown) = ask_the_thief().await;
    assert!(!succeeds && !shown.contains("bitcoin:"), "{shown}");
}
