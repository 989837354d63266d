//! `larkspur scenario` as an outsider uses it: a file goes in, and a directory and an exit code come out.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use bitcoin::consensus::encode::deserialize_hex;
use bitcoin::{Block, TxOut};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::stage::{COIN, Play, Stage, wait_for_turn};

const FILES: [&str; 8] = [
    "deposits.jsonl",
    "basalt-blocks.hex",
    "larkspur-blocks.jsonl",
    "withdrawals.jsonl",
    "committees.jsonl",
    "history.jsonl",
    "report.json",
    "report.html",
];

fn scenario(dir: &TempDir, events: Value) -> Command {
    scenario_at(dir, events, 150, 150)
}

fn scenario_at(dir: &TempDir, events: Value, epoch_blocks: u32, speed: u32) -> Command {
    let file = json!({
        "name": "a test",
        "vault_outputs": [40_000_000, 90_000_000, 7_000_000, 7_000_000],
        "producers": [0.4, 0.3, 0.2, 0.1],
        "federation": {"n": 4, "m": 3},
        "epoch_blocks": epoch_blocks,
        "events": events,
    });
    fs::write(dir.path().join("in.json"), file.to_string()).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_larkspur"));
    command.args(["scenario", "in.json", "--out", "out", "--nodes", "3", "--speed"]).arg(speed.to_string());
    command.arg("--share-derivations");
    command.current_dir(dir);
    command
}

pub(crate) fn withdraw(at: u32, kind: &str, sats: u64) -> Value {
    json!({"at": at, "do": "withdraw", "account": 7, "to": 3, "kind": kind, "sats": sats})
}

