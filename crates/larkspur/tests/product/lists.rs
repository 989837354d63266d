//! An exchange that pays lists, signs with a cold key, and reconciles its books.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use api::{ErrorCode, PageQuery, RequestsQuery};
use primitives::Bech32Key;
use serde_json::{Value, json};

use crate::exchange::restart_with_index;
use crate::http::answer;
use crate::network::{EMERGENCY_DELAY, NODES, Network, Pace, Process, RECIPIENT, TOTAL, repository, until};
use crate::reruns::{MINERS, id_of, restore_elsewhere, withdrawals_made};

/// A list of these rows, whose amounts are in sat, and their total.
pub(crate) fn list_of(rows: &str) -> String {
    let total: u64 = rows.lines().map(|it| it.rsplit(',').next().unwrap().parse::<u64>().unwrap()).sum();
    format!("reference,address,amount (sat)\n{}\nTotal,,{total}\n", rows.trim_end().replace('@', RECIPIENT))
}

/// Order N pays 10,000 + N sat.
pub(crate) fn write_list(network: &Network, orders: Range<u64>, more: &str) {
    let rows = String::from_iter(orders.map(|order| format!("order-{order},@,{}\n", 10_000 + order)));
    network.write("list.csv", &list_of(&(rows + more)));
}

pub(crate) async fn wallet(network: &Network, command: &str) -> Result<Value, api::Error> {
    let command = format!("wallet {}", command.replace('@', RECIPIENT));
    network.run(&Vec::from_iter(command.split(' '))).await
}

pub(crate) fn column(rows: &Value, field: &str) -> Value {
    rows.as_array().unwrap().iter().map(|row| row[field].clone()).collect()
}

#[tokio::test]
async fn each_row_is_paid_once_although_the_command_and_every_node_are_killed_and_two_machines_run_it() {
    let mut network = Network::running().await;
    restore_elsewhere(&network).await;
    write_list(&network, 0..1_200, "");
    let start = |network: &Network, key: &str| {
        let mut command =
            network.command(&["wallet", "pay", "list.csv", TOTAL, "--yes", "--wait", "--key", key]);
        Process::start(&mut command, &network.path(&format!("{key}.log")))
    };
    MINERS.into_iter().for_each(|miner| network.kill(miner));
    let (killed, mut survivor) = (start(&network, "wallet.key"), start(&network, "restored.key"));
    // The plan can show the same tally before the command has begun to follow the payments.
    let is_sent = || network.read("restored.key.log").contains("\n  1200 payments: 1200 submitted");
    until("all are sent", async || is_sent().then_some(())).await;
    drop(killed);
    NODES[..4].iter().for_each(|device| network.kill(device));
    NODES.into_iter().for_each(|node| network.start(node));

    assert!(survivor.succeeds().await, "{}", network.read("restored.key.log"));

    let again = wallet(&network, "pay list.csv").await.unwrap();
    assert_eq!(
        (column(&again, "state"), withdrawals_made(&network).await),
        (json!(vec!["paid"; 1_200]), 1_200)
    );
    assert_eq!(again[1_199]["request"]["withdrawal"]["amount"], 11_199);
}

