//! What stands between a file and its payments: the control total, the prompt, and cancelling.

use std::fs;

use api::ErrorCode;
use serde_json::{Value, json};

use crate::fates::outbox;
use crate::lists::{column, list_of, wallet, write_list};
use crate::network::{NODES, Network, RECIPIENT, TOTAL, until};
use crate::proxy::{self, Loss};
use crate::reruns::{MINERS, withdrawals_made};

#[tokio::test]
async fn without_a_prompt_a_list_needs_its_control_total() {
    let network = Network::running().await;
    network.write(
        "list.csv",
        &format!("reference,address,amount (BTC)\na-1,{RECIPIENT},0.25\na-2,{RECIPIENT},1.25\n"),
    );

    for command in ["pay list.csv --yes", "prepare list.csv --out unsigned.json"] {
        for (flag, cause) in [("", "no control total"), (" --total 1.25btc", "add up to 1.5 BTC")] {
            let refusal = wallet(&network, &format!("{command}{flag}")).await.unwrap_err();
            assert!(refusal.message.contains(cause), "{refusal:?}");
        }
    }
    assert_eq!(wallet(&network, "status --reference a-1").await.unwrap_err().code, ErrorCode::NotFound);
    wallet(&network, "prepare list.csv --out unsigned.json --total 1.5btc").await.unwrap();
    let signing = wallet(&network, "sign unsigned.json --out signed.json --yes --total 15btc").await;
    assert!(
        signing.unwrap_err().message.contains("add up to 1.5 BTC") && !network.path("signed.json").exists()
    );

    wallet(&network, "pay list.csv --yes --wait --total 1.5btc").await.unwrap();
    assert_eq!(withdrawals_made(&network).await, 2);
}

/// A format with three decimals made this of 0.01249, 0.02351 and their sum.
#[tokio::test]
async fn the_files_own_total_confirms_no_list_for_a_script() {
    let network = Network::running().await;
    let rows = format!("a-1,{RECIPIENT},0.012\na-2,{RECIPIENT},0.024\nTotal,,0.036\n");
    network.write("list.csv", &format!("reference,address,amount (BTC)\n{rows}"));

    for command in ["pay list.csv --yes", "prepare list.csv --out unsigned.json"] {
        let refusal = wallet(&network, command).await.expect_err(command);
        assert!(refusal.message.contains("line 4") && refusal.what_to_do.contains("--total"), "{refusal:?}");
    }
}

#[tokio::test]
async fn a_list_that_pays_out_the_whole_balance_can_be_cancelled() {
    let mut network = Network::running().await;
    MINERS.into_iter().for_each(|miner| network.kill(miner));
    let half = 500_000_000 - wallet(&network, "quote 1btc @").await.unwrap()["fee"].as_u64().unwrap();
    network.write("list.csv", &list_of(&format!("a-1,@,{half}\na-2,@,{half}")));
    wallet(&network, "pay list.csv --total=# --yes").await.unwrap();
    assert_eq!(wallet(&network, "balance").await.unwrap()["available"], 0);

    wallet(&network, "prepare list.csv --cancel --out unsigned.json").await.unwrap();
    let rows = wallet(&network, "cancel-list list.csv --yes").await.unwrap();

    assert_eq!(column(&rows, "state"), json!(["submitted", "submitted"]));
    assert_eq!(column(&wallet(&network, "payments").await.unwrap(), "kind"), json!(["cancel", "cancel"]));

    // A miner that met a payment before its cancellation would rightly record that.
    let ids: Vec<_> = serde_json::from_value(column(&rows, "id")).unwrap();
    for node in NODES.into_iter().filter(|it| !MINERS.contains(it)) {
        let has_both = async || {
            network.client(node).requests(ids.clone()).await.ok()?.into_iter().collect::<Option<Vec<_>>>()
        };
        until("it has both cancellations", has_both).await;
    }
    MINERS.into_iter().for_each(|miner| network.start(miner));
    let rows = wallet(&network, "cancel-list list.csv --yes --wait").await.unwrap();
    assert_eq!((column(&rows, "state"), withdrawals_made(&network).await), (json!(["saved", "saved"]), 0));
}

