//! Someone whose node forgets a request or never gets it, and who then makes, repeats or cancels another.

use std::sync::atomic::{AtomicBool, Ordering};

use api::{ErrorCode, SyncState};
use chain::Request;
use primitives::Height;
use serde_json::Value;

use crate::http::answer;
use crate::network::{NODES, Network, Process, RECIPIENT, TOTAL, until};
use crate::proxy::{self, Loss};
use crate::reruns::{MINERS, id_of, restore_elsewhere, withdrawals_made};

pub(crate) const HELD: [&str; 2] = ["--max-fee", "1sat"];
pub(crate) const ENOUGH: [&str; 2] = ["--max-fee", "9000sat"];
pub(crate) const ELSEWHERE: [&str; 2] = ["--key", "restored.key"];

pub(crate) async fn wallet(network: &Network, words: &[&[&str]]) -> Result<Value, api::Error> {
    network.run(&[&["wallet"], &words.concat()[..]].concat()).await
}

/// It is a new payment, unless `how` has a reference.
pub(crate) async fn withdraw(network: &Network, amount: &str, how: &[&[&str]]) -> Result<Value, api::Error> {
    let new: &[&str] = if how.concat().contains(&"--reference") { &[] } else { &["--new"] };
    wallet(network, &[&["withdraw", amount, RECIPIENT], new, &how.concat()]).await
}

/// The file of signed requests beside a key file.
fn outbox_file(network: &Network, key: &str) -> Option<std::path::PathBuf> {
    let files = std::fs::read_dir(network.path(&format!("{key}.outbox"))).into_iter().flatten();
    files
        .map(Result::unwrap)
        .find(|it| it.file_name().to_str().unwrap().starts_with("signed-"))
        .map(|it| it.path())
}

pub(crate) fn outbox(network: &Network, key: &str) -> Vec<Request> {
    let Some(file) = outbox_file(network, key) else { return Vec::new() };
    let contents: Value = serde_json::from_slice(&std::fs::read(file).unwrap()).unwrap();
    let entries = contents["entries"].as_array().unwrap().iter();
    entries.map(|it| serde_json::from_value(it["request"].clone()).unwrap()).collect()
}

/// A day passes for every request in the outbox, which gets a signature that has ended.
async fn expire_all(network: &Network) {
    let genesis = network.until("device-1", "a block is saved", |it| it.sealed.height.0 > 1).await.genesis;
    let (secret, file) = (
        keyfile::read_one(&network.path("wallet.key")).unwrap(),
        outbox_file(network, "wallet.key").unwrap(),
    );
    let mut contents: Value = serde_json::from_slice(&std::fs::read(&file).unwrap()).unwrap();
    for (index, Request { reference, action, .. }) in outbox(network, "wallet.key").into_iter().enumerate() {
        let expired = Request::named(genesis, &secret, reference, action, Height(1));
        contents["entries"][index]["request"] = serde_json::to_value(expired).unwrap();
    }
    std::fs::write(file, contents.to_string()).unwrap();
}

/// The URL of a node that never gets a request.
pub(crate) async fn losing_requests(network: &Network) -> String {
    let loss = |path: &str| if path == "/v1/requests" { Loss::Call } else { Loss::Nothing };
    proxy::start_lossy(network.operator_url("device-1"), loss, |_, _, _| ()).await
}

/// Every node forgets the requests that wait.
pub(crate) async fn restart_all(network: &mut Network) {
    NODES.into_iter().for_each(|node| network.kill(node));
    NODES.into_iter().for_each(|node| network.start(node));
    network.until("device-1", "it is ready", |status| status.sync_state == SyncState::Ready).await;
}

/// Runs a command whose request never reaches the node. Returns the id that its error names.
pub(crate) async fn lose(network: &Network, command: &[&str]) -> String {
    let lossy = losing_requests(network).await;
    until("it signs", async || {
        let (_, said) =
            network.output(network.command(&[&["wallet", "--node", &lossy], command].concat())).await;
        Some(said.split_once("wallet cancel ")?.1[..64].to_owned())
    })
    .await
}

