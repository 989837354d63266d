//! The fields and events of a scenario in which nobody is on call. The lab and the independent checker both judge each run.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use bitcoin::consensus::encode::deserialize_hex;
use bitcoin::{Block, OutPoint, Transaction, Txid};
use lab::cluster::{Derivation, NodeId, ProcessId};
use lab::run::{Options, Session};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::scenarios::{lines, withdraw};
use crate::stage::{TIMEOUT, check_independently, wait_for_turn};

const LARKSPUR: &str = env!("CARGO_BIN_EXE_larkspur");

/// A small network with these `fields`. On three processes, key 3 shares one with key 0.
fn file(fields: &Value) -> String {
    let mut file = json!({
        "vault_outputs": [400_000_000, 90_000_000, 7_000_000],
        "producers": [0.1, 0.3, 0.2, 0.4],
        "federation": {"n": 4, "m": 3},
        "epoch_blocks": 100,
    });
    file.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    file.to_string()
}

fn play(dir: &TempDir, fields: Value, flags: &[&str]) -> Output {
    fs::write(dir.path().join("in.json"), file(&fields)).unwrap();
    let _turn = wait_for_turn();
    let mut command = Command::new(LARKSPUR);
    command.args(["scenario", "in.json", "--out", "out", "--nodes", "3", "--speed", "200"]);
    command.arg("--share-derivations").args(flags).current_dir(dir).output().unwrap()
}

fn said(run: &Output) -> String {
    String::from_utf8_lossy(&[run.stdout.as_slice(), &run.stderr].concat()).into()
}

fn report(dir: &TempDir) -> Value {
    serde_json::from_slice(&fs::read(dir.path().join("out/report.json")).unwrap()).unwrap()
}

/// The figures of a run that both judges pass without a warning.
fn passes(dir: &TempDir, fields: Value, flags: &[&str]) -> Value {
    let run = play(dir, fields, flags);
    assert!(run.status.success(), "{}", said(&run));
    check_independently(&dir.path().join("out"));
    assert_eq!(report(dir)["warnings"], json!([]));
    report(dir)["figures"].take()
}

fn history(dir: &TempDir, kind: &str) -> Vec<Value> {
    lines(dir, "history.jsonl").into_iter().filter(|line| line["type"] == kind).collect()
}

/// This build under another name, which notes each start as its subcommand and the node's directory.
fn stand_in(path: &Path) {
    let note = r#"echo "$1 $(basename "$(dirname "$3")")" >>"$0.calls""#;
    fs::write(path, format!("#!/bin/sh\n{note}\nexec '{LARKSPUR}' \"$@\"\n")).unwrap();
    fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
}

fn starts(path: &Path) -> Vec<String> {
    let calls = fs::read_to_string(path.with_extension("calls")).unwrap();
    let mut calls = Vec::from_iter(calls.lines().filter(|it| !it.starts_with("--version")).map(String::from));
    calls.sort();
    calls
}

#[test]
fn nodes_and_their_signers_run_the_release_until_each_is_upgraded_and_the_rules_are_then_amended() {
    let dir = TempDir::new().unwrap();
    let [release, build] = ["release", "build"].map(|name| dir.path().join(name));
    [&release, &build].into_iter().for_each(|path| stand_in(path));
    let events = json!([
        withdraw(10, "p2wpkh", 5_000_000),
        {"at": 300, "do": "stop", "who": "device:1"},
        {"at": 300, "do": "upgrade", "who": "device:1"},
        {"at": 300, "do": "restart", "who": "device:1"},
        {"at": 600, "do": "pause", "who": "producer:2"},
        {"at": 600, "do": "stop", "who": "producer:2"},
        {"at": 600, "do": "restart", "who": "producer:2"},
        {"at": 900, "do": "amend_rules"},
        {"at": 900, "do": "join"},
        withdraw(1_200, "p2tr", 70_000),
        {"at": 4_800, "do": "reorg", "chain": "larkspur", "depth": 3},
    ]);
    let fields = json!({"from_release": true, "separate_signers": true, "events": events});

    let figures = passes(&dir, fields, &["--release-binary", "release", "--node-binary", "build"]);

    assert_eq!(starts(&build), ["node device-1", "node follower-0", "node-signer device-1"]);
    let founders = ["device-0", "device-1", "device-2", "device-3", "producer-0", "producer-1"];
    let lives = founders.into_iter().chain(["producer-2"; 2]);
    let of_each = |program| lives.clone().map(move |node| format!("{program} {node}"));
    assert_eq!(starts(&release), Vec::from_iter(of_each("node").chain(of_each("node-signer"))));
    let genesis = fs::read(dir.path().join("out/cluster/genesis.json")).unwrap();
    assert_eq!(serde_json::from_slice::<Value>(&genesis).unwrap()["version"], 6);
    assert_eq!(figures["rules"], chain::Rules::NEWEST.version());
    assert!(figures["joins"][0].as_f64() > Some(0.0) && figures["joins"][1].is_null(), "{figures}");
    assert!(lines(&dir, "committees.jsonl").iter().any(|line| line["node"] == "follower:0"));
}

