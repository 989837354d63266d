//! What `wallet reclaim` makes of a node or a Basalt server that knows too little, and of very small payments.

use std::fs;

use api::{DepositAddress, DepositAddressQuery};
use bitcoin::{OutPoint, Txid};
use primitives::{Epoch, Sats};
use serde_json::{Value, from_value, json};
use vault::testing::Keyring;

use crate::audit::steal;
use crate::deposits::{address, basalt_height, pay, with_basalt_paused};
use crate::http::answer;
use crate::network::{NODES, Network, RECIPIENT, until};
use crate::proxy;

const COIN: Sats = Sats(1_000_000);

/// One transaction with these payments to the wallet, which no forward can afford, and which the node knows to be old enough.
async fn ripe_payments(network: &Network, amounts: &[Sats]) -> Txid {
    let node = network.client("device-1");
    let to = address(&node, network.key("wallet"), Some(Sats(256))).await.script;
    let txid = pay(network, &Vec::from_iter(amounts.iter().map(|&it| (&to, it)))).await;
    network.basalt().mine(1_008).await.unwrap();
    let is_ripe = |all: &Vec<api::Deposit>| all[0].confirmations >= 1_008;
    until("they are ripe", async || node.deposits(txid).await.ok().filter(is_ripe)).await;
    txid
}

#[tokio::test]
async fn a_scan_at_a_node_with_an_empty_disk_finds_the_noted_addresses_and_fails_for_the_sets_that_it_lacks()
{
    let mut network = with_basalt_paused().await;
    let (node, account) = (network.client("device-1"), network.key("wallet"));
    let first = DepositAddressQuery { epoch: Some(Epoch::ZERO), max_fee: None, customer: None };
    let old = answer(async || node.deposit_address(account, first).await).await.unwrap();
    let new: DepositAddress = from_value(network.run(&["wallet", "deposit"]).await.unwrap()).unwrap();
    NODES.into_iter().for_each(|node| network.kill(node));
    let txid = pay(&network, &[(&old.script, COIN), (&new.script, COIN)]).await;
    network.basalt().mine(1_008).await.unwrap();
    fs::remove_dir_all(network.path("device-1")).unwrap();
    network.start("device-1");
    // This port has no rate limit.
    let url = network.operator_url("device-1");
    until("it knows the first set", async || api::Client::new(&url).known_committees().await.ok()).await;
    fs::copy(network.path("wallet.key"), network.path("restored.key")).unwrap();
    let scan = async |key| {
        network
            .output(
                network.command(&["wallet", "reclaim", RECIPIENT, "--scan", "--node", &url, "--key", key]),
            )
            .await
    };

    let (succeeded, said) = scan("restored.key").await;
    assert!(!succeeded && said.contains("sets that this node does not know"), "{said}");
    assert!(said.contains(&format!("{txid}:0 is sent back")), "{said}");

    let (_, said) = scan("wallet.key").await;
    assert!(said.contains(&format!("{txid}:1 is sent back")), "{said}");
}

#[tokio::test]
async fn a_scan_needs_no_list_of_deposits() {
    let network = with_basalt_paused().await;
    let txid = ripe_payments(&network, &[COIN]).await;
    let spoil = |path: &str, _, answer: &mut Value| {
        if path.contains("/deposits") {
            *answer = Value::Null;
        }
    };
    let node = proxy::start(network.operator_url("device-1"), spoil).await;
    let scan = ["wallet", "reclaim", RECIPIENT, "--scan", "--node", &node];

    assert_eq!(network.run(&scan).await.unwrap()[0]["deposit"], format!("{txid}:0"));
}

