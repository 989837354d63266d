//! Someone whose node forgets a request or never gets it, and who then makes, repeats or cancels another.

use std::sync::atomic::{AtomicBool, Ordering};

use api::{ErrorCode, SyncState};
use chain::{Action, Request};
use primitives::{Height, Sats};
use serde_json::Value;

use crate::http::{answer, recipient};
use crate::network::{NODES, Network, RECIPIENT, until};
use crate::proxy::{self, Loss};
use crate::reruns::{MINERS, id_of, restore_elsewhere, use_nonce, withdrawals_made};

const HELD: [&str; 2] = ["--max-fee", "1sat"];
const ELSEWHERE: [&str; 2] = ["--key", "restored.key"];

async fn wallet(network: &Network, words: &[&[&str]]) -> Result<Value, api::Error> {
    network.run(&[&["wallet"], &words.concat()[..]].concat()).await
}

async fn withdraw(network: &Network, amount: &str, how: &[&[&str]]) -> Result<Value, api::Error> {
    wallet(network, &[&["withdraw", amount, RECIPIENT], &how.concat()]).await
}

/// Every node forgets the requests that wait.
pub(crate) async fn restart_all(network: &mut Network) {
    NODES.into_iter().for_each(|node| network.kill(node));
    NODES.into_iter().for_each(|node| network.start(node));
    network.until("device-1", "it is ready", |status| status.sync_state == SyncState::Ready).await;
}

/// Runs a command whose request never reaches the node. Returns the id that its error names.
async fn lose(network: &Network, command: &[&str]) -> String {
    let loss = |path: &str| if path == "/v1/requests" { Loss::Call } else { Loss::Nothing };
    let lossy = proxy::start_lossy(network.operator_url("device-1"), loss, |_, _, _| ()).await;
    until("it signs", async || {
        let (_, said) =
            network.output(network.command(&[&["wallet", "--node", &lossy], command].concat())).await;
        Some(said.split_once("wallet cancel ")?.1[..64].to_owned())
    })
    .await
}

/// Writes a list of one row, and a signed file for it.
async fn sign_rent(network: &Network) {
    network.write("list.csv", &format!("reference,address,amount\nrent,{RECIPIENT},1btc\nTotal,,1btc\n"));
    wallet(network, &[&["prepare", "list.csv", "--out", "unsigned.json"]]).await.unwrap();
    wallet(network, &[&["sign", "unsigned.json", "--out", "signed.json", "--yes"]]).await.unwrap();
}

#[track_caller]
fn assert_names(outcome: Result<Value, api::Error>, id: &str) -> api::Error {
    let refusal = outcome.expect_err("the command succeeded");
    assert!(refusal.message.contains(id), "{refusal:?}");
    refusal
}

#[tokio::test]
async fn a_request_that_every_node_has_forgotten_keeps_its_nonce() {
    let mut network = Network::running().await;
    let held = withdraw(&network, "1btc", &[&HELD]).await.unwrap();
    restart_all(&mut network).await;

    for how in [&[][..], &["--wait"], &["--nonce", "0"], &["--nonce", "0", "--reference", "rent"]] {
        assert_names(withdraw(&network, "2btc", &[how]).await, id_of(&held));
    }
    assert_names(wallet(&network, &[&["watch", "1-5"]]).await, id_of(&held));

    assert_eq!(withdraw(&network, "1btc", &[&["--wait"]]).await.unwrap()["id"], held["id"]);
    withdraw(&network, "2btc", &[&["--wait"]]).await.unwrap();
}

#[tokio::test]
async fn a_request_that_every_node_has_forgotten_keeps_its_reference_also_if_it_is_a_row_of_a_list() {
    let mut network = Network::running().await;
    let list = |reference, amount| {
        format!("reference,address,amount\n{reference},{RECIPIENT},{amount}\nTotal,,{amount}\n")
    };
    let held = withdraw(&network, "1btc", &[&HELD, &["--reference", "single"]]).await.unwrap();
    network.write("list.csv", &list("row", "1btc"));
    wallet(&network, &[&["pay", "list.csv", "--yes"], &HELD]).await.unwrap();
    let row = wallet(&network, &[&["status", "--reference", "row"]]).await.unwrap();
    restart_all(&mut network).await;

    for (reference, first) in [("single", &held), ("row", &row)] {
        assert_names(withdraw(&network, "2btc", &[&["--reference", reference]]).await, id_of(first));
        network.write("other.csv", &list(reference, "2btc"));
        assert_names(wallet(&network, &[&["pay", "other.csv", "--yes"]]).await, id_of(first));
        let again = withdraw(&network, "1btc", &[&["--reference", reference, "--wait"]]).await;
        assert_eq!(again.unwrap()["id"], first["id"]);
    }
}