#[test]
fn a_run_from_the_release_is_bad_input_without_the_releases_program() {
    for (flags, message) in [
        (&[][..], "from_release: name the release's `larkspur` with --release-binary"),
        (&["--release-binary", "missing"], "No such file"),
        (&["--release-binary", "in.json"], "it is not a program"),
    ] {
        let run = play(&TempDir::new().unwrap(), json!({"from_release": true, "events": []}), flags);

        assert_eq!(run.status.code(), Some(2));
        assert!(said(&run).contains(message), "{}", said(&run));
    }
}

#[test]
fn named_withdrawals_are_paid_once_each_and_a_refused_one_leaves_no_hole_for_the_accounts_transfers() {
    let dir = TempDir::new().unwrap();
    let events = json!([
        withdraw(10, "p2wpkh", 5_000_000),
        withdraw(10, "p2wpkh", 5_000_000),
        withdraw(11, "p2tr", 1),
        {"at": 12, "do": "transfer", "account": 7, "to": 8, "sats": 50_000},
        withdraw(13, "p2pkh", 600_000),
    ]);

    let figures = passes(&dir, json!({"references": true, "events": events}), &[]);

    assert_eq!((&figures["withdrawals_measured"], &figures["accounts_opened"]), (&json!(3), &json!(1)));
    let blocks = lines(&dir, "larkspur-blocks.jsonl");
    let named = blocks.iter().flat_map(|block| block["references"].as_array().unwrap());
    let named = named.filter(|it| it["last_height"].is_u64()).filter_map(|it| it["reference"].as_str());
    assert_eq!(BTreeSet::from_iter(named).len(), 3);
    assert!(history(&dir, "filler").is_empty());
}

/// Both layers lose their power at once, so nobody remembers what may have been sealed.
fn power_cut(operators: bool) -> Value {
    let events = json!([
        {"at": 600, "do": "kill", "who": "device:0-3"},
        {"at": 600, "do": "kill", "who": "producer:0-2"},
        {"at": 600, "do": "reboot", "who": "device:0-3"},
        {"at": 600, "do": "reboot", "who": "producer:0-2"},
        {"at": 600, "do": "restart", "who": "device:0-3"},
        {"at": 600, "do": "restart", "who": "producer:0-2"},
        withdraw(630, "p2tr", 70_000),
    ]);
    json!({"operators": operators, "events": events})
}

#[test]
fn operators_confirm_disks_after_a_power_cut_and_each_word_is_counted() {
    let dir = TempDir::new().unwrap();

    let figures = passes(&dir, power_cut(true), &[]);

    assert!(figures["operator_actions"].as_u64() >= Some(3), "{figures}");
    assert_eq!(figures["operator_actions"], history(&dir, "operator").len());
}

#[test]
fn without_operators_nobody_confirms_a_disk_and_the_same_run_does_not_finish() {
    let dir = TempDir::new().unwrap();

    let run = play(&dir, power_cut(false), &[]);

    assert!(said(&run).contains("Nothing was paid wrongly, but the run did not finish"), "{}", said(&run));
    assert_eq!(report(&dir)["figures"]["operator_actions"], 0);
}