/// Writes a list of one row, and a signed file for it.
pub(crate) async fn sign_rent(network: &Network) {
    network.write("list.csv", &format!("reference,address,amount\nrent,{RECIPIENT},1btc\nTotal,,1btc\n"));
    wallet(network, &[&["prepare", "list.csv", TOTAL, "--out", "unsigned.json"]]).await.unwrap();
    wallet(network, &[&["sign", "unsigned.json", "--out", "signed.json", "--yes"]]).await.unwrap();
}

#[track_caller]
pub(crate) fn assert_names(outcome: Result<Value, api::Error>, id: &str) -> api::Error {
    let refusal = outcome.expect_err("the command succeeded");
    assert!(refusal.message.contains(id), "{refusal:?}");
    refusal
}

/// For a rerun with `--new` that races the seal. It goes on with the first payment until that is saved, and then fails.
#[track_caller]
pub(crate) fn assert_is_or_names(outcome: Result<Value, api::Error>, id: &str) {
    match outcome {
        Ok(status) => assert_eq!(id_of(&status), id, "it made a second payment"),
        refusal => _ = assert_names(refusal, id),
    }
}

#[tokio::test]
async fn a_new_payment_that_every_node_has_forgotten_is_made_once_and_holds_up_no_other() {
    let mut network = Network::running().await;
    let held = withdraw(&network, "1btc", &[&HELD]).await.unwrap();
    restart_all(&mut network).await;

    withdraw(&network, "2btc", &[&["--wait"]]).await.unwrap();

    assert_eq!(withdraw(&network, "1btc", &[&ENOUGH, &["--wait"]]).await.unwrap()["id"], held["id"]);
    assert_eq!(withdrawals_made(&network).await, 2);
}

#[tokio::test]
async fn a_request_that_every_node_has_forgotten_keeps_its_reference_also_if_it_is_a_row_of_a_list() {
    let mut network = Network::running().await;
    let list = |reference, amount| {
        format!("reference,address,amount\n{reference},{RECIPIENT},{amount}\nTotal,,{amount}\n")
    };
    let held = withdraw(&network, "1btc", &[&HELD, &["--reference", "single"]]).await.unwrap();
    network.write("list.csv", &list("row", "1btc"));
    wallet(&network, &[&["pay", "list.csv", TOTAL, "--yes"], &HELD]).await.unwrap();
    let row = wallet(&network, &[&["status", "--reference", "row"]]).await.unwrap();
    restart_all(&mut network).await;

    for (reference, first) in [("single", &held), ("row", &row)] {
        assert_names(withdraw(&network, "2btc", &[&["--reference", reference]]).await, id_of(first));
        network.write("other.csv", &list(reference, "2btc"));
        assert_names(wallet(&network, &[&["pay", "other.csv", TOTAL, "--yes"]]).await, id_of(first));
        let again = withdraw(&network, "1btc", &[&ENOUGH, &["--reference", reference, "--wait"]]).await;
        assert_eq!(again.unwrap()["id"], first["id"]);
    }
}

#[tokio::test]
async fn a_request_that_is_held_up_or_forgotten_keeps_its_money() {
    let mut network = Network::running().await;
    restore_elsewhere(&network).await;
    network.write("list.csv", &format!("reference,address,amount\nsecond,{RECIPIENT},5btc\nTotal,,5btc\n"));
    wallet(&network, &[&["prepare", "list.csv", TOTAL, "--out", "unsigned.json"]]).await.unwrap();
    wallet(&network, &[&["sign", "unsigned.json", "--out", "signed.json", "--yes"]]).await.unwrap();
    withdraw(&network, "6btc", &[&HELD, &["--reference", "first"]]).await.unwrap();
    let assert_all_are_refused = async |network: &Network, key: &[&str]| {
        for command in [
            &["pay", "list.csv", TOTAL, "--yes"][..],
            &["submit", "signed.json"],
            &["withdraw", "5btc", RECIPIENT, "--new"],
            &["withdraw", "5btc", RECIPIENT, "--reference", "second"],
        ] {
            let refusal = wallet(network, &[command, key]).await.expect_err("it spent that money");
            assert_eq!(refusal.code, ErrorCode::InsufficientBalance, "{refusal:?}");
        }
        let refusal = withdraw(network, "all", &[key]).await.expect_err("it spent that money");
        assert!(refusal.message.contains("not recorded yet"), "{refusal:?}");
    };

    assert_all_are_refused(&network, &ELSEWHERE).await;
    restart_all(&mut network).await;
    assert_all_are_refused(&network, &[]).await;

    wallet(&network, &[&["cancel", "--reference", "first", "--wait"]]).await.unwrap();
    wallet(&network, &[&["pay", "list.csv", TOTAL, "--yes"]]).await.unwrap();
}

