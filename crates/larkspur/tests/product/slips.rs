//! Someone who mistypes or pastes, or whose disk or node fails at a bad moment.

use std::fs;
use std::sync::mpsc;

use api::{DepositState, ErrorCode};
use primitives::{Bech32Key, Sats};
use serde_json::Value;

use crate::deposits::{address, alice, pay, reaches};
use crate::network::{Network, Process, RECIPIENT, until};
use crate::proxy;

/// The files in the wallet's outbox whose names start with `kind`.
fn outbox(network: &Network, kind: &str) -> Vec<std::path::PathBuf> {
    let files = fs::read_dir(network.path("wallet.key.outbox")).unwrap().map(Result::unwrap);
    files.filter(|it| it.file_name().to_str().unwrap().starts_with(kind)).map(|it| it.path()).collect()
}

#[tokio::test]
async fn a_slip_is_refused_before_anything_is_signed_and_a_payment_shows_what_it_pays() {
    let network = Network::running().await;
    let (account, link) = (Bech32Key(alice()).to_string(), format!(" bitcoin:{RECIPIENT}?amount=0.05\r"));
    for (slip, cause) in [
        (&["withdraw", "50btc", RECIPIENT, "--new"][..], "the account has 10 BTC"),
        (&["withdraw", "10btc", RECIPIENT, "--reference", "rent"], "the account has 10 BTC"),
        (&["transfer", "999999500sat", &account, "--new"], "the account has 10 BTC"),
        (&["withdraw", "1btc", RECIPIENT, "--new", "--max-fee", "400btc"], "allows a fee of 400 BTC"),
        (&["withdraw", "0.5btc", &link, "--new"], "the link asks for 0.05 BTC"),
        (&["withdraw", "all", &link, "--new"], "the link asks for 0.05 BTC"),
        (&["withdraw", "1btc", &account, "--new"], "a Larkspur account"),
    ] {
        let refusal = network.run(&[&["wallet"], slip].concat()).await.expect_err(cause);
        assert!(refusal.message.contains(cause), "{slip:?}: {refusal:?}");
        assert_eq!(outbox(&network, ""), outbox(&network, "seen"), "{slip:?} was signed");
    }

    let (_, said) =
        network.output(network.command(&["wallet", "withdraw", "5,000,000 sat", &link, "--new"])).await;
    assert!(said.contains(&format!("paying 0.05 BTC (5000000 sat) to {RECIPIENT}, for a fee of")), "{said}");
    assert!(said.lines().any(|it| it.starts_with("amount") && it.ends_with("(5000000 sat)")), "{said}");
}

/// A link to itself gives an error that is not "not found", even to root.
#[tokio::test]
async fn a_file_that_cannot_be_read_is_not_taken_for_one_that_is_missing() {
    let network = Network::running().await;
    let withdraw = ["wallet", "withdraw", "1btc", RECIPIENT, "--new", "--max-fee", "1sat"];
    let first = network.run(&withdraw).await.unwrap();

    for file in
        outbox(&network, "").into_iter().chain(["wallet.key", "wallet.key.outbox"].map(|it| network.path(it)))
    {
        fs::rename(&file, network.path("aside")).unwrap();
        std::os::unix::fs::symlink(&file, &file).unwrap();

        let refusal = network.run(&withdraw).await.expect_err(file.to_str().unwrap());

        assert!(refusal.message.contains("symbolic links"), "{file:?}: {refusal:?}");
        fs::remove_file(&file).and_then(|()| fs::rename(network.path("aside"), &file)).unwrap();
    }
    assert_eq!(network.run(&withdraw).await.unwrap()["id"], first["id"]);
}

#[tokio::test]
async fn a_strangers_request_is_never_shown_as_the_users() {
    let network = Network::running().await;
    let other = network.run(&["wallet", "new", "--key", "other.key"]).await.unwrap();
    let transfer =
        network.run(&["wallet", "transfer", "1btc", other["account"].as_str().unwrap(), "--new"]).await;
    let withdrawal = network.run(&["wallet", "withdraw", "1btc", RECIPIENT, "--new", "--wait"]).await;

    let refusal = network.run(&["wallet", "status", "0", "--key", "other.key"]).await.unwrap_err();
    assert!(refusal.message.contains("another account's"), "{refusal:?}");
    for request in [transfer.unwrap(), withdrawal.unwrap()] {
        for (key, is_foreign) in [("other.key", true), ("wallet.key", false)] {
            let status = ["wallet", "status", request["id"].as_str().unwrap(), "--wait", "--key", key];
            let (succeeded, said) = network.output(network.command(&status)).await;
            assert!(succeeded && said.contains("not this wallet's") == is_foreign, "{said}");
        }
    }
}

#[tokio::test]
async fn a_number_in_the_queue_does_not_get_a_strangers_receipt() {
    let network = Network::running().await;
    network.run(&["wallet", "new", "--key", "other.key"]).await.unwrap();
    network.run(&["wallet", "withdraw", "1btc", RECIPIENT, "--new", "--wait"]).await.unwrap();

    let receipt =
        network.run(&["wallet", "receipt", "0", "--out", "receipt.json", "--key", "other.key"]).await;

    assert!(receipt.expect_err("it wrote one").message.contains("another account's"));
}

#[tokio::test]
async fn a_statement_is_refused_if_its_range_runs_backwards_or_ends_before_the_network_began() {
    let network = Network::running().await;
    network.until("device-1", "blocks are saved", |status| status.sealed.height.0 > 5).await;
    let began: chain::Genesis = serde_json::from_str(&network.read("genesis.json")).unwrap();
    let began = jiff::Timestamp::from_millisecond(began.start_ms.0 as i64).unwrap().to_string();

    for (range, cause) in [
        (["--from", "5", "--to", &began], "later than --to"),
        (["--from", "2200-01-01", "--to", "2"], "later than --to"),
        (["--from", "2020-01-01", "--to", "2020-01-31"], "before the network began"),
    ] {
        let refusal = network.run(&[&["wallet", "statement"], &range[..]].concat()).await.expect_err(cause);
        assert!(refusal.message.contains(cause), "{range:?}: {refusal:?}");
    }
}