#[tokio::test]
async fn a_request_that_is_held_up_or_forgotten_keeps_its_money() {
    let mut network = Network::running().await;
    restore_elsewhere(&network).await;
    network.write("list.csv", &format!("reference,address,amount\nsecond,{RECIPIENT},5btc\nTotal,,5btc\n"));
    wallet(&network, &[&["prepare", "list.csv", "--out", "unsigned.json"]]).await.unwrap();
    wallet(&network, &[&["sign", "unsigned.json", "--out", "signed.json", "--yes"]]).await.unwrap();
    withdraw(&network, "6btc", &[&HELD, &["--reference", "first"]]).await.unwrap();
    let assert_all_are_refused = async |network: &Network, key: &[&str]| {
        for command in [
            &["pay", "list.csv", "--yes"][..],
            &["submit", "signed.json"],
            &["withdraw", "5btc", RECIPIENT],
            &["withdraw", "5btc", RECIPIENT, "--nonce", "0"],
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
    wallet(&network, &[&["pay", "list.csv", "--yes"]]).await.unwrap();
}

#[tokio::test]
async fn a_cancellation_that_every_node_has_forgotten_still_stops_its_request() {
    let mut network = Network::running().await;
    let named = ["--reference", "rent"];
    let held =
        [withdraw(&network, "1btc", &[&HELD]).await, withdraw(&network, "2btc", &[&HELD, &named]).await];
    MINERS.into_iter().for_each(|miner| network.kill(miner));
    for request in held {
        wallet(&network, &[&["cancel", id_of(&request.unwrap())]]).await.unwrap();
    }
    NODES[..4].iter().for_each(|device| network.kill(device));
    NODES.into_iter().for_each(|node| network.start(node));

    assert!(withdraw(&network, "1btc", &[&["--wait"]]).await.unwrap_err().cancelled);
    withdraw(&network, "2btc", &[&named]).await.expect_err("it undid the cancellation");
    assert_eq!(withdrawals_made(&network).await, 0);
}

#[tokio::test]
async fn a_request_that_never_arrived_is_neither_cancelled_nor_sent_at_the_cost_of_another_machines() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    for reference in [&[][..], &["--reference", "rent"]] {
        let lost = lose(&network, &[&["withdraw", "1btc", RECIPIENT], reference].concat()).await;
        let other = withdraw(&network, "2btc", &[&HELD, reference, &ELSEWHERE]).await.unwrap();

        assert_names(withdraw(&network, "1btc", &[reference]).await, id_of(&other));
        for command in ["resend", "reprice", "cancel"] {
            assert_names(wallet(&network, &[&[command, &lost]]).await, id_of(&other));
        }

        wallet(&network, &[&["reprice", id_of(&other), "--wait"], &ELSEWHERE]).await.unwrap();
    }
}

#[tokio::test]
async fn a_request_whose_cancellation_was_refused_keeps_its_nonce_and_can_be_cancelled_with_its_rival() {
    let mut network = Network::running().await;
    restore_elsewhere(&network).await;
    let lost = lose(&network, &["withdraw", "1btc", RECIPIENT]).await;
    let other = withdraw(&network, "2btc", &[&HELD, &ELSEWHERE]).await.unwrap();
    assert_names(wallet(&network, &[&["cancel", &lost]]).await, id_of(&other));
    restart_all(&mut network).await;

    assert_names(withdraw(&network, "3btc", &[]).await, &lost);

    wallet(&network, &[&["resend", id_of(&other)], &ELSEWHERE]).await.unwrap();
    wallet(&network, &[&["cancel", id_of(&other), "--wait"]]).await.unwrap();
    assert!(wallet(&network, &[&["status", &lost]]).await.unwrap_err().cancelled);
}

#[tokio::test]
async fn paying_or_cancelling_a_reference_spares_another_payment_that_has_taken_its_nonce() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    sign_rent(&network).await;
    lose(&network, &["withdraw", "1btc", RECIPIENT, "--reference", "rent", "--nonce", "0"]).await;
    let other = withdraw(&network, "2btc", &[&HELD, &ELSEWHERE]).await.unwrap();

    assert_names(wallet(&network, &[&["pay", "list.csv", "--yes"]]).await, id_of(&other));
    assert_names(wallet(&network, &[&["submit", "signed.json"]]).await, id_of(&other));
    wallet(&network, &[&["cancel", "--reference", "rent", "--wait"]]).await.unwrap();

    wallet(&network, &[&["reprice", id_of(&other), "--wait"], &ELSEWHERE]).await.unwrap();
}