#[tokio::test]
async fn a_cancellation_that_every_node_has_forgotten_still_stops_its_request() {
    let mut network = Network::running().await;
    let named = ["--reference", "rent"];
    let held =
        [withdraw(&network, "1btc", &[&HELD]).await, withdraw(&network, "2btc", &[&HELD, &named]).await];
    MINERS.into_iter().for_each(|miner| network.kill(miner));
    let mut cancellations = Vec::new();
    for request in held {
        cancellations.push(wallet(&network, &[&["cancel", id_of(&request.unwrap())]]).await.unwrap());
    }
    NODES[..4].iter().for_each(|device| network.kill(device));
    NODES.into_iter().for_each(|node| network.start(node));

    for ((amount, how), cancellation) in
        [("1btc", &["--wait"][..]), ("2btc", &named)].into_iter().zip(cancellations)
    {
        assert_names(withdraw(&network, amount, &[how]).await, id_of(&cancellation));
        wallet(&network, &[&["resend", id_of(&cancellation), "--wait"]]).await.unwrap();
        assert!(withdraw(&network, amount, &[how]).await.unwrap_err().cancelled);
    }
    assert_eq!(withdrawals_made(&network).await, 0);
}

#[tokio::test]
async fn a_request_that_never_arrived_is_neither_cancelled_nor_sent_at_the_cost_of_another_machines() {
    let (network, rent) = (Network::running().await, ["--reference", "rent"]);
    restore_elsewhere(&network).await;
    let lost = lose(&network, &[&["withdraw", "1btc", RECIPIENT][..], &rent].concat()).await;
    let other = withdraw(&network, "2btc", &[&HELD, &rent, &ELSEWHERE]).await.unwrap();

    assert_names(withdraw(&network, "1btc", &[&rent]).await, id_of(&other));
    for command in ["resend", "reprice", "cancel"] {
        assert_names(wallet(&network, &[&[command, &lost]]).await, id_of(&other));
    }

    wallet(&network, &[&["reprice", id_of(&other), "--wait"], &ELSEWHERE]).await.unwrap();
}

#[tokio::test]
async fn withdrawing_all_shows_what_another_machine_made_of_it_under_the_same_reference() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    let all = ["withdraw", "all", RECIPIENT, "--max-fee", "5000sat", "--reference", "close"];
    lose(&network, &all).await;
    wallet(&network, &[&["deposit", "--faucet", "1btc"]]).await.unwrap();
    let made = wallet(&network, &[&all, &["--wait"], &ELSEWHERE]).await.unwrap();

    assert_eq!(wallet(&network, &[&all]).await.unwrap()["id"], made["id"]);
}

#[tokio::test]
async fn a_second_payment_is_made_once_the_first_has_been_shown_as_saved_or_dead() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    let mut ids = std::collections::BTreeSet::new();

    // Another machine ends each one, so only `status` shows that here.
    for (command, is_saved) in [("reprice", true), ("cancel", false), ("reprice", true)] {
        let held = withdraw(&network, "1btc", &[&HELD]).await.unwrap();
        assert!(ids.insert(id_of(&held).to_owned()), "it went on with a payment that it has shown as ended");
        wallet(&network, &[&[command, id_of(&held), "--wait"], &ELSEWHERE]).await.unwrap();
        assert_eq!(wallet(&network, &[&["status", id_of(&held)]]).await.is_ok(), is_saved);
    }
}

