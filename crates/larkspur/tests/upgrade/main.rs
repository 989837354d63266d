//! A network that a release founded, filled and left in mid-recycle goes on under this build, with all its files.
#![cfg(test)]

mod block_key;
mod references;
mod released;
mod stores;
mod wallets;

use std::fs;

use bitcoin::{Amount, ScriptBuf, TxOut};
use serde_json::{Value, json};

use released::{NODES, Released};

const RECIPIENT: &str = "bcrt1qzyg3zyg3zyg3zyg3zyg3zyg3zyg3zyg3lgth6c";

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

fn is_paid(request: &Value) -> bool {
    request["state"] == "paid"
}

/// The amounts that Basalt's blocks pay to the recipient of every withdrawal here, in order.
async fn payments(network: &Released) -> Vec<u64> {
    let script = ScriptBuf::from_hex(text(&network.told("paid")["withdrawal"]["script"])).unwrap();
    let (basalt, mut amounts) = (network.basalt(), Vec::new());
    for height in 0..=basalt.rpc::<u32>("getblockcount", json!([])).await.unwrap() {
        let hash: String = basalt.rpc("getblockhash", json!([height])).await.unwrap();
        let block: String = basalt.rpc("getblock", json!([hash, 0])).await.unwrap();
        let block: bitcoin::Block = bitcoin::consensus::encode::deserialize_hex(&block).unwrap();
        let outputs = block.txdata.iter().flat_map(|tx| &tx.output);
        amounts.extend(outputs.filter(|it| it.script_pubkey == script).map(|it| it.value.to_sat()));
    }
    amounts
}

async fn withdraw(network: &Released, amount: &str, reference: &str) -> Value {
    let (succeeded, said) =
        network.run(&["wallet", "withdraw", amount, RECIPIENT, "--reference", reference, "--wait"]).await;
    assert!(succeeded && is_paid(&said), "{said}");
    said
}

#[tokio::test]
async fn every_withdrawal_is_paid_once_and_in_order_and_an_empty_node_replays_both_kinds_of_history() {
    expect_every_withdrawal_to_be_paid(Released::unpack().await).await;
}

#[tokio::test]
async fn every_withdrawal_from_release_0_2_0_is_paid_once_and_in_order() {
    expect_every_withdrawal_to_be_paid(Released::of("0.2.0").await).await;
}

#[tokio::test]
async fn every_withdrawal_from_release_0_3_0_is_paid_once_and_in_order() {
    expect_every_withdrawal_to_be_paid(Released::of("0.3.0").await).await;
}

#[tokio::test]
async fn every_withdrawal_from_release_0_4_0_is_paid_once_and_in_order() {
    expect_every_withdrawal_to_be_paid(Released::of("0.4.0").await).await;
}

async fn expect_every_withdrawal_to_be_paid(mut network: Released) {
    network.upgrade().await;

    let (paid, committees) = (network.told("paid"), network.told("committees"));
    for node in NODES {
        let now = network.until(node, &format!("requests/{}", text(&paid["id"])), |_| true).await;
        assert_eq!(now["withdrawal"]["payment"]["txid"], paid["withdrawal"]["payment"]["txid"]);
        let now = network.until(node, "committees", |_| true).await;
        assert!((0..2).all(|epoch| now["items"][epoch]["script"] == committees["items"][epoch]["script"]));
    }
    network.until("follower", &format!("requests/{}", text(&network.told("unsaved")["id"])), is_paid).await;
    assert_eq!(withdraw(&network, "1000002sat", "order-2").await["id"], network.told("saved")["id"]);
    let newest = withdraw(&network, "1000004sat", "order-4").await;
    // A wallet with nothing but its key finds the reference that the release paid.
    fs::remove_dir_all(network.path("wallet.key.outbox")).unwrap();
    assert_eq!(withdraw(&network, "1000001sat", "order-1").await["id"], paid["id"]);

    let is_swept = |it: &Value| it["epoch"] != 0 || it["coins_worth_sweeping"] == 0;
    network
        .until("follower", "vault", |vault| vault["addresses"].as_array().unwrap().iter().all(is_swept))
        .await;
    network.kill("follower").await;
    fs::remove_dir_all(network.path("follower/data")).unwrap();
    network.start("follower");
    assert!(is_paid(
        &network.until("follower", &format!("requests/{}", text(&newest["id"])), |_| true).await
    ));

    assert_eq!(payments(&network).await, [1_000_001, 1_000_002, 1_000_003, 1_000_004]);
    let (passed, findings) = network.run(&["audit", "--genesis", "genesis.json"]).await;
    assert!(passed, "{findings}");
}

#[tokio::test]
async fn a_deposit_to_an_address_from_before_is_credited_and_no_earlier_payment_is_forgotten() {
    expect_deposits_to_go_on(Released::unpack().await).await;
}