#[test]
fn separate_signers_come_back_from_a_power_cut_at_every_device_with_no_operator() {
    let dir = TempDir::new().unwrap();
    let events = json!([
        withdraw(600, "p2wpkh", 5_000_000),
        {"at": 1_500, "do": "kill", "who": "device:0-3"},
        {"at": 1_500, "do": "reboot", "who": "device:0-3"},
        {"at": 1_500, "do": "wipe", "who": "device:0-1"},
        {"at": 1_530, "do": "restart", "who": "device:0-3"},
        withdraw(1_560, "p2tr", 70_000),
    ]);
    let fields =
        json!({"operators": false, "separate_signers": true, "epoch_blocks": 2_000, "events": events});

    let figures = passes(&dir, fields, &[]);

    assert_eq!((&figures["withdrawals_measured"], &figures["operator_actions"]), (&json!(2), &json!(0)));
}

#[test]
fn a_reorg_succeeds_while_every_device_is_down_even_under_rules_that_could_be_amended() {
    let dir = TempDir::new().unwrap();
    let build = dir.path().join("build");
    stand_in(&build);
    let events = json!([
        withdraw(600, "p2wpkh", 5_000_000),
        {"at": 1_500, "do": "kill", "who": "device:0-3"},
        {"at": 1_620, "do": "reorg", "chain": "larkspur", "depth": 3},
        {"at": 4_500, "do": "restart", "who": "device:0-3"},
    ]);
    let fields = json!({"from_release": true, "epoch_blocks": 2_000, "events": events});

    passes(&dir, fields, &["--release-binary", "build"]);

    let faults = history(&dir, "fault");
    let outcome = faults.iter().find(|it| it["do"] == "reorg").unwrap()["outcome"].as_str().unwrap();
    assert!(outcome.starts_with("replaced heights"), "{outcome}");
}

#[test]
fn a_key_without_a_signer_goes_on_mining_and_the_other_key_of_its_process_goes_on_signing() {
    let dir = TempDir::new().unwrap();
    // Without key 3, no quorum can do without key 0.
    let events = json!([{"at": 60, "do": "no_signer", "producer": 3}, withdraw(900, "p2tr", 70_000)]);
    let fields = json!({"producers": [0.3, 0.2, 0.15, 0.35], "epoch_blocks": 2_000, "events": events});

    let figures = passes(&dir, fields, &[]);

    assert_eq!(figures["withdrawals_measured"], 1);
    let genesis = fs::read(dir.path().join("out/cluster/genesis.json")).unwrap();
    let keys = serde_json::from_slice::<chain::Genesis>(&genesis).unwrap().advertised;
    let held = keyfile::read(&dir.path().join("out/cluster/producer-0/signing.key")).unwrap();
    assert_eq!(Vec::from_iter(held.iter().map(|secret| secret.key())), [keys[0]]);
    let since = history(&dir, "fault")[0]["ms"].as_u64();
    let later =
        lines(&dir, "larkspur-blocks.jsonl").into_iter().filter(|it| it["produced_ms"].as_u64() > since);
    assert!(later.into_iter().any(|block| block["producer"] == json!(keys[3])));
}

#[test]
fn keys_without_signers_mine_most_of_an_election_and_the_vault_still_moves_and_pays() {
    let dir = TempDir::new().unwrap();
    let shares = [0.08, 0.07, 0.05, 0.8].into_iter().enumerate();
    let mut events = vec![json!({"at": 0, "do": "no_signer", "producer": 3})];
    events.extend(
        shares.map(|(key, share)| json!({"at": 0, "do": "hashrate", "producer": key, "share": share})),
    );
    events.push(withdraw(6_900, "p2tr", 70_000));
    let fields = json!({"producers": [0.3, 0.3, 0.2, 0.2], "operators": false, "events": events});

    let figures = passes(&dir, fields, &[]);

    assert_eq!((&figures["withdrawals_measured"], &figures["operator_actions"]), (&json!(1), &json!(0)));
    let committees = lines(&dir, "committees.jsonl");
    let of = |epoch: u64| committees.iter().find(|it| it["epoch"] == epoch).unwrap();
    assert_eq!(of(2)["members"], of(0)["members"]);
    assert!(of(2)["deadline"].as_u64() > of(0)["deadline"].as_u64());
}