#[tokio::test]
async fn a_payment_in_a_block_that_the_wallets_basalt_server_lacks_is_left_behind_and_not_left_out() {
    let network = with_basalt_paused().await;
    ripe_payments(&network, &[COIN]).await;
    let later = "77".repeat(32);
    let fields = [("txid", json!(later)), ("basalt_height", json!(1_000_000))];
    let add_one = move |path: &str, _, answer: &mut Value| {
        if path.contains("/deposits") {
            let mut payment = answer["items"][0].clone();
            fields.iter().for_each(|(name, value)| payment[name] = value.clone());
            answer["items"].as_array_mut().unwrap().insert(0, payment);
        }
    };
    let ahead = proxy::start(network.operator_url("device-1"), add_one).await;

    let error = network.run(&["wallet", "reclaim", RECIPIENT, "--node", &ahead]).await.unwrap_err();

    assert!(error.message.contains(&format!("{later}:0 cannot be reclaimed now")), "{error:?}");
    assert!(error.what_to_do.contains("left behind"), "{error:?}");
}

#[tokio::test]
async fn a_scan_does_not_succeed_at_a_basalt_server_that_is_behind_the_node() {
    let network = with_basalt_paused().await;
    let txid = ripe_payments(&network, &[COIN]).await;
    let further = |path: &str, _, answer: &mut Value| {
        if path.contains("/status") {
            answer["basalt_height"] = json!(1_000_000);
        }
    };
    let ahead = proxy::start(network.operator_url("device-1"), further).await;

    let outcome = network.run(&["wallet", "reclaim", RECIPIENT, "--scan", "--node", &ahead]).await;

    let error = outcome.expect_err("it has not read the newest blocks");
    assert!(error.message.contains(&format!("{txid}:0 is sent back")), "{error:?}");
    assert!(error.message.contains("your Basalt server is behind"), "{error:?}");
}

#[tokio::test]
async fn a_scan_does_not_succeed_at_a_node_which_says_that_it_is_behind_basalt() {
    let network = with_basalt_paused().await;
    ripe_payments(&network, &[COIN]).await;
    let behind = |path: &str, _, answer: &mut Value| {
        if path.contains("/status") {
            (answer["basalt_height"], answer["reason"]) = (json!(1), json!(api::Status::BEHIND_BASALT));
        }
    };
    let node = proxy::start(network.operator_url("device-1"), behind).await;

    let outcome = network.run(&["wallet", "reclaim", RECIPIENT, "--scan", "--node", &node]).await;

    assert!(outcome.expect_err("Basalt may be further").message.contains("the node is behind Basalt"));
}

/// Only its owner can tell the wallet that Basalt has gone on.
#[tokio::test]
async fn a_scan_does_not_succeed_at_a_lagging_server_while_no_node_is_up_to_date() {
    let mut network = with_basalt_paused().await;
    let to: DepositAddress = from_value(network.run(&["wallet", "deposit"]).await.unwrap()).unwrap();
    NODES.into_iter().for_each(|node| network.kill(node));
    pay(&network, &[(&to.script, COIN)]).await;
    network.basalt().mine(1_008).await.unwrap();
    let lagging = network.stalled_basalt().await;
    pay(&network, &[(&to.script, COIN)]).await;
    network.basalt().mine(1).await.unwrap();

    let reclaim = ["wallet", "reclaim", RECIPIENT, "--without-node", "--scan", "--fee-rate", "5"];
    let height = basalt_height(&network).await;
    for (through, cause) in [(&[][..], "no node is up to date"), (&["--through", &height], "has not reached")]
    {
        let outcome = network.run(&[&reclaim[..], &["--basalt", &lagging], through].concat()).await;

        let error = outcome.expect_err("it succeeded, and left a payment behind");
        assert!(error.message.contains(cause) && error.message.contains("is sent back"), "{error:?}");
    }
}

#[tokio::test]
async fn a_scan_says_which_blocks_it_has_read_and_claims_nothing_about_others() {
    let network = with_basalt_paused().await;
    ripe_payments(&network, &[COIN]).await;
    let tip = basalt_height(&network).await;

    let beyond = network.run(&["wallet", "reclaim", RECIPIENT, "--scan=999999"]).await.unwrap_err().message;
    assert!(beyond.contains("no block was read") && beyond.contains(&tip), "{beyond}");

    let (_, said) = network.output(network.command(&["wallet", "reclaim", RECIPIENT, "--scan=900"])).await;
    assert!(said.contains(&format!("blocks 900 to {tip}. Earlier blocks may hold payments")), "{said}");
}

