//! Someone who runs a wallet command again: later, on another machine, with another key or on another network.

use std::fs;

use api::{Client, ErrorCode, RequestStatus, State, WaitingCause};
use chain::{Action, Request};
use primitives::Sats;
use serde_json::{Value, from_value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::backup::restore;
use crate::fates::{assert_is_or_names, assert_names};
use crate::http::{answer, recipient};
use crate::network::{NODES, Network, Process, RECIPIENT, until};

const COIN: Sats = Sats(100_000_000);
pub(crate) const MINERS: [&str; 3] = ["producer-1", "producer-2", "producer-3"];

pub(crate) fn id_of(status: &Value) -> &str {
    status["id"].as_str().unwrap()
}

async fn request(node: &Client, id: &Value) -> Option<RequestStatus> {
    node.request(from_value(id.clone()).unwrap()).await.ok()?
}

/// Makes `restored.key` from the words of `wallet.key`, with none of its other files.
pub(crate) async fn restore_elsewhere(network: &Network) {
    let words = network.run(&["wallet", "backup"]).await.unwrap();
    assert!(restore(network, "restored.key", words["words"].as_str().unwrap()).await.0);
}

pub(crate) async fn withdrawals_made(network: &Network) -> u64 {
    network.client("device-1").status().await.unwrap().withdrawals.recorded
}

/// Sends a request of `wallet.key` that has only a nonce, as a client of one's own would.
async fn send_with_nonce(network: &Network, nonce: u64, action: Action) -> Request {
    let (node, secret) =
        (network.client("device-1"), keyfile::read_one(&network.path("wallet.key")).unwrap());
    let request = Request::sign(node.status().await.unwrap().genesis, &secret, nonce, action);
    answer(async || node.submit(&request).await).await.unwrap();
    request
}

/// The same, and waits until it is saved.
pub(crate) async fn use_nonce(network: &Network, nonce: u64, action: Action) {
    let (node, id) = (network.client("device-1"), send_with_nonce(network, nonce, action).await.id());
    until("it is saved", async || node.request(id).await.ok()?.filter(RequestStatus::is_saved)).await;
}

#[tokio::test]
async fn a_withdrawal_that_came_to_wait_and_is_run_again_with_a_higher_maximum_fee_is_paid_once() {
    let mut network = Network::running().await;
    let (node, basalt) = (network.client("device-1"), network.basalt());
    let withdraw = async |network: &Network, max_fee: Sats| {
        let max_fee = format!("{}sat", max_fee.0);
        network.run(&["wallet", "withdraw", "1btc", RECIPIENT, "--new", "--max-fee", &max_fee]).await
    };

    // A payout posts a higher price, which the next Larkspur block brings in.
    network.run(&["wallet", "withdraw", "0.1btc", RECIPIENT, "--new", "--wait"]).await.unwrap();
    basalt.pause().await.unwrap();
    basalt.set_market_rate(basalt::Rate::from_sat_per_vb(50)).await.unwrap();
    until("it sees the market", async || {
        node.vault().await.ok().filter(|it| it.market_rate.is_some_and(|it| it.sat_per_kvb() > 40_000))
    })
    .await;
    network.run(&["wallet", "withdraw", "0.2btc", RECIPIENT, "--new"]).await.unwrap();
    network.until("device-1", "it is pending", |status| status.withdrawals.accepted == 2).await;
    MINERS.into_iter().for_each(|miner| network.kill(miner));
    basalt.mine(chain::BURIED_DEPTH).await.unwrap();
    let quoted = answer(async || node.status().await).await.unwrap().prices.withdrawal_fee;
    let first = withdraw(&network, quoted.saturating_mul(2)).await.unwrap();
    assert_eq!((&first["state"], &first["waiting"]), (&json!("submitted"), &Value::Null));
    // A miner that got the request before it had read those Basalt blocks would record it at the old price.
    let tip = basalt.rpc("getblockcount", json!([])).await.unwrap();
    NODES[..4].iter().for_each(|device| network.signal(device, "STOP"));
    MINERS.into_iter().for_each(|miner| network.start(miner));
    for miner in MINERS {
        network.until(miner, "it has read Basalt", |status| status.basalt_height == Some(tip)).await;
    }
    NODES[..4].iter().for_each(|device| network.signal(device, "CONT"));
    let is_too_low =
        |it: &RequestStatus| it.waiting.as_ref().is_some_and(|it| it.cause == WaitingCause::FeeTooLow);
    until("its owner sees that it waits", async || request(&node, &first["id"]).await.filter(is_too_low))
        .await;

    // The price falls again before its owner acts on that.
    basalt.set_market_rate(basalt::Rate::from_sat_per_vb(1)).await.unwrap();
    basalt.resume().await.unwrap();
    until("it is recorded", async || {
        request(&node, &first["id"]).await.filter(|it| it.state > State::Submitted)
    })
    .await;
    let again = withdraw(&network, Sats(9_000)).await;

    assert_is_or_names(again, id_of(&first));
}

#[tokio::test]
async fn withdrawing_all_is_one_withdrawal_although_it_is_interrupted_and_a_deposit_arrives() {
    let network = Network::running().await;
    let withdraw = ["wallet", "withdraw", "all", RECIPIENT, "--new", "--max-fee", "5000sat", "--wait"];
    answer(async || network.client("device-1").vault().await).await.unwrap();
    network.basalt().pause().await.unwrap();
    let first_run = Process::start(&mut network.command(&withdraw), &network.path("first-run.log"));
    network.until("device-1", "it is saved", |status| status.withdrawals.saved == 1).await;
    drop(first_run);
    network.basalt().resume().await.unwrap();
    network.run(&["wallet", "deposit", "--faucet", "1btc"]).await.unwrap();

    let again = network.run(&withdraw).await;

    let first = network.run(&["wallet", "status", "0"]).await.unwrap();
    assert_names(again, id_of(&first));
    assert_eq!(withdrawals_made(&network).await, 1, "the interrupted command made a second withdrawal");
}

#[tokio::test]
async fn a_payment_with_no_reference_signs_nothing_and_one_that_is_new_shows_the_reference_for_other_machines()
 {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    let payee = primitives::Bech32Key(network.key("producer-1")).to_string();
    for pay in [["wallet", "withdraw", "1btc", RECIPIENT], ["wallet", "transfer", "1btc", &payee]] {
        let refusal = network.run(&pay).await.expect_err("it guessed that the payment is new");
        assert!(refusal.what_to_do.contains("--reference") && refusal.what_to_do.contains("--new"));

        let (_, said) = network.output(network.command(&[&pay[..], &["--new"]].concat())).await;
        let reference = said.split_once("its reference is ").expect(&said).1.lines().next().unwrap();
        let again =
            network.run(&[&pay[..], &["--reference", reference, "--key", "restored.key"]].concat()).await;

        assert!(said.contains(id_of(&again.unwrap())), "{said}");
    }
    assert_eq!(
        crate::fates::outbox(&network, "wallet.key").iter().filter(|it| it.nonce().is_some()).count(),
        0
    );
}

/// Signed anew, the whole balance would make the very same request.
#[tokio::test]
async fn a_withdrawal_of_a_named_amount_does_not_pass_for_all_although_the_account_holds_just_that_much_again()
 {
    let (network, rent) = (Network::running().await, ["--reference", "rent"]);
    network.run(&[&["wallet", "withdraw", "1btc", RECIPIENT][..], &rent].concat()).await.unwrap();
    network.until("device-1", "it is saved", |status| status.withdrawals.saved == 1).await;
    let (node, account) = (network.client("device-1"), network.key("wallet"));
    let balance = answer(async || node.account(account).await).await.unwrap().saved.balance;
    let max_fee = format!("{}sat", balance.0 - COIN.0);

    let all = network
        .run(&[&["wallet", "withdraw", "all", RECIPIENT, "--max-fee", &max_fee][..], &rent].concat())
        .await;

    assert!(all.expect_err("it passed for the whole balance").message.contains("already names"));
}

#[tokio::test]
async fn withdrawing_all_under_one_reference_is_reported_as_made_by_a_restored_wallet_after_a_deposit() {
    let network = Network::running().await;
    let withdraw = ["wallet", "withdraw", "all", RECIPIENT, "--max-fee", "5000sat", "--reference", "close"];
    restore_elsewhere(&network).await;
    let first = network.run(&withdraw).await.unwrap();
    network.until("device-1", "it is saved", |status| status.withdrawals.saved == 1).await;
    network.run(&["wallet", "deposit", "--faucet", "1btc"]).await.unwrap();

    let again = network.run(&[&withdraw[..], &["--key", "restored.key"]].concat()).await.unwrap();

    assert_eq!(again["id"], first["id"]);
}

#[tokio::test]
async fn withdrawing_all_under_one_reference_is_reported_as_made_although_it_was_repriced() {
    let mut network = Network::running().await;
    let withdraw = ["wallet", "withdraw", "all", RECIPIENT, "--max-fee", "5000sat", "--reference", "close"];
    restore_elsewhere(&network).await;
    MINERS.into_iter().for_each(|miner| network.kill(miner));
    let first = network.run(&withdraw).await.unwrap();
    network.run(&["wallet", "reprice", id_of(&first), "--max-fee", "6000sat"]).await.unwrap();
    MINERS.into_iter().for_each(|miner| network.start(miner));
    network.run(&["wallet", "deposit", "--faucet", "1btc"]).await.unwrap();
    network.until("device-1", "it is saved", |status| status.withdrawals.saved == 1).await;

    let again = network.run(&[&withdraw[..], &["--key", "restored.key"]].concat()).await.unwrap();

    assert_eq!(again["id"], first["id"]);
}

#[tokio::test]
async fn a_payment_waits_for_a_node_that_is_not_ready_to_show_the_account() {
    let mut network = Network::founded().await;
    network.start(NODES[0]);
    network.until(NODES[0], "anything", |_| true).await;
    let payee = network.run(&["wallet", "new", "--key", "payee.key"]).await.unwrap()["account"].take();
    let mut command = network.command(&["wallet", "transfer", "1btc", payee.as_str().unwrap(), "--new"]);
    let _transfer = Process::start(&mut command, &network.path("transfer.log"));

    until("it says something", async || network.read("transfer.log").contains('\n').then_some(())).await;

    assert!(network.read("transfer.log").contains("still trying"), "{}", network.read("transfer.log"));
}

#[tokio::test]
async fn a_waiting_withdrawal_that_is_run_again_by_a_restored_wallet_is_paid_once() {
    let network = Network::running().await;
    let node = network.client("device-1");
    let withdraw = async |key, max_fee| {
        let how = ["--reference", "rent", "--max-fee", max_fee, "--key", key];
        network.run(&[&["wallet", "withdraw", "1btc", RECIPIENT][..], &how].concat()).await.unwrap()
    };
    let words = network.run(&["wallet", "backup"]).await.unwrap();
    let first = withdraw("wallet.key", "1sat").await;
    let status = answer(async || node.request(from_value(first["id"].clone()).unwrap()).await).await;
    assert_eq!(status.unwrap().unwrap().waiting.unwrap().cause, WaitingCause::FeeTooLow);

    assert!(restore(&network, "restored.key", words["words"].as_str().unwrap()).await.0);
    let again = withdraw("restored.key", "9000sat").await;

    assert_eq!(again["id"], first["id"], "it signed the waiting withdrawal a second time, under a new nonce");
}

#[tokio::test]
async fn a_reference_is_paid_once_on_any_machine_and_at_a_node_without_the_index() {
    let network = Network::running().await;
    let withdraw = async |key, amount| {
        let how = ["--reference", "rent", "--wait", "--key", key];
        network.run(&[&["wallet", "withdraw", amount, RECIPIENT][..], &how].concat()).await
    };
    restore_elsewhere(&network).await;
    let first = withdraw("wallet.key", "1btc").await.unwrap();

    for key in ["restored.key", "wallet.key"] {
        assert_eq!(withdraw(key, "1btc").await.unwrap()["id"], first["id"], "it paid the reference again");
        for other in ["2btc", "all"] {
            let refusal = withdraw(key, other).await.expect_err("it passed for another amount").message;
            assert!(refusal.contains("already names") && refusal.contains(id_of(&first)), "{refusal}");
        }
    }
    assert_eq!(withdrawals_made(&network).await, 1);
}

#[tokio::test]
async fn a_restored_wallet_can_run_its_cancellation_again() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    let waiting =
        network.run(&["wallet", "withdraw", "1btc", RECIPIENT, "--new", "--max-fee", "1sat"]).await.unwrap();
    let cancel = ["wallet", "cancel", id_of(&waiting), "--wait", "--key", "restored.key"];
    let first = network.run(&cancel).await.unwrap();

    assert_eq!(network.run(&cancel).await.unwrap()["id"], first["id"]);
    let resent = network.run(&["wallet", "resend", id_of(&waiting), "--key", "restored.key"]).await;
    assert!(resent.unwrap_err().cancelled);
}