#[tokio::test]
async fn a_list_pays_nothing_if_one_row_is_wrong_or_its_owner_does_not_agree_and_skips_what_is_paid_or_cancelled()
 {
    let network = Network::running().await;
    let numbered = crate::old_wallets::send(&network, 0, "order-0", 10_000, 9_000).await;
    crate::old_wallets::send(&network, 1, "order-1", 10_001, 1).await;
    wallet(&network, "withdraw 77000sat @ --reference rent").await.unwrap();
    wallet(&network, "cancel --reference order-1 --wait").await.unwrap();
    wallet(&network, "cancel --reference order-2 --wait").await.unwrap();
    let vault =
        answer(async || network.client("device-1").vault().await).await.unwrap().addresses.remove(0).address;

    for (row, cause) in [
        (format!("rent,{RECIPIENT},78000"), "line 6: the reference rent already names another payment"),
        (format!("gift,{vault},78000"), "line 6: that is the vault's own address"),
        (format!("all,{RECIPIENT},1000000000"), "to spend"),
    ] {
        write_list(&network, 0..4, &row);
        let refusal = wallet(&network, "pay list.csv --total=# --yes").await.expect_err(cause);
        assert!(refusal.message.contains(cause), "{refusal:?}");
    }
    write_list(&network, 0..4, "");
    let unasked = network.command(&["wallet", "pay", "list.csv"]).stdin(Stdio::null()).output().unwrap();
    let said = String::from_utf8(unasked.stderr).unwrap();
    assert!(said.contains("10003 sat, by 1 of them") && said.contains("did not agree"), "{said}");
    assert_eq!(wallet(&network, "status --reference order-3").await.unwrap_err().code, ErrorCode::NotFound);

    let (succeeded, said) = network
        .output(network.command(&["wallet", "pay", "list.csv", TOTAL, "--yes", "--wait", "--json"]))
        .await;

    let rows: Value =
        serde_json::from_str(said.lines().find(|it| it.starts_with('[')).expect(&said)).unwrap();
    assert_eq!(
        (succeeded, column(&rows, "state")),
        (false, json!(["paid", "cancelled", "cancelled", "paid"]))
    );
    assert_eq!((&rows[0]["id"], withdrawals_made(&network).await), (&json!(numbered), 3));
}

#[tokio::test]
async fn a_key_that_never_meets_a_node_pays_a_list_and_cancels_a_reference() {
    let network = Network::running().await;
    let account = Bech32Key(network.key("wallet"));
    fs::rename(network.path("wallet.key"), network.path("cold.key")).unwrap();
    let hot = wallet(&network, "new --key hot.key").await.unwrap()["account"].take();
    let hot = hot.as_str().unwrap();
    write_list(&network, 0..2, &format!("refill,{hot},5000000"));

    for (name, what, shown) in
        [("list", "list.csv --total=#", "(5020001 sat)"), ("cancel", "--cancel --reference rent", "cancels")]
    {
        let (unsigned, signed) = (format!("{name}.unsigned"), format!("{name}.signed"));
        wallet(&network, &format!("prepare {what} --account {account} --out {unsigned}")).await.unwrap();
        let sign = async |key, out: &str| {
            let sign = ["wallet", "sign", &unsigned, "--yes", "--key", key, "--out", out, "--node", ""];
            network.output(network.command(&sign)).await
        };
        assert!(sign("hot.key", &signed).await.1.contains("holds another key"));
        assert!(sign("cold.key", "cold.key").await.1.contains("already exists"));
        let (succeeded, said) = sign("cold.key", &signed).await;
        assert!(succeeded && said.contains(shown), "{said}");
    }
    network.write("forged.signed", &network.read("list.signed").replace(": 5000000", ": 6000000"));
    assert!(
        wallet(&network, "submit forged.signed")
            .await
            .unwrap_err()
            .message
            .contains("refill: the signature is wrong")
    );

    for _ in 0..2 {
        let rows = wallet(&network, "submit list.signed --wait").await.unwrap();
        assert_eq!(column(&rows, "state"), json!(["paid", "paid", "saved"]));
    }
    wallet(&network, "submit cancel.signed --wait").await.unwrap();

    assert_eq!(
        wallet(&network, &format!("balance --account {hot}")).await.unwrap()["saved"]["balance"],
        5_000_000
    );
    assert!(
        wallet(&network, &format!("status --reference rent --account {account}"))
            .await
            .unwrap_err()
            .cancelled
    );
    wallet(&network, &format!("prepare list.csv --total=# --account {account} --out again.unsigned"))
        .await
        .unwrap();
    wallet(&network, "sign again.unsigned --yes --key cold.key --out again.signed").await.unwrap();
    assert_eq!(wallet(&network, "submit again.signed").await.unwrap(), json!([]));
    assert_eq!(withdrawals_made(&network).await, 2);
}