#[tokio::test]
async fn a_reclaim_needs_consent_to_an_absurd_fee_and_pays_no_address_that_a_withdrawal_would_not() {
    let network = with_basalt_paused().await;
    ripe_payments(&network, &[Sats(5_000_000)]).await;
    let reclaim = async |how: &[&str]| network.run(&[&["wallet", "reclaim"], how].concat()).await;
    let anyone_can_spend = bitcoin::ScriptBuf::from_hex(&format!("5220{}", "11".repeat(32))).unwrap();

    let refusal = reclaim(&[&api::address_of(&anyone_can_spend).unwrap()]).await.expect_err("it paid anyone");
    assert_eq!(refusal.code, api::ErrorCode::NonStandardRecipient);
    for rate in ["500", "25000"] {
        let refusal = reclaim(&[RECIPIENT, "--fee-rate", rate]).await.expect_err("it paid that fee");
        assert!(refusal.message.contains("--allow-high-fee"), "{refusal:?}");
        assert!(refusal.what_to_do.contains("Nothing was sent"), "{refusal:?}");
    }

    let sent = reclaim(&[RECIPIENT, "--fee-rate", "25000", "--allow-high-fee"]).await.unwrap();
    assert_eq!(sent[0]["fee"], 3_200_000);
}

#[tokio::test]
async fn what_is_dust_does_not_depend_on_the_recipient_and_a_low_fee_rate_reclaims_even_that() {
    const P2PKH: &str = "mipcBbFg9gMiCh81Kj8tqqdgoZub1ZJRfn";
    let network = with_basalt_paused().await;
    let txid = ripe_payments(&network, &[Sats(330), Sats(600)]).await;

    let error = network.run(&["wallet", "reclaim", P2PKH, "--fee-rate", "1"]).await.unwrap_err();
    assert!(error.message.contains(&format!("{txid}:1 cannot be reclaimed now")), "{error:?}");
    assert!(error.message.contains(&format!("{txid}:0 is dust")), "{error:?}");

    let outcomes = network.run(&["wallet", "reclaim", RECIPIENT, "--fee-rate", "0.1"]).await.unwrap();
    assert!(outcomes[0]["result"] == "sent" && outcomes[1]["result"] == "sent", "{outcomes}");
}

#[tokio::test]
async fn a_server_of_another_network_is_refused_and_not_taken_to_show_that_all_is_spent() {
    let (network, other) = (with_basalt_paused().await, Network::founded().await);
    ripe_payments(&network, &[COIN]).await;
    other.basalt().mine(1_100).await.unwrap();
    let foreign = format!("127.0.0.1:{}", other.basalt_port);
    let alone = ["--scan", "--without-node", "--fee-rate", "2", "--genesis", "genesis.json"];
    network.run(&["wallet", "deposit"]).await.unwrap();

    for command in [
        &["reclaim", RECIPIENT][..],
        &["redeposit", "--scan"],
        &[&["reclaim", RECIPIENT], &alone[..]].concat(),
    ] {
        let refusal = network.run(&[&["wallet", "--basalt", &foreign], command].concat()).await.unwrap_err();
        assert!(refusal.message.contains("another network"), "{command:?}: {refusal:?}");
    }
}

/// The proxy plays a market in which a forward costs more than any address allows.
#[tokio::test]
async fn a_redeposit_leaves_a_payment_whose_forward_would_cost_more_than_the_new_address_allows() {
    let network = with_basalt_paused().await;
    let txid = ripe_payments(&network, &[COIN]).await;
    let raise = |path: &str, _, answer: &mut Value| {
        if path.contains("deposit-address") {
            answer["fee"] = json!(answer["max_fee"].as_u64().unwrap() + 1);
        }
    };
    let dear = proxy::start(network.operator_url("device-1"), raise).await;

    let refusal = network.run(&["wallet", "redeposit", "--node", &dear]).await.expect_err("it was moved");

    assert!(refusal.message.contains("the new address allows only"), "{refusal:?}");
    assert_eq!(network.run(&["wallet", "redeposit"]).await.unwrap()[0]["deposit"], format!("{txid}:0"));
}

