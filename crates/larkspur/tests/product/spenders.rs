//! An exchange whose account's key is offline, and whose spender's key is stolen.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs;

use api::{DepositState, ErrorCode, Outcome, PageQuery, SpenderQuery};
use chain::testing::recipient;
use chain::{Action, DAY_SLOTS, Genesis, Once, Request};
use primitives::{Bech32Key, GenesisHash, Height, Sats, SecretKey};
use serde_json::{Value, json};

use crate::audit::verdict_at;
use crate::dashboard::shows;
use crate::deposits::{address, pay, reaches};
use crate::exchange::restart_with_index;
use crate::http::answer;
use crate::lists::{column, list_of, wallet, write_list};
use crate::network::{Network, Process, RECIPIENT, repository, until};
use crate::reruns::withdrawals_made;

/// An exchange with 10 BTC, whose key is in `cold.key`.
struct Exchange {
    network: Network,
    account: Bech32Key,
}

impl Exchange {
    async fn new() -> Self {
        let mut network = Network::running().await;
        restart_with_index(&mut network, "device-1", true);
        let account = Bech32Key(network.key("wallet"));
        fs::rename(network.path("wallet.key"), network.path("cold.key")).unwrap();
        network.until("device-1", "it is back", |it| it.sync_state == api::SyncState::Ready).await;
        Self { network, account }
    }

    async fn run(&self, command: &str) -> Result<Value, api::Error> {
        wallet(&self.network, &format!("{command} --account {}", self.account)).await
    }

    async fn new_key(&self, name: &str) -> Bech32Key {
        wallet(&self.network, &format!("new --key {name}.key")).await.unwrap();
        Bech32Key(self.network.key(name))
    }

    /// Writes the signed `file`. The cold key meets no node.
    async fn sign(&self, what: &str, file: &str) {
        self.run(&format!("prepare {what} --out {file}.unsigned")).await.unwrap();
        let sign = format!("sign {file}.unsigned --yes --key cold.key --out {file} --node=");
        wallet(&self.network, &sign).await.unwrap();
    }

    /// Anyone can do this.
    async fn submit(&self, file: &str) -> Result<Value, api::Error> {
        wallet(&self.network, &format!("submit {file} --wait")).await
    }

    async fn appoint(&self, spender: Bech32Key, limit: u64) {
        let file = format!("appoint-{spender}-{limit}");
        self.sign(&format!("--appoint {spender} --daily-limit {limit}sat"), &file).await;
        assert_eq!(self.submit(&file).await.unwrap()["state"], "saved");
    }

    /// Pays `list.csv`, and returns whether that succeeded and each row.
    async fn pay_list(&self, key: &str) -> (bool, Value) {
        let command = format!(
            "wallet pay list.csv --total=# --yes --wait --json --key {key} --account {}",
            self.account
        );
        let (succeeded, said) =
            self.network.output(self.network.command(&Vec::from_iter(command.split(' ')))).await;
        (succeeded, serde_json::from_str(said.lines().find(|it| it.starts_with('[')).expect(&said)).unwrap())
    }

    async fn take_a_deposit(&self) {
        let node = self.network.client("device-2");
        let to = address(&node, self.account.0, None).await;
        reaches(&node, pay(&self.network, &[(&to.script, Sats(1_000_000))]).await, DepositState::Saved).await;
    }

    /// Its entries, once the index has every block that is saved now.
    async fn statement(&self) -> Vec<Value> {
        let entries = self.run("statement").await.unwrap()["entries"].take();
        serde_json::from_value(entries).unwrap()
    }
}

/// Someone with a copy of a spender's key.
struct Thief<'a> {
    exchange: &'a Exchange,
    genesis: GenesisHash,
    secret: SecretKey,
    is_at_the_limit: Cell<bool>,
}

fn loot(sats: u64, max_fee: u64) -> Action {
    Action::Withdraw { script: recipient(666), amount: Sats(sats), max_fee: Sats(max_fee) }
}

impl<'a> Thief<'a> {
    fn new(exchange: &'a Exchange, key_file: &str) -> Self {
        let genesis: Genesis = serde_json::from_str(&exchange.network.read("genesis.json")).unwrap();
        let secret = keyfile::read_one(&exchange.network.path(key_file)).unwrap();
        Self { exchange, genesis: genesis.hash(), secret, is_at_the_limit: false.into() }
    }

