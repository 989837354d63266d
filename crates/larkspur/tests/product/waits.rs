//! Someone who runs `wallet deposits --wait`, while other payments than the awaited one come and go.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, mpsc};

use api::{DepositState, ErrorCode};
use bitcoin::Txid;
use primitives::Sats;
use serde_json::{Value, json};

use crate::deposits::{address, pay, reaches, unwatched, with_basalt_paused};
use crate::network::{Network, Process, until};
use crate::proxy;

const COIN: Sats = Sats(1_000_000);

async fn start_waiting(network: &Network, node: &str) -> Process {
    let mut command =
        network.command(&["wallet", "deposits", "--wait", "--amount", "1000000sat", "--node", node]);
    let waiting = Process::start(&mut command, &network.path("waiting.log"));
    has_said(network, "waiting for a payment").await;
    waiting
}

async fn has_said(network: &Network, text: &str) {
    until(text, async || network.read("waiting.log").contains(text).then_some(())).await;
}

async fn assert_it_reports_the_next_payment(network: &Network, mut waiting: Process) {
    let to = address(&network.client("device-1"), network.key("wallet"), None).await.script;
    let txid = pay(network, &[(&to, COIN)]).await;
    network.basalt().resume().await.unwrap();
    let (has_succeeded, said) = (waiting.succeeds().await, network.read("waiting.log"));
    assert!(has_succeeded && said.contains(&format!("{txid}, output")), "{said}");
}

#[tokio::test]
async fn the_wait_outlasts_a_strangers_dust_that_is_lost_in_the_vault() {
    let network = with_basalt_paused().await;
    let (node, account) = (network.client("device-1"), network.key("wallet"));
    let vault = crate::deposits::memo_to_the_baton(&node, account, COIN).await.script;
    let waiting = start_waiting(&network, &network.operator_url("device-1")).await;

    let memo = chain::deposit_memo(&[(account, Sats(330))]);
    let dust = pay(&network, &[(&vault, Sats(330)), (&memo, Sats::ZERO)]).await;
    network.basalt().mine(1).await.unwrap();
    reaches(&node, dust, DepositState::Lost).await;
    has_said(&network, &format!("passing over {dust}")).await;

    assert_it_reports_the_next_payment(&network, waiting).await;
}

#[tokio::test]
async fn a_program_that_waits_once_for_each_deposit_is_told_of_the_first_one_first() {
    let network = with_basalt_paused().await;
    let node = network.client("device-1");
    let to = address(&node, network.key("wallet"), None).await.script;
    let first = pay(&network, &[(&to, COIN)]).await;
    network.basalt().mine(1).await.unwrap();
    reaches(&node, first, DepositState::Received).await;
    let (follows, mut has_followed) = tokio::sync::watch::channel(());
    let note = move |path: &str, _, _: &mut Value| {
        if path == format!("/v1/deposits/{first}") {
            follows.send_replace(());
        }
    };
    let watched = proxy::start(network.operator_url("device-1"), note).await;
    let pay_more = async {
        has_followed.changed().await.unwrap();
        pay(&network, &[(&to, COIN)]).await;
        network.basalt().resume().await.unwrap();
    };

    let command = ["wallet", "deposits", "--wait", "--amount", "1000000sat", "--node", &watched];
    let (told, ()) = tokio::join!(network.run(&command), pay_more);

    assert_eq!(told.unwrap()["txid"], json!(first));
}

/// The proxy holds back each payment until all are saved, so only the wallet's choice decides.
#[tokio::test]
async fn of_payments_that_are_saved_at_once_the_wait_reports_the_earliest() {
    const PAYMENTS: usize = 8;
    let network = with_basalt_paused().await;
    let node = network.client("device-1");
    let to = address(&node, network.key("wallet"), None).await.script;
    let (release, released) = tokio::sync::watch::channel(Vec::<Txid>::new());
    let (follows, mut followed) = tokio::sync::watch::channel(BTreeSet::new());
    let hold = move |path: &str, _, answer: &mut Value| {
        let Some(txid) = path.strip_prefix("/v1/deposits/") else { return };
        let is_held = !released.borrow().iter().any(|it| it.to_string() == txid);
        for it in answer.as_array_mut().into_iter().flatten().filter(|_| is_held) {
            it["state"] = "received".into();
        }
        follows.send_modify(|all| _ = all.insert(txid.to_owned()));
    };
    let mut waiting =
        start_waiting(&network, &proxy::start(network.operator_url("device-1"), hold).await).await;
    let mut txids = Vec::new();
    for _ in 0..PAYMENTS {
        let txid = pay(&network, &[(&to, COIN)]).await;
        network.basalt().mine(1).await.unwrap();
        followed.wait_for(|all| all.contains(&txid.to_string())).await.unwrap();
        txids.push(txid);
    }
    network.basalt().resume().await.unwrap();
    for &txid in &txids {
        reaches(&node, txid, DepositState::Saved).await;
    }

    // If the earliest had the least txid too, a wallet that went by txids would pass.
    let first = txids.windows(2).position(|pair| pair[0] > pair[1]).unwrap_or(0);
    release.send_replace(txids[first..].to_vec());

    let (has_succeeded, said) = (waiting.succeeds().await, network.read("waiting.log"));
    assert!(has_succeeded && said.contains(&format!("{}, output", txids[first])), "{said}");
}