#[tokio::test]
async fn a_redeposit_fails_if_it_moves_one_payment_and_leaves_another_that_a_dear_forward_would_use_up() {
    let network = with_basalt_paused().await;
    let txid = ripe_payments(&network, &[COIN, Sats(20_000)]).await;
    let raise = |path: &str, _, answer: &mut Value| {
        if path.contains("deposit-address") {
            (answer["fee"], answer["minimum"]) = (json!(20_000), json!(20_001));
        }
    };
    let dear = proxy::start(network.operator_url("device-1"), raise).await;

    let outcome = network.run(&["wallet", "redeposit", "--node", &dear]).await;

    let refusal = outcome.expect_err("it hid what it had left");
    assert!(refusal.message.contains(&format!("{txid}:0 is sent back")), "{refusal:?}");
    assert!(refusal.what_to_do.contains("is left behind"), "{refusal:?}");
}

#[tokio::test]
async fn a_redeposit_leaves_a_payment_while_the_new_address_is_good_for_no_time() {
    let network = with_basalt_paused().await;
    ripe_payments(&network, &[COIN]).await;
    let stop_seals = |path: &str, _, answer: &mut Value| {
        if path.contains("deposit-address") {
            answer["good_for_seconds"] = json!(0);
        }
    };
    let node = proxy::start(network.operator_url("device-1"), stop_seals).await;

    let refusal = network.run(&["wallet", "redeposit", "--node", &node]).await.expect_err("it was moved");

    assert!(refusal.message.contains("cannot promise a forward"), "{refusal:?}");
}

#[tokio::test]
async fn a_scan_at_a_node_that_is_not_ready_does_not_take_a_thief_for_a_signer_set() {
    let mut network = Network::founded().await;
    let genesis: chain::Genesis = serde_json::from_str(&network.read("genesis.json")).unwrap();
    let secrets = NODES.map(|node| keyfile::read_one(&network.path(&format!("{node}.key"))).unwrap());
    let thieves = Keyring::without_secrets(genesis.first_signers().unwrap()).knowing(secrets);
    let (basalt, coin) = (network.basalt(), thieves.vault().output(COIN));
    let own = thieves.vault().deposit_address(network.key("wallet"), Sats(256)).output(COIN);
    until("Basalt answers", async || basalt.mine(1).await.ok()).await;
    let txid = basalt.faucet(vec![coin.clone(), own], None).await.unwrap();
    basalt.mine(1_008).await.unwrap();
    steal(&network, &thieves, OutPoint::new(txid, 0), &coin).await;
    network.start("device-1");
    let url = network.operator_url("device-1");
    until("it knows the first set", async || api::Client::new(&url).known_committees().await.ok()).await;

    let scan = ["wallet", "reclaim", RECIPIENT, "--scan", "--through", "1008", "--node", &url];

    assert_eq!(network.run(&scan).await.unwrap()[0]["deposit"], format!("{txid}:1"));
}

/// The unspecified address reaches this test's own server, and is not loopback.
#[tokio::test]
async fn the_wallet_warns_before_plain_http_to_a_basalt_server_leaves_the_machine() {
    let network = Network::running().await;
    for (host, is_exposed) in [("127.0.0.1", false), ("0.0.0.0", true)] {
        let basalt = format!("{host}:{}", network.basalt_port);
        for command in [&["reclaim", RECIPIENT][..], &["deposit", "--genesis", "genesis.json"]] {
            let (_, said) =
                network.output(network.command(&[&["wallet", "--basalt", &basalt], command].concat())).await;
            assert_eq!(said.contains("on the way to your Basalt server"), is_exposed, "{command:?}: {said}");
        }
    }
}