    fn sign(&self, reference: &str, action: Action) -> Request {
        let (account, once) = (self.exchange.account.0, Once::Named { last_height: Height::MAX });
        Request::sign_for(self.genesis, &self.secret, account, once, action, reference.parse().unwrap())
    }

    /// Has each action recorded under the reference of a row.
    async fn take_references(&self, rows: impl Iterator<Item = (u64, Action)>) {
        let node = self.exchange.network.client("device-1");
        for request in rows.map(|(row, action)| self.sign(&format!("order-{row}"), action)) {
            answer(async || node.submit(&request).await).await.unwrap();
            until("it is recorded", async || node.request(request.id()).await.ok()??.height).await;
        }
    }

    /// Offers a node cancellations, withdrawals and withdrawals that never pay, until it knows of the revocation. Each node gets others.
    async fn flood(&self, node: &str) {
        let client = self.exchange.network.client(node);
        let kinds = [Action::Cancel, loot(20_000, 9_000), loot(300, 1)];
        let mut requests = (0..)
            .zip(kinds.iter().cycle())
            .map(|(it, kind)| self.sign(&format!("{node}-{it}"), kind.clone()));
        loop {
            let batch = Vec::from_iter(requests.by_ref().take(150));
            let outcomes = answer(async || client.submit_batch(&batch).await).await.unwrap();
            let has = |code| outcomes.iter().any(|it| matches!(it, Outcome::Refused(no) if no.code == code));
            self.is_at_the_limit.update(|it| it || has(ErrorCode::OverLimit));
            if has(ErrorCode::SpenderRevoked) {
                return;
            }
        }
    }
}

/// The most that these entries of a statement have cost in any 24 hours of chain time.
async fn most_in_a_day(network: &Network, entries: impl Iterator<Item = &Value>) -> u64 {
    let (node, mut by_height, mut by_slot) =
        (network.client("device-1"), BTreeMap::<_, u64>::new(), BTreeMap::new());
    for entry in entries {
        let cost = entry["amount"].as_i64().unwrap().unsigned_abs() + entry["fee"].as_u64().unwrap();
        *by_height.entry(Height(entry["height"].as_u64().unwrap())).or_default() += cost;
    }
    for (height, cost) in by_height {
        by_slot.insert(answer(async || node.block(height).await).await.unwrap().unwrap().slot.0, cost);
    }
    by_slot.keys().map(|&from| by_slot.range(from..=from + DAY_SLOTS).map(|it| it.1).sum()).max().unwrap()
}