/// The proxy plays a forward that never comes.
#[tokio::test]
async fn a_strangers_smaller_payment_that_is_late_does_not_prolong_the_wait() {
    let network = with_basalt_paused().await;
    let to = address(&network.client("device-1"), network.key("wallet"), None).await.script;
    let hold = |_: &str, _, answer: &mut Value| {
        let deposits = if answer.get("items").is_some() { &mut answer["items"] } else { answer };
        for it in deposits.as_array_mut().into_iter().flatten().filter(|it| it["paid"] == 100_000) {
            it["delay"] = json!({"cause": "reserve_empty", "message": "no reserve", "what_to_do": ""});
            it["state"] = "received".into();
        }
    };
    let mut waiting =
        start_waiting(&network, &proxy::start(network.operator_url("device-1"), hold).await).await;

    let own = pay(&network, &[(&to, COIN)]).await;
    network.basalt().mine(1).await.unwrap();
    has_said(&network, "received").await;
    let theirs = pay(&network, &[(&to, Sats(100_000))]).await;
    network.basalt().resume().await.unwrap();

    let (has_succeeded, said) = (waiting.succeeds().await, network.read("waiting.log"));
    assert!(has_succeeded && said.contains(&format!("{own}, output")), "{said}");
    assert!(said.contains(&format!("passing over {theirs}")), "{said}");
}

#[tokio::test]
async fn a_wait_that_names_neither_a_transaction_nor_an_amount_is_refused() {
    let network = Network::founded().await;
    for (command, remedy) in [("deposits", "--amount"), ("deposit", "AMOUNT")] {
        let (has_succeeded, said) = network.output(network.command(&["wallet", command, "--wait"])).await;
        assert!(!has_succeeded && said.contains("required") && said.contains(remedy), "{said}");
    }
}

#[tokio::test]
async fn the_wait_for_a_transaction_outlasts_a_strangers_larger_payment_that_is_saved_first() {
    let network = with_basalt_paused().await;
    let node = network.client("device-1");
    let to = address(&node, network.key("wallet"), None).await.script;
    let theirs = pay(&network, &[(&to, COIN + COIN)]).await;
    network.basalt().resume().await.unwrap();
    reaches(&node, theirs, DepositState::Credited).await;

    let own = pay(&network, &[(&to, COIN)]).await;

    let told = network.run(&["wallet", "deposits", &own.to_string(), "--wait"]).await.unwrap();
    assert_eq!((&told["txid"], &told["deposits"][0]["state"]), (&json!(own), &json!("saved")));
}

#[tokio::test]
async fn the_wait_for_a_named_amount_outlasts_a_strangers_payment_that_is_saved() {
    let network = Network::running().await;
    let node = network.client("device-1");
    let to = address(&node, network.key("wallet"), None).await.script;
    let mut command = network.command(&["wallet", "deposit", "1000000sat", "--wait"]);
    let waiting = Process::start(&mut command, &network.path("waiting.log"));
    has_said(&network, "waiting for a payment").await;

    reaches(&node, pay(&network, &[(&to, Sats(100_000))]).await, DepositState::Saved).await;

    assert_it_reports_the_next_payment(&network, waiting).await;
}

#[tokio::test]
async fn the_wait_for_a_named_amount_outlasts_a_larger_payment_and_one_to_a_customer() {
    let network = Network::running().await;
    let node = network.client("device-1");
    let own = address(&node, network.key("wallet"), None).await.script;
    let customers = network.run(&["wallet", "deposit", "--customer", "7"]).await.unwrap()["script"].take();
    let waiting = start_waiting(&network, &network.operator_url("device-1")).await;

    for payment in [(&own, COIN + COIN), (&serde_json::from_value(customers).unwrap(), COIN)] {
        reaches(&node, pay(&network, &[payment]).await, DepositState::Saved).await;
    }

    assert_it_reports_the_next_payment(&network, waiting).await;
}