/// The proxy holds an answer back, and so needs a thread of its own.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_wallet_reports_a_payment_that_was_saved_before_its_first_look_succeeded() {
    let network = Network::running().await;
    let node = network.client("device-1");
    for has_lost_its_disk in [false, true] {
        let ((asked, is_asked), (release, is_released)) = (mpsc::channel(), mpsc::channel::<()>());
        let hold = move |_: &str, _, status: &mut Value| {
            _ = asked.send(());
            if tokio::task::block_in_place(|| is_released.recv()).is_ok() && has_lost_its_disk {
                (status["tip"]["height"], status["sealed"]["height"]) = (0.into(), 0.into());
                status["sync_state"] = "catching_up".into();
            }
        };
        let url = proxy::start(network.operator_url("device-1"), hold).await;
        let (wait, log) = (
            ["wallet", "deposits", "--wait", "--amount", "0.01btc", "--node", &url],
            format!("{has_lost_its_disk}.log"),
        );
        let mut waiting = Process::start(&mut network.command(&wait), &network.path(&log));
        until("it asks for the status", async || is_asked.try_recv().ok()).await;
        release.send(()).unwrap();
        until("it takes its first look", async || is_asked.try_recv().ok()).await;

        let txid =
            pay(&network, &[(&address(&node, network.key("wallet"), None).await.script, Sats(1_000_000))])
                .await;
        reaches(&node, txid, DepositState::Saved).await;
        drop(release);

        assert!(
            waiting.succeeds().await && network.read(&log).contains(&txid.to_string()),
            "{}",
            network.read(&log)
        );
    }
}

#[tokio::test]
async fn a_node_that_cannot_find_an_announced_transaction_asks_for_the_output() {
    let network = Network::running().await;
    let txid = "77".repeat(32);

    let unsure = network.run(&["wallet", "announce", &txid]).await.unwrap_err();
    assert!(unsure.message.contains("cannot tell") && unsure.what_to_do.contains("--vout"), "{unsure:?}");

    let sure = network.run(&["wallet", "announce", &format!("{txid}:250")]).await.unwrap_err();
    assert!(sure.code == ErrorCode::NotFound && sure.message.contains("no unspent payment"), "{sure:?}");
}

#[test]
fn an_empty_key_file_is_not_taken_for_a_list_of_no_keys() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let run = std::process::Command::new(env!("CARGO_BIN_EXE_larkspur"))
        .arg("pubkey")
        .arg(file.path())
        .output()
        .unwrap();
    assert!(!run.status.success() && String::from_utf8(run.stderr).unwrap().contains("holds no key"));
}

#[test]
fn the_help_prints_no_password_from_the_environment() {
    for command in [&["wallet"][..], &["wallet", "deposit"], &["audit"]] {
        let variables = ["LARKSPUR_NODE", "LARKSPUR_BASALT", "LARKSPUR_BASALT_CREDENTIAL"];
        let help = std::process::Command::new(env!("CARGO_BIN_EXE_larkspur"))
            .args(command)
            .arg("--help")
            .envs(variables.map(|name| (name, "http://user:hunter2@127.0.0.1:1")))
            .output()
            .unwrap();
        let help = String::from_utf8(help.stdout).unwrap();
        assert!(help.contains("LARKSPUR_BASALT") && !help.contains("hunter2"), "{help}");
    }
}

#[test]
fn a_flag_that_a_command_would_not_read_is_refused_but_a_variable_is_not() {
    let (directory, account) = (tempfile::tempdir().unwrap(), Bech32Key(alice()).to_string());
    let said = |words: &str| {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_larkspur"));
        command.arg("wallet").args(words.replace('@', &account).split(' ')).current_dir(&directory);
        let variables =
            [("LARKSPUR_GENESIS", "g"), ("LARKSPUR_BASALT", "b"), ("LARKSPUR_BASALT_CREDENTIAL", "c")];
        String::from_utf8(command.envs(variables).env("LARKSPUR_NODE", "http://").output().unwrap().stderr)
            .unwrap()
    };

    for (words, flag) in [
        ("payments --genesis g", "--genesis"),
        ("--genesis g payments", "--genesis"),
        ("--basalt b statement", "--basalt"),
        ("addresses 1-2 --without-node --genesis g", "--genesis"),
        ("balance @ --account @", "--account"),
        ("new --account @", "--account"),
        ("deposit --credential c", "--credential"),
    ] {
        assert!(said(words).contains(&format!("{flag} does not apply")), "{words}: {}", said(words));
    }
    assert!(said("check-receipt r --genesis g --basalt b").contains("genesis file g"));
    assert_eq!(said("--node localhost --key k new"), "");
}

/// A limit on the size of files stands in for the disk.
#[test]
fn a_full_disk_leaves_no_key_file_that_blocks_the_next_try() {
    let directory = tempfile::tempdir().unwrap();
    let run = |limit: &str| {
        let script = format!("trap '' XFSZ; ulimit -f {limit}; exec \"$0\" wallet new --key wallet.key");
        let mut shell = std::process::Command::new("sh");
        shell.args(["-c", &script, env!("CARGO_BIN_EXE_larkspur")]).current_dir(&directory).output().unwrap()
    };

    assert!(!run("0").status.success());

    assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
    assert!(run("unlimited").status.success());
}