fn deposit(at: u32, account: u32, via: &str, is_coinbase: bool) -> Value {
    json!({"at": at, "do": "deposit", "account": account, "sats": 3_000_000, "via": via, "coinbase": is_coinbase})
}

/// Each deposit's transaction on Basalt's final chain, which must pay it at its `output`.
fn mined_deposits(dir: &TempDir) -> Vec<Transaction> {
    let blocks = fs::read_to_string(dir.path().join("out/basalt-blocks.hex")).unwrap();
    let mined = blocks.lines().flat_map(|line| deserialize_hex::<Block>(line).unwrap().txdata);
    let mined = BTreeMap::from_iter(mined.map(|tx| (tx.compute_txid(), tx)));
    let find = |line: Value| {
        let OutPoint { txid, vout } = line["output"].as_str().unwrap().parse().unwrap();
        assert_eq!(mined[&txid].output[vout as usize].value.to_sat(), 3_000_000);
        mined[&txid].clone()
    };
    lines(dir, "deposits.jsonl").into_iter().map(find).collect()
}

#[test]
fn coinbases_pay_deposits_of_both_kinds_and_the_run_ends_before_they_mature() {
    let dir = TempDir::new().unwrap();
    let deposits = [(1, "memo"), (2, "memo"), (3, "address"), (3, "address")];
    let deposits = deposits.map(|(account, via)| deposit(30, account, via, true));
    let events =
        [deposits.as_slice(), &[deposit(30, 4, "address", false), withdraw(3_300, "p2tr", 70_000)]].concat();

    let figures = passes(&dir, json!({"events": events}), &[]);

    let mined = mined_deposits(&dir);
    assert_eq!(Vec::from_iter(mined.iter().map(Transaction::is_coinbase)), [true, true, true, true, false]);
    assert_ne!(mined[0], mined[1], "two memos in one coinbase would credit nobody");
    assert!(report(&dir)["run"]["basalt_height"].as_u64() < Some(100));
    assert!(!figures["recycles"].as_array().unwrap().is_empty());
    assert_eq!(
        (&figures["address_deposits"]["paid"], &figures["address_deposits"]["credited"]),
        (&json!(3), &json!(1))
    );
}

fn is_deposit(tx: &Transaction) -> bool {
    tx.output.iter().any(|output| output.value.to_sat() == 3_000_000)
}

async fn mine_a_coinbase(basalt: &basalt::control::Client) -> Transaction {
    let hash = basalt.mine(1).await.unwrap()[0];
    let block: String = basalt.rpc("getblock", json!([hash, 0])).await.unwrap();
    deserialize_hex::<Block>(&block).unwrap().txdata.remove(0)
}

async fn deposits_in_the_mempool(basalt: &basalt::control::Client) -> usize {
    let mut count = 0;
    for txid in basalt.rpc::<Vec<Txid>>("getrawmempool", json!([])).await.unwrap() {
        let hex = basalt.rpc::<String>("getrawtransaction", json!([txid])).await;
        count += usize::from(hex.is_ok_and(|hex| is_deposit(&deserialize_hex(&hex).unwrap())));
    }
    count
}