/// No node knows the noted address, as if the one that gave it out had lost its disk.
#[tokio::test]
async fn a_payment_to_an_address_that_only_the_wallet_remembers_is_credited_once_it_looks_for_deposits() {
    let network = with_basalt_paused().await;
    let node = network.client("device-1");
    let known = address(&node, network.key("wallet"), None).await;
    let (internal_key, merkle_root, max_fee) = (known.internal_key, known.merkle_root, known.max_fee.0 * 2);
    let noted = json!({"internal_key": internal_key, "merkle_root": merkle_root, "max_fee": max_fee});
    network.write("wallet.key.addresses", &noted.to_string());
    let txid = pay(&network, &[(&unwatched(&known), COIN)]).await;
    network.basalt().mine(1).await.unwrap();

    let mut command = network.command(&["wallet", "deposits", "--wait", "--amount", "1000000sat"]);
    let mut waiting = Process::start(&mut command, &network.path("waiting.log"));
    has_said(&network, "received").await;
    network.basalt().resume().await.unwrap();

    assert!(waiting.succeeds().await && network.read("waiting.log").contains(&format!("{txid}, output")));
}

/// The proxy plays a payment that is late, and that its signers then forward after all.
#[tokio::test]
async fn the_wait_goes_on_through_not_forwarded() {
    let network = with_basalt_paused().await;
    let to = address(&network.client("device-1"), network.key("wallet"), None).await.script;
    let expire = |_: &str, _, answer: &mut Value| {
        let deposits = if answer.get("items").is_some() { &mut answer["items"] } else { answer };
        for it in deposits.as_array_mut().into_iter().flatten().filter(|it| it["state"] != "saved") {
            it["problem"] =
                json!({"cause": "set_retired", "message": "its set is retired", "what_to_do": ""});
            (it["state"], it["expected_seconds"]) = ("not_forwarded".into(), Value::Null);
        }
    };
    let url = proxy::start(network.operator_url("device-1"), expire).await;
    let mut by_amount = start_waiting(&network, &url).await;
    let late = pay(&network, &[(&to, COIN)]).await;
    network.basalt().mine(1).await.unwrap();
    let mut command = network.command(&["wallet", "deposits", &late.to_string(), "--wait", "--node", &url]);
    let mut by_txid = Process::start(&mut command, &network.path("txid.log"));

    has_said(&network, "its set is retired").await;
    until("it says so too", async || network.read("txid.log").contains("its set is retired").then_some(()))
        .await;
    network.basalt().resume().await.unwrap();

    assert!(by_amount.succeeds().await && by_txid.succeeds().await, "{}", network.read("txid.log"));
}

/// The proxy plays the reorg and the replacement.
#[tokio::test]
async fn the_wait_goes_back_to_the_search_if_the_payment_that_it_follows_is_replaced() {
    let network = with_basalt_paused().await;
    let to = address(&network.client("device-1"), network.key("wallet"), None).await.script;
    let replaced = Arc::new(OnceLock::<Txid>::new());
    let gone = replaced.clone();
    let hide = move |path: &str, _, answer: &mut Value| {
        let Some(txid) = gone.get().map(Txid::to_string) else { return };
        if path.contains(&txid) {
            *answer = json!(api::Error::new(ErrorCode::NotFound, "no such deposit"));
        } else if let Some(Value::Array(items)) = answer.get_mut("items") {
            items.retain(|it| it["txid"] != txid);
        }
    };
    let waiting = start_waiting(&network, &proxy::start(network.operator_url("device-1"), hide).await).await;

    let first = pay(&network, &[(&to, COIN)]).await;
    network.basalt().mine(1).await.unwrap();
    has_said(&network, "received").await;
    replaced.set(first).unwrap();

    assert_it_reports_the_next_payment(&network, waiting).await;
}

/// The proxy plays a rate limit that refuses every other call about deposits.
#[tokio::test]
async fn a_rate_limit_neither_drops_a_reminder_nor_fails_the_look_at_deposits() {
    let network = Network::running().await;
    let node = network.client("device-1");
    let to = address(&node, network.key("wallet"), None).await.script;
    let txid = pay(&network, &[(&to, COIN)]).await;
    reaches(&node, txid, DepositState::Saved).await;
    for customer in ["1", "2", "3"] {
        network.run(&["wallet", "deposit", "--customer", customer]).await.unwrap();
    }

    for command in [&["deposits"][..], &["deposits", &txid.to_string()]] {
        let (calls, (served, reminded)) = (AtomicUsize::new(0), mpsc::channel());
        let limited = proxy::start(network.operator_url("device-1"), move |path, _, answer| {
            if path.contains("/deposit") && calls.fetch_add(1, Ordering::Relaxed) % 2 == 0 {
                *answer = json!(api::Error::new(ErrorCode::RateLimited, "too many calls"));
            } else if path.ends_with("/deposit-address") {
                served.send(answer["address"].to_string()).unwrap();
            }
        })
        .await;

        until("it shows the deposit", async || {
            let command = network.command(&[&["wallet", "--node", &limited], command].concat());
            let (succeeded, said) = network.output(command).await;
            assert!(!said.contains("too many calls"), "{said}");
            succeeded.then_some(())
        })
        .await;
        assert_eq!(BTreeSet::from_iter(reminded.try_iter()).len(), 3);
    }
}
