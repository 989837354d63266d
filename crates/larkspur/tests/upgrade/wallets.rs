//! Wallets whose files the release wrote, with payments that are open, cancelled and recorded.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;

use crate::released::{ARCHIVES, Released};
use crate::{RECIPIENT, is_paid, payments, text};

async fn wallet(network: &Released, name: &str, command: &[&str]) -> Result<Value, Value> {
    let key = format!("{name}.key");
    // The release's open payments offer too little.
    let how = ["--max-fee", "9000sat", "--wait"];
    let (succeeded, said) = network.run(&[&["wallet", "--key", &key], command, &how].concat()).await;
    if succeeded { Ok(said) } else { Err(said) }
}

#[tokio::test]
async fn no_command_from_before_the_upgrade_pays_twice_or_pays_what_was_cancelled() {
    let mut network = Released::unpack().await;
    network.upgrade().await;
    let id = |name| network.told(name)["id"].clone();
    let rent = async |name, amount| {
        wallet(&network, name, &["withdraw", amount, RECIPIENT, "--reference", "rent"]).await
    };

    network.until("follower", &format!("requests/{}", text(&id("unsaved"))), is_paid).await;
    let refusal =
        wallet(&network, "wallet", &["withdraw", "1000003sat", RECIPIENT, "--new"]).await.unwrap_err();
    assert!(text(&refusal["message"]).contains(text(&id("unsaved"))), "{refusal}");

    // Every node lost the open requests when it stopped.
    let held = async { assert_eq!(rent("held", "2000001sat").await.unwrap()["id"], id("held")) };
    let plain = async {
        let again = wallet(&network, "plain", &["withdraw", "2000004sat", RECIPIENT, "--new"]).await;
        assert_eq!(again.unwrap()["id"], id("plain"));
    };
    let cancelled =
        async { assert_eq!(rent("cancelled", "2000003sat").await.unwrap_err()["cancelled"], true) };
    // Another machine pays the reference by name, and only then does the release's request arrive with a fee that suffices.
    let straggler = async {
        fs::copy(network.path("straggler.key"), network.path("restored.key")).unwrap();
        let named = rent("restored", "2000002sat").await.unwrap();
        wallet(&network, "straggler", &["reprice", text(&id("straggler"))]).await.unwrap_err();
        let account = format!("accounts/{}", text(&named["withdrawal"]["account"]));
        network.until("follower", &account, |it| it["saved"]["nonce"] == 1).await;
        assert_eq!(rent("straggler", "2000002sat").await.unwrap()["id"], named["id"]);
    };
    tokio::join!(held, plain, cancelled, straggler);

    network
        .until("follower", "status", |it| it["withdrawals"]["paid"] == it["withdrawals"]["recorded"])
        .await;
    let mut paid = payments(&network).await;
    paid.sort_unstable();
    assert_eq!(paid, [1_000_001, 1_000_002, 1_000_003, 2_000_001, 2_000_002, 2_000_004]);
}

#[tokio::test]
async fn the_open_and_cancelled_payments_in_a_wallet_of_release_0_2_0_stay_so() {
    expect_payments_to_stay_open_or_cancelled(Released::of("0.2.0").await).await;
}

#[tokio::test]
async fn the_open_and_cancelled_payments_in_a_wallet_of_release_0_3_0_stay_so() {
    expect_payments_to_stay_open_or_cancelled(Released::of("0.3.0").await).await;
}

#[tokio::test]
async fn the_open_and_cancelled_payments_in_a_wallet_of_release_0_4_0_stay_so() {
    expect_payments_to_stay_open_or_cancelled(Released::of("0.4.0").await).await;
}

/// These releases made a payment with a reference by name, and not under a nonce.
async fn expect_payments_to_stay_open_or_cancelled(mut network: Released) {
    network.upgrade().await;
    let rent = async |name, amount| {
        wallet(&network, name, &["withdraw", amount, RECIPIENT, "--reference", "rent"]).await
    };

    rent("held", "2000009sat").await.unwrap_err();
    assert_eq!(rent("held", "2000001sat").await.unwrap()["id"], network.told("held")["id"]);
    let again = wallet(&network, "plain", &["withdraw", "2000004sat", RECIPIENT, "--new"]).await;
    assert_eq!(again.unwrap()["id"], network.told("plain")["id"]);
    assert_eq!(rent("cancelled", "2000003sat").await.unwrap_err()["cancelled"], true);

    let mut paid = payments(&network).await;
    paid.sort_unstable();
    assert_eq!(paid, [1_000_001, 1_000_002, 1_000_003, 2_000_001, 2_000_004]);
}

/// The folder has what that release's `receipt` wrote after a handover, and what its `check-receipt` printed for that block.
#[test]
fn a_receipt_of_release_0_2_0_still_proves_its_payment() {
    let folder = Path::new(ARCHIVES).join("0.2.0-receipt");
    let read = |file| fs::read_to_string(folder.join(file)).unwrap();

    let output = Command::new(env!("CARGO_BIN_EXE_larkspur"))
        .args(["wallet", "check-receipt", "receipt.json", "--genesis", "genesis.json", "--json"])
        .args(["--block", read("block.txt").trim()])
        .current_dir(&folder)
        .output()
        .unwrap();

    assert!(output.status.success(), "{output:?}");
    let proven: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(proven, serde_json::from_str::<Value>(&read("proven.json")).unwrap());
}