#[tokio::test]
async fn a_run_that_may_be_a_retry_or_a_second_payment_fails_and_names_the_first() {
    let mut network = Network::running().await;
    MINERS.into_iter().for_each(|miner| network.kill(miner));
    let first = lose(&network, &["withdraw", "1btc", RECIPIENT, "--new"]).await;
    assert_eq!(withdraw(&network, "1btc", &[]).await.expect("it can only be a retry")["id"], first);

    assert_names(withdraw(&network, "1btc", &[]).await, &first);
    MINERS.into_iter().for_each(|miner| network.start(miner));
    network.until("device-1", "it is saved", |status| status.withdrawals.saved == 1).await;
    for how in [&[][..], &["--wait"], &[]] {
        assert_names(withdraw(&network, "1btc", &[how]).await, &first);
    }

    wallet(&network, &[&["status", &first]]).await.unwrap();
    withdraw(&network, "1btc", &[&["--wait"]]).await.unwrap();
    assert_eq!(withdrawals_made(&network).await, 2);
}

#[tokio::test]
async fn a_new_payment_whose_signature_has_expired_is_renewed_under_its_reference() {
    let network = Network::running().await;
    let first = lose(&network, &["withdraw", "1btc", RECIPIENT, "--new"]).await;
    expire_all(&network).await;
    withdraw(&network, "2btc", &[]).await.unwrap();

    assert_eq!(withdraw(&network, "1btc", &[&["--wait"]]).await.unwrap()["id"], first);
}

/// The proxy stands for the rise in price that a large purchase causes.
#[tokio::test]
async fn a_watch_that_is_run_again_at_a_higher_price_is_bought_once_on_any_machine() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    let raise = |path: &str, _, answer: &mut Value| {
        if path.contains("watch-price") {
            answer["fee"] = (answer["fee"].as_u64().unwrap() + 1).into();
        }
    };
    let dearer = proxy::start(network.operator_url("device-1"), raise).await;
    let (node, key) = (network.client("device-1"), network.key("wallet"));
    let watch = ["watch", "1-50", "--epoch", "7"];
    let first = lose(&network, &watch).await;
    let signed = outbox(&network, "wallet.key").remove(0);
    answer(async || node.submit(&signed).await).await.unwrap();
    until("it is recorded", async || node.account(key).await.ok().filter(|it| it.latest.nonce == 1)).await;

    assert_eq!(wallet(&network, &[&watch, &["--wait", "--node", &dearer]]).await.unwrap()["id"], first);
    assert_eq!(wallet(&network, &[&watch, &["--node", &dearer], &ELSEWHERE]).await.unwrap()["id"], first);
    assert_eq!(answer(async || node.account(key).await).await.unwrap().next_nonce, 1);
}

/// The proxy plays the handover.
/// The URL of a node that quotes watches for the next set.
async fn after_a_handover(network: &Network) -> String {
    let move_on = |path: &str, _, answer: &mut Value| {
        if let Some(epoch) = answer["epoch"].as_u64().filter(|_| path.contains("watch-price")) {
            answer["epoch"] = (epoch + 1).into();
        }
    };
    proxy::start(network.operator_url("device-1"), move_on).await
}

#[tokio::test]
async fn a_watch_that_is_run_again_after_a_handover_is_bought_once() {
    let network = Network::running().await;
    let later = after_a_handover(&network).await;

    for (numbers, how) in [("1-5", &[][..]), ("6-9", &["--reference", "watch"])] {
        let first = lose(&network, &[&["watch", numbers], how].concat()).await;
        let again = wallet(&network, &[&["watch", numbers, "--wait", "--node", &later], how]).await;
        assert_eq!(again.unwrap()["id"], first);
    }
}

#[tokio::test]
async fn after_a_handover_a_finished_watch_is_bought_for_the_new_set_unless_it_has_the_same_reference() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    let later = after_a_handover(&network).await;

    for (watch, is_bought_again) in
        [(&["watch", "1-5"][..], true), (&["watch", "6-9", "--reference", "march"], false)]
    {
        let first = wallet(&network, &[watch, &["--wait"]]).await.unwrap();
        let again = wallet(&network, &[watch, &["--wait", "--node", &later], &ELSEWHERE]).await.unwrap();
        assert_eq!(again["id"] != first["id"], is_bought_again);
    }
}