#[tokio::test]
async fn a_restored_wallet_reprices_a_waiting_withdrawal() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    let waiting =
        network.run(&["wallet", "withdraw", "1btc", RECIPIENT, "--new", "--max-fee", "1sat"]).await.unwrap();

    let paid = network.run(&["wallet", "reprice", id_of(&waiting), "--wait", "--key", "restored.key"]).await;

    assert_eq!(paid.unwrap()["id"], waiting["id"]);
}

/// A withdrawal of the first key waits for its fee. Its owner then moves that key aside, and puts a second, funded one in its place.
async fn waiting_withdrawal_of_a_key_that_was_moved(network: &Network) -> Value {
    network.run(&["wallet", "new", "--key", "second.key"]).await.unwrap();
    network.run(&["wallet", "deposit", "--faucet", "2btc", "--key", "second.key"]).await.unwrap();
    let waiting =
        network.run(&["wallet", "withdraw", "1btc", RECIPIENT, "--new", "--max-fee", "1sat"]).await.unwrap();
    fs::copy(network.path("wallet.key"), network.path("first.key")).unwrap();
    fs::rename(network.path("second.key"), network.path("wallet.key")).unwrap();
    waiting
}

/// Has the first key's waiting withdrawal recorded, as it is by itself when the price falls.
async fn let_it_through(network: &Network) {
    let (node, secret) = (network.client("device-1"), keyfile::read_one(&network.path("first.key")));
    let genesis = node.status().await.unwrap().genesis;
    let secret = secret.unwrap();
    let waiting =
        crate::fates::outbox(network, "wallet.key").into_iter().find(|it| it.account == secret.key());
    let enough = Action::Withdraw { script: recipient(), amount: COIN, max_fee: Sats::MAX };
    let same = waiting.unwrap().signed_again(genesis, &secret, enough);
    answer(async || node.submit(&same).await).await.unwrap();
    until("it is paid", async || node.request(same.id()).await.ok()?.filter(|it| it.state == State::Paid))
        .await;
}