#[tokio::test]
async fn a_key_that_is_stolen_in_the_middle_of_a_payroll_costs_at_most_its_limit_and_no_row_is_paid_twice() {
    const LIMIT: u64 = 2_000_000;
    let exchange = Exchange::new().await;
    let (network, account) = (&exchange.network, exchange.account);
    let (stolen, fresh) = (exchange.new_key("stolen").await, exchange.new_key("fresh").await);
    exchange.sign(&format!("--revoke {stolen}"), "revocation").await;
    exchange.appoint(stolen, LIMIT).await;

    // Forty rows are paid, and the other sixty wait for a lower fee.
    write_list(network, 0..40, "");
    assert!(exchange.pay_list("stolen.key").await.0);
    write_list(network, 0..100, "");
    let payroll = format!(
        "wallet pay list.csv --total=# --yes --wait --max-fee 50sat --key stolen.key --account {account}"
    );
    let mut payroll = Process::start(
        &mut network.command(&Vec::from_iter(payroll.split(' '))),
        &network.path("payroll.log"),
    );
    until("they wait", async || {
        network.read("payroll.log").contains("\n  100 payments: 60 held").then_some(())
    })
    .await;

    let thief = Thief::new(&exchange, "stolen.key");
    thief
        .take_references(
            (40..45).map(|it| (it, Action::Cancel)).chain((45..50).map(|it| (it, loot(1_000, 9_000)))),
        )
        .await;
    let revoke = async {
        until("the thief is at the limit", async || thief.is_at_the_limit.get().then_some(())).await;
        assert_eq!(exchange.submit("revocation").await.unwrap()["state"], "saved");
    };
    tokio::join!(thief.flood("device-1"), thief.flood("producer-1"), revoke, exchange.take_a_deposit());
    assert!(!payroll.succeeds().await && network.read("payroll.log").contains("has revoked its spender"));

    exchange.appoint(fresh, LIMIT).await;
    let ((succeeded, rows), ()) = tokio::join!(exchange.pay_list("fresh.key"), exchange.take_a_deposit());

    let states = [["paid"; 40].as_slice(), &["cancelled"; 5], &["taken"; 5], &["paid"; 50]].concat();
    assert_eq!((succeeded, column(&rows, "state")), (false, json!(states)));
    assert!(rows[45]["error"]["message"].as_str().unwrap().contains(&format!("revoked spender {stolen}")));
    let made = withdrawals_made(network).await;
    assert_eq!(column(&exchange.pay_list("cold.key").await.1, "state"), json!(states));
    assert_eq!(withdrawals_made(network).await, made);
    network.write(
        "list.csv",
        &list_of(&String::from_iter((40..50).map(|it| format!("again-{it},@,{}\n", 10_000 + it)))),
    );
    assert!(exchange.pay_list("fresh.key").await.0);

    let entries = exchange.statement().await;
    let mut paid = Vec::from_iter(
        entries.iter().filter(|it| it["party"] == RECIPIENT).map(|it| -it["amount"].as_i64().unwrap()),
    );
    paid.sort_unstable();
    assert_eq!(paid, Vec::from_iter(10_000..10_100));
    assert_eq!(entries.iter().filter(|it| it["kind"] == "deposit").count(), 2);
    let most = most_in_a_day(network, entries.iter().filter(|it| it["signer"] == json!(stolen))).await;
    assert!((400_000..=LIMIT).contains(&most), "{most}");
    assert_eq!(verdict_at(network, &network.operator_url("device-1")).await.0, 0);
}

#[tokio::test]
async fn a_payment_over_the_limit_says_when_it_fits_and_holds_up_no_other() {
    let exchange = Exchange::new().await;
    let (network, hot) = (&exchange.network, exchange.new_key("hot").await);
    let withdraw = async |sats, name| {
        exchange.run(&format!("withdraw {sats}sat @ --reference {name} --key hot.key")).await
    };
    assert!(withdraw(9_000, "early").await.unwrap_err().message.contains("is not the key of"));
    exchange.appoint(hot, 100_000).await;
    withdraw(60_000, "first").await.unwrap();

    let (later, never) =
        (withdraw(50_000, "second").await.unwrap_err(), withdraw(100_000, "second").await.unwrap_err());
    assert_eq!(
        (later.code, never.code, never.fits_at_ms),
        (ErrorCode::OverLimit, ErrorCode::OverLimit, None)
    );
    assert!(later.fits_at_ms.is_some() && later.message.contains("will fit within"), "{later:?}");
    network.write("list.csv", &list_of("second,@,50000\nthird,@,9000"));
    let (succeeded, rows) = exchange.pay_list("hot.key").await;
    assert_eq!((succeeded, column(&rows, "state")), (false, json!(["refused", "paid"])));
    assert!(rows[0]["error"]["fits_at_ms"].is_u64());

    exchange.sign(&format!("--appoint {hot} --daily-limit 1sat"), "overtaken").await;
    exchange.appoint(hot, 200_000).await;
    assert!(exchange.submit("overtaken").await.unwrap_err().what_to_do.contains("sign it again"));
    assert!(exchange.pay_list("hot.key").await.0);
    let listed = exchange.run("spenders").await.unwrap();
    assert_eq!((&listed[0]["key"], &listed[0]["daily_limit"]), (&json!(hot), &json!(200_000)));
    assert!(listed[0]["spent"].as_u64().unwrap() > 119_000);
    assert_eq!(withdrawals_made(network).await, 3);
}