#[tokio::test]
async fn a_lost_payment_can_still_be_made_after_another_machine_has_made_one() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    let lost = lose(&network, &["withdraw", "1btc", RECIPIENT, "--new"]).await;
    withdraw(&network, "2btc", &[&ELSEWHERE, &["--wait"]]).await.unwrap();

    wallet(&network, &[&["resend", &lost, "--wait"]]).await.unwrap();
}

#[tokio::test]
async fn no_command_succeeds_for_a_payment_whose_reference_another_machine_has_used() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    let lost = lose(&network, &["withdraw", "1btc", RECIPIENT, "--reference", "rent"]).await;
    withdraw(&network, "2btc", &[&ELSEWHERE, &["--reference", "rent", "--wait"]]).await.unwrap();

    for command in ["resend", "reprice"] {
        let refusal = wallet(&network, &[&[command, &lost]]).await.expect_err(command);
        assert!(refusal.message.contains("reference"), "{refusal:?}");
    }
}

#[tokio::test]
async fn two_machines_do_not_both_call_a_reference_paid_although_every_node_has_forgotten_the_first() {
    let (mut network, rent) = (Network::running().await, ["--reference", "rent"]);
    restore_elsewhere(&network).await;
    let submit = [&["wallet", "withdraw", "1btc", RECIPIENT][..], &rent, &HELD].concat();
    let (_, said) = network.output(network.command(&submit)).await;
    assert!(said.contains("only submitted, and not made"), "{said}");
    restart_all(&mut network).await;

    let second = withdraw(&network, "2btc", &[&ELSEWHERE, &rent, &["--wait"]]).await.unwrap();

    assert_names(withdraw(&network, "1btc", &[&rent, &["--wait"]]).await, id_of(&second));
}

/// Returns the watch's id. The proxy plays a price that then rises, and a node that drops the watch.
async fn buy_too_cheaply(network: &Network, watch: &[&str], next_nonce: u64) -> String {
    let loss = |path: &str| if path == "/v1/requests" { Loss::Call } else { Loss::Nothing };
    let cheap = proxy::start_lossy(network.operator_url("device-1"), loss, move |path, _, answer| {
        if let Some(fee) = answer["fee"].as_u64().filter(|_| path.contains("watch-price")) {
            answer["fee"] = (fee - 1).into();
        }
        if let Some(nonce) = answer.get_mut("next_nonce") {
            *nonce = next_nonce.into();
        }
    })
    .await;
    until("it signs", async || {
        let (_, said) =
            network.output(network.command(&[&["wallet", "--node", &cheap], watch].concat())).await;
        Some(said.split_once("wallet cancel ")?.1[..64].to_owned())
    })
    .await
}

#[tokio::test]
async fn a_watch_that_was_outbid_and_dropped_holds_up_no_payment() {
    let network = Network::running().await;
    buy_too_cheaply(&network, &["watch", "1-5"], 0).await;

    withdraw(&network, "1btc", &[]).await.expect("the dead watch keeps its nonce");
}

#[tokio::test]
async fn an_outbid_watch_is_not_bought_again_at_the_cost_of_the_payment_that_has_its_nonce() {
    let (network, watch) = (Network::running().await, ["watch", "1-5", "--epoch", "7"]);
    buy_too_cheaply(&network, &watch, 0).await;
    let held = crate::old_wallets::held(&network, 0, "", 1).await;

    let again = wallet(&network, &[&watch]).await.unwrap();

    wallet(&network, &[&["reprice", &held, "--wait"]]).await.unwrap();
    wallet(&network, &[&["status", id_of(&again), "--wait"]]).await.unwrap();
}

#[tokio::test]
async fn an_outbid_watch_is_bought_again_although_the_one_before_it_was_dropped_or_the_vault_has_moved() {
    let (network, second) = (Network::running().await, ["watch", "6-9", "--epoch", "7"]);
    buy_too_cheaply(&network, &second, 1).await;
    let again = wallet(&network, &[&second]).await.unwrap();
    assert!(again["waiting"].is_null(), "{again}");
    wallet(&network, &[&["status", id_of(&again), "--wait"]]).await.unwrap();

    buy_too_cheaply(&network, &["watch", "1-5"], 1).await;
    wallet(&network, &[&["watch", "1-5", "--node", &after_a_handover(&network).await]]).await.unwrap();
}

