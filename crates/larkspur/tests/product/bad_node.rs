//! Someone whose node lags or lies.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc;
use std::time::{Duration, SystemTime};

use api::{DepositState, Event, RequestStatus};
use primitives::Sats;
use serde_json::{from_value, json};

use crate::deposits::{address, pay, reaches, with_basalt_paused};
use crate::http::{answer, recipient, signer};
use crate::network::{Network, Process, RECIPIENT, until};
use crate::proxy;

/// `node/lagging.rs` shows that a node which is behind the header gives no answer.
#[tokio::test]
async fn a_wallet_that_was_told_saved_hears_nothing_older_from_a_node_that_has_just_been_cut_off() {
    let network = Network::running().await;
    answer(async || network.client("device-1").vault().await).await.unwrap();
    network.basalt().pause().await.unwrap();
    let mut withdraw = network.command(&["wallet", "withdraw", "1btc", RECIPIENT, "--new", "--wait"]);
    let first_run = Process::start(&mut withdraw, &network.path("wallet.log"));
    until("it says so", async || network.read("wallet.log").contains("pending on Basalt").then_some(()))
        .await;
    drop(first_run);

    let (sender, headers) = mpsc::channel();
    let note = move |path: &str, seen, _: &mut _| {
        if path.starts_with("/v1/withdrawals") {
            sender.send(seen).unwrap();
        }
    };
    let there = proxy::start(network.operator_url("device-1"), note).await;
    let status = network.run(&["wallet", "status", "0", "--node", &there]).await.unwrap();

    let height = from_value::<RequestStatus>(status).unwrap().height.unwrap();
    assert!(headers.try_recv().unwrap().sealed >= height, "it would take an answer from before {height}");
}

#[tokio::test]
async fn a_client_that_was_told_saved_by_its_event_stream_takes_no_older_answer() {
    let network = Network::running().await;
    let (node, request) = (network.client("device-1"), signer(&network).await(0, recipient(), 50_000));
    let reader = node.clone().with_monotonic_reads();
    let mut stream = answer(async || reader.events(None).await).await.unwrap();
    answer(async || node.submit(&request).await).await.unwrap();
    let height = loop {
        if let Event::Saved(status) = stream.next().await.unwrap().unwrap() {
            break status.height.unwrap();
        }
    };

    let (sender, headers) = mpsc::channel();
    let note = move |_: &str, seen, _: &mut _| sender.send(seen).unwrap();
    reader.at(&proxy::start(network.operator_url("device-1"), note).await).status().await.unwrap();

    assert!(headers.try_recv().unwrap().sealed >= height, "it would take an answer from before {height}");
}

#[tokio::test]
async fn a_wallet_that_waits_goes_on_if_the_node_drops_its_request_just_after_taking_it() {
    let network = Network::running().await;
    let looks = AtomicUsize::new(0);
    // The wallet looks, sends the request again, and looks again.
    let forget = move |path: &str, _, answer: &mut serde_json::Value| {
        if path.starts_with("/v1/requests/")
            && answer["state"].is_string()
            && looks.fetch_add(1, Ordering::Relaxed) < 2
        {
            *answer = json!(api::Error::new(api::ErrorCode::NotFound, "no such request"));
        }
    };
    let there = proxy::start(network.operator_url("device-1"), forget).await;

    let withdraw =
        ["wallet", "withdraw", "1btc", RECIPIENT, "--reference", "rent", "--wait", "--node", &there];

    assert_eq!(network.run(&withdraw).await.unwrap()["state"], "paid");
}

#[tokio::test]
async fn a_node_cannot_burn_a_reclaim_by_overstating_the_market_fee_rate() {
    let network = with_basalt_paused().await;
    let node = network.client("device-1");
    let to = address(&node, network.key("wallet"), Some(Sats(256))).await;
    let txid = pay(&network, &[(&to.script, Sats(1_000_000))]).await;
    network.basalt().mine(1_008).await.unwrap();
    let is_ripe = |all: &Vec<api::Deposit>| all[0].confirmations >= 1_008;
    until("it is ripe", async || node.deposits(txid).await.ok().filter(is_ripe)).await;
    let overstate = |path: &str, _, answer: &mut serde_json::Value| {
        if path == "/v1/vault" {
            answer["market_rate"] = json!(5_000_000);
        }
    };
    let liar = proxy::start(network.operator_url("device-1"), overstate).await;

    let outcomes = network.run(&["wallet", "reclaim", RECIPIENT, "--node", &liar]).await.unwrap();

    assert!(outcomes[0]["fee"].as_u64().unwrap() < 10_000, "{outcomes}");
}