#[tokio::test]
async fn a_spenders_key_transfers_cancels_signs_files_and_buys_watches_from_its_own_balance() {
    let exchange = Exchange::new().await;
    let (network, account, hot) = (&exchange.network, exchange.account, exchange.new_key("hot").await);
    exchange.appoint(hot, 1_000_000).await;
    let run = async |command: &str| exchange.run(&format!("{command} --key hot.key")).await;

    run(&format!("transfer 50000sat {hot} --reference float --wait")).await.unwrap();
    run("watch 1-100 --wait").await.unwrap();
    let held = run("withdraw 9000sat @ --reference rent --max-fee 1sat").await.unwrap();
    let (page, spender) = (format!("/#/withdrawal/{}", held["id"].as_str().unwrap()), hot.to_string());
    let terms = ["Signed by the spender", &spender, &account.to_string()];
    shows(network, "device-1", &page, &terms).await;
    run(&format!("reprice {} --wait", held["id"].as_str().unwrap())).await.unwrap();
    shows(network, "device-1", "/#/withdrawal/0", &terms).await;
    shows(network, "device-1", &format!("/#/search/{account}"), &["signed by ", "Spender appointed"]).await;
    run("cancel --reference wages --wait").await.unwrap();
    run("prepare --reference tax --to @ --amount 8000sat --out tax.unsigned").await.unwrap();
    run("sign tax.unsigned --yes --out tax").await.unwrap();
    exchange.submit("tax").await.unwrap();
    run(&format!("prepare --appoint {hot} --daily-limit 9btc --out raise.unsigned")).await.unwrap();
    for command in ["sign raise.unsigned --yes --out raise", "advertise", "redeposit"] {
        assert!(run(command).await.unwrap_err().message.contains("is not the key of"), "{command}");
    }

    let entries = json!(exchange.statement().await[1..]);
    assert_eq!(column(&entries, "kind"), json!(["appoint", "transfer", "withdraw", "cancel", "withdraw"]));
    assert_eq!(column(&entries, "signer"), json!([account, hot, hot, hot, hot]));
    let node = network.client("device-1");
    let watch = answer(async || node.account_history(hot.0, PageQuery::default()).await)
        .await
        .unwrap()
        .items
        .remove(0);
    let query = api::RequestQuery { id: watch.request.map(|it| it.id), ..Default::default() };
    let bought = answer(async || node.signed_request(hot.0, &query).await).await.unwrap().unwrap();
    assert!(matches!(bought.action, Action::Watch { watch, .. } if watch.account == account.0));
    let stranger = answer(async || node.spender(hot.0, account.0, SpenderQuery::default()).await).await;
    assert_eq!(stranger.unwrap_err().code(), Some(ErrorCode::NotASpender));
}

#[tokio::test]
async fn the_python_example_pays_as_a_spender_and_leaves_the_rest_to_another_key() {
    let exchange = Exchange::new().await;
    let (hot, revoked) = (exchange.new_key("hot").await, exchange.new_key("revoked").await);
    exchange.appoint(hot, 100_000).await;
    exchange.appoint(revoked, 9_000_000).await;
    exchange.sign(&format!("--revoke {revoked}"), "revocation").await;
    exchange.submit("revocation").await.unwrap();

    let mut python = exchange.network.program(repository(".venv/bin/python"));
    python
        .arg(repository("crates/larkspur/tests/product/spenders.py"))
        .env("LARKSPUR_ACCOUNT", exchange.account.to_string());
    let (succeeded, printed) = exchange.network.output(python).await;

    assert!(succeeded && printed.contains("large waits") && printed.contains("has revoked"), "{printed}");
    assert_eq!(withdrawals_made(&exchange.network).await, 2);
}

#[tokio::test]
async fn another_key_goes_on_with_a_spenders_payment_but_takes_none_of_its_terms() {
    let exchange = Exchange::new().await;
    let (network, hot) = (&exchange.network, exchange.new_key("hot").await);
    exchange.appoint(hot, 100_000).await;
    let (node, held) =
        (network.client("device-1"), Thief::new(&exchange, "hot.key").sign("rent", loot(9_000, 1)));
    answer(async || node.submit(&held).await).await.unwrap();

    let refusal = exchange.run(&format!("reprice {} --key cold.key", held.id())).await.unwrap_err();
    assert!(refusal.message.contains("another spender has signed"), "{refusal:?}");
    let to = api::address_of(&recipient(666)).unwrap();
    for key in ["cold", "hot"] {
        let paid =
            exchange.run(&format!("withdraw 9000sat {to} --reference rent --wait --key {key}.key")).await;
        assert_eq!(paid.unwrap()["id"], json!(held.id()));
    }

    let query = api::RequestQuery { id: Some(held.id()), ..Default::default() };
    let recorded = answer(async || node.signed_request(held.account, &query).await).await.unwrap().unwrap();
    assert_eq!((recorded.spender, withdrawals_made(network).await), (None, 1));
    assert!(recorded.last_height() < held.last_height());
}