#[tokio::test]
async fn preparing_a_list_names_its_cancelled_row_and_fails_but_writes_the_others() {
    let network = Network::running().await;
    wallet(&network, "cancel --reference order-1 --wait").await.unwrap();
    write_list(&network, 0..3, "");

    let refusal = wallet(&network, "prepare list.csv --total=# --out unsigned.json").await.unwrap_err();

    assert!(refusal.message.starts_with("order-1 is cancelled"), "{refusal:?}");
    let unsigned: Value = serde_json::from_str(&network.read("unsigned.json")).unwrap();
    assert_eq!(column(&unsigned["payments"], "reference"), json!(["order-0", "order-2"]));
}

#[tokio::test]
async fn a_second_run_offers_its_higher_fee_for_rows_that_are_not_held_yet() {
    let mut network = Network::running().await;
    MINERS.into_iter().for_each(|miner| network.kill(miner));
    write_list(&network, 0..2, "");
    let rows = wallet(&network, "pay list.csv --total=# --yes --max-fee 900sat").await.unwrap();
    assert_eq!(column(&rows, "state"), json!(["submitted", "submitted"]));

    wallet(&network, "pay list.csv --total=# --yes --max-fee 950sat").await.unwrap();

    assert_eq!(column(&wallet(&network, "payments").await.unwrap(), "max_fee"), json!([950, 950]));
}

#[tokio::test]
async fn a_list_reports_where_a_row_is_paid_after_a_reorg_that_came_while_it_waited() {
    let pace = Pace { epoch_blocks: 5_000, emergency_delay: EMERGENCY_DELAY, basalt_block_ms: 3_600_000 };
    let mut network = Network::founded_at(pace).await;
    NODES.into_iter().for_each(|node| network.start(node));
    let (node, basalt) = (network.client("device-1"), network.basalt());
    let mine_payout = async |count| {
        network.until("device-1", "the payout is sent", |it| it.withdrawals.accepted == count).await;
        basalt.mine(1).await.unwrap();
    };
    wallet(&network, "withdraw 10000sat @ --reference order-0").await.unwrap();
    mine_payout(1).await;
    write_list(&network, 0..2, "");
    let mut command = network.command(&[
        "wallet",
        "pay",
        "list.csv",
        TOTAL,
        "--yes",
        "--wait",
        "--max-fee",
        "1sat",
        "--json",
    ]);
    let mut paying = Process::start(&mut command, &network.path("pay.log"));
    until("the first row is paid", async || network.read("pay.log").contains("1 paid").then_some(())).await;

    basalt.reorg(1).await.unwrap();
    network.until("device-1", "the payout is undone", |it| it.withdrawals.paid == 0).await;
    wallet(&network, "withdraw 10001sat @ --reference order-1 --max-fee 9000sat").await.unwrap();
    mine_payout(2).await;

    assert!(paying.succeeds().await, "{}", network.read("pay.log"));
    let rows: Vec<Value> = serde_json::from_str(network.read("pay.log").lines().last().unwrap()).unwrap();
    let said: api::RequestStatus = serde_json::from_value(rows[0]["request"].clone()).unwrap();
    let now = answer(async || node.request(said.id).await).await.unwrap().unwrap();
    assert_eq!(said.withdrawal.unwrap().payment, now.withdrawal.unwrap().payment);
}

#[tokio::test]
async fn every_row_whose_reference_is_taken_is_named() {
    let network = Network::running().await;
    write_list(&network, 0..30, "");
    wallet(&network, "pay list.csv --total=# --yes").await.unwrap();
    network
        .write("list.csv", &list_of(&String::from_iter((0..30).map(|it| format!("order-{it},@,20000\n")))));

    let refusal = wallet(&network, "pay list.csv --total=# --yes").await.unwrap_err().message;

    let lines = Vec::from_iter(refusal.lines().filter_map(|it| it.split_once(':')).map(|it| it.0));
    assert_eq!(lines, Vec::from_iter((2..32).map(|line| format!("line {line}"))));
}

