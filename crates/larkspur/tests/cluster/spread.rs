//! `larkspur spread`, with three loopback addresses for machines.

use std::fs;
use std::net::TcpListener;
use std::process::{Child, Command, Stdio};
use std::time::SystemTime;

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::scenarios::{processes_under, wait_until, withdraw};
use crate::stage::wait_for_turn;

struct Machines {
    dir: TempDir,
    start_at: u64,
    /// Whoever listens here has the thirty ports that follow.
    claim: TcpListener,
}

/// A command that is killed if the test fails.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

impl Machines {
    fn new(events: Value) -> Self {
        let file = json!({
            "name": "a test",
            "vault_outputs": [40_000_000, 90_000_000, 7_000_000],
            "producers": [0.4, 0.3, 0.2, 0.1],
            "federation": {"n": 4, "m": 3},
            "epoch_blocks": 30,
            "events": events,
        });
        let dir = TempDir::new().unwrap();
        fs::write(dir.path().join("in.json"), file.to_string()).unwrap();
        let claim = (11_000..11_970).step_by(31).find_map(|port| TcpListener::bind(("127.0.0.1", port)).ok());
        Self { dir, start_at: SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 3, claim: claim.unwrap() }
    }

    fn command(&self, part: &str, out: &str) -> Command {
        let port = self.claim.local_addr().unwrap().port() + 1;
        let mut command = Command::new(env!("CARGO_BIN_EXE_larkspur"));
        command.args(["spread", part, "in.json", "--hosts", "localhost,127.0.0.2,127.0.0.3", "--out", out]);
        command.args(["--start-at", &self.start_at.to_string(), "--port", &port.to_string()]);
        command.args(["--nodes", "4", "--speed", "150", "--share-derivations"]).current_dir(&self.dir);
        command
    }

    fn host(&self, me: &str) -> Running {
        let mut command = self.command("host", me);
        Running(command.args(["--me", me, "--data", &format!("disk-{me}")]).spawn().unwrap())
    }

    fn read(&self, file: &str) -> String {
        fs::read_to_string(self.dir.path().join(file)).unwrap_or_default()
    }
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc, and needs 127.0.0.2")]
fn a_run_over_three_machines_pays_everything_though_one_is_replaced_by_an_empty_one() {
    let _turn = wait_for_turn();
    let machines = Machines::new(json!([
        withdraw(10, "p2wpkh", 5_000_000),
        {"at": 60, "do": "kill", "who": "producer:3"},
        {"at": 90, "do": "accept_pace"},
        withdraw(1_500, "p2tr", 6_000_000),
    ]));
    let (_second, third) = (machines.host("127.0.0.2"), machines.host("127.0.0.3"));
    let figures = fs::File::create(machines.dir.path().join("figures")).unwrap();
    let mut drive = machines.command("drive", "out");
    let mut drive = Running(drive.stdout(figures).stderr(Stdio::null()).spawn().unwrap());
    wait_until("the first withdrawal is saved", || machines.read("out/history.jsonl").contains("\"saved\""));

    // The third has two of the four devices, so nothing more is paid unless they come back.
    drop(third);
    wait_until("only Basalt and the second machine are left", || processes_under(&machines.dir) == 1 + 4);
    fs::remove_dir_all(machines.dir.path().join("disk-127.0.0.3")).unwrap();
    let _third = machines.host("127.0.0.3");

    let (status, figures) = (drive.0.wait().unwrap(), machines.read("figures"));
    assert!(status.success() && figures.contains("withdrawals_measured 2\n"), "{figures}");
    assert!(figures.contains("device_peak_mib") && !figures.contains("device_peak_mib 0.00"), "{figures}");
    assert_eq!(processes_under(&machines.dir), 4 + 3, "producer 3 must have been killed again");

    // Each machine has its own operators, and the node of each one's largest producer took their vote.
    for (history, node) in
        [("127.0.0.2/history.jsonl", "producer:0"), ("127.0.0.3/history.jsonl", "producer:1")]
    {
        let lines = machines.read(history);
        assert!(lines.lines().any(|line| line.contains("\"voted\"") && line.contains(node)), "{lines}");
    }

    let usage: Value = serde_json::from_str(&machines.read("127.0.0.2/usage.json")).unwrap();
    let nodes = usage["nodes"].as_object().unwrap();
    assert_eq!(Vec::from_iter(nodes.keys()), ["device:0", "device:2", "producer:0", "producer:2"]);
    for figure in ["peak_mib", "cpu_seconds", "sent_bytes", "received_bytes"] {
        assert!(nodes["device:0"][figure].as_f64().unwrap() > 0.0, "{usage}");
    }
    let disk = machines.dir.path().join(format!("disk-127.0.0.2/run-{}000", machines.start_at));
    assert!(
        disk.join("device-0/signing.key").try_exists().unwrap()
            && !disk.join("device-1").try_exists().unwrap()
    );
}

#[test]
fn a_file_that_machines_cannot_play_apart_is_refused_with_the_place() {
    let machines =
        Machines::new(json!([withdraw(1, "p2tr", 9_000), {"at": 2, "do": "kill", "who": "member:0"}]));

    let run = machines.command("drive", "out").output().unwrap();

    assert_eq!(run.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&run.stderr).contains("in.json: events[1]: machines could differ"));
}