#[tokio::test]
async fn a_watch_that_was_bought_again_can_be_cancelled_without_the_outbid_one() {
    let (mut network, watch) = (Network::running().await, ["watch", "1-5", "--epoch", "7"]);
    buy_too_cheaply(&network, &watch, 0).await;
    MINERS.into_iter().for_each(|miner| network.kill(miner));
    let new = wallet(&network, &[&watch]).await.unwrap();

    wallet(&network, &[&["cancel", id_of(&new)]]).await.unwrap();
}

#[tokio::test]
async fn cancelling_an_outbid_watch_stops_the_new_one_too() {
    let (network, watch) = (Network::running().await, ["watch", "1-5", "--epoch", "7"]);
    let (old, new) = (buy_too_cheaply(&network, &watch, 0).await, lose(&network, &watch).await);

    wallet(&network, &[&["cancel", &old, "--wait"]]).await.unwrap();

    assert!(wallet(&network, &[&["status", &new]]).await.unwrap_err().cancelled);
    wallet(&network, &[&watch, &["--reference", "after-all", "--wait"]]).await.unwrap();
}

#[tokio::test]
async fn a_refused_advertisement_does_not_block_a_key_that_cannot_pay_to_cancel_it() {
    let network = Network::running().await;
    let (key, node) = (["--key", "new.key"], ["--node", &network.operator_url("producer-1")]);
    wallet(&network, &[&["new"], &key]).await.unwrap();
    wallet(&network, &[&["advertise"], &key]).await.unwrap_err();

    wallet(&network, &[&["advertise", "--replaces", "producer-1.key"], &key, &node]).await.unwrap();
}

#[tokio::test]
async fn a_signed_file_is_refused_if_only_its_fees_would_take_a_held_payments_money() {
    let network = Network::running().await;
    let rows = String::from_iter((0..20).map(|row| format!("row-{row},{RECIPIENT},10000sat\n")));
    network.write("list.csv", &format!("reference,address,amount\n{rows}Total,,200000sat\n"));
    wallet(&network, &[&["prepare", "list.csv", TOTAL, "--out", "unsigned.json", "--allow-high-fee"]])
        .await
        .unwrap();
    let sign = ["sign", "unsigned.json", "--out", "signed.json", "--yes", "--allow-high-fee"];
    wallet(&network, &[&sign]).await.unwrap();
    let node = network.client("device-1");
    let account = until("it answers", async || node.account(network.key("wallet")).await.ok()).await;
    let all_but_the_rows = format!("{}sat", account.available.0 - 201_000);
    withdraw(&network, &all_but_the_rows, &[&HELD, &["--reference", "held"]]).await.unwrap();

    let refusal = wallet(&network, &[&["submit", "signed.json"]]).await.expect_err("it spent that money");

    assert_eq!(refusal.code, ErrorCode::InsufficientBalance, "{refusal:?}");
}

#[tokio::test]
async fn a_request_that_was_filed_but_not_yet_sent_when_the_balance_was_read_keeps_its_money() {
    let network = Network::running().await;
    withdraw(&network, "4btc", &[&HELD, &["--reference", "held"]]).await.unwrap();
    let (node, key) = (network.client("device-1"), network.key("wallet"));
    let before = until("it answers", async || node.account(key).await.ok()).await.available;
    withdraw(&network, "4btc", &[&["--reference", "first"]]).await.unwrap();
    let has_listed = AtomicBool::new(false);
    let early = proxy::start(network.operator_url("device-1"), move |_, _, answer| {
        has_listed.fetch_or(answer.get("items").is_some(), Ordering::Relaxed);
        if let Some(available) = answer.get_mut("available").filter(|_| !has_listed.load(Ordering::Relaxed)) {
            *available = before.0.into();
        }
    })
    .await;

    let second = withdraw(&network, "4btc", &[&["--reference", "second", "--node", &early]]).await;

    assert_eq!(second.expect_err("it spent that money").code, ErrorCode::InsufficientBalance);
}