#[tokio::test]
async fn the_python_example_keeps_no_faulty_order_and_one_in_its_books_stops_no_other() {
    let network = Network::running().await;
    let mut python = network.program(repository(".venv/bin/python"));
    python.arg("-B").arg(repository("crates/larkspur/tests/product/bad_orders.py"));

    let (succeeded, printed) = network.output(python).await;

    assert!(succeeded, "{printed}");
    assert_eq!(withdrawals_made(&network).await, 1);
}

#[tokio::test]
async fn an_accounts_requests_are_listed_whether_they_wait_are_recorded_or_are_saved() {
    let mut network = Network::running().await;
    restart_with_index(&mut network, "device-1", true);
    network.until("device-1", "it is ready", |status| status.reason.is_none()).await;
    let saved = wallet(&network, "withdraw 1btc @ --reference saved --wait").await.unwrap();
    network.kill_between_seals(["device-3", "device-4"]).await;
    write_list(&network, 0..3, "");
    wallet(&network, "pay list.csv --total=# --yes").await.unwrap();
    let status =
        network.until("device-1", "they are recorded", |status| status.withdrawals.recorded == 4).await;
    network.until("device-1", "they are deep", |it| it.tip.height > status.tip.height.plus(20)).await;
    let held = wallet(&network, "withdraw 1btc @ --reference held --max-fee 1sat").await.unwrap();

    let (node, mut listed, mut from) = (network.client("device-1"), Vec::new(), Some(u64::MAX));
    while from.is_some() {
        let page = PageQuery { from, limit: Some(2) };
        let page = answer(async || {
            node.account_requests(network.key("wallet"), RequestsQuery::default(), page).await
        })
        .await
        .unwrap();
        listed.extend(page.items);
        from = page.next;
    }
    assert_eq!((listed.len(), BTreeSet::from_iter(listed.iter().map(|it| it.id)).len()), (5, 5));
    assert_eq!(json!([listed[0].id, listed[4].id]), json!([held["id"], saved["id"]]));
    assert!(listed[0].what_to_do.as_ref().unwrap().contains("higher max_fee"));

    for (node, count) in [("device-1", 5), ("device-2", 4)] {
        let rows = wallet(&network, &format!("payments --node {}", network.url(node))).await.unwrap();
        assert_eq!(column(&rows, "id"), column(&json!(listed[..count]), "id"));
    }
    let (_, said) = network.output(network.command(&["wallet", "payments"])).await;
    assert!(said.contains(&format!("larkspur wallet reprice {}", id_of(&held))), "{said}");
}