#[tokio::test]
async fn a_list_that_comes_back_to_an_earlier_page_fails_the_command() {
    let mut network = Network::running().await;
    crate::exchange::restart_with_index(&mut network, "device-1", true);
    network.run(&["wallet", "statement"]).await.unwrap();
    let repeat = |path: &str, _, answer: &mut serde_json::Value| {
        if ["/history?", "/requests?", "/deposits?"].iter().any(|it| path.contains(it)) {
            answer["next"] = json!(1);
        }
    };
    let cache = proxy::start(network.operator_url("device-1"), repeat).await;

    for command in [
        &["statement"][..],
        &["payments"],
        &["deposits"],
        &["deposits", "--wait", "--amount", "1000000sat"],
        &["reclaim", RECIPIENT],
    ] {
        let refusal = network.run(&[&["wallet", "--node", &cache], command].concat()).await.unwrap_err();
        assert!(refusal.message.contains("the same page"), "{command:?}: {refusal:?}");
    }
}

/// Writes a file of heights than which no block is younger.
fn overstate_for_a_day(network: &Network, file: &str, heights: &str) {
    network.write(file, heights);
    let tomorrow = SystemTime::now() + Duration::from_secs(86_400);
    std::fs::File::open(network.path(file)).unwrap().set_modified(tomorrow).unwrap();
}

#[tokio::test]
async fn a_wallet_whose_heights_were_overstated_works_again_once_their_file_is_deleted() {
    let network = Network::running().await;
    network.run(&["wallet", "withdraw", "1btc", RECIPIENT, "--new", "--wait"]).await.unwrap();
    let seen =
        format!("wallet.key.outbox/seen-{}", network.client("device-1").status().await.unwrap().genesis);
    overstate_for_a_day(&network, &seen, "1000000-1000000");

    let waiting = Process::start(&mut network.command(&["wallet", "balance"]), &network.path("balance.log"));
    let is_refused = || network.read("balance.log").contains("behind an answer that you have had");
    until("it is refused", async || is_refused().then_some(())).await;
    drop(waiting);

    std::fs::remove_file(network.path(&seen)).unwrap();
    network.run(&["wallet", "balance"]).await.unwrap();
}

#[tokio::test]
async fn overstated_heights_lapse_once_a_younger_block_is_saved() {
    let network = Network::running().await;
    network.run(&["wallet", "balance"]).await.unwrap();
    let seen =
        format!("wallet.key.outbox/seen-{}", network.client("device-1").status().await.unwrap().genesis);

    for heights in ["1000000-0", "0-1000000"] {
        network.write(&seen, heights);
        network.run(&["wallet", "balance"]).await.unwrap();
    }
}

/// The proxy plays a load balancer with a node that lacks the block which the first cursor names.
#[tokio::test]
async fn a_list_of_requests_may_start_over() {
    let network = Network::running().await;
    let pages = AtomicUsize::new(0);
    let restart = move |path: &str, _, answer: &mut serde_json::Value| {
        if path.contains("/requests?") && pages.fetch_add(1, Ordering::Relaxed) < 2 {
            answer["next"] = json!(1u64 << 52);
        }
    };
    let balancer = proxy::start(network.operator_url("device-1"), restart).await;

    network.run(&["wallet", "payments", "--node", &balancer]).await.unwrap();
}