#[tokio::test]
async fn the_rerun_of_a_cancellation_that_the_node_never_got_asks_about_no_single_row() {
    let network = Network::running().await;
    write_list(&network, 0..3, "");
    let loss = |path: &str| if path.ends_with("/batch") { Loss::Call } else { Loss::Nothing };
    let lossy = proxy::start_lossy(network.operator_url("device-1"), loss, |_, _, _| ()).await;
    for (command, count) in [("pay", 3), ("cancel-list", 6)] {
        until("it has signed", async || {
            let words = ["wallet", command, "list.csv", TOTAL, "--yes", "--node", &lossy];
            network.output(network.command(&words)).await;
            (outbox(&network, "wallet.key").len() == count).then_some(())
        })
        .await;
    }
    let (asked, paths) = std::sync::mpsc::channel();
    let note = move |path: &str| asked.send(path.to_owned()).map(|()| Loss::Nothing).unwrap();
    let watched = proxy::start_lossy(network.operator_url("device-1"), note, |_, _, _| ()).await;

    wallet(&network, &format!("cancel-list list.csv --yes --node {watched}")).await.unwrap();

    assert_eq!(paths.try_iter().find(|it| it.contains("reference=")), None);
}

#[tokio::test]
async fn a_file_that_has_each_payment_twice_is_shown_signed_and_reported_as_it_is_paid() {
    let network = Network::running().await;
    write_list(&network, 0..2, "");
    let double = |file, list: &str| {
        let mut contents: Value = serde_json::from_str(&network.read(file)).unwrap();
        let list = contents.pointer_mut(list).unwrap().as_array_mut().unwrap();
        list.extend(list.clone());
        network.write(file, &contents.to_string());
    };
    wallet(&network, "prepare list.csv --total=# --out unsigned.json").await.unwrap();

    double("unsigned.json", "/payments");
    wallet(&network, "sign unsigned.json --yes --total 20001sat --out signed.json").await.unwrap();
    double("signed.json", "");
    let rows = wallet(&network, "submit signed.json").await.unwrap();

    assert_eq!(column(&rows, "reference"), json!(["order-0", "order-1"]));
    network.write("unsigned.json", &network.read("unsigned.json").replacen("10001", "20001", 1));
    let refusal = wallet(&network, "sign unsigned.json --yes --out other.json").await.unwrap_err();
    assert!(refusal.message.contains("order-1 twice"), "{refusal:?}");
}

#[tokio::test]
async fn a_script_pays_no_list_whose_own_total_may_include_a_cell_that_has_moved() {
    let network = Network::running().await;
    let rows = format!("a-1,{RECIPIENT},25000,7001\na-2,{RECIPIENT},7002,\nTotal,,32002,\n");
    network.write("list.csv", &format!("reference,address,amount (sat),customer id\n{rows}"));

    for command in ["pay list.csv --yes", "prepare list.csv --out unsigned.json"] {
        let refusal = wallet(&network, command).await.unwrap_err();
        assert!(
            refusal.message.contains("line 2 has a number under `customer id` and line 3"),
            "{refusal:?}"
        );
    }
    assert_eq!(withdrawals_made(&network).await, 0);
}