/// The proxy plays a deep reorg that has undone the first payment's forward.
#[tokio::test]
async fn a_redeposit_leaves_a_payment_that_is_credited_already() {
    let network = with_basalt_paused().await;
    let txid = ripe_payments(&network, &[COIN, COIN]).await;
    let credit = |_: &str, _, answer: &mut Value| {
        let deposits = if answer.get("items").is_some() { &mut answer["items"] } else { answer };
        for it in deposits.as_array_mut().into_iter().flatten().filter(|it| it["vout"] == 0) {
            it["state"] = "saved".into();
        }
    };
    let node = proxy::start(network.operator_url("device-1"), credit).await;

    let said = network.run(&["wallet", "redeposit", "--scan", "--node", &node]).await.unwrap_err().message;

    for outcome in [format!("{txid}:0 was credited"), format!("{txid}:1 is sent back")] {
        assert!(said.contains(&outcome), "{said}");
    }
}

/// The proxy plays a deep reorg that has undone both payments' forwards.
#[tokio::test]
async fn a_payment_whose_credit_is_undone_is_named_without_a_scan_and_can_be_redeposited_or_reclaimed() {
    let network = with_basalt_paused().await;
    let txid = ripe_payments(&network, &[COIN, COIN]).await;
    let showing_only = async |vout: u32| {
        let undo = move |path: &str, _, answer: &mut Value| {
            let Some(Value::Array(items)) = answer.get_mut("items").filter(|_| path.contains("/deposits"))
            else {
                return;
            };
            items.retain(|it| it["txid"] == json!(txid) && it["vout"] == vout);
            items.iter_mut().for_each(|it| (it["state"], it["confirmations"]) = (json!("saved"), json!(0)));
        };
        proxy::start(network.operator_url("device-1"), undo).await
    };
    let (first, second) = (showing_only(0).await, showing_only(1).await);

    let refusal = network.run(&["wallet", "redeposit", "--node", &first]).await.unwrap_err();
    assert!(refusal.message.contains(&format!("{txid}:0 was credited")), "{refusal:?}");
    assert!(refusal.what_to_do.contains("--undone"), "{refusal:?}");

    let moved = network.run(&["wallet", "redeposit", "--undone", "--node", &first]).await.unwrap();
    let reclaimed = network.run(&["wallet", "reclaim", RECIPIENT, "--node", &second]).await.unwrap();
    assert_eq!([&moved[0]["result"], &reclaimed[0]["result"]], ["sent", "sent"]);
}

/// The proxy plays the credit of a redeposit that Basalt has not mined, as after a deep reorg.
#[tokio::test]
async fn a_redeposit_leaves_a_payment_whose_earlier_redeposit_is_credited() {
    let network = with_basalt_paused().await;
    ripe_payments(&network, &[COIN]).await;
    let sent = network.run(&["wallet", "redeposit"]).await.unwrap()[0].clone();
    let to = address(&network.client("device-1"), network.key("wallet"), None).await;
    let credit = move |path: &str, _, answer: &mut Value| {
        let Some(Value::Array(items)) = answer.get_mut("items").filter(|_| path.contains("/deposits")) else {
            return;
        };
        // The vault may have moved since the redeposit.
        for epoch in to.epoch.0.saturating_sub(1)..=to.epoch.0 {
            let mut it = items[0].clone();
            (it["txid"], it["state"]) = (sent["txid"].clone(), json!("saved"));
            (it["epoch"], it["max_fee"], it["customer"]) =
                (json!(epoch), json!(to.max_fee), json!(to.customer));
            it["paid"] = json!(COIN.0 - sent["fee"].as_u64().unwrap());
            items.push(it);
        }
    };
    let node = proxy::start(network.operator_url("device-1"), credit).await;

    let outcome = network.run(&["wallet", "redeposit", "--fee-rate", "20", "--node", &node]).await;

    assert!(outcome.unwrap_err().message.contains("was credited"));
}