#[tokio::test]
async fn the_addresses_the_deposits_and_the_feed_of_release_0_2_0_are_kept() {
    expect_deposits_to_go_on(Released::of("0.2.0").await).await;
}

#[tokio::test]
async fn the_addresses_the_deposits_and_the_feed_of_release_0_3_0_are_kept() {
    expect_deposits_to_go_on(Released::of("0.3.0").await).await;
}

#[tokio::test]
async fn the_addresses_the_deposits_and_the_feed_of_release_0_4_0_are_kept() {
    expect_deposits_to_go_on(Released::of("0.4.0").await).await;
}

async fn expect_deposits_to_go_on(mut network: Released) {
    network.upgrade().await;

    let address = network.told("address");
    let script_pubkey = ScriptBuf::from_hex(text(&address["script"])).unwrap();
    let txid =
        network.basalt().faucet(vec![TxOut { value: Amount::ONE_BTC, script_pubkey }], None).await.unwrap();
    let deposit =
        network.until("follower", &format!("deposits/{txid}"), |it| it[0]["state"] == "saved").await;
    assert_eq!(deposit[0]["account"], address["account"]);

    let (credited, too_small) = (&network.told("credited")["deposits"][0], network.told("too-small"));
    for node in NODES {
        let now = network.until(node, &format!("deposits/{}", text(&credited["txid"])), |_| true).await;
        assert!(
            ["state", "final", "amount", "paid", "epoch"].iter().all(|it| now[0][it] == credited[it]),
            "{node}: {now}"
        );
        let now = network.until(node, &format!("deposits/{}", text(&too_small)), |_| true).await;
        assert_eq!((&now[0]["state"], &now[0]["paid"]), (&json!("received"), &json!(600)), "{node}");
    }

    let is_listed = |it: &Value| it["txid"] == credited["txid"] && it["paid"] == credited["paid"];
    let feed = format!("accounts/{}/deposit-feed", text(&credited["account"]));
    network.until("follower", &feed, |it| it["items"].as_array().unwrap().iter().any(is_listed)).await;
}

/// Only the stores of the release knew them. The follower starts with an empty disk.
#[tokio::test]
async fn the_addresses_and_payments_from_before_enter_the_sealed_log() {
    let mut network = Released::unpack().await;
    std::fs::remove_dir_all(network.path("follower/data")).unwrap();
    network.upgrade().await;

    let (credited, too_small) = (&network.told("credited")["deposits"][0], network.told("too-small"));
    let is_binding = |it: &Value| it[0]["provisional"] == false && it[0]["paid"] == 600;
    network.until("follower", &format!("deposits/{}", text(&too_small)), is_binding).await;
    let is_as_told = |it: &Value| {
        ["state", "paid", "epoch", "basalt_height"].iter().all(|key| it[0][key] == credited[key])
    };
    network.until("follower", &format!("deposits/{}", text(&credited["txid"])), is_as_told).await;

    // Nobody has asked for the address since, and no node tells another of a payment in the mempool.
    network.basalt().pause().await.unwrap();
    let script_pubkey = ScriptBuf::from_hex(text(&network.told("address")["script"])).unwrap();
    let txid =
        network.basalt().faucet(vec![TxOut { value: Amount::ONE_BTC, script_pubkey }], None).await.unwrap();
    network.until("follower", &format!("deposits/{txid}"), |it| it[0]["state"] == "unconfirmed").await;
}

#[tokio::test]
async fn a_device_shows_how_much_of_each_layer_is_ready_for_the_new_rules_and_a_follower_only_the_devices() {
    let mut network = Released::of("0.3.0").await;
    network.upgrade().await;
    let newest = |all: &Value| {
        all["readiness"]["sets"].as_array().and_then(|it| it.last()).cloned().unwrap_or_default()
    };
    let is_whole = |layer: &Value| layer["total"].is_u64() && layer["ready"] == layer["total"];

    let all = network
        .until("device-1", "amendments", |all| {
            is_whole(&newest(all)["devices"]) && is_whole(&newest(all)["members"])
        })
        .await;

    assert_eq!(
        (&all["rules"], &all["readiness"]["rules"], &newest(&all)["holds_up"]),
        (&json!(2), &json!(chain::Rules::NEWEST.version()), &json!(false))
    );
    let seen = network.until("follower", "amendments", |all| is_whole(&newest(all)["devices"])).await;
    assert!(newest(&seen)["members"].is_null());
    let metrics = network.metrics("device-1").await;
    assert!(
        metrics.contains("larkspur_rules 2") && metrics.contains("larkspur_rules_ready_ratio{"),
        "{metrics}"
    );
}