#[tokio::test]
async fn a_withdrawal_that_the_wallet_calls_cancelled_is_never_paid_although_the_key_file_was_replaced() {
    let network = Network::running().await;
    let waiting = waiting_withdrawal_of_a_key_that_was_moved(&network).await;

    let (_, said) = network.output(network.command(&["wallet", "cancel", id_of(&waiting), "--wait"])).await;
    let_it_through(&network).await;

    assert!(!said.contains("will never be recorded or paid"), "it was paid after the wallet said:\n{said}");
}

#[tokio::test]
async fn repricing_does_not_pay_a_second_time_from_the_key_that_has_replaced_the_first() {
    let network = Network::running().await;
    let waiting = waiting_withdrawal_of_a_key_that_was_moved(&network).await;

    _ = network.run(&["wallet", "reprice", id_of(&waiting), "--wait"]).await;
    let_it_through(&network).await;

    let status = network.client("device-1").status().await.unwrap();
    assert_eq!(status.withdrawals.paid, 1, "one withdrawal was repriced, and its recipient was paid twice");
}

#[tokio::test]
async fn a_wallet_that_was_used_on_another_network_can_withdraw_on_this_one() {
    let (old, new) = (Network::running().await, Network::running().await);
    let key = old.path("wallet.key");
    let on_new = async |arguments: &[&str]| {
        new.run(&[&["wallet", "--key", key.to_str().unwrap()], arguments].concat()).await
    };
    let there = old
        .run(&["wallet", "withdraw", "0.05btc", RECIPIENT, "--new", "--max-fee", "9000sat"])
        .await
        .unwrap();
    on_new(&["deposit", "--faucet", "1btc"]).await.unwrap();

    let refusal = on_new(&["withdraw", "0.05btc", RECIPIENT, "--new"]).await.err();

    assert_eq!(refusal.map(|it| it.code), None, "it sent the other network's signature");
    let only_there =
        old.run(&["wallet", "withdraw", "0.07btc", RECIPIENT, "--new", "--max-fee", "1sat"]).await.unwrap();
    let repriced = on_new(&["reprice", id_of(&only_there)]).await;
    assert_eq!(repriced.map_err(|it| it.code), Err(ErrorCode::Other), "it signed it for this network");
    assert_eq!(old.run(&["wallet", "resend", id_of(&there)]).await.unwrap()["id"], there["id"]);
}