#[tokio::test]
async fn a_payment_without_a_reference_is_not_made_twice_by_a_rerun_under_another_key() {
    let exchange = Exchange::new().await;
    let hot = exchange.new_key("hot").await;
    exchange.appoint(hot, 100_000).await;
    let withdraw = async |key| exchange.run(&format!("withdraw 9000sat @ --new --key {key}.key")).await;

    let first = withdraw("cold").await.unwrap();
    let rerun = withdraw("hot").await;

    assert!(rerun.unwrap_err().what_to_do.contains("--reference"));
    exchange.run(&format!("status {} --wait", first["id"].as_str().unwrap())).await.unwrap();
    assert_eq!(withdrawals_made(&exchange.network).await, 1);
}

#[tokio::test]
async fn a_key_that_has_signed_for_an_account_signs_nothing_until_one_is_named() {
    let exchange = Exchange::new().await;
    let (network, hot) = (&exchange.network, exchange.new_key("hot").await);
    exchange.appoint(hot, 1_000_000).await;
    let as_deployed = network.read("hot.key");
    exchange.run(&format!("transfer 90000sat {hot} --reference float --wait --key hot.key")).await.unwrap();
    fs::copy(network.path("hot.key"), network.path("copy.key")).unwrap();
    network.write("hot.key", &as_deployed);
    fs::copy(network.path("hot.key"), network.path("unused.key")).unwrap();
    let mut making = network.command(&["wallet", "new", "--key", "next.key"]);
    assert!(making.env("LARKSPUR_ACCOUNT", exchange.account.to_string()).output().unwrap().status.success());
    write_list(network, 0..1, "");

    for (key, node) in
        [("hot", "device-2"), ("copy", "device-2"), ("next", "device-2"), ("unused", "device-1")]
    {
        let key = format!("{key}.key --node {}", network.url(node));
        for command in [
            "withdraw 9000sat @ --reference rent",
            "pay list.csv --total=# --yes",
            "cancel --reference rent",
            "cancel-list list.csv --yes",
            "watch 1-5",
        ] {
            let refusal = wallet(network, &format!("{command} --key {key}")).await.expect_err(command);
            assert!(refusal.message.contains(&exchange.account.to_string()), "{refusal:?}");
        }
    }
    wallet(network, &format!("withdraw 9000sat @ --reference rent --key hot.key --account {hot}"))
        .await
        .unwrap();
}

#[tokio::test]
async fn a_copy_of_a_spenders_key_that_lacks_the_note_signs_nothing_at_a_node_without_the_index() {
    let exchange = Exchange::new().await;
    let (network, hot) = (&exchange.network, exchange.new_key("hot").await);
    exchange.appoint(hot, 1_000_000).await;
    fs::copy(network.path("hot.key"), network.path("unused.key")).unwrap();
    exchange.run(&format!("transfer 90000sat {hot} --reference float --wait --key hot.key")).await.unwrap();

    for command in ["withdraw 9000sat @", "cancel"] {
        let command =
            format!("{command} --reference rent --key unused.key --node {}", network.url("device-2"));
        let refusal = wallet(network, &command).await.expect_err("it signed for its own account");
        assert!(refusal.message.contains(&exchange.account.to_string()), "{refusal:?}");
    }
}

