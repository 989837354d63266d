//! Someone who gives each payment a reference, in the wallet or in the Python example.

use serde_json::Value;

use crate::network::{Network, RECIPIENT, repository};
use crate::reruns::{MINERS, id_of, restore_elsewhere, withdrawals_made};

async fn withdraw(network: &Network, reference: &str, how: &[&str]) -> Result<Value, api::Error> {
    network.run(&[&["wallet", "withdraw", "1btc", RECIPIENT, "--reference", reference], how].concat()).await
}

#[tokio::test]
async fn a_payment_waits_neither_for_those_that_are_unsaved_nor_for_those_that_are_held_up() {
    let mut network = Network::running().await;
    network.run(&["wallet", "withdraw", "2btc", RECIPIENT, "--new", "--max-fee", "1sat"]).await.unwrap();
    withdraw(&network, "held", &["--max-fee", "1sat"]).await.unwrap();
    MINERS.into_iter().for_each(|miner| network.kill(miner));

    for reference in ["first", "second"] {
        assert_eq!(withdraw(&network, reference, &[]).await.unwrap()["waiting"], Value::Null);
    }

    let overdraft = network.run(&["wallet", "withdraw", "9btc", RECIPIENT, "--reference", "third"]).await;
    assert!(overdraft.unwrap_err().what_to_do.starts_with("Nothing was signed"));
    MINERS.into_iter().for_each(|miner| network.start(miner));
    network.until("device-1", "both are paid", |status| status.withdrawals.paid == 2).await;
}

#[tokio::test]
async fn a_cancelled_reference_stays_cancelled_on_every_machine_even_if_no_node_had_its_request() {
    let network = Network::running().await;
    restore_elsewhere(&network).await;
    let held = withdraw(&network, "held", &["--max-fee", "1sat"]).await.unwrap();
    assert_eq!(network.run(&["wallet", "status", "--reference", "held"]).await.unwrap()["id"], held["id"]);
    network.run(&["wallet", "cancel", id_of(&held)]).await.unwrap();
    withdraw(&network, "held", &["--key", "restored.key"]).await.expect_err("it undid the cancellation");
    network.run(&["wallet", "cancel", "--reference", "unseen", "--wait"]).await.unwrap();
    network.run(&["wallet", "cancel", id_of(&held), "--wait"]).await.unwrap();

    for reference in ["held", "unseen"] {
        for how in [&[][..], &["--key", "restored.key"]] {
            assert!(withdraw(&network, reference, how).await.unwrap_err().cancelled, "{reference} {how:?}");
        }
        assert!(network.run(&["wallet", "status", "--reference", reference]).await.unwrap_err().cancelled);
    }
    assert!(network.run(&["wallet", "status", id_of(&held)]).await.unwrap_err().cancelled);
    assert_eq!(withdrawals_made(&network).await, 0);
}

pub(crate) async fn run_python(network: &Network, case: &str) {
    let mut python = network.program(repository(".venv/bin/python"));
    python.arg("-B").arg(repository("crates/larkspur/tests/product/retries.py"));
    python.args([case, env!("CARGO_BIN_EXE_larkspur")]);
    let (succeeded, printed) = network.output(python).await;
    assert!(succeeded, "{printed}");
}

#[tokio::test]
async fn the_python_example_pays_a_reference_once_although_its_retry_names_another_recipient() {
    run_python(&Network::running().await, "reference").await;
}

#[tokio::test]
async fn the_python_example_pays_a_reference_once_although_another_machine_has_signed_it() {
    run_python(&Network::running().await, "two_databases").await;
}

#[tokio::test]
async fn the_python_example_pays_a_reference_once_although_its_database_is_used_with_a_new_key() {
    let network = Network::running().await;
    network.run(&["wallet", "--key", "new.key", "new"]).await.unwrap();
    network.run(&["wallet", "--key", "new.key", "deposit", "--faucet", "1btc"]).await.unwrap();
    run_python(&network, "new_key").await;
}

#[tokio::test]
async fn the_python_example_does_not_pay_a_reference_whose_request_was_cancelled() {
    run_python(&Network::running().await, "cancelled").await;
}

#[tokio::test]
async fn the_python_example_offers_more_for_a_payment_that_is_held_up() {
    run_python(&Network::running().await, "held").await;
}

#[tokio::test]
async fn the_python_example_pays_no_address_before_its_watch_is_sealed() {
    run_python(&Network::running().await, "unwatched").await;
}