#[tokio::test]
async fn a_reference_that_was_cancelled_by_its_requests_id_is_paid_on_no_machine() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    let rent = ["--reference", "rent"];
    let held = withdraw(&network, "1btc", &[&HELD, &rent, &["--nonce", "0"]]).await.unwrap();

    wallet(&network, &[&["cancel", id_of(&held), "--wait"]]).await.unwrap();

    for how in [&ELSEWHERE[..], &["--nonce", "1"]] {
        assert!(withdraw(&network, "1btc", &[&rent, how]).await.expect_err("it was paid").cancelled);
    }
    withdraw(&network, "2btc", &[&["--wait"]]).await.unwrap();
}

#[tokio::test]
async fn withdrawing_all_shows_what_another_machine_made_of_it_under_the_same_nonce() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    let all = ["withdraw", "all", RECIPIENT, "--max-fee", "50000sat", "--nonce", "0"];
    lose(&network, &all).await;
    wallet(&network, &[&["deposit", "--faucet", "1btc"]]).await.unwrap();
    let made = wallet(&network, &[&all, &["--wait"], &ELSEWHERE]).await.unwrap();

    assert_eq!(wallet(&network, &[&all]).await.unwrap()["id"], made["id"]);
}

#[tokio::test]
async fn a_payment_whose_nonce_went_to_another_is_not_called_unmade_if_another_machine_has_made_it() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    let lost = lose(&network, &["withdraw", "1btc", RECIPIENT]).await;
    use_nonce(&network, 0, Action::Withdraw { script: recipient(), amount: Sats(9_000), max_fee: Sats::MAX })
        .await;
    let made = withdraw(&network, "1btc", &[&["--wait"], &ELSEWHERE]).await.unwrap();

    for command in ["status", "resend", "reprice", "cancel"] {
        assert_names(wallet(&network, &[&[command, &lost]]).await, id_of(&made));
    }
    for _ in 0..2 {
        assert!(!assert_names(withdraw(&network, "1btc", &[]).await, id_of(&made)).is_final);
    }
}

#[tokio::test]
async fn a_second_payment_is_made_once_the_first_which_was_held_up_has_been_shown_as_saved() {
    let network = Network::running().await;
    let first = withdraw(&network, "1btc", &[&HELD]).await.unwrap();
    use_nonce(
        &network,
        0,
        Action::Withdraw { script: recipient(), amount: Sats(100_000_000), max_fee: Sats::MAX },
    )
    .await;
    let account = primitives::Bech32Key(network.key("wallet")).to_string();
    wallet(&network, &[&["status", id_of(&first), "--account", &account]]).await.unwrap();

    assert_ne!(withdraw(&network, "1btc", &[]).await.unwrap()["id"], first["id"]);
}

#[tokio::test]
async fn a_run_that_may_be_a_retry_or_a_second_payment_fails_and_names_the_first() {
    let network = Network::running().await;
    let first = lose(&network, &["withdraw", "1btc", RECIPIENT]).await;
    wallet(&network, &[&["resend", &first, "--wait"]]).await.unwrap();

    for _ in 0..2 {
        let refusal = assert_names(withdraw(&network, "1btc", &[]).await, &first);
        assert!(refusal.what_to_do.contains("--nonce 1"), "{refusal:?}");
    }

    withdraw(&network, "1btc", &[&["--nonce", "1", "--wait"]]).await.unwrap();
    withdraw(&network, "1btc", &[&["--wait"]]).await.unwrap();
    assert_eq!(withdrawals_made(&network).await, 3);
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
    let file = std::fs::read_dir(network.path("wallet.key.outbox")).unwrap().map(|it| it.unwrap().path());
    let signed =
        file.filter_map(|it| serde_json::from_slice(&std::fs::read(it).unwrap()).ok()).next().unwrap();
    answer(async || node.submit(&signed).await).await.unwrap();
    until("it is recorded", async || node.account(key).await.ok().filter(|it| it.latest.nonce == 1)).await;

    assert_eq!(wallet(&network, &[&watch, &["--wait", "--node", &dearer]]).await.unwrap()["id"], first);
    assert_names(wallet(&network, &[&watch, &["--node", &dearer], &ELSEWHERE]).await, &first);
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
async fn a_watch_that_another_machine_runs_again_after_a_handover_is_bought_once() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    let later = after_a_handover(&network).await;
    let first = wallet(&network, &[&["watch", "1-5", "--wait"]]).await.unwrap();

    let again = wallet(&network, &[&["watch", "1-5", "--node", &later], &ELSEWHERE]).await;

    assert!(again.ok().is_none_or(|it| it["id"] == first["id"]), "the watch is bought twice");
    let numbered = wallet(&network, &[&["watch", "1-5", "--nonce", "0", "--node", &later], &ELSEWHERE]).await;
    assert_eq!(numbered.unwrap()["id"], first["id"]);
    let next = wallet(&network, &[&["watch", "1-5", "--node", &later], &ELSEWHERE]).await;
    assert_ne!(next.expect("it has shown the first as saved")["id"], first["id"]);
}