#[tokio::test]
async fn what_a_new_spender_has_paid_or_cancelled_in_its_own_account_is_not_paid_from_the_one_that_it_serves()
{
    let exchange = Exchange::new().await;
    let (network, hot) = (&exchange.network, exchange.new_key("hot").await);
    exchange.appoint(hot, 1_000_000).await;
    exchange.run(&format!("transfer 90000sat {hot} --reference float --wait --key cold.key")).await.unwrap();
    wallet(network, "withdraw 9000sat @ --reference rent --key hot.key --wait").await.unwrap();
    wallet(network, "cancel --reference tax --key hot.key --wait").await.unwrap();

    let pay =
        async |it| exchange.run(&format!("withdraw 9000sat @ --reference {it} --key hot.key --wait")).await;
    for reference in ["rent", "tax"] {
        let refusal = pay(reference).await.expect_err(reference);
        assert!(refusal.message.contains("in its own account"), "{refusal:?}");
    }

    pay("food").await.unwrap();
    assert_eq!(withdrawals_made(network).await, 2);
}

#[tokio::test]
async fn a_row_over_the_limit_is_not_signed_and_keeps_no_money_from_smaller_payments() {
    let exchange = Exchange::new().await;
    let (network, hot) = (&exchange.network, exchange.new_key("hot").await);
    exchange.appoint(hot, 500_000_000).await;
    network.write(
        "list.csv",
        &list_of("large,@,900000000\nfirst,@,300000000\nsecond,@,250000000\nthird,@,9000"),
    );

    let (succeeded, rows) = exchange.pay_list("hot.key").await;

    assert_eq!((succeeded, column(&rows, "state")), (false, json!(["refused", "paid", "refused", "paid"])));
    assert_eq!(crate::fates::outbox(network, "hot.key"), []);
}

#[tokio::test]
async fn an_appointment_that_no_longer_holds_is_not_reported_as_the_limit() {
    let exchange = Exchange::new().await;
    let hot = exchange.new_key("hot").await;
    exchange.appoint(hot, 1_000).await;
    exchange.appoint(hot, 50_000).await;

    let refusal = exchange.submit(&format!("appoint-{hot}-1000")).await.expect_err("it showed the old limit");
    assert!(refusal.message.contains("limit of 50000 sat"), "{refusal:?}");

    exchange.sign(&format!("--revoke {hot}"), "revocation").await;
    exchange.submit("revocation").await.unwrap();
    assert!(exchange.submit(&format!("appoint-{hot}-50000")).await.unwrap_err().message.contains("revoked"));
}

#[tokio::test]
async fn the_cold_key_signs_no_appointment_that_could_be_kept_for_later() {
    let exchange = Exchange::new().await;
    let (network, hot) = (&exchange.network, exchange.new_key("hot").await);
    exchange.appoint(hot, 1_000).await;
    exchange.run(&format!("prepare --appoint {hot} --daily-limit 50btc --out honest")).await.unwrap();
    let sign = async |nonce: u64, out: &str, flags: &[&str]| {
        network.write(
            "shown",
            &network.read("honest").replace(r#""nonce": 1"#, &format!(r#""nonce": {nonce}"#)),
        );
        let sign = ["wallet", "sign", "shown", "--yes", "--key", "cold.key", "--out", out];
        let (succeeded, said) = network.output(network.command(&[&sign, flags].concat())).await;
        assert!(said.contains(&format!("nonce        {nonce}")), "{said}");
        succeeded
    };

    assert!(!sign(2, "ahead", &[]).await && !sign(2, "ahead", &["--nonce", "1"]).await);
    assert!(sign(1, "due", &[]).await);
    assert!(!sign(2, "spare", &[]).await, "a second copy would outlast the first");
    assert!(sign(7, "confirmed", &["--nonce", "7"]).await);
}

#[tokio::test]
async fn a_revoked_keys_request_keeps_no_money_from_the_key_that_takes_its_file() {
    let exchange = Exchange::new().await;
    let (network, old, new) =
        (&exchange.network, exchange.new_key("hot").await, exchange.new_key("next").await);
    exchange.appoint(old, 900_000_000).await;
    exchange.appoint(new, 900_000_000).await;
    let account = exchange.account.to_string();
    let rent =
        ["withdraw", "8btc", RECIPIENT, "--reference", "rent", "--key", "hot.key", "--account", &account];
    crate::fates::lose(network, &rent).await;
    exchange.sign(&format!("--revoke {old}"), "revocation").await;
    exchange.submit("revocation").await.unwrap();
    fs::rename(network.path("next.key"), network.path("hot.key")).unwrap();

    exchange.run("withdraw 8btc @ --reference wages --key hot.key").await.unwrap();
}