/// Runs `first`, and starts `second` once that has read the account's waiting requests. Returns whether each succeeds.
///
/// The proxy holds that answer back until `second` has ended or says that it waits, and so needs a thread of its own.
async fn overtake(network: &Network, first: &[&str], second: &[&str]) -> (bool, bool) {
    let ((asked, mut has_asked), (release, is_released)) =
        (tokio::sync::watch::channel(()), std::sync::mpsc::channel::<()>());
    let hold = move |path: &str, _, _: &mut Value| {
        if path.contains("/requests?") {
            asked.send_replace(());
            _ = tokio::task::block_in_place(|| is_released.recv());
        }
    };
    let (slow, direct) =
        (proxy::start(network.operator_url("device-1"), hold).await, network.operator_url("device-1"));
    let start = |words: &[&str], node: &str, log: &str| {
        network.write(log, "");
        Process::start(
            &mut network.command(&[&["wallet", "--node", node], words].concat()),
            &network.path(log),
        )
    };
    let mut first = start(first, &slow, "first.log");
    has_asked.changed().await.unwrap();
    let mut second = start(second, &direct, "second.log");
    let waits = || network.read("second.log").contains("waiting for another command");
    until("it ends or waits", async || (second.has_ended() || waits()).then_some(())).await;
    drop(release);
    (first.succeeds().await, second.succeeds().await)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_commands_at_once_do_not_take_the_same_money_or_the_same_reference() {
    let network = Network::running().await;
    let list = ["pay", "list.csv", TOTAL, "--yes", "--max-fee", "1sat"];
    for (round, (command, amount, other)) in [
        (&["withdraw", "6btc", RECIPIENT, "--reference", "row-0", "--max-fee", "1sat"][..], "6btc", "first"),
        (&list, "6btc", "second"),
        (&list, "1btc", "row-2"),
    ]
    .into_iter()
    .enumerate()
    {
        let row = format!("row-{round}");
        network
            .write("list.csv", &format!("reference,address,amount\n{row},{RECIPIENT},6btc\nTotal,,6btc\n"));
        let second = [&["withdraw", amount, RECIPIENT, "--reference", other][..], &HELD].concat();

        assert_eq!(overtake(&network, command, &second).await, (true, false), "{other}");

        wallet(&network, &[&["cancel", "--reference", &row, "--wait"]]).await.unwrap();
    }
}

#[tokio::test]
async fn a_higher_fee_does_not_take_the_money_of_another_payment_that_is_held_up() {
    let network = Network::running().await;
    let node = network.client("device-1");
    let balance = answer(async || node.account(network.key("wallet")).await).await.unwrap().latest.balance;
    let half = format!("{}sat", balance.0 / 2 - 1);
    let rent = withdraw(&network, &half, &[&HELD, &["--reference", "rent"]]).await.unwrap();
    withdraw(&network, &half, &[&HELD, &["--reference", "wage"]]).await.unwrap();

    let higher = ["withdraw", &half, RECIPIENT, "--reference", "rent", "--max-fee", "5000sat"];
    for command in [&["reprice", id_of(&rent)][..], &higher] {
        let refusal = wallet(&network, &[command]).await.expect_err("it spent that money");
        assert_eq!(refusal.code, ErrorCode::InsufficientBalance, "{refusal:?}");
        assert!(refusal.what_to_do.contains("stays valid"), "{refusal:?}");
    }
    withdraw(&network, &half, &[&HELD, &["--reference", "rent"]]).await.expect("it offers no more");
    let again = withdraw(&network, &half, &[&["--reference", "rent"]]).await.expect("it is not sent again");
    assert!(again["waiting"].is_object(), "it offers more: {again}");
}

/// The balance allows one of the two higher fees.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_commands_at_once_do_not_raise_two_fees_with_the_same_money() {
    let network = Network::running().await;
    let node = network.client("device-1");
    let balance = answer(async || node.account(network.key("wallet")).await).await.unwrap().latest.balance;
    let half = format!("{}sat", balance.0 / 2 - 30);
    let rent = withdraw(&network, &half, &[&HELD, &["--reference", "rent"]]).await.unwrap();
    let wage = withdraw(&network, &half, &[&HELD, &["--reference", "wage"]]).await.unwrap();
    let reprice = |request| ["reprice", id_of(request), "--max-fee", "50sat"];

    assert_eq!(overtake(&network, &reprice(&rent), &reprice(&wage)).await, (true, false));

    assert!(network.read("second.log").contains("stays valid"), "{}", network.read("second.log"));
}