#[tokio::test]
#[should_panic(expected = "the other machine has taken its nonce")]
async fn a_lost_payment_can_still_be_made_after_another_machine_has_made_one() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    let lost = lose(&network, &["withdraw", "1btc", RECIPIENT]).await;
    withdraw(&network, "2btc", &[&ELSEWHERE, &["--wait"]]).await.unwrap();

    wallet(&network, &[&["resend", &lost]]).await.expect("the other machine has taken its nonce");
}

/// The proxy plays slow blocks, and hides that the request is held. So it seems to wait for a block, while a rival can still be recorded.
#[tokio::test]
async fn a_payment_fails_if_the_next_block_gives_its_nonce_to_another_machines() {
    let network = Network::running().await;
    let (shown, mut was_shown) = tokio::sync::watch::channel(());
    let slow = proxy::start(network.operator_url("device-1"), move |path, _, answer| {
        if path == "/v1/genesis" {
            answer["speed"] = 1.into();
        } else if path.starts_with("/v1/requests/") && answer["waiting"].is_object() {
            answer["waiting"] = Value::Null;
            shown.send_replace(());
        }
    })
    .await;
    let rival = async {
        was_shown.changed().await.unwrap();
        use_nonce(&network, 0, Action::Transfer { to: network.key("wallet"), amount: Sats(5_000) }).await;
    };

    let how = [&HELD[..], &["--node", &slow]];
    let (outcome, ()) = tokio::join!(withdraw(&network, "1btc", &how), rival);

    let code = outcome.expect_err("the payment is not made").code;
    assert!([ErrorCode::NonceContested, ErrorCode::NonceUsed].contains(&code), "{code:?}");
}

#[tokio::test]
async fn no_command_succeeds_for_a_payment_whose_reference_another_machine_has_used() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    // The gap before its nonce keeps it waiting.
    let lost = lose(&network, &["withdraw", "1btc", RECIPIENT, "--nonce", "1", "--reference", "rent"]).await;
    withdraw(&network, "2btc", &[&ELSEWHERE, &["--reference", "rent", "--wait"]]).await.unwrap();

    for command in ["resend", "reprice"] {
        let refusal = wallet(&network, &[&[command, &lost]]).await.expect_err(command);
        assert!(refusal.message.contains("reference"), "{refusal:?}");
    }
}