/// Answers a call with `not_ready`. The wallet would give up on one that only hung.
async fn put_off(caller: TcpStream) {
    let mut lines = BufReader::new(caller).lines();
    while lines.next_line().await.unwrap().is_some_and(|it| !it.is_empty()) {}
    let body = json!(api::Error::new(ErrorCode::NotReady, "the gate is shut"));
    let answer = format!("HTTP/1.1 503 Service Unavailable\r\nconnection: close\r\n\r\n{body}");
    lines.get_mut().write_all(answer.as_bytes()).await.unwrap();
}

/// Starts a command whose first call is put off until `meanwhile` is done. Returns whether it then succeeds.
async fn overtake(network: &Network, command: &[&str], meanwhile: impl Future<Output = ()>) -> bool {
    let gate = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut slow = network.command(command);
    slow.env("LARKSPUR_NODE", format!("http://{}", gate.local_addr().unwrap()));
    let mut slow = Process::start(&mut slow, &network.path("slow.log"));
    let mut caller = gate.accept().await.unwrap().0;

    let (node, (open, is_open)) = (network.url("device-1").replace("http://", ""), watch::channel(false));
    tokio::spawn(async move {
        loop {
            if *is_open.borrow() {
                let mut node = TcpStream::connect(&node).await.unwrap();
                tokio::spawn(async move { tokio::io::copy_bidirectional(&mut caller, &mut node).await });
            } else {
                put_off(caller).await;
            }
            caller = gate.accept().await.unwrap().0;
        }
    });
    meanwhile.await;
    open.send(true).unwrap();
    slow.succeeds().await
}