#[tokio::test]
async fn a_person_confirms_a_list_after_seeing_its_total_its_largest_rows_and_what_is_ignored() {
    let network = Network::running().await;
    let rows = String::from_iter((1..=7).map(|it| format!("{it};{RECIPIENT};0,0{it};open;Z")));
    // Excel saves in the system's code page.
    let rows = rows.replace(";Z", ";Z?rich\r\n");
    let text = format!("Payouts\r\nOrder;Wallet;Amount BTC;Status;Name\r\n{rows}On hold\r\n");
    fs::write(
        network.path("list.csv"),
        Vec::from_iter(text.bytes().map(|it| if it == b'?' { 0xfc } else { it })),
    )
    .unwrap();

    let said = until("the node answers", async || {
        let mut paying = network.program("sh");
        let flags = "--wait --json --reference-column order --address-column wallet --ignore-column status";
        paying.args([
            "-c",
            &format!("echo y | \"$0\" wallet pay list.csv {flags}"),
            env!("CARGO_BIN_EXE_larkspur"),
        ]);
        let (succeeded, said) = network.output(paying).await;
        assert!(succeeded || said.contains(r#""retryable":true"#), "{said}");
        succeeded.then_some(said)
    })
    .await;

    let prompt = said.split("[y/N]").next().unwrap();
    for shown in [
        "`Status`, `Name`",
        "line 1: `Payouts`",
        "line 10: `On hold`",
        "line 9: 7, 0.07 BTC",
        "rows       7",
        "0.28 BTC (28000000 sat), which nothing confirms",
    ] {
        assert!(prompt.contains(shown), "{shown}: {said}");
    }
    assert!(!prompt.contains("0.01 BTC"), "{said}");
    assert_eq!(withdrawals_made(&network).await, 7);
}

#[tokio::test]
async fn a_whole_list_is_cancelled_but_for_the_rows_that_are_recorded() {
    let network = Network::running().await;
    wallet(&network, "withdraw 10000sat @ --reference order-0 --wait").await.unwrap();
    wallet(&network, "cancel --reference order-1 --wait").await.unwrap();
    write_list(&network, 2..4, "");
    wallet(&network, "pay list.csv --total=# --yes --max-fee 1sat").await.unwrap();
    write_list(&network, 0..5, "");
    let states = async |command| {
        let (succeeded, said) = network
            .output(network.command(&["wallet", command, "list.csv", TOTAL, "--yes", "--wait", "--json"]))
            .await;
        let rows: Value =
            serde_json::from_str(said.lines().find(|it| it.starts_with('[')).expect(&said)).unwrap();
        (succeeded, column(&rows, "state"))
    };

    assert_eq!(states("cancel-list").await, (false, json!(["refused", "saved", "saved", "saved", "saved"])));

    assert_eq!(
        states("pay").await,
        (false, json!(["paid", "cancelled", "cancelled", "cancelled", "cancelled"]))
    );
    assert_eq!(withdrawals_made(&network).await, 1);
}

#[tokio::test]
async fn a_cold_key_cancels_a_list() {
    let network = Network::running().await;
    write_list(&network, 0..2, "");

    wallet(&network, "prepare list.csv --cancel --out unsigned.json").await.unwrap();
    wallet(&network, "sign unsigned.json --yes --out signed.json").await.unwrap();
    wallet(&network, "submit signed.json --wait").await.unwrap();

    for reference in ["order-0", "order-1"] {
        assert!(wallet(&network, &format!("status --reference {reference}")).await.unwrap_err().cancelled);
    }
    assert_eq!(withdrawals_made(&network).await, 0);
}

#[test]
fn preparing_refuses_a_flag_that_does_not_apply() {
    let account = primitives::Bech32Key(chain::testing::account(0).key());
    for arguments in [
        "list.csv --to lark1 --amount 1btc",
        "list.csv --amount 1btc",
        "list.csv --reference a",
        "list.csv --cancel --max-fee 1sat",
        "--reference a --cancel --amount 1btc",
        "--reference a --cancel --total 1btc",
        "--reference a --to lark1 --amount 1btc --exact-references",
        &format!("--reference a --to {account} --amount 1btc --max-fee 1sat"),
    ] {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_larkspur"));
        let output = command
            .args(["wallet", "prepare", "--out", "unsigned.json"])
            .args(arguments.split(' '))
            .output()
            .unwrap();
        assert!(String::from_utf8(output.stderr).unwrap().contains("cannot be used with"), "{arguments}");
    }
}