/// The proxy's cursors name blocks that the node lacks, as after a reorg. Such cursors are in no order.
#[tokio::test]
async fn a_list_of_deposits_that_starts_over_shows_each_once() {
    let network = Network::running().await;
    let (node, account) = (network.client("device-1"), network.key("wallet"));
    let to = address(&node, account, None).await.script;
    reaches(&node, pay(&network, &[(&to, Sats(1_000_000))]).await, DepositState::Saved).await;
    let all = answer(async || node.account_deposits(account, 20).await).await.unwrap();

    for hashes in [[3u64, 2, 1], [1, 2, 1]] {
        let pages = AtomicUsize::new(0);
        let restart = move |path: &str, _, answer: &mut serde_json::Value| {
            if path.contains("/deposits?") {
                let hash = hashes.get(pages.fetch_add(1, Ordering::Relaxed));
                answer["next"] = json!(hash.map(|it| (1 << 52) | (it << 40)));
            }
        };
        let balancer = proxy::start(network.operator_url("device-1"), restart).await;

        let shown = network.run(&["wallet", "deposits", "--node", &balancer]).await.unwrap();

        assert_eq!(shown.as_array().unwrap().len(), all.len());
    }
}

#[tokio::test]
async fn the_wallet_makes_a_request_at_a_node_that_has_lost_basalt() {
    let mut network = Network::running().await;
    let (node, account) = (network.client("device-1"), network.key("wallet"));
    network.run(&["wallet", "withdraw", "1btc", RECIPIENT, "--new", "--wait"]).await.unwrap();
    let before = answer(async || node.account(account).await).await.unwrap().latest.balance;
    network.kill("basalt");
    until("it misses Basalt", async || node.vault().await.err()).await;

    let mut command = network.command(&["wallet", "withdraw", "2btc", RECIPIENT, "--new"]);
    let _wallet = Process::start(&mut command, &network.path("withdraw.log"));

    let is_recorded = async || node.account(account).await.ok().filter(|it| it.latest.balance < before);
    until("a block records it", is_recorded).await;
}

/// The proxy plays a gateway that passes on only the headers that it knows.
#[tokio::test]
async fn a_gateway_that_drops_the_heights_does_not_make_the_wallet_accuse_its_node() {
    let network = Network::running().await;
    network.until("device-1", "a block is saved", |it| it.sealed.height.0 > 0).await;
    network.run(&["wallet", "balance"]).await.unwrap();
    let tip = network.until("device-1", "it answers", |_| true).await.tip.height;
    network.until("device-1", "a younger block is saved", |it| it.sealed.height > tip.plus(5)).await;
    let gateway =
        proxy::start_lossy(network.operator_url("device-1"), |_| proxy::Loss::Heights, |_, _, _| ()).await;

    let (succeeded, said) = network.output(network.command(&["wallet", "balance", "--node", &gateway])).await;

    assert!(succeeded && !said.contains("heights"), "{said}");
}

/// The unspecified address reaches this test's own node, and is not loopback.
#[tokio::test]
async fn a_node_on_another_machine_gives_no_deposit_address_that_the_wallet_cannot_check() {
    let network = Network::running().await;
    let remote = network.url("device-1").replace("127.0.0.1", "0.0.0.0");

    for command in [&["deposit"][..], &["addresses", "1-5"]] {
        let refusal =
            network.run(&[&["wallet", "--node", &remote], command].concat()).await.expect_err(command[0]);
        assert!(refusal.what_to_do.contains("--genesis"), "{refusal:?}");
    }

    network.run(&["wallet", "deposit", "--node", &remote, "--genesis", "genesis.json"]).await.unwrap();
}

#[tokio::test]
async fn a_list_whose_every_page_has_a_new_cursor_and_nothing_else_is_given_up() {
    let network = Network::running().await;
    let cursor = std::sync::atomic::AtomicU64::new(1_000_000_000);
    let endless = proxy::start(network.operator_url("device-1"), move |path, _, answer| {
        if path.contains("/requests?") || path.contains("/deposits?") {
            let next = cursor.fetch_sub(1, std::sync::atomic::Ordering::Relaxed);
            (answer["items"], answer["next"]) = (serde_json::json!([]), next.into());
        }
    })
    .await;

    for command in [&["payments", "--saved", "0"][..], &["deposits"]] {
        let refusal = network.run(&[&["wallet", "--node", &endless], command].concat()).await.unwrap_err();
        assert!(refusal.message.contains("the same page"), "{command:?}: {refusal:?}");
    }
}