/// The owner started the slow run before any had shown a result, and so cannot have meant a second payment.
#[tokio::test]
async fn a_run_that_is_overtaken_by_another_does_not_pay_again() {
    let network = Network::running().await;
    let withdraw = ["wallet", "withdraw", "1btc", RECIPIENT, "--new", "--wait"];

    let has_succeeded =
        overtake(&network, &withdraw, async { _ = network.run(&withdraw).await.unwrap() }).await;

    assert_eq!(withdrawals_made(&network).await, 1, "the slow run made a second withdrawal");
    assert!(has_succeeded, "{}", network.read("slow.log"));
}

#[tokio::test]
async fn a_run_that_is_overtaken_does_not_make_a_payment_that_was_cancelled_meanwhile() {
    let network = Network::running().await;
    let withdraw = ["wallet", "withdraw", "1btc", RECIPIENT, "--new"];
    let cancel_another_run = async {
        let held = network.run(&[&withdraw[..], &["--max-fee", "1sat"]].concat()).await.unwrap();
        network.run(&["wallet", "cancel", id_of(&held), "--wait"]).await.unwrap();
    };

    let has_succeeded = overtake(&network, &withdraw, cancel_another_run).await;

    let log = network.read("slow.log");
    assert!(!has_succeeded && log.contains("was cancelled"), "{log}");
}

/// The other machine's maximum fee is higher, so its amount is lower.
#[tokio::test]
async fn withdrawing_all_under_a_reference_succeeds_if_another_machine_has_done_so_meanwhile() {
    let network = Network::running().await;
    let node = network.client("device-1");
    let withdraw =
        ["wallet", "withdraw", "all", RECIPIENT, "--reference", "order-1", "--max-fee", "1sat", "--wait"];
    let mut waiting = Process::start(&mut network.command(&withdraw), &network.path("waiting.log"));
    until("it waits", async || network.read("waiting.log").contains("but waiting").then_some(())).await;

    let secret = keyfile::read_one(&network.path("wallet.key")).unwrap();
    let genesis = node.status().await.unwrap().genesis;
    let balance = answer(async || node.account(secret.key()).await).await.unwrap().latest.balance;
    let max_fee = Sats(100_000);
    let action = Action::Withdraw { script: recipient(), amount: balance.saturating_sub(max_fee), max_fee };
    let other =
        Request::named(genesis, &secret, "order-1".parse().unwrap(), action, primitives::Height(1_000_000));
    let other = other.marked_as_all(genesis, &secret);
    answer(async || node.submit(&other).await).await.unwrap();

    let (has_succeeded, shown) = (waiting.succeeds().await, network.read("waiting.log"));
    assert!(has_succeeded && shown.contains(&other.id().to_string()), "{shown}");
}
