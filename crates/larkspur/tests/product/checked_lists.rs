//! What stands between a file and its payments: the control total, the prompt, and cancelling.

use std::fs;

use api::ErrorCode;
use serde_json::{Value, json};

use crate::lists::{column, wallet, write_list};
use crate::network::{Network, RECIPIENT, until};
use crate::reruns::withdrawals_made;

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
    wallet(&network, "pay list.csv --yes --max-fee 1sat").await.unwrap();
    write_list(&network, 0..5, "");
    let states = async |command| {
        let (succeeded, said) = network
            .output(network.command(&["wallet", command, "list.csv", "--yes", "--wait", "--json"]))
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