#[tokio::test]
async fn a_statement_adds_up_to_the_balance_and_each_range_opens_where_the_one_before_it_closed() {
    let mut network = Network::running().await;
    restart_with_index(&mut network, "device-1", true);
    network.until("device-1", "it is ready", |status| status.reason.is_none()).await;
    wallet(&network, "new --key friend.key").await.unwrap();
    let [own, friend] = ["wallet", "friend"].map(|name| Bech32Key(network.key(name)));
    for command in [
        "deposit --faucet 1btc".into(),
        format!("transfer 2btc {friend} --new --wait"),
        format!("transfer 1btc {own} --key friend.key --reference =1+1 --wait"),
        format!("transfer 3btc {own} --new --wait"),
        "cancel --reference rent --wait".into(),
        "withdraw 4btc @ --reference order-1 --wait".into(),
    ] {
        wallet(&network, &command).await.unwrap();
    }

    for key in ["wallet.key", "friend.key"] {
        let balance =
            wallet(&network, &format!("balance --key {key}")).await.unwrap()["saved"]["balance"].take();
        assert_eq!(
            wallet(&network, &format!("statement --key {key}")).await.unwrap()["closing_balance"],
            balance
        );
    }
    let all = wallet(&network, "statement --from 2020-01-01 --to 2200-01-01").await.unwrap();
    let entries = &all["entries"];
    assert_eq!(
        column(entries, "kind"),
        json!(["opening", "deposit", "transfer", "transfer", "transfer", "cancel", "withdraw"])
    );
    assert_eq!(column(entries, "fee").as_array().unwrap()[2..6], [1_100, 0, 100, 100]);
    assert_eq!(
        column(entries, "amount").as_array().unwrap()[2..],
        [-200_000_000, 100_000_000, 0, 0, -400_000_000]
    );

    let middle =
        wallet(&network, &format!("statement --from {} --to {}", entries[2]["height"], entries[4]["height"]))
            .await
            .unwrap();
    assert_eq!(
        (&middle["opening_balance"], &middle["closing_balance"]),
        (&entries[1]["balance"], &entries[4]["balance"])
    );
    assert_eq!((&middle["complete"], &all["complete"]), (&json!(true), &json!(false)));
    let time = entries[3]["time"].as_str().unwrap().replace('Z', ".001Z");
    let [before, after] = [format!("statement --to {time}"), format!("statement --from {time}")];
    let (before, after) = (wallet(&network, &before).await.unwrap(), wallet(&network, &after).await.unwrap());
    assert!(
        before["closing_balance"] == after["opening_balance"]
            && after["opening_balance"] != all["closing_balance"]
    );
    let (_, csv) = network.output(network.command(&["wallet", "statement", "--csv"])).await;
    assert!(csv.contains(",transfer,'=1+1,,100000000,0,0,"), "{csv}");
}

/// In a user namespace of its own, even root is bound by the folder's mode.
#[tokio::test]
async fn a_list_is_paid_with_a_key_whose_folder_cannot_be_written() {
    let network = Network::running().await;
    let set_mode = |mode| fs::set_permissions(network.path("secrets"), Permissions::from_mode(mode)).unwrap();
    fs::create_dir(network.path("secrets")).unwrap();
    fs::copy(network.path("wallet.key"), network.path("secrets/wallet.key")).unwrap();
    set_mode(0o500);
    write_list(&network, 0..2, "");

    let said = until("the node answers", async || {
        let mut command = network.program("unshare");
        command.args(["--user", env!("CARGO_BIN_EXE_larkspur")]);
        command.args("wallet pay list.csv --total=20001sat --yes --json --key secrets/wallet.key".split(' '));
        let (succeeded, said) = network.output(command).await;
        let error = serde_json::from_str::<api::Error>(said.lines().last().unwrap_or_default());
        assert!(succeeded || error.is_ok_and(|it| it.is_transient()), "{said}");
        succeeded.then_some(said)
    })
    .await;

    set_mode(0o700);
    assert!(said.contains("the outbox cannot be written"), "{said}");
    network.until("device-1", "both are paid", |status| status.withdrawals.paid == 2).await;
}

#[tokio::test]
async fn a_list_is_paid_if_a_command_that_has_overtaken_it_has_left_enough() {
    let network = Network::running().await;
    network.write("list.csv", &format!("reference,address,amount\nshop-order-1,{RECIPIENT},6btc"));
    let mut pay = until("it asks", async || {
        let mut command = network.command(&["wallet", "pay", "list.csv"]);
        let log = fs::File::create(network.path("pay.log")).unwrap();
        let mut pay = command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(log).spawn().unwrap();
        let has_asked = || network.read("pay.log").contains("[y/N]");
        until("it asks or ends", async || (has_asked() || pay.try_wait().unwrap().is_some()).then_some(()))
            .await;
        has_asked().then_some(pay)
    })
    .await;
    wallet(&network, "withdraw 3.995btc @ --reference rent --max-fee 0.009btc --allow-high-fee")
        .await
        .unwrap();

    pay.stdin.take().unwrap().write_all(b"y\n").unwrap();

    until("it ends", async || pay.try_wait().unwrap()).await;
    assert!(!network.read("pay.log").contains("meanwhile"), "{}", network.read("pay.log"));
    network.until("device-1", "both are paid", |status| status.withdrawals.paid == 2).await;
}