pub(crate) fn lines(dir: &TempDir, name: &str) -> Vec<Value> {
    let text = fs::read_to_string(dir.path().join("out").join(name)).unwrap();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

pub(crate) fn wait_until(what: &str, condition: impl Fn() -> bool) {
    let began = Instant::now();
    while !condition() {
        assert!(began.elapsed() < Duration::from_secs(300), "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// How many processes were started with a file under `dir`.
pub(crate) fn processes_under(dir: &TempDir) -> usize {
    let dir = dir.path().canonicalize().unwrap().display().to_string();
    let command_line = |process: fs::DirEntry| fs::read_to_string(process.path().join("cmdline")).ok();
    fs::read_dir("/proc")
        .unwrap()
        .flatten()
        .filter_map(command_line)
        .filter(|line| line.contains(&dir))
        .count()
}

#[test]
fn withdrawals_are_paid_once_and_in_order_through_faults_and_a_recycle() {
    let _turn = wait_for_turn();
    let dir = TempDir::new().unwrap();
    let events = json!([
        withdraw(10, "p2wpkh", 5_000_000),
        withdraw(10, "p2wpkh", 5_000_000),
        withdraw(11, "p2tr", 1),
        withdraw(12, "p2pkh", 600_000),
        {"at": 300, "do": "deposit", "account": 1, "sats": 3_000_000, "epoch_lag": 0},
        {"at": 600, "do": "reorg", "chain": "larkspur", "depth": 3},
        {"at": 900, "do": "kill", "who": "member:2"},
        {"at": 900, "do": "stale_disk", "who": "member:2", "from": 300},
        {"at": 1_200, "do": "restart", "who": "member:2"},
        {"at": 4_200, "do": "pause", "who": "device:0"},
        withdraw(4_450, "p2wsh", 100_000_000),
        withdraw(4_900, "p2sh", 70_000),
    ]);

    let run = scenario(&dir, events).output().unwrap();

    assert!(run.status.success(), "{}", String::from_utf8_lossy(&[run.stdout, run.stderr].concat()));
    let report: Value =
        serde_json::from_slice(&fs::read(dir.path().join("out/report.json")).unwrap()).unwrap();
    assert_eq!(report["warnings"], json!([]));
    assert!(lines(&dir, "committees.jsonl").iter().any(|line| line["epoch"] != 0));

    let (refused, saved): (Vec<_>, Vec<_>) =
        lines(&dir, "withdrawals.jsonl").into_iter().partition(|line| line.get("refused").is_some());
    assert!(refused.len() == 1 && refused[0]["event"] == 2);
    assert!(saved.iter().zip(0..).all(|(line, seq)| line["seq"] == seq && line["accepted_ms"].is_u64()));
    let recorded = lines(&dir, "larkspur-blocks.jsonl");
    let recorded: Vec<_> =
        recorded.iter().flat_map(|block| block["withdrawals"].as_array().unwrap()).collect();
    assert_eq!(recorded, [0, 1, 3, 10, 11]);

    let owed: Vec<_> = saved.iter().map(|line| (line["script"].clone(), line["sats"].clone())).collect();
    let blocks = fs::read_to_string(dir.path().join("out/basalt-blocks.hex")).unwrap();
    let transactions = blocks.lines().flat_map(|line| deserialize_hex::<Block>(line).unwrap().txdata);
    let outputs =
        transactions.flat_map(|tx| tx.output).map(|out| (json!(out.script_pubkey), json!(out.value)));
    let paid: Vec<_> = outputs.filter(|(script, _)| owed.iter().any(|owed| owed.0 == *script)).collect();
    assert_eq!(paid, owed);
}

#[test]
fn faults_follow_the_lead_from_device_to_device_among_the_nodes_of_another_binary() {
    let _turn = wait_for_turn();
    let dir = TempDir::new().unwrap();
    let (other, ours) = (dir.path().join("other"), env!("CARGO_BIN_EXE_larkspur"));
    fs::write(&other, format!("#!/bin/sh\necho \"$1\" >>\"$0.calls\"\nexec '{ours}' \"$@\"\n")).unwrap();
    fs::set_permissions(&other, fs::Permissions::from_mode(0o755)).unwrap();
    let events = json!([
        {"at": 60, "do": "kill", "who": "leader"},
        {"at": 2_400, "do": "restart", "who": "leader"},
        {"at": 2_400, "do": "pause", "who": "leader"},
        withdraw(2_400, "p2tr", 70_000),
    ]);

    let run = scenario(&dir, events).args(["--node-binary", "other"]).output().unwrap();

    assert!(run.status.success(), "{}", String::from_utf8_lossy(&[run.stdout, run.stderr].concat()));
    let faults = lines(&dir, "history.jsonl").into_iter().filter(|line| line["type"] == "fault");
    let struck: Vec<_> = faults.map(|fault| fault["processes"][0].clone()).collect();
    assert_eq!(struck[..2], ["device:0", "device:0"]);
    assert_ne!(struck[2], "device:0");
    // Four devices, three producers and one restart, but not Basalt.
    assert_eq!(fs::read_to_string(other.with_extension("calls")).unwrap(), "node\n".repeat(8));
}

#[test]
fn an_event_that_needs_fault_controls_is_refused_on_larkspurd_and_not_silently_left_out() {
    let dir = TempDir::new().unwrap();
    let events = json!([withdraw(1, "p2tr", 9_000), {"at": 2, "do": "compromise", "who": "device:0"}]);

    let run = scenario(&dir, events).args(["--larkspurd", "/bin/false"]).output().unwrap();

    assert_eq!(run.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&run.stderr).contains("events[1]: it needs fault controls"));
}

#[test]
fn a_run_that_a_wholly_hostile_federation_holds_up_ends_without_waiting_for_a_deadline_that_cannot_help() {
    let _turn = wait_for_turn();
    let dir = TempDir::new().unwrap();
    // The market is above the cap, so that the run cannot finish by the devices' grace.
    let events = json!([
        {"at": 0, "do": "feerate", "sat_per_vb": 5_000},
        {"at": 0, "do": "compromise", "who": "device:0-3"},
        withdraw(1, "p2tr", 9_000),
    ]);

    let mut lab = scenario_at(&dir, events, 50, 600).stdout(Stdio::null()).spawn().unwrap();

    // The deadline is 4,032 Basalt blocks away.
    let log = dir.path().join("out/cluster/basalt/acceptance.jsonl");
    let mined = || fs::read_to_string(&log).unwrap_or_default().matches(r#""connected""#).count();
    while lab.try_wait().unwrap().is_none() && mined() < 200 {
        std::thread::sleep(Duration::from_millis(100));
    }
    lab.kill().unwrap();
    assert_eq!(lab.wait().unwrap().code(), Some(1));
}

#[test]
fn a_bad_file_gets_exit_code_2_and_an_error_that_names_the_place() {
    let dir = TempDir::new().unwrap();

    let run =
        scenario(&dir, json!([withdraw(1, "p2tr", 9_000), withdraw(2, "p2pk", 9_000)])).output().unwrap();

    assert_eq!(run.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&run.stderr).contains("in.json: events[1].kind"));
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
fn no_process_outlives_a_lab_that_is_interrupted_or_killed() {
    let _turn = wait_for_turn();
    for signal in ["INT", "KILL"] {
        let dir = TempDir::new().unwrap();
        let events = json!([{"at": 0, "do": "pause", "who": "device:1"}, withdraw(9_000_000, "p2tr", 9_000)]);
        let mut lab = scenario(&dir, events).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        let out = dir.path().join("out");
        let history = || fs::read_to_string(out.join("history.jsonl")).unwrap_or_default();
        wait_until("a device is paused", || history().contains("pause"));
        assert_eq!(processes_under(&dir), 1 + 4 + 3);

        Command::new("sh").args(["-c", &format!("kill -s {signal} {}", lab.id())]).status().unwrap();

        let code = lab.wait().unwrap().code();
        wait_until("all are gone", || processes_under(&dir) == 0);
        if signal == "INT" {
            assert_eq!(code, Some(1));
            assert!(FILES.iter().all(|name| out.join(name).try_exists().unwrap()));
        }
    }
}

#[test]
fn the_independent_checker_passes_a_real_run_and_names_each_fault_planted_in_it() {
    let _turn = wait_for_turn();
    let root = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let exit = Command::new(root.join(".venv/bin/python"))
        .arg(root.join("testing/checker/test_checker.py"))
        .env("LARKSPUR_BINARY", env!("CARGO_BIN_EXE_larkspur"))
        .output()
        .expect("the checker's libraries are missing: run scripts/test, which installs them in .venv");
    assert!(exit.status.success(), "{}", String::from_utf8_lossy(&exit.stderr));
}

#[test]
fn the_independent_checker_derives_the_documented_addresses_and_names_their_signers() {
    let root = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let exit = Command::new(root.join(".venv/bin/python"))
        .arg(root.join("testing/checker/test_tree.py"))
        .output()
        .expect("the checker's libraries are missing: run scripts/test, which installs them in .venv");
    assert!(exit.status.success(), "{}", String::from_utf8_lossy(&exit.stderr));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_basalt_block_that_comes_after_the_closing_state_is_no_part_of_the_run() {
    let stage = Stage::open(Play::default()).await;
    let gift = TxOut { value: COIN.into(), script_pubkey: stage.committees().await[0].script.clone() };

    stage
        .close_despite(async |cluster| {
            cluster.basalt().faucet(vec![gift], None).await.unwrap();
            cluster.basalt().mine(1).await.unwrap();
        })
        .await;
}