#[tokio::test]
#[should_panic(expected = "both commands have succeeded")]
async fn two_machines_do_not_both_succeed_with_one_reference_although_every_node_has_forgotten_the_first() {
    let mut network = Network::running().await;
    restore_elsewhere(&network).await;
    let first = withdraw(&network, "1btc", &[&HELD, &["--reference", "rent"]]).await;
    restart_all(&mut network).await;
    let second = withdraw(&network, "2btc", &[&ELSEWHERE, &["--reference", "rent", "--wait"]]).await;

    assert!(first.is_err() || second.is_err(), "both commands have succeeded");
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
    let held = withdraw(&network, "1btc", &[&HELD]).await.unwrap();

    assert_names(wallet(&network, &[&watch]).await, id_of(&held));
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
async fn cancelling_an_outbid_watch_does_not_call_the_new_one_spared() {
    let (network, watch) = (Network::running().await, ["watch", "1-5", "--epoch", "7"]);
    let (old, new) = (buy_too_cheaply(&network, &watch, 0).await, lose(&network, &watch).await);

    let (_, said) = network.output(network.command(&["wallet", "cancel", &old])).await;

    assert!(said.contains(&format!("{new} is like this one, and has its nonce")), "{said}");
    wallet(&network, &[&["cancel", &old, "--wait"]]).await.unwrap();
    assert!(wallet(&network, &[&["status", &new]]).await.unwrap_err().cancelled);
}

#[tokio::test]
async fn a_payment_with_a_mistyped_nonce_does_not_keep_its_money_for_ever() {
    let network = Network::running().await;
    withdraw(&network, "9btc", &[&["--nonce", "20270109"]]).await.unwrap_err();
    let behind_a_gap = withdraw(&network, "8btc", &[&["--nonce", "50"]]).await.unwrap();
    wallet(&network, &[&["cancel", id_of(&behind_a_gap)]]).await.unwrap();

    withdraw(&network, "all", &[&["--reference", "close"]]).await.unwrap();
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
async fn a_lost_cancellation_is_not_sent_against_another_payment_with_its_nonce() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    let lost = lose(&network, &["withdraw", "1btc", RECIPIENT]).await;
    let (sender, calls) = std::sync::mpsc::channel();
    let loss = move |path: &str| {
        if path == "/v1/requests" && sender.send(()).is_ok() { Loss::Call } else { Loss::Nothing }
    };
    let lossy = proxy::start_lossy(network.operator_url("device-1"), loss, |_, _, _| ()).await;
    until("the cancellation is lost", async || {
        network.output(network.command(&["wallet", "cancel", &lost, "--node", &lossy])).await;
        calls.try_recv().ok()
    })
    .await;
    let other = withdraw(&network, "2btc", &[&HELD, &ELSEWHERE]).await.unwrap();

    let cancellation = Action::Cancel.id(network.key("wallet"), 0).to_string();
    for command in [&["resend", &cancellation][..], &["resend", &lost], &["withdraw", "1btc", RECIPIENT]] {
        assert_names(wallet(&network, &[command]).await, id_of(&other));
    }
    // The node would refuse the lost payment in place of one that is ready for a block, but not its cancellation.
    let no_obstacles = proxy::start(network.operator_url("device-1"), |_, _, answer| {
        for item in answer.get_mut("items").and_then(|it| it.as_array_mut()).into_iter().flatten() {
            item["status"]["waiting"] = serde_json::Value::Null;
        }
    })
    .await;
    assert_names(wallet(&network, &[&["resend", &lost, "--node", &no_obstacles]]).await, id_of(&other));
    assert_eq!(wallet(&network, &[&["reprice", id_of(&other), "--wait"]]).await.unwrap()["state"], "paid");
}

#[tokio::test]
async fn a_signed_file_is_refused_if_only_its_fees_would_take_a_held_payments_money() {
    let network = Network::running().await;
    let rows = String::from_iter((0..20).map(|row| format!("row-{row},{RECIPIENT},10000sat\n")));
    network.write("list.csv", &format!("reference,address,amount\n{rows}Total,,200000sat\n"));
    wallet(&network, &[&["prepare", "list.csv", "--out", "unsigned.json", "--allow-high-fee"]])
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
async fn a_signed_file_that_cannot_raise_the_fee_of_its_held_row_says_so() {
    let network = Network::running().await;
    sign_rent(&network).await;
    let held = withdraw(&network, "1btc", &[&HELD, &["--reference", "rent", "--nonce", "0"]]).await.unwrap();

    assert_names(wallet(&network, &[&["submit", "signed.json"]]).await, id_of(&held));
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

#[tokio::test]
async fn a_dead_request_is_shown_with_its_twin_although_only_the_outbox_has_that() {
    let network = Network::running().await;
    let rent = ["withdraw", "1btc", RECIPIENT, "--reference", "rent"];
    let dead = lose(&network, &[&rent[..], &["--nonce", "0"]].concat()).await;
    use_nonce(&network, 0, Action::Withdraw { script: recipient(), amount: Sats(9_000), max_fee: Sats::MAX })
        .await;
    let twin = lose(&network, &rent).await;

    assert_names(wallet(&network, &[&["status", &dead]]).await, &twin);
}

/// The proxy runs the other command just before the first one has done its last check, and so needs a thread of its own.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_command_does_not_take_the_money_or_the_reference_of_one_that_has_overtaken_it() {
    let network = Network::running().await;
    let list = ["pay", "list.csv", "--yes"];
    for (round, (command, amount, other)) in [
        (&["withdraw", "6btc", RECIPIENT, "--reference", "late"][..], "6btc", "first"),
        (&list, "6btc", "second"),
        (&list, "1btc", "row-2"),
    ]
    .into_iter()
    .enumerate()
    {
        network.write(
            "list.csv",
            &format!("reference,address,amount\nrow-{round},{RECIPIENT},6btc\nTotal,,6btc\n"),
        );
        let (sender, overtaker) = std::sync::mpsc::channel();
        let held = [&["wallet", "withdraw", amount, RECIPIENT, "--reference", other][..], &HELD].concat();
        let mut held = network.command(&held);
        held.env("LARKSPUR_NODE", network.operator_url("device-1"));
        sender.send(held).unwrap();
        let overtake = move |path: &str, _, _: &mut Value| {
            if path.contains("/requests?")
                && let Ok(mut command) = overtaker.try_recv()
            {
                tokio::task::block_in_place(|| assert!(command.output().unwrap().status.success()));
            }
        };
        let slow = proxy::start(network.operator_url("device-1"), overtake).await;

        wallet(&network, &[command, &["--node", &slow]]).await.expect_err(other);

        wallet(&network, &[&["cancel", "--reference", other, "--wait"]]).await.unwrap();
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

/// The balance allows one of the two higher fees. The proxy runs the other command once the first has read its funds.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "both fees are raised")]
async fn two_commands_at_once_do_not_raise_two_fees_with_the_same_money() {
    let network = Network::running().await;
    let node = network.client("device-1");
    let balance = answer(async || node.account(network.key("wallet")).await).await.unwrap().latest.balance;
    let half = format!("{}sat", balance.0 / 2 - 30);
    let rent = withdraw(&network, &half, &[&HELD, &["--reference", "rent"]]).await.unwrap();
    let wage = withdraw(&network, &half, &[&HELD, &["--reference", "wage"]]).await.unwrap();
    let reprice = |request, node: &str| {
        network.command(&["wallet", "reprice", id_of(request), "--max-fee", "50sat", "--node", node])
    };
    let (sender, overtaker) = std::sync::mpsc::channel();
    sender.send(reprice(&wage, &network.operator_url("device-1"))).unwrap();
    let has_read_its_funds = AtomicBool::new(false);
    let overtake = move |path: &str, _, _: &mut Value| {
        if path == "/v1/status" || path.contains("/requests?") {
            has_read_its_funds.store(path != "/v1/status", Ordering::Relaxed);
        } else if path.contains("quote")
            && has_read_its_funds.load(Ordering::Relaxed)
            && let Ok(mut command) = overtaker.try_recv()
        {
            tokio::task::block_in_place(|| {
                assert!((0..100).any(|_| command.output().unwrap().status.success()))
            });
        }
    };
    let slow = proxy::start(network.operator_url("device-1"), overtake).await;

    let said = until("it approves the fee or refuses it", async || {
        let (_, said) = network.output(reprice(&rent, &slow)).await;
        (said.contains("  paying") || said.contains("stays valid")).then_some(said)
    })
    .await;

    let lower = wallet(&network, &[&["reprice", id_of(&wage), "--max-fee", "2sat"]]).await.unwrap_err();
    assert!(lower.message.contains("already offers 50"), "{lower:?}");
    assert!(said.contains("stays valid"), "both fees are raised");
}

/// A day passes for the first request when the outbox gets a signature that has ended.
#[tokio::test]
async fn a_request_that_has_expired_is_not_repriced_with_the_money_of_a_later_one() {
    let network = Network::running().await;
    let rent = lose(&network, &["withdraw", "6btc", RECIPIENT, "--reference", "rent"]).await;
    let genesis = network.until("device-1", "a block is saved", |it| it.sealed.height.0 > 1).await.genesis;
    let secret = keyfile::read_one(&network.path("wallet.key")).unwrap();
    for file in std::fs::read_dir(network.path("wallet.key.outbox")).unwrap().map(|it| it.unwrap().path()) {
        if let Ok(Request { reference, action, .. }) = serde_json::from_slice(&std::fs::read(&file).unwrap())
        {
            let expired = Request::named(genesis, &secret, reference, action, Height(1));
            std::fs::write(file, serde_json::to_vec(&expired).unwrap()).unwrap();
        }
    }
    withdraw(&network, "6btc", &[&HELD, &["--reference", "wage"]]).await.unwrap();

    let refusal = wallet(&network, &[&["reprice", &rent]]).await.expect_err("it spent that money");

    assert_eq!(refusal.code, ErrorCode::InsufficientBalance, "{refusal:?}");
    wallet(&network, &[&["cancel", "--reference", "wage", "--wait"]]).await.unwrap();
    wallet(&network, &[&["reprice", &rent, "--wait"]]).await.unwrap();
}