#[tokio::test]
async fn a_request_that_has_expired_is_not_repriced_with_the_money_of_a_later_one() {
    let network = Network::running().await;
    let rent = lose(&network, &["withdraw", "6btc", RECIPIENT, "--reference", "rent"]).await;
    expire_all(&network).await;
    withdraw(&network, "6btc", &[&HELD, &["--reference", "wage"]]).await.unwrap();

    let refusal = wallet(&network, &[&["reprice", &rent]]).await.expect_err("it spent that money");

    assert_eq!(refusal.code, ErrorCode::InsufficientBalance, "{refusal:?}");
    wallet(&network, &[&["cancel", "--reference", "wage", "--wait"]]).await.unwrap();
    wallet(&network, &[&["reprice", &rent, "--wait"]]).await.unwrap();
}

#[tokio::test]
async fn a_new_payment_is_not_made_again_by_a_rerun_on_another_machine() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    let lost = lose(&network, &["withdraw", "1btc", RECIPIENT, "--new"]).await;
    assert_eq!(withdraw(&network, "1btc", &[&ELSEWHERE, &["--wait"]]).await.unwrap()["id"], lost);
    let second = withdraw(&network, "1btc", &[&ELSEWHERE, &["--wait"]]).await.unwrap();
    wallet(&network, &[&["status", &lost]]).await.unwrap();

    for _ in 0..2 {
        assert_names(withdraw(&network, "1btc", &[]).await, id_of(&second));
    }

    wallet(&network, &[&["status", id_of(&second)]]).await.unwrap();
    withdraw(&network, "1btc", &[&["--wait"]]).await.unwrap();
    assert_eq!(withdrawals_made(&network).await, 3);
}

#[tokio::test]
async fn a_watch_that_was_saved_after_its_command_had_failed_does_not_stand_in_for_the_next_sets() {
    let network = Network::running().await;
    let (node, watch) = (network.client("device-1"), ["watch", "1-5"]);
    let first = lose(&network, &watch).await;
    let signed = outbox(&network, "wallet.key").remove(0);
    answer(async || node.submit(&signed).await).await.unwrap();
    until("it is saved", async || node.request(signed.id()).await.ok()?.filter(|it| it.is_saved())).await;

    let next = wallet(&network, &[&watch, &["--node", &after_a_handover(&network).await]]).await;

    assert_ne!(next.unwrap()["id"], first);
}

#[tokio::test]
async fn a_request_that_a_block_has_recorded_is_not_called_submitted() {
    let mut network = Network::running().await;
    network.kill_between_seals(["device-3", "device-4"]).await;
    let request = withdraw(&network, "1btc", &[&["--reference", "rent"]]).await.unwrap();
    network.until("device-1", "it is recorded", |status| status.withdrawals.recorded == 1).await;

    let said = until("it answers", async || {
        let (succeeded, said) = network.output(network.command(&["wallet", "status", id_of(&request)])).await;
        Some(said).filter(|it| succeeded && it.contains("at depth"))
    })
    .await;

    assert!(said.contains("only recorded") && !said.contains("only submitted"), "{said}");
}

#[tokio::test]
async fn the_list_of_payments_shows_one_that_only_the_outbox_has() {
    let network = Network::running().await;
    let lost = lose(&network, &["withdraw", "1btc", RECIPIENT, "--reference", "rent"]).await;

    let said = until("it answers", async || {
        let (succeeded, said) = network.output(network.command(&["wallet", "payments"])).await;
        succeeded.then_some(said)
    })
    .await;

    assert!(
        said.lines().any(|it| it.starts_with("rent") && it.contains("lost") && it.ends_with(&lost)),
        "{said}"
    );
}