async fn until(holds: impl AsyncFn() -> bool) {
    let began = Instant::now();
    while !holds().await {
        assert!(began.elapsed() < TIMEOUT, "the deposits were never made");
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

/// A run in an epoch that does not end, whose events the test fires.
async fn start(dir: &TempDir, events: Vec<Value>) -> Session {
    start_with(dir, &json!({"epoch_blocks": 2_000, "events": events})).await
}

async fn start_with(dir: &TempDir, fields: &Value) -> Session {
    let file = file(fields);
    let options = Options {
        binary: LARKSPUR.into(),
        node_binary: None,
        release_binary: None,
        out: dir.path().join("out"),
        nodes: 3,
        speed: 200,
        seed: 1,
        api_address: None,
        derivation: Derivation::SHARED,
        measured: None,
    };
    Session::start(lab::Scenario::parse(file.as_bytes()).unwrap().scenario, options).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn depositors_pay_again_after_a_reorg_destroys_a_coinbase_and_a_restart_empties_the_mempool() {
    let (_turn, dir) = (wait_for_turn(), TempDir::new().unwrap());
    let kinds = [("address", true), ("memo", false), ("address", false), ("memo", false)];
    let events =
        Vec::from_iter((1..).zip(kinds).map(|(account, (via, coinbase))| deposit(0, account, via, coinbase)));
    let mut run = start(&dir, events).await;
    let basalt = run.cluster().basalt().clone();
    basalt.pause().await.unwrap();

    run.fire(1);
    until(async || is_deposit(&mine_a_coinbase(&basalt).await)).await;
    run.fire(3);
    until(async || deposits_in_the_mempool(&basalt).await == 3).await;
    basalt.reorg(1).await.unwrap();
    run.cluster_mut().kill(ProcessId::Basalt).unwrap();
    run.cluster_mut().restart(ProcessId::Basalt).unwrap();
    let report = run.finish().await.unwrap().report;

    assert!(report.passed && report.warnings.is_empty(), "{report:#?}");
    check_independently(&dir.path().join("out"));
    // The last payment, and the coinbase, may have gone before their depositors had seen them.
    assert!(report.figures.upkeep.dropped_deposits >= 2);
    assert_eq!(
        Vec::from_iter(mined_deposits(&dir).iter().map(Transaction::is_coinbase)),
        kinds.map(|it| it.1)
    );
    let credited = lines(&dir, "deposits.jsonl").into_iter().map(|line| line["credited"].is_u64());
    assert_eq!(Vec::from_iter(credited), [false, true, true, true]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deposit_from_a_coinbase_says_why_it_waits_and_is_credited_once_it_is_mature() {
    let (_turn, dir) = (wait_for_turn(), TempDir::new().unwrap());
    let mut run = start(&dir, vec![deposit(0, 1, "memo", true), deposit(0, 2, "address", true)]).await;
    let (basalt, node) =
        (run.cluster().basalt().clone(), run.cluster().client(NodeId::Device(0)).unwrap().clone());
    basalt.pause().await.unwrap();

    for _ in 0..2 {
        run.fire(1);
        let found = std::cell::Cell::new(None);
        until(async || {
            found.set(Some(mine_a_coinbase(&basalt).await).filter(is_deposit).map(|it| it.compute_txid()));
            found.get().is_some()
        })
        .await;
        basalt.mine(chain::BURIED_DEPTH).await.unwrap();
        // Each block takes three seconds.
        let waits = |it: &api::Deposit| {
            it.delay.as_ref().is_some_and(|delay| delay.cause == api::DelayCause::ImmatureCoinbase)
                && it.problem.is_none()
                && it.expected_seconds > Some(90 * 3)
        };
        until(async || node.deposits(found.get().unwrap()).await.is_ok_and(|it| it.iter().any(waits))).await;
    }
    assert_eq!(node.vault().await.unwrap().deposits, 0);
    basalt.mine(basalt::COINBASE_MATURITY).await.unwrap();
    basalt.resume().await.unwrap();
    let report = run.finish().await.unwrap().report;

    assert!(report.passed, "{report:#?}");
    check_independently(&dir.path().join("out"));
    assert!(lines(&dir, "deposits.jsonl").into_iter().map(|line| line["credited"].is_u64()).eq([true; 2]));
}

#[tokio::test(flavor = "multi_thread")]
async fn founders_begin_with_an_aged_state_and_pay_from_it() {
    let (_turn, dir) = (wait_for_turn(), TempDir::new().unwrap());
    let events = [withdraw(0, "p2wpkh", 5_000_000)];
    let mut run = start_with(&dir, &json!({"aged_days": 3, "references": true, "events": events})).await;

    let cluster = dir.path().join("out/cluster");
    for node in ["device-0", "device-3", "producer-2"] {
        let files = fs::read_dir(cluster.join(node).join("data/store")).unwrap();
        let sizes = files.filter_map(|file| file.unwrap().metadata().ok()).map(|it| it.len());
        // A day has 100,000 references of 32 bytes.
        assert!(sizes.sum::<u64>() > 9_000_000, "{node}");
    }
    run.fire(1);
    run.finish().await.unwrap();

    check_independently(&dir.path().join("out"));
    assert_eq!(report(&dir)["figures"]["withdrawals_measured"], 1);
}
